"""Names, scopes and modifiers mean the same after the rewrite as in DuckDB on a local copy.

NYALA_SQL_SEEDS=N runs N seeds of random statements instead of one.
"""

import os
from datetime import date
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from nyala.local import LocalCluster, LocalClusterOptions
from nyala.sql import serial_attempt, statement
from support.random_nested_sql import NestedStatementGenerator, generate_tables

STATEMENT_COUNT = 200
SEED_COUNT = int(os.environ.get("NYALA_SQL_SEEDS", 1))
MEASUREMENTS = pa.table({"id": range(40), "weight": [each * 7.0 % 40 for each in range(40)]})
DAYS = [date(2000, 1, day) for day in range(1, 9)]
VISITS = pa.table({"id": range(8), "day": DAYS})
LOGINS = pa.table({"login": range(4), "current_date": DAYS[::2], "current_user": list("abdc")})
TEMPERATURES = pa.table(
    {"id": range(40), "degrees": [-0.3, -0.1, 0.2, -0.0, 0.0, -0.4, 1.5, 0.4] * 5}
)
PAYMENTS = pa.table(
    {
        "id": range(3),
        "amount": pa.array(map(Decimal, ["30", "30.004", "31"]), pa.decimal128(12, 4)),
        "rate": pa.array(map(Decimal, ["1", f"1.{1:030}", "2"]), pa.decimal128(38, 30)),
        "price": pa.array([Decimal(10)] * 3, pa.decimal128(10, 2)),
    }
)
PRICES = pa.table(
    {"id": range(3), "price": list(map(Decimal, ["1", "1.01", "1.02"]))},
    pa.schema([("id", pa.int64()), pa.field("price", pa.decimal128(38, 2), nullable=False)]),
)
EXTRA_TABLES = {
    "prices": PRICES,
    "measurements": MEASUREMENTS,
    "visits": VISITS,
    "logins": LOGINS,
    "temperatures": TEMPERATURES,
    "payments": PAYMENTS,
}


@pytest.fixture(scope="module")
def engines(tmp_path_factory):
    options = LocalClusterOptions(master_count=1, tserver_count=3, memory_limit="256MiB")
    with (
        LocalCluster(tmp_path_factory.mktemp("sql")).start(options) as cluster,
        cluster.connect() as client,
    ):
        connection = duckdb.connect(config={"threads": 1})
        for name, rows in (generate_tables() | EXTRA_TABLES).items():
            key = rows.column_names[:1]
            client.create_table(name, rows.schema, key, hash_buckets=2).insert(rows)
            connection.from_arrow(rows).create(name)
        yield client, connection


def list_sorted_rows(table):
    return sorted(zip(*(each.to_pylist() for each in table.columns), strict=True), key=repr)


def assert_same_result(client, text, expected):
    actual = client.sql(text).read_all()
    assert actual.schema == expected.schema, text
    assert list_sorted_rows(actual) == list_sorted_rows(expected), text


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_nested_statements(engines, seed):
    client, connection = engines
    generator = NestedStatementGenerator(seed)
    valid_count = pushed_count = 0
    for _ in range(STATEMENT_COUNT):
        text = generator.generate_statement()
        try:
            expected = connection.sql(text).to_arrow_table()
        except (duckdb.BinderException, duckdb.ParserException, duckdb.NotImplementedException):
            continue
        assert_same_result(client, text, expected)
        valid_count += 1
        plan = client.sql(f"EXPLAIN {text}").read_all()["explain_value"][0].as_py()
        pushed_count += "is computed by the tablet servers" in plan
    assert pushed_count > valid_count / 3 > STATEMENT_COUNT / 10


