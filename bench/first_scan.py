"""Times the first scan of newly written rows, its repetition, and the first scan after a kill.

The scan reads 2 columns under a 10% predicate. Rates are stored rows per server CPU-second. The
servers' work between the last write and the first scan counts as ingest. Every result is checked.
"""

import argparse
import json
import tempfile
import time
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from nyala.local import LocalCluster, LocalClusterOptions

BATCH_ROW_COUNT = 50_000
PAYLOAD_BYTES = 400
KEY_COLUMNS = {"sensor_events": ["sensor_id", "event_time"], "shipments": ["shipment_id"]}
MAX_MATCHING_VALUE = 100
IDLE_CORES_PER_SERVER = 0.03


def generate_batches(table_name: str, row_count: int) -> Iterator[pa.RecordBatch]:
    """5% of the events are late. Half of the shipment writes go to keys of Zipf popularity."""
    random = np.random.default_rng(1)
    payloads = np.zeros((BATCH_ROW_COUNT, PAYLOAD_BYTES), np.uint8)
    for start in range(0, row_count, BATCH_ROW_COUNT):
        count = min(BATCH_ROW_COUNT, row_count - start)
        sequence = np.arange(start, start + count)
        if table_name == "sensor_events":
            is_late = random.random(count) < 0.05
            steps = np.where(is_late, sequence * random.random(count), sequence)
            microseconds = 1_800_000_000_000_000 + (steps * 1000).astype(np.int64)
            keys = [random.integers(0, 1_000_000, count), pa.array(microseconds, "timestamp[us]")]
        else:
            ranks = (row_count ** random.random(count)).astype(np.int64)
            numbers = np.where(random.random(count) < 0.5, ranks, sequence) * 2654435761 % 10**12
            keys = [pc.binary_join_element_wise("DF-", pa.array(numbers).cast(pa.string()), "")]
        payloads[:, : PAYLOAD_BYTES // 2] = random.integers(
            0, 256, (BATCH_ROW_COUNT, PAYLOAD_BYTES // 2), np.uint8
        )
        buffers = [None, pa.py_buffer(payloads.tobytes())]
        yield pa.record_batch(
            dict(zip(KEY_COLUMNS[table_name], keys, strict=True))
            | {
                "value": random.random(count) * 10 * MAX_MATCHING_VALUE,
                "sequence": sequence,
                "payload": pa.Array.from_buffers(pa.binary(PAYLOAD_BYTES), count, buffers).cast(
                    pa.binary()
                ),
            }
        )


def compute_expected_result(table_name: str, row_count: int) -> tuple[int, pa.Array]:
    """Returns the number of distinct keys, and the sorted values that the scan must return."""
    batches = (batch.drop_columns("payload") for batch in generate_batches(table_name, row_count))
    groups = pa.Table.from_batches(batches).group_by(KEY_COLUMNS[table_name], use_threads=False)
    values = groups.aggregate([("value", "last")])["value_last"].combine_chunks()
    return len(values), values.filter(pc.less(values, MAX_MATCHING_VALUE)).sort()


class ScanTimer:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._key_count, self._expected = compute_expected_result(arguments.table, arguments.rows)

    def time_scan(
        self, scan: Callable[[], pa.Table], get_cpu_seconds: Callable[[], float]
    ) -> dict[str, float]:
        start_cpu_seconds, start_time = get_cpu_seconds(), time.perf_counter()
        rows = scan()
        seconds = time.perf_counter() - start_time
        cpu_seconds = get_cpu_seconds() - start_cpu_seconds
        if not rows["value"].combine_chunks().sort().equals(self._expected):
            raise SystemExit(f"wrong result: {len(rows)} rows, expected {len(self._expected)}")
        return {
            "million_rows_per_cpu_second": round(self._key_count / cpu_seconds / 1e6, 1),
            "milliseconds": round(seconds * 1000, 1),
        }


def measure_nyala(arguments: argparse.Namespace, timer: ScanTimer, directory: str) -> Any:
    options = LocalClusterOptions(
        master_count=1, tserver_count=arguments.tservers, memory_limit=arguments.memory_limit
    )
    with LocalCluster(directory).start(options) as cluster, cluster.connect() as client:
        pids = {each.name: each.pid for each in cluster.list_processes()}

        def get_cpu_seconds() -> float:
            # The clock ID that clock_getcpuclockid(3) returns. It includes threads that have ended.
            return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids.values())

        def wait_until_idle() -> None:
            for _ in range(60):
                start_cpu_seconds = get_cpu_seconds()
                time.sleep(0.5)
                if get_cpu_seconds() - start_cpu_seconds < 0.5 * IDLE_CORES_PER_SERVER * len(pids):
                    return

        key = KEY_COLUMNS[arguments.table]
        schema = next(generate_batches(arguments.table, 1)).schema
        table = client.create_table(
            arguments.table, schema, key, hash_columns=key[:1], hash_buckets=arguments.tablets
        )
        start_cpu_seconds = get_cpu_seconds()
        with table.writer() as writer:
            for batch in generate_batches(arguments.table, arguments.rows):
                writer.upsert(batch)
        wait_until_idle()
        ingest_cpu_seconds = get_cpu_seconds() - start_cpu_seconds

        def scan() -> pa.Table:
            return table.scan([key[0], "value"], pc.field("value") < MAX_MATCHING_VALUE).to_arrow()

        result: dict[str, Any] = {
            "upserts_per_cpu_second": round(arguments.rows / ingest_cpu_seconds),
            "first": timer.time_scan(scan, get_cpu_seconds),
            "second": timer.time_scan(scan, get_cpu_seconds),
            "third": timer.time_scan(scan, get_cpu_seconds),
        }
        cluster.kill("tserver-0")
        del pids["tserver-0"]
        time.sleep(1)
        wait_until_idle()
        return result | {"after_kill": timer.time_scan(scan, get_cpu_seconds)}


