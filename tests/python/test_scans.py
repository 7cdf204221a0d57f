"""Snapshots, limits, order and tokens."""

import multiprocessing
import random
import subprocess
import sys

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import nyala
from support.tables import SIMPLE_SCHEMA

ROW_COUNT = 5000
READ_TOKEN_SCRIPT = """
import sys, nyala
scan = nyala.connect(sys.argv[1]).open_scan_token(sys.stdin.buffer.read())
print(*scan.to_arrow()["id"].to_pylist())
"""


@pytest.fixture
def table(client, table_name):
    table = client.create_table(
        table_name, SIMPLE_SCHEMA, ["id"], hash_buckets=3, range_columns=["id"], range_splits=[1000]
    )
    keys = random.Random(1).sample(range(ROW_COUNT), ROW_COUNT)
    table.insert([{"id": key, "name": f"name {key}", "count": key % 10} for key in keys])
    return table


def test_scan_repeats_after_later_writes(table):
    scan = table.scan(ordered=True)
    expected = scan.to_arrow()
    table.delete([{"id": 1}])
    result = table.upsert([{"id": 2, "count": -1}, {"id": ROW_COUNT}])
    assert scan.to_arrow() == expected
    assert table.scan(timestamp=scan.timestamp, ordered=True).to_arrow() == expected
    later_scan = table.scan(["id"], pc.field("count") == -1, result.timestamp)
    assert later_scan.to_arrow().to_pylist() == [{"id": 2}]


@pytest.mark.parametrize("limit", [0, 7, 1500, 10**9])
@pytest.mark.parametrize("filter", [pc.field("count") == 3, pc.ends_with(pc.field("name"), "3")])
def test_ordered_limit_counts_matching_rows(table, filter, limit):
    rows = table.scan(["id"], filter, limit=limit, ordered=True).to_arrow()
    assert rows.to_pydict() == {"id": list(range(3, ROW_COUNT, 10))[:limit]}


def test_unordered_limit(table):
    assert table.scan(limit=1234).count_rows() == 1234


def test_projection_keeps_its_order(table):
    assert table.scan(["count", "id", "count"]).to_arrow().column_names == ["count", "id", "count"]
    assert table.scan([]).to_arrow().num_rows == ROW_COUNT
    assert table.scan([], pc.ends_with(pc.field("name"), "3")).count_rows() == ROW_COUNT // 10


@pytest.mark.parametrize("replicas", ["follower", "any"])
def test_every_replica_gives_the_same_rows(table, client, replicas):
    expected = table.scan(ordered=True).to_arrow()
    scan = table.scan(ordered=True, replicas=replicas)
    assert expected.num_rows > 0
    assert scan.to_arrow() == expected
    token_row_counts = [client.open_scan_token(token).count_rows() for token in scan.to_tokens()]
    assert sum(token_row_counts) == expected.num_rows


def test_scan_is_an_arrow_stream(table):
    scan = table.scan(["id"])
    assert pa.table(scan).num_rows == ROW_COUNT
    assert pl.DataFrame(scan).height == ROW_COUNT
    assert duckdb.sql("SELECT count(*) FROM scan").fetchall() == [(ROW_COUNT,)]


def test_tokens_share_one_snapshot_between_processes(table, shared_cluster):
    filter = (pc.field("id") >= 1000) & pc.ends_with(pc.field("name"), "3")
    tokens = table.scan(["id"], filter).to_tokens()
    assert len(tokens) == 3
    table.delete([{"id": 1003}])
    command = [sys.executable, "-c", READ_TOKEN_SCRIPT, shared_cluster.masters]
    output = b"".join(subprocess.check_output(command, input=token) for token in tokens)
    assert sorted(map(int, output.split())) == list(range(1003, ROW_COUNT, 10))


def test_damaged_token_is_refused(table, client):
    token = table.scan().to_tokens()[0]
    for damaged_token in (b"", b"[]\n", token[:20], token[:-5]):
        with pytest.raises(nyala.InvalidArgument):
            client.open_scan_token(damaged_token)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"columns": ["colour"]}, "colour"),
        ({"filter": pc.field("colour") == 1}, "colour"),
        ({"filter": pc.field("name") > 1}, "name"),
        ({"filter": "id > 1"}, "expression"),
        ({"limit": -1}, "limit"),
        ({"replicas": "nearest"}, "replicas must be one of"),
        ({"timestamp": -1}, "timestamp"),
        ({"timestamp": 2**63}, "ahead of the server's clock"),
        ({"timeout": -1}, "seconds"),
    ],
)
def test_invalid_scan_is_refused(table, arguments, message):
    with pytest.raises(nyala.InvalidArgument, match=message):
        table.scan(**arguments).to_arrow()


def test_client_refuses_calls_after_fork(table):
    def check_refusal():
        with pytest.raises(nyala.Error, match="fork"):
            table.get({"id": 1})

    child = multiprocessing.get_context("fork").Process(target=check_refusal)
    child.start()
    child.join()
    assert child.exitcode == 0
