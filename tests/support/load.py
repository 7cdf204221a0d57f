"""A checked load for tests that stop servers, and waits for the cluster's state."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow.compute as pc

from support.tables import SIMPLE_SCHEMA

TIMEOUT = 120
COUNTER_COUNT = 64
BATCH_ROW_COUNT = 200


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return result


def wait_until_healthy(client):
    deadline = time.monotonic() + TIMEOUT
    while not (health := client.check_cluster(checksum=True))["healthy"]:
        assert health["checksum_mismatch_count"] == 0, health
        assert time.monotonic() < deadline, health
        time.sleep(0.2)
    return health


class Load:
    """Each round inserts new rows, increments all counters, and reads both back. A repeated insert
    would be rejected, and a repeated or lost increment would show in the counters."""

    def __init__(self, client):
        self.table = client.create_table("load", SIMPLE_SCHEMA, ["id"], hash_buckets=48)
        self.table.insert([{"id": -1 - index, "count": 0} for index in range(COUNTER_COUNT)])
        self.round_count = 0
        self._should_stop = threading.Event()
        self._executor = ThreadPoolExecutor(1)

    def __enter__(self):
        self._future = self._executor.submit(self._run_rounds)
        self.wait_for_rounds()
        return self

    def __exit__(self, *exception_info):
        self._should_stop.set()
        self._future.result()
        self._executor.shutdown()

    def wait_for_rounds(self):
        expected_count = self.round_count + 10
        wait_until(lambda: self.round_count >= expected_count or self._future.done())

    def check_rows(self, client):
        rows = client.open_table("load").scan(ordered=True).to_arrow()
        keys = range(-COUNTER_COUNT, self.round_count * BATCH_ROW_COUNT)
        assert rows["id"].to_pylist() == list(keys)
        assert set(rows["count"][:COUNTER_COUNT].to_pylist()) == {self.round_count}
        assert rows["name"][COUNTER_COUNT:].to_pylist() == list(map(str, keys[COUNTER_COUNT:]))

    def _run_rounds(self):
        increments = [{"id": -1 - index, "count": 1} for index in range(COUNTER_COUNT)]
        while not self._should_stop.wait(0.005):
            first_key = self.round_count * BATCH_ROW_COUNT
            keys = range(first_key, first_key + BATCH_ROW_COUNT)
            result = self.table.insert([{"id": key, "name": str(key)} for key in keys], TIMEOUT)
            self.table.increment(increments, TIMEOUT)
            self.round_count += 1
            counter = self.table.get({"id": -1 - self.round_count % COUNTER_COUNT}, TIMEOUT)
            assert counter["count"] == self.round_count
            scan = self.table.scan(
                [], pc.field("id") >= first_key, result.timestamp, timeout=TIMEOUT
            )
            assert scan.count_rows() == BATCH_ROW_COUNT
