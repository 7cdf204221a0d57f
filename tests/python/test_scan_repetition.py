"""The rows that a limit keeps, and the timestamp of a statement over several tables."""

from types import SimpleNamespace

import pyarrow as pa
import pyarrow.compute as pc
import pytest

from nyala.sql.snapshot import Snapshot, TableRows

SCHEMA = pa.schema([("id", pa.int64()), ("value", pa.int64())])
LOCAL_FILTER = pc.bit_wise_and(pc.field("id"), 1) == 1

READERS = {
    "limit": lambda table: table.scan(limit=5, replicas="any").to_arrow(),
    "local_filter": lambda table: table.scan(filter=LOCAL_FILTER, limit=5).to_arrow(),
    "head": lambda table: table.to_dataset().head(5),
    "groups": lambda table: table.scan(group_by="id", limit=5).to_arrow(),
    "ties": lambda table: table.scan(order_by=[("value", "ascending")], limit=5).to_arrow(),
}


@pytest.mark.parametrize("read_rows", READERS.values(), ids=READERS)
def test_limit_keeps_the_same_rows(client, table_name, read_rows):
    table = client.create_table(table_name, SCHEMA, ["id"], hash_buckets=6)
    table.insert([{"id": index, "value": 0} for index in range(300)])
    results = {frozenset(read_rows(table)["id"].to_pylist()) for _ in range(100)}
    assert [len(ids) for ids in results] == [5]


class FencedTable:
    def __init__(self, timestamp):
        self.timestamp = timestamp

    def _open_scan(self, columns, query, timestamp, steps):
        self.timestamp = max(self.timestamp, timestamp or 0)
        return SimpleNamespace(timestamp=timestamp or self.timestamp)


def test_statement_fences_every_table_at_its_timestamp():
    tables = [FencedTable(timestamp) for timestamp in [5, 9, 7]]
    snapshot = Snapshot(None)
    snapshot.start_execution([TableRows(table) for table in tables])
    assert snapshot.fix_timestamp() == 9
    assert [table.timestamp for table in tables] == [9, 9, 9]
