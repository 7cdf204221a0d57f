"""Constants of other types, and empty projections, give the results of pyarrow and Polars."""

import math
import operator
import uuid
from datetime import date, datetime
from decimal import Decimal
from zoneinfo import ZoneInfo

import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import nyala

BERLIN = ZoneInfo("Europe/Berlin")
STAGES = ["booked", "picked up", "in transit", "delivered"]
TIMES = [datetime(2027, 1, 1, hour) for hour in range(11, 15)]
ROWS = pa.table(
    {
        "id": range(4),
        "stage": STAGES,
        "rate": pa.array([0.1, 0.0, -0.0, None], pa.float32()),
        "weight": [1.0, 0.0, -0.0, 2.0],
        "day": [date(2027, 1, day) for day in range(1, 5)],
        "local_time": TIMES,
        "instant": [each.replace(tzinfo=BERLIN) for each in TIMES],
    }
)


@pytest.fixture(scope="module")
def table(client):
    table = client.create_table(f"filters_{uuid.uuid4().hex}", ROWS.schema, ["id"], hash_buckets=2)
    table.insert(ROWS)
    return table


@pytest.mark.parametrize("is_negated", [False, True])
@pytest.mark.parametrize(
    ("column", "values"),
    [
        ("rate", [0.1]),
        ("rate", [0.0, None]),
        ("weight", [0, 1]),
        ("weight", [-0.0]),
        ("id", [0.0, 1.5, 2.0]),
        ("day", [datetime(2027, 1, 3, tzinfo=BERLIN)]),
        ("day", [datetime(2027, 1, 3, 12)]),
    ],
)
def test_servers_evaluate_isin_as_pyarrow_does(table, column, values, is_negated):
    condition = pc.field(column).isin(values)
    condition = ~condition if is_negated else condition
    result = table.scan(filter=condition, group_by="id", aggregates={"rows": "count"}).to_arrow()
    assert sorted(result["id"].to_pylist()) == ROWS.filter(condition)["id"].to_pylist()


@pytest.mark.parametrize(
    "condition",
    [
        pc.field("instant") == TIMES[1],
        pc.field("local_time") > TIMES[1].replace(tzinfo=BERLIN),
        pc.field("local_time") > pc.field("instant"),
    ],
)
def test_comparison_of_local_time_and_instant_is_refused(table, condition):
    with pytest.raises(nyala.InvalidArgument, match="timezone"):
        table.scan(filter=condition).to_arrow()


@pytest.mark.parametrize("data_type", [pa.decimal128(6, 2), pa.decimal128(38, 2)])
def test_servers_compare_decimal_with_float_as_pyarrow_does(client, table_name, data_type):
    prices = pa.array([Decimal(each) / 100 for each in range(-200, 200)] + [None], data_type)
    rows = pa.table({"id": range(len(prices)), "price": prices})
    table = client.create_table(table_name, rows.schema, ["id"])
    table.insert(rows)
    numbers = [0.0, 0.35, 0.57, -1.15, 1.5, 0.005, 1e9]
    for number in [*numbers, *(math.nextafter(each, math.inf) for each in numbers)]:
        for compare in (operator.eq, operator.ne, operator.lt, operator.le, operator.gt):
            condition = compare(pc.field("price"), number)
            result = table.scan(filter=condition, aggregates={"rows": "count"}).to_arrow()
            assert result["rows"].to_pylist() == [rows.filter(condition).num_rows], condition


def test_list_above_limit_of_servers_is_evaluated_by_client(table):
    scan = table.scan(filter=pc.field("id").isin(pa.array(range(2, 1_000_010))))
    assert sorted(scan.to_arrow()["id"].to_pylist()) == [2, 3]


@pytest.mark.parametrize("engine", ["in-memory", "streaming"])
@pytest.mark.parametrize(
    "create_query",
    [
        lambda frame: frame.filter(pl.col("stage") >= pl.lit("picked up", pl.Enum(STAGES))),
        lambda frame: frame.join(frame, how="cross").select(pl.len()),
        lambda frame: frame.join(frame.filter(pl.col("id") > 0), how="cross").select("stage"),
        lambda frame: frame.with_row_index().select("index"),
        lambda frame: frame.select(pl.repeat(1, pl.len())),
    ],
)
def test_polars_query_matches_local_frame(table, create_query, engine):
    actual, expected = (
        sorted(create_query(frame).collect(engine=engine).rows(), key=repr)
        for frame in (table.to_polars(), pl.from_arrow(ROWS).lazy())
    )
    assert actual == expected != []
