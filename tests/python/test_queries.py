"""Groups, aggregates and top rows through `Table.scan()`, on more rows than fit in memory."""

from datetime import timedelta

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import nyala
from nyala.local import LocalCluster, LocalClusterOptions
from support.pages import read_metrics

ROW_COUNT = 300_000
AGGREGATES = {
    "rows": "count",
    "total": ("sum", "count"),
    "mean": ("avg", "value"),
    "first": ("min", "tag"),
    "last": ("arg_max", "status", "time"),
}
SQL_AGGREGATES = "count(*), sum(count), avg(value), min(tag), arg_max(status, time)"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = LocalClusterOptions(master_count=1, tserver_count=3, memory_limit="64MiB")
    with LocalCluster(tmp_path_factory.mktemp("queries")).start(options) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def events(cluster):
    """The table, and a local copy of its rows."""
    random = np.random.default_rng(1)
    values = random.integers(-4000, 4000, ROW_COUNT) / 4
    values[::5000] = np.nan
    rows = pa.table(
        {
            "sensor": (random.random(ROW_COUNT) ** 3 * 500).astype(np.int32),
            "time": pa.array(np.arange(ROW_COUNT) * 700_000 - 10**11, pa.timestamp("us")),
            "value": pa.array(values, mask=random.random(ROW_COUNT) < 0.1),
            "count": random.integers(-(2**63), 2**63, ROW_COUNT),
            "status": pa.array(["ok", "late", "", None]).take(random.integers(0, 4, ROW_COUNT)),
            "tag": pa.array(random.integers(0, 10**15, ROW_COUNT)).cast(pa.string()),
        }
    )
    with cluster.connect() as client:
        table = client.create_table(
            "events", rows.schema, ["sensor", "time"], hash_columns=["time"], hash_buckets=12
        )
        for batch in rows.to_batches(20_000):
            table.insert(batch)
        yield table, rows


@pytest.fixture
def count_sent_bytes(cluster, events):
    """Returns a function that gives the bytes of all scan results since the test began."""

    def get_total():
        servers = (each for each in cluster.list_processes() if each.role == "tserver")
        return sum(read_metrics(each.http_address)["scan_bytes_returned_total"] for each in servers)

    start_total = get_total()
    return lambda: get_total() - start_total


def assert_same_as_sql(scan, rows, statement):
    """DuckDB compares the multisets of rows, in which NaN equals NaN."""
    actual, expected = (
        duckdb.from_arrow(scan.to_arrow()),
        duckdb.from_arrow(rows).query("events", statement),
    )
    assert len(actual) == len(expected) > 0
    assert actual.except_(expected).fetchall() == []


@pytest.mark.parametrize(
    ("group_by", "sql_keys"),
    [
        ([], ""),
        ("status", "status,"),
        (["sensor", "status"], "sensor, status,"),
        ([nyala.Bucket("time", timedelta(minutes=5))], "time_bucket(INTERVAL 5 MINUTE, time),"),
        (["value", nyala.Bucket("sensor", 100)], "value, sensor // 100 * 100,"),
        ("tag", "tag,"),  # Its groups take more than a server's memory limit.
    ],
)
def test_aggregates(events, group_by, sql_keys):
    table, rows = events
    scan = table.scan(group_by=group_by, aggregates=AGGREGATES, replicas="any")
    assert scan.schema.names[-5:] == list(AGGREGATES)
    assert_same_as_sql(scan, rows, f"SELECT {sql_keys} {SQL_AGGREGATES} FROM events GROUP BY ALL")


@pytest.mark.parametrize("filter", [pc.field("sensor") < 0, pc.field("time").isin([])])
def test_aggregates_of_no_rows(events, filter):
    result = events[0].scan(filter=filter, aggregates=AGGREGATES).to_arrow()
    assert result.to_pylist() == [dict.fromkeys(AGGREGATES) | {"rows": 0}]
    assert events[0].scan(filter=filter, group_by="status", aggregates=AGGREGATES).count_rows() == 0


