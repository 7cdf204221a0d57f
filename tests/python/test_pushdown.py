"""Random filters through pyarrow, DuckDB and Polars give the same rows as on a local copy."""

import operator
import random
import uuid
from decimal import Decimal

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pytest

import nyala
from nyala.expressions import PredicateKind
from nyala.sql import run_query
from support.random_sql import format_sql_literal
from support.tables import VALUES_BY_FIELD, assert_same_rows, create_all_types_table

QUERY_COUNT = 300
COMPARISONS = [operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge]
SQL_OPERATORS = dict(zip(COMPARISONS, ["=", "<>", "<", "<=", ">", ">="], strict=True))
# Literals of other numeric types, many of which no value of the column equals.
NUMBERS = [0, 1, 1000, -129, 2**53 + 1, 0.1, 1.5, -0.0, Decimal("19.99"), Decimal("19.995")]


@pytest.fixture(scope="module", params=["id", "label"])
def tables(request, client):
    """With the key (label, id), the filters on label also prune tablets and key ranges."""
    name = f"pushdown_{uuid.uuid4().hex}"
    table, rows = create_all_types_table(client, name, random.Random(1))
    if request.param == "label":
        rows = rows.filter(pc.field("label").is_valid())
        table = client.create_table(
            f"{name}_by_label",
            rows.schema,
            ["label", "id"],
            hash_columns=["label"],
            hash_buckets=3,
            range_columns=["label"],
            range_splits=["a", "東京"],
        )
        table.insert(rows)
    return table, rows


def generate_filter(random, depth=0):
    """Returns a tree of tuples, whose literals are pyarrow scalars."""
    if depth < 3 and random.random() < 0.5:
        function = random.choice(["and", "and", "and", "or", "not"])
        return function, *(
            generate_filter(random, depth + 1) for _ in range(1 if function == "not" else 2)
        )
    field, values = random.choice(list(VALUES_BY_FIELD.items()))
    function = random.choice(["compare"] * 4 + ["in", "in", "null", "valid"])
    if function == "in":
        operands = random.choices([*values, None], k=random.randint(1, 4))
        return function, field.name, pa.array(operands, field.type)
    literal = pa.scalar(random.choice(values), field.type)
    if isinstance(values[0], float | Decimal) or pa.types.is_integer(field.type):
        literal = random.choice([literal, literal, pa.scalar(random.choice(NUMBERS))])
    return function, field.name, random.choice(COMPARISONS), literal, random.random() < 0.2


def build_expression(tree, column, constant, membership_test):
    def build(node):
        match node:
            case "and", left, right:
                return build(left) & build(right)
            case "or", left, right:
                return build(left) | build(right)
            case "not", child:
                return ~build(child)
            case "in", name, values:
                return membership_test(column(name), values)
            case "compare", name, compare, literal, is_mirrored:
                return compare(*[column(name), constant(literal)][:: -1 if is_mirrored else 1])
            case function, name, *_:
                return column(name).is_null() if function == "null" else ~column(name).is_null()

    return build(tree)


def build_sql(tree):
    match tree:
        case "and" | "or" as function, left, right:
            return f"({build_sql(left)} {function} {build_sql(right)})"
        case "not", child:
            return f"(NOT {build_sql(child)})"
        case "in", name, values:
            return f"{name} IN ({', '.join(map(format_sql_literal, values))})"
        case "compare", name, compare, literal, is_mirrored:
            operands = [name, format_sql_literal(literal)][:: -1 if is_mirrored else 1]
            return f" {SQL_OPERATORS[compare]} ".join(operands)
        case function, name, *_:
            return f"{name} IS {'NULL' if function == 'null' else 'NOT NULL'}"


def compare_random_queries(seed, build_filter, query_local, query_remote, local_errors):
    generator = random.Random(seed)
    compared_count = 0
    for _ in range(QUERY_COUNT):
        filter = build_filter(generate_filter(generator))
        columns = ["id", *(field.name for field in generator.sample(list(VALUES_BY_FIELD), 2))]
        try:
            expected = query_local(columns, filter)
        except local_errors:  # The library refuses some mixes of types.
            continue
        print(filter)
        assert_same_rows(query_remote(columns, filter), expected)
        compared_count += 1
    assert compared_count > 0.8 * QUERY_COUNT


def test_random_pyarrow_filters(tables):
    table, rows = tables
    compare_random_queries(
        1,
        lambda tree: build_expression(tree, pc.field, pc.scalar, pc.Expression.isin),
        lambda columns, filter: rows.filter(filter).select(columns),
        lambda columns, filter: table.scan(columns, filter).to_arrow(),
        pa.ArrowException,
    )


def test_random_duckdb_queries(tables):
    table, rows = tables
    connection = duckdb.connect()
    connection.from_arrow(rows).create("local_copy")
    connection.register("remote", table.to_dataset())

    def query(name, columns, filter):
        return connection.sql(
            f"SELECT {', '.join(columns)} FROM {name} WHERE {filter}"
        ).to_arrow_table()

    compare_random_queries(
        2,
        build_sql,
        lambda *arguments: query("local_copy", *arguments),
        lambda *arguments: query("remote", *arguments),
        duckdb.ConversionException,
    )


