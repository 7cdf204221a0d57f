"""`Client.sql()` gives the result of DuckDB on a local copy, and the servers do the work.

NYALA_SQL_SEEDS=N runs N seeds of each kind of random statement instead of one.
"""

import itertools
import math
import os
import random

import duckdb
import pyarrow as pa
import pytest

import nyala
from nyala.local import LocalCluster, LocalClusterOptions
from support.random_sql import StatementGenerator
from support.tables import ALL_TYPES_SCHEMA, create_all_types_table, generate_all_types_rows

STATEMENT_COUNT = 60
SEED_COUNT = int(os.environ.get("NYALA_SQL_SEEDS", 1))


@pytest.fixture(scope="module")
def engines(tmp_path_factory):
    """A client and a DuckDB connection, each with the tables `facts` and `labels`."""
    options = LocalClusterOptions(tserver_count=3, memory_limit="256MiB")
    with (
        LocalCluster(tmp_path_factory.mktemp("sql")).start(options) as cluster,
        cluster.connect() as client,
    ):
        facts, rows = create_all_types_table(client, "facts", random.Random(1), 3000)
        _, label_rows = create_all_types_table(client, "labels", random.Random(2), 12)
        new_rows = pa.Table.from_pylist(
            generate_all_types_rows(random.Random(3), 300), ALL_TYPES_SCHEMA
        )
        facts.upsert(new_rows)
        facts.delete(rows.slice(300, 100).select(["id"]))
        connection = duckdb.connect()
        connection.execute("SET TimeZone = 'UTC'")
        connection.from_arrow(pa.concat_tables([new_rows, rows.slice(400)])).create("facts")
        connection.from_arrow(label_rows).create("labels")
        yield client, connection


def list_sorted_cells(table):
    def convert_column(column):
        if pa.types.is_temporal(column.type):
            column = column.cast(pa.int32() if column.type == pa.date32() else pa.int64())
        return [each + 0.0 if isinstance(each, float) else each for each in column.to_pylist()]

    rows = sorted(zip(*map(convert_column, table.columns), strict=True), key=repr)
    return [cell for row in rows for cell in row]


def is_same_cell(actual, expected):
    """NaN equals NaN, and an average may be rounded differently."""
    return repr(actual) == repr(expected) or (
        type(actual) is type(expected) is float and math.isclose(actual, expected, rel_tol=1e-14)
    )


def assert_same_result(engines, statement):
    client, connection = engines
    expected = connection.sql(statement).to_arrow_table()
    actual = client.sql(statement).read_all()
    assert (actual.schema.names, actual.schema.types) == (
        expected.schema.names,
        expected.schema.types,
    ), statement
    assert actual.num_rows == expected.num_rows, statement
    is_equal = all(map(is_same_cell, list_sorted_cells(actual), list_sorted_cells(expected)))
    assert is_equal, statement


def explain_servers(client, statement):
    plan = dict(
        zip(*client.sql(f"EXPLAIN {statement}").read_all().to_pydict().values(), strict=True)
    )
    return plan["tablet_servers"]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize(
    ("kind", "clauses"),
    [
        ("filter", ["filter:"]),
        ("aggregation", ["group by:", "aggregates:"]),
        ("top_rows", ["order by:"]),
        ("join", ["filter:"]),
    ],
)
def test_random_statements(engines, kind, clauses, seed):
    generate_statement = getattr(StatementGenerator(seed), f"generate_{kind}")
    pushed_count = 0
    for _ in range(STATEMENT_COUNT):
        statement = generate_statement()
        try:
            assert_same_result(engines, statement)
        except (duckdb.ConversionException, duckdb.BinderException):
            continue  # DuckDB refuses some mixes of types.
        explanation = explain_servers(engines[0], statement)
        pushed_count += any(clause in explanation for clause in clauses)
    assert pushed_count > STATEMENT_COUNT / 2