@pytest.mark.parametrize(
    "text",
    [
        # The right side of an ANTI or SEMI join is hidden.
        "SELECT buyer, (SELECT count(*) FROM orders ANTI JOIN "
        "(FROM claims WHERE id = 3) USING (id) WHERE amount = buyer) FROM buyers",
        "SELECT buyer, (SELECT count(*) FROM orders o ANTI JOIN (FROM claims WHERE id = 3) b "
        "USING (id) WHERE o.region = b.buyer) FROM buyers b",
        # USING columns, and names in a join of other tables.
        "SELECT count(*) FROM orders a, orders b JOIN claims USING (region) WHERE region = 3",
        "SELECT sum(region) FROM orders a CROSS JOIN (orders b JOIN claims USING (region))",
        "SELECT count(*) FROM orders a CROSS JOIN "
        "(claims JOIN buyers ON claims.buyer = buyers.buyer AND amount > 2)",
        # Subqueries in the outputs of top rows.
        "SELECT (SELECT max(grade) FROM buyers WHERE buyer = max(m.id) - 30) "
        "FROM measurements m LIMIT 1",
        "SELECT (SELECT sum(m.id)) FROM measurements m LIMIT 2",
        "SELECT abs(weight - (SELECT weight FROM measurements USING SAMPLE 1)) AS distance "
        "FROM measurements ORDER BY distance LIMIT 1",
        "SELECT count(*) FROM measurements "
        "WHERE abs(weight - (SELECT weight FROM measurements USING SAMPLE 1)) < 0",
        # Modifiers after parentheses.
        "(SELECT id FROM orders WHERE id > 1 ORDER BY id LIMIT 5) OFFSET 3",
        "SELECT id FROM orders WHERE id IN ((FROM range(9) ORDER BY 1 LIMIT 5) OFFSET 3)",
        # Grouping sets.
        "SELECT (SELECT max(grade) FROM buyers), region, count(*) FROM orders "
        "GROUP BY ROLLUP ((SELECT max(grade) FROM buyers), region)",
        "SELECT (SELECT max(grade) FROM buyers), count(*) FROM orders "
        "GROUP BY ROLLUP (1) HAVING (SELECT max(grade) FROM buyers) IS NULL",
        "SELECT (SELECT max(grade) FROM buyers) AS top, count(*), "
        "coalesce((SELECT max(grade) FROM buyers), -1) FROM orders GROUP BY CUBE (top)",
        "SELECT amount > 2, 2 < amount, count(*) FROM orders "
        "GROUP BY ROLLUP (amount > 2, 2 < amount)",
        # A column or an alias hides a function without parentheses.
        "SELECT count(*) FROM visits, logins WHERE day < current_date",
        "SELECT count(*) FILTER (day < current_date) FROM visits, logins",
        "SELECT DATE '2000-01-05' AS current_date, id FROM visits WHERE day < current_date",
        "SELECT (SELECT max(current_user) || count(current_user)) FROM logins LIMIT 1",
        "SELECT id FROM visits, (SELECT unnest({'current_date': DATE '2000-01-05'})) "
        "WHERE day < current_date",
        "SELECT id FROM visits LEFT JOIN (SELECT current_date) ON false WHERE day < current_date",
        # The name of a struct's field is no alias.
        "SELECT unnest({'weight': id}) FROM measurements WHERE id > 2 ORDER BY weight LIMIT 3",
        "SELECT current_query(), count(*) FROM visits WHERE id > 1",
        # alias() returns the text of its argument, or its own alias.
        "SELECT alias(count(*)) AS name, upper(alias(sum(id))) AS sum_name FROM visits",
        "SELECT alias(id) FROM visits WHERE id > 1",
        "SELECT id.ALIAS() FROM visits WHERE id > 1",
        "SELECT region FROM orders GROUP BY region HAVING alias(count(*)) = 'count_star()'",
        # An alias hides its table's name.
        "SELECT count(*) FROM orders, (SELECT orders.region FROM orders AS other) inner_orders "
        "WHERE inner_orders.region = 3 AND orders.id < 3",
        # The aggregate is the outer SELECT's.
        "SELECT len(ARRAY(SELECT o.region + max(b.buyer) FROM orders o)) FROM buyers b",
        "FROM (SELECT id, id, row_number() OVER (ORDER BY id DESC) AS id_1 FROM orders) "
        "WHERE id_1 <= 3",
        "SELECT TRY(id + 9223372036854775800 > region), count(*) FROM orders GROUP BY 1",
        "SELECT count(*) FROM measurements WHERE weight > 3::VARIANT",
        "SELECT count(*) FROM orders WHERE "
        + " AND ".join(f"id IN (FROM range({-each}, {100_000 - each}))" for each in range(11)),
        "SELECT round(degrees) || ' C' AS label, count(*) FROM temperatures GROUP BY label",
        "SELECT count(*) FROM temperatures WHERE signbit(round(degrees))",
        "SELECT count(DISTINCT round(degrees)::VARCHAR) FROM temperatures",
        "SELECT atan2(round(degrees), -1) AS angle, count(*) FROM temperatures GROUP BY angle",
        "SELECT degrees::VARCHAR, count(*) FROM temperatures WHERE signbit(degrees) "
        "GROUP BY degrees",
        "SELECT count(*) FROM (SELECT round(degrees), count(*) FROM temperatures GROUP BY 1)",
        "SELECT min(round(degrees))::VARCHAR, max(round(degrees))::VARCHAR FROM temperatures "
        "WHERE degrees < 0",
        "SELECT id FROM payments WHERE amount IN (SELECT sum(price) FROM payments)",
        "SELECT id FROM payments WHERE amount NOT IN (SELECT sum(price) FROM payments)",
        "SELECT id FROM payments WHERE rate IN (SELECT id FROM payments)",
        "SELECT id FROM prices WHERE (price, id) > (1.005, 5)",
        "WITH visits AS (FROM main.visits WHERE id < 2) "
        "SELECT count(*) FROM measurements JOIN query_table('visits') USING (id)",
        "WITH visits AS (FROM main.visits WHERE id < 2) "
        "SELECT count(*) FROM measurements WHERE id IN (FROM query('SELECT id FROM visits'))",
        "WITH visits AS (FROM main.visits WHERE id < 3) "
        "SELECT (SELECT count(*) FROM query_table('visits')), count(*) FROM visits WHERE id > 0",
        "SELECT -id AS id FROM measurements alias ORDER BY alias.id LIMIT 3",
    ],
)
def test_rewrite_keeps_result(engines, text):
    client, connection = engines
    assert_same_result(client, text, connection.sql(text).to_arrow_table())


