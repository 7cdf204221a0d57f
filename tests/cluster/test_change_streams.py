"""A change stream equals the record of the writes while servers fail, flush and split."""

import random
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from threading import Event

import pytest

import nyala
from support.changes import read_until_resolved
from support.load import TIMEOUT, wait_until
from support.tables import SIMPLE_SCHEMA

KEY_COUNT = 2000


class RecordedLoad:
    """Exceeds the memtables. `versions` has the counts of each key, and None for a delete."""

    def __init__(self, table):
        self.table = table
        self.versions = defaultdict(list)
        self.round_count = 0
        self.should_stop = Event()

    def run_rounds(self):
        generator = random.Random(1)
        while not self.should_stop.wait(0.01):
            keys = generator.sample(range(KEY_COUNT), 200)
            count = self.round_count
            rows = [{"id": key, "name": "x" * 2000, "count": count} for key in keys]
            self.table.upsert(rows, timeout=TIMEOUT)
            timestamp = self.table.delete([{"id": key} for key in keys[:40]], TIMEOUT).timestamp
            for index, key in enumerate(keys):
                self.versions[key] += [count, None] if index < 40 else [count]
            self.round_count += 1
        return timestamp

    def wait_for_rounds(self):
        expected_count = self.round_count + 30
        wait_until(lambda: self.round_count >= expected_count)


def group_versions(rows):
    versions = defaultdict(list)
    for row in rows:
        assert row["_is_deleted"] == (row["count"] is None)
        versions[row["id"]].append(row["count"])
    return versions


def test_live_and_late_streams_equal_the_writes(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=4, memory_limit="64MiB")
    with cluster.connect() as client, ThreadPoolExecutor(1) as executor:
        table = client.create_table("events", SIMPLE_SCHEMA, ["id"], hash_buckets=4)
        stream = table.stream_changes()
        start, rows = stream.resolved_timestamp, []
        load = RecordedLoad(table)
        end_timestamp = executor.submit(load.run_rounds)
        try:
            for index, process in enumerate(cluster.list_processes("tserver")[:3]):
                cluster.kill(process.name)
                load.wait_for_rounds()
                rows += read_until_resolved(stream, table.get_snapshot_timestamp())
                cluster.restart(process.name)
                table.split_tablet({"id": 500 * (index + 1)}, TIMEOUT)
                rows += stream.read_batch().rows.to_pylist()
                stream = table.stream_changes(cursor=stream.cursor)
        finally:
            load.should_stop.set()
        rows += read_until_resolved(stream, end_timestamp.result())
        assert group_versions(rows) == load.versions
        late_rows = read_until_resolved(table.stream_changes(start), end_timestamp.result())
        assert group_versions(late_rows) == load.versions


def test_stream_fails_once_its_history_is_gone(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=3, memory_limit="64MiB")
    with cluster.connect() as client:
        table = client.create_table(
            "events", SIMPLE_SCHEMA, ["id"], hash_buckets=1, history_retention=timedelta(seconds=1)
        )
        cursor = table.stream_changes().cursor

        def write_and_resume():
            end = table.upsert([{"id": key, "name": "x" * 4000} for key in range(500)]).timestamp
            read_until_resolved(table.stream_changes(cursor=cursor), end)

        with pytest.raises(nyala.SnapshotExpired, match="has expired"):
            wait_until(write_and_resume)