@pytest.mark.parametrize(
    ("statement", "expected_clause"),
    [
        ("SELECT count(*) FROM facts", "aggregates: count(*)"),
        (
            "SELECT count(*), sum(tiny), avg(wide), max(label) FROM facts WHERE id < 0",
            "filter: id < 0",
        ),
        ("SELECT label, count(*) FROM facts WHERE id IN (NULL) GROUP BY 1", "group by: label"),
        (
            "SELECT sum(large), avg(large), sum(flag) FROM facts WHERE large > 0",
            "sum(large), avg(large)",
        ),
        (
            "SELECT sum(single), avg(wide) FROM facts WHERE single < 2 AND wide BETWEEN -3 AND 3",
            "sum(single)",
        ),
        ("SELECT sum(exact), avg(exact) FROM facts WHERE exact BETWEEN 0 AND 1", "sum(exact)"),
        (
            "SELECT price::DOUBLE, count(*) FROM facts GROUP BY ALL",
            "group by: to_float(price)",
        ),
        ("SELECT max(price * wide), min(price / 7) FROM facts", "aggregates: max((to_float"),
        ("SELECT coalesce(flag, false), count(*) FROM facts GROUP BY 1", "group by: if("),
        ("SELECT max(coalesce(day, DATE '9999-01-01')) FROM facts", "aggregates: max(if("),
        (
            "SELECT min(coalesce(local_time, TIMESTAMP '0001-01-01')) FROM facts",
            "aggregates: min(if(",
        ),
        ("SELECT id FROM facts WHERE coalesce(instant, now()) < now()", "filter: if("),
        ("SELECT id FROM facts WHERE wide > 30", "filter: wide > 30.0"),
        ("SELECT id FROM facts WHERE price > 19.985", "filter: price >= 19.99"),
        ("SELECT id FROM facts WHERE id = 1 OR id = 7", "filter: id IN (1, 7)"),
        ("SELECT count(*) FROM facts WHERE day < current_date", "filter: day < '"),
        (
            'SELECT F.Label, AVG(f.SMALL) AS small FROM "Facts" f GROUP BY 1 HAVING small > '
            "0 ORDER BY small",
            "group by: label\n",
        ),
        (
            "SELECT date_trunc('hour', instant) AS instant, count(*) FROM facts GROUP BY 1 "
            "ORDER BY instant",
            "bucket(instant, 1:00:00)\n",
        ),
        ("SELECT year(instant), count(*) FROM facts GROUP BY instant", "group by: instant\n"),
        (
            "SELECT tiny, sum(count(*)) OVER (ORDER BY tiny) FROM facts GROUP BY tiny",
            "aggregates: count(*)",
        ),
        ('SELECT "count_star()" FROM (SELECT count(*) FROM facts)', "aggregates: count(*)"),
        (
            "WITH recent AS (SELECT id, tiny FROM facts WHERE id > 9) SELECT max(tiny) FROM recent",
            "max(tiny)",
        ),
        ("SELECT min(id) FROM facts UNION ALL SELECT max(id) FROM labels", "max(id)"),
        ("SELECT -id AS id FROM facts WHERE flag ORDER BY id LIMIT 3", "filter: flag"),
        ("SELECT id AS tiny FROM facts ORDER BY tiny DESC LIMIT 3", "order by: id DESC"),
        ("SELECT tiny, id FROM facts ORDER BY ALL DESC LIMIT 3", "order by: tiny DESC, id DESC"),
        ("SELECT count(*) FROM (SELECT sum(tiny) FROM facts)", "aggregates: sum(tiny)"),
        ("SELECT id % 3 + 1 FROM facts GROUP BY id % 3 HAVING id % 3 > 0", "group by: (id % 3)"),
        ("SELECT count(*) FROM facts WHERE tiny + 1 = '1'", "group by: tiny"),
        (
            "SELECT floor(wide / 2) * 2, count(*) FROM facts GROUP BY 1",
            "group by: floor((wide / 2.0))",
        ),
        ("SELECT count(*) FROM labels l LEFT JOIN facts f ON l.id = f.id WHERE 1 > 2", "filter:"),
        ("SELECT count(*) FROM (FROM facts LIMIT 7)", "limit: 7"),
        ("SELECT id FROM facts WHERE 1 = 1 AND id > 5 ORDER BY id LIMIT 5", "order by: id"),
        ("SELECT count(*) FROM (FROM facts WHERE true LIMIT 7)", "limit: 7"),
        ("SELECT count(*), max(id) FROM facts WHERE 1 = 0", "aggregates: count(*)"),
        ("SELECT f.id FROM facts f JOIN labels l USING (id) WHERE l.id < 2", "filter: id IN ("),
        ("SELECT id FROM facts JOIN (VALUES (1), (5)) v(key) ON id = key", "filter: id IN (1, 5)"),
        (
            "WITH some_rows AS (SELECT id FROM facts ORDER BY random() LIMIT 20) SELECT "
            "count(*) FROM facts JOIN some_rows USING (id)",
            "filter: id IN (20 values)",
        ),
    ],
)
def test_servers_evaluate_ordinary_statements(engines, statement, expected_clause):
    assert_same_result(engines, statement)
    assert expected_clause in explain_servers(engines[0], statement)


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT median(small), count(*) FROM facts",
        "SELECT wavg(tiny::INT, id), count(*) FROM facts",
        "SELECT max(id, 2) FROM facts",
        "SELECT count(DISTINCT facts) FROM facts",
        "SELECT count(DISTINCT uuid()), min(id) FROM facts",
        "SELECT max(COLUMNS('^(id|tiny)$')) FROM facts",
        "SELECT (SELECT sum(f.tiny)), count(*) FROM facts f",
        "SELECT count(*) FROM facts f, LATERAL (SELECT f.tiny AS copy) WHERE copy > 0",
        "SELECT count(*) FROM facts f WHERE tiny > (SELECT median(tiny) FROM labels "
        "WHERE id < f.id)",
        "SELECT count(*) FROM facts NATURAL JOIN labels",
        "SELECT count(*) FROM labels l FULL JOIN facts f ON l.id = f.id WHERE NULL",
        "SELECT id FROM facts WHERE (tiny, id) > (3, 100)",
        "SELECT id FROM facts WHERE (id, id) < (100, NULL)",
        "SELECT count(*) FROM facts WHERE label = 'A' COLLATE NOCASE",
        "WITH facts AS (SELECT 5 AS id) SELECT count(*) FROM facts WHERE id > 1",
        "SELECT id, count(*) OVER () FROM facts ORDER BY id LIMIT 2",
        "SELECT id, unnest(range(id % 2)) FROM facts ORDER BY id LIMIT 4",
        "SELECT id FROM facts QUALIFY rank() OVER (ORDER BY tiny) = 1",
    ],
)
def test_duckdb_evaluates_what_partial_results_would_change(engines, statement):
    assert_same_result(engines, statement)
    assert "from facts" not in explain_servers(engines[0], statement)