def measure_peer(arguments: argparse.Namespace, timer: ScanTimer, directory: str) -> Any:
    """The peers run in this process, so their CPU time includes the client's."""
    path = f"{directory}/rows.parquet"
    rows = pa.Table.from_batches(generate_batches(arguments.table, arguments.rows))
    key = KEY_COLUMNS[arguments.table]
    query = f"SELECT {key[0]}, value FROM {{}} WHERE value < {MAX_MATCHING_VALUE}"
    if arguments.system == "duckdb":
        import duckdb

        # A static file holds only the last row of each key.
        last_indexes = rows.group_by(key).aggregate([("sequence", "max")])["sequence_max"]
        is_last = pc.is_in(rows["sequence"], last_indexes.combine_chunks())
        pyarrow.parquet.write_table(rows.filter(is_last), path)
        connection = duckdb.connect()

        def scan() -> pa.Table:
            return connection.sql(query.format(f"'{path}'")).to_arrow_table()
    else:
        from chdb.session import Session

        pyarrow.parquet.write_table(rows, path, row_group_size=BATCH_ROW_COUNT)
        session = Session(f"{directory}/clickhouse")
        session.query("SET schema_inference_make_columns_nullable = 0")
        session.query(
            f"CREATE TABLE rows ENGINE = ReplacingMergeTree(sequence) ORDER BY ({', '.join(key)}) "
            f"AS SELECT * FROM file('{path}')"
        )

        def scan() -> pa.Table:
            return session.query(query.format("rows FINAL"), "ArrowTable")

        while session.query("SELECT 1 FROM system.merges").size():
            time.sleep(0.5)
    return {name: timer.time_scan(scan, time.process_time) for name in ("first", "second", "third")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--system", choices=["nyala", "duckdb", "clickhouse"], default="nyala")
    parser.add_argument("--table", choices=list(KEY_COLUMNS), default="sensor_events")
    parser.add_argument("--rows", type=int, default=8_000_000)
    parser.add_argument("--tablets", type=int, default=24)
    parser.add_argument("--tservers", type=int, default=6)
    parser.add_argument("--memory-limit", default="4GiB")
    arguments = parser.parse_args()
    timer = ScanTimer(arguments)
    measure = measure_nyala if arguments.system == "nyala" else measure_peer
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(measure(arguments, timer, directory)))


if __name__ == "__main__":
    main()