def test_scan_returns_one_group_for_both_zeros(engines):
    scan = (
        engines[0]
        .open_table("temperatures")
        .scan(filter=pc.field("degrees") == 0, group_by=["degrees"], aggregates={"count": "count"})
    )
    assert repr(list_sorted_rows(scan.to_arrow())) == "[(0.0, 10)]"


def test_row_number_bound_applies_after_sample(engines):
    client, _ = engines
    ranks = "(SELECT row_number() OVER (ORDER BY id) AS position FROM measurements)"
    text = f"SELECT count(*) FROM {ranks} WHERE position <= 1"
    plan, sample_plan = (
        client.sql(f"EXPLAIN {each}").read_all()["explain_value"][0].as_py()
        for each in (text, f"{text} USING SAMPLE 1")
    )
    assert "is computed by the tablet servers" in plan
    assert "is computed by the tablet servers" not in sample_plan
    # With the bound first, every sample would be the first row.
    assert any(
        client.sql(f"{text} USING SAMPLE reservoir(1 ROWS) REPEATABLE ({seed})")
        .read_all()[0][0]
        .as_py()
        == 0
        for seed in range(20)
    )


@pytest.mark.parametrize("max_serial_row_count", [0, 1000])
def test_name_means_table_of_snapshot(client, table_name, monkeypatch, max_serial_row_count):
    live, staging = (
        client.create_table(name, MEASUREMENTS.schema, ["id"])
        for name in (table_name, f"{table_name}_staging")
    )
    live.insert(MEASUREMENTS)
    staging.insert(MEASUREMENTS)
    rewrite_statement = statement.rewrite_statement

    def swap_tables_and_rewrite(*arguments):
        monkeypatch.setattr(statement, "rewrite_statement", rewrite_statement)
        live.alter(new_name=f"{table_name}_former")
        staging.alter(new_name=table_name)
        live.delete(MEASUREMENTS.select(["id"]))
        return rewrite_statement(*arguments)

    monkeypatch.setattr(serial_attempt, "MAX_ROW_COUNT", max_serial_row_count)
    monkeypatch.setattr(statement, "rewrite_statement", swap_tables_and_rewrite)
    assert client.sql(f"SELECT count(*) FROM {table_name}").read_all()[0].to_pylist() == [40]


@pytest.mark.parametrize("is_dropped_before_open", [False, True])
@pytest.mark.parametrize("from_clause", ["{}", "{}, range(1)"])
def test_drop_of_unread_table_does_not_fail_statement(
    client, table_name, monkeypatch, from_clause, is_dropped_before_open
):
    other_name = f"{table_name}_other"
    client.create_table(table_name, MEASUREMENTS.schema, ["id"]).insert(MEASUREMENTS)
    client.create_table(other_name, MEASUREMENTS.schema, ["id"])
    owner, name = (
        (client, "list_tables") if is_dropped_before_open else (statement, "register_tables")
    )
    function = getattr(owner, name)

    def call_and_drop_table(*arguments):
        monkeypatch.setattr(owner, name, function)
        result = function(*arguments)
        client.drop_table(other_name)
        return result

    monkeypatch.setattr(owner, name, call_and_drop_table)
    text = f"SELECT count(*) AS {other_name} FROM {from_clause.format(table_name)}"
    assert client.sql(text).read_all()[0].to_pylist() == [40]