def test_servers_evaluate_keyset_pagination(engines):
    client, connection = engines
    connection.execute(
        "CREATE TABLE entries AS SELECT (i % 7)::TINYINT AS a, (i % 11)::VARCHAR AS b, "
        "TIMESTAMP '2027-01-01' + INTERVAL (i) HOUR AS c FROM range(500) r(i)"
    )
    rows = connection.sql("FROM entries").to_arrow_table()
    client.create_table("entries", rows.schema, ["a", "b", "c"], hash_buckets=3).insert(rows)
    pairs = [
        ("a, b", "3, '5'"),
        ("A, c", "2.5, DATE '2027-01-09'"),
        ("b, a", "'10', 300"),
        ("a, b, c", "3, '3', TIMESTAMP '2027-01-04 08:00:00'"),
    ]
    for (columns, bounds), operator in itertools.product(pairs, ["<", "<=", ">", ">="]):
        for condition in [
            f"({columns}) {operator} ({bounds})",
            f"NOT ({bounds}) {operator} ({columns})",
        ]:
            statement = f"FROM entries WHERE {condition} ORDER BY a, b, c LIMIT 499"
            assert_same_result(engines, statement)
            assert "order by: a, b, c" in explain_servers(client, statement)


def test_decimal_overflow_is_an_error(engines):
    client, connection = engines
    statement = "SELECT sum(exact) FROM facts WHERE exact > 0"
    with pytest.raises(duckdb.Error, match=r"(?i)overflow"):
        connection.sql(statement).fetchall()
    with pytest.raises(nyala.Error, match=r"(?i)overflow"):
        client.sql(statement).read_all()


def test_now_has_one_value_in_a_statement(engines):
    statement = (
        "SELECT count(*) FROM facts WHERE id < epoch_us(now()) % 300 HAVING count(*) = "
        "epoch_us(now()) % 300"
    )
    assert "filter: id < " in explain_servers(engines[0], statement)
    assert engines[0].sql(statement).read_all().num_rows == 1


def test_statements_of_one_client_are_independent(engines):
    client = engines[0]
    table = client.create_table(
        "versions", pa.schema([("id", pa.int64()), ("value", pa.float64())]), ["id"]
    )
    timestamps = [table.upsert([{"id": 1, "value": value}]).timestamp for value in (1.0, math.inf)]
    readers = [
        client.sql("SELECT sum(value) AS total FROM versions", timestamp=each)
        for each in timestamps
    ]
    assert [reader.read_all().to_pylist() for reader in readers] == [
        [{"total": 1.0}],
        [{"total": math.inf}],
    ]
    client.drop_table("versions")
    with pytest.raises(nyala.InvalidArgument, match="versions does not exist"):
        client.sql("SELECT * FROM versions")


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM facts",
        "FROM read_text('pyproject.toml')",
        "FROM local_rows",
        "SELECT 1; SELECT 2",
    ],
)
def test_statements_reach_only_the_tables(engines, statement):
    local_rows = pa.table({"id": [1]})  # noqa: F841
    with pytest.raises(nyala.Error):
        engines[0].sql(statement).read_all()