def test_random_polars_queries(tables):
    table, rows = tables
    local_frame, remote_frame = pl.DataFrame(rows).lazy(), table.to_polars()

    def create_literal(scalar):
        series = pl.Series(pa.array([scalar]))
        return pl.lit(series[0], series.dtype)

    def query(frame, columns, filter):
        result = frame.filter(filter).select(columns).collect()
        return result.to_arrow(compat_level=pl.CompatLevel.oldest())

    compare_random_queries(
        3,
        lambda tree: build_expression(
            tree,
            pl.col,
            create_literal,
            lambda column, values: column.is_in(pl.Series(values).implode()),
        ),
        lambda *arguments: query(local_frame, *arguments),
        lambda *arguments: query(remote_frame, *arguments),
        pl.exceptions.PolarsError,
    )


@pytest.fixture
def server_requests(monkeypatch):
    """Records the columns and the predicate kinds of each scan that is sent to the servers."""
    requests = []
    open_scan = nyala.Table._open_scan

    def record_scan(table, columns, query, *arguments, **keywords):
        predicates = {(each.arguments[0].column, each.predicate) for each in query.conditions}
        requests.append((set(columns or []), predicates))
        return open_scan(table, columns, query, *arguments, **keywords)

    monkeypatch.setattr(nyala.Table, "_open_scan", record_scan)
    return requests


EXPECTED_PREDICATES = {
    ("large", PredicateKind.GREATER_OR_EQUAL),
    ("tiny", PredicateKind.IN),
    ("day", PredicateKind.IS_NULL),
    ("label", PredicateKind.LESS),
}


def test_duckdb_pushes_down_projection_and_filter(tables, server_requests):
    relation = duckdb.from_arrow(tables[0].to_dataset())
    condition = "large >= 0 AND tiny IN (1, 5, 127) AND day IS NULL AND label < 'é'"
    relation.filter(condition).select("price").fetchall()
    columns, predicates = server_requests[-1]
    assert columns == {"price"}
    assert predicates >= EXPECTED_PREDICATES


def test_polars_pushes_down_projection_and_filter(tables, server_requests):
    tables[0].to_polars().filter(
        pl.col("large") >= 0,
        pl.col("tiny").is_in([1, 5, 127]),
        pl.col("day").is_null(),
        pl.col("label") < "é",
    ).select("price").collect()
    assert server_requests[-1] == ({"price", "large", "tiny", "day", "label"}, EXPECTED_PREDICATES)


def test_counts_limits_and_joins(tables):
    table, rows = tables
    dataset, frame = table.to_dataset(), table.to_polars()
    assert dataset.count_rows() == frame.select(pl.len()).collect().item() == rows.num_rows
    assert dataset.head(5).num_rows == frame.head(5).collect().height == 5
    assert (
        dataset.filter(pc.field("flag")).to_table(["id"]).num_rows == pc.sum(rows["flag"]).as_py()
    )
    join = duckdb.sql("SELECT count(*) FROM dataset a JOIN dataset b USING (id)")
    assert join.fetchall() == [(rows.num_rows,)]
    assert len(duckdb.sql("SELECT id FROM dataset LIMIT 3").fetchall()) == 3


def test_polars_reads_the_rows_in_one_order(client):
    rows = pa.table({"id": range(20_000), "copy": range(20_000)})
    table = client.create_table(f"order_{uuid.uuid4().hex}", rows.schema, ["id"], hash_buckets=24)
    table.insert(rows)
    frame = table.to_polars()
    pairs = pl.concat([frame.select("id"), frame.select("copy")], how="horizontal").collect()
    assert pairs["id"].to_list() == pairs["copy"].to_list()
    assert sorted(pairs["id"]) == rows["id"].to_pylist()
    assert frame.head(1000).collect().equals(pairs.head(1000))
    assert frame.slice(5000, 10).collect().equals(pairs.slice(5000, 10))
    assert frame.filter(pl.col("id") < 99).collect().equals(pairs.filter(pl.col("id") < 99))


@pytest.fixture
def small_table(client, table_name):
    rows = pa.table({"id": [1, 2], "value": [20, 10], "count": [5, 6]})
    table = client.create_table(table_name, rows.schema, ["id"])
    table.insert(rows)
    return table


def test_field_index_refers_to_the_table_and_not_to_the_projection(small_table):
    scan = small_table.scan(["value"], pc.field(0) < 2)
    assert scan.to_arrow().to_pydict() == {"value": [20]}
    with pytest.raises(nyala.InvalidArgument, match="a token cannot hold the filter"):
        scan.to_tokens()


def test_sql_refuses_columns_that_differ_only_in_case(client, table_name):
    rows = pa.table({"id": [1], "value": [20], "VALUE": [5], "value_1": [7]})
    table = client.create_table(table_name, rows.schema, ["id"])
    table.insert(rows)
    message = "cannot tell the columns 'value' and 'VALUE'"
    for column in ('"VALUE"', "value_1", "*"):
        with (
            pytest.raises(nyala.InvalidArgument, match=message),
            run_query(client, f"SELECT {column} FROM {table_name}"),
        ):
            pass
    with pytest.raises(nyala.InvalidArgument, match=message):
        table.to_dataset()
    assert table.scan().to_arrow().to_pylist() == rows.to_pylist()


def test_functions_that_use_the_native_dataset_raise_an_error(small_table):
    dataset = small_table.to_dataset()
    with pytest.raises(OSError, match="call to_table"):
        ds.Scanner.from_dataset(dataset).to_table()
    with pytest.raises(OSError, match="call to_table"):
        ds.dataset(pa.table({"id": [1]})).join(dataset, "id")