@pytest.mark.parametrize("limit", [0, 10, 100_000])
def test_top_rows(events, limit):
    table, rows = events
    order = [("status", "ascending"), ("count", "descending")]
    actual = table.scan(["tag"], order_by=order, limit=limit).to_arrow()
    assert actual["tag"] == rows.sort_by(order)["tag"][:limit]


def test_latest_row_per_key_prefix(events):
    table, rows = events
    scan = table.scan(
        filter=~(pc.field("value") < 0), group_by="sensor", order_by=[("time", "descending")]
    )
    assert_same_as_sql(
        scan, rows, "SELECT DISTINCT ON (sensor) * FROM events WHERE value >= 0 ORDER BY time DESC"
    )


def test_bytes_follow_the_result(events, count_sent_bytes):
    table = events[0]
    assert table.scan().count_rows() == table.to_dataset().count_rows() == ROW_COUNT
    assert table.scan(group_by="status", aggregates=AGGREGATES).count_rows() == 4
    assert table.scan(order_by="count", limit=10).count_rows() == 10
    assert count_sent_bytes() < 12_000


@pytest.mark.parametrize(
    "filter",
    [
        pc.match_like(pc.field("tag"), "%12_45%") | (pc.field("value") > 999),
        ~pc.field("status").isin(["ok", "late"]) & pc.starts_with(pc.field("tag"), "777"),
        (pc.field("value") == pc.field("sensor")) | pc.field("value").is_nan(),
    ],
)
def test_pyarrow_filters_reach_the_servers(cluster, events, count_sent_bytes, filter):
    table, rows = events
    expected = rows.filter(filter).sort_by([("sensor", "ascending"), ("time", "ascending")])[
        "count"
    ]
    assert table.scan(["count"], filter, ordered=True).to_arrow()["count"] == expected
    with cluster.connect() as client:
        parts = [
            client.open_scan_token(token).to_arrow()
            for token in table.scan(["count"], filter).to_tokens()
        ]
    assert pa.concat_tables(parts)["count"].sort() == expected.sort()
    assert count_sent_bytes() < ROW_COUNT


def test_polars_filters_reach_the_servers(events, count_sent_bytes):
    table, rows = events
    filter = (pl.col("value") > 999.0) | (
        pl.col("tag").str.contains("1234") & ~pl.col("status").is_in(["ok"])
    )
    expected = pl.DataFrame(rows).filter(filter)
    assert table.to_polars().filter(filter).collect().sort("time").equals(expected)
    assert count_sent_bytes() < ROW_COUNT


def test_long_list_of_keys(events):
    table, rows = events
    filter = pc.field("tag").isin(rows["tag"][::7].combine_chunks())
    for each in (filter, ~filter):
        assert table.scan(["tag"], each).to_arrow()["tag"].sort() == rows.filter(each)["tag"].sort()


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"aggregates": {"a": ("median", "value")}}, "one of the functions count, sum"),
        ({"aggregates": {"a": ("sum", "tag")}}, "'a' cannot add values of type string"),
        ({"aggregates": [("value", "sum")]}, "must be a dict"),
        ({"group_by": "colour"}, "no column 'colour'"),
        ({"group_by": "tag", "aggregates": {"tag": "count"}}, "repeat a name"),
        ({"group_by": "tag", "columns": ["value"]}, "leave out `columns`"),
        ({"group_by": nyala.Bucket("time", 60)}, "positive timedelta"),
        ({"group_by": "tag", "ordered": True}, "primary key order"),
        ({"group_by": "tag", "filter": pc.utf8_length(pc.field("tag")) > 1}, "Client.sql"),
        ({"order_by": "value"}, "needs a limit"),
        ({"order_by": [("value", "down")], "limit": 1}, "'descending'"),
    ],
)
def test_invalid_query_is_refused(events, arguments, message):
    with pytest.raises(nyala.InvalidArgument, match=message):
        events[0].scan(**arguments)
