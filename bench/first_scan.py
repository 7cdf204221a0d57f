"""Times the first scan of newly written rows, its repetition, and the first scan after a kill.

The scan reads 2 columns under a 10% predicate. Rates are stored rows per server CPU-second. The
servers' work between the last write and the first scan counts as ingest. Every result is checked.
"""

import argparse
import contextlib
import json
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from subprocess import PIPE
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from nyala.local import LocalCluster, LocalClusterOptions
from nyala.local.process import ServerProcess

BATCH_ROW_COUNT = 50_000
PAYLOAD_BYTES = 400
KEY_COLUMNS = {"sensor_events": ["sensor_id", "event_time"], "shipments": ["shipment_id"]}
MAX_MATCHING_VALUE = 100
IDLE_CORES_PER_SERVER = 0.03
SCAN_NAMES = ("first", "second", "third")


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


class ServerClock:
    """Reads the CPU time of a cluster's processes."""

    def __init__(self, processes: Iterable[ServerProcess]) -> None:
        self.pids = {each.name: each.pid for each in processes}

    def get_cpu_seconds(self) -> float:
        # The clock ID that clock_getcpuclockid(3) returns. It includes threads that have ended.
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in self.pids.values())

    def get_scan_thread_seconds(self) -> float:
        nanoseconds = 0
        for pid in self.pids.values():
            for task in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(OSError):  # The thread has ended.
                    if (task / "comm").read_text() == "nyala-scan\n":
                        nanoseconds += int((task / "schedstat").read_text().split()[0])
        return nanoseconds / 1e9

    def measure_cores(self) -> float:
        start_cpu_seconds = self.get_cpu_seconds()
        time.sleep(0.5)
        return (self.get_cpu_seconds() - start_cpu_seconds) / 0.5

    def wait_until_idle(self, extra_cores: float = 0) -> None:
        for _ in range(60):
            if self.measure_cores() < IDLE_CORES_PER_SERVER * len(self.pids) + extra_cores:
                return


def measure_nyala(arguments: argparse.Namespace, timer: ScanTimer, directory: str) -> Any:
    options = LocalClusterOptions(
        master_count=1, tserver_count=arguments.tservers, memory_limit=arguments.memory_limit
    )
    with LocalCluster(directory).start(options) as cluster, cluster.connect() as client:
        clock = ServerClock(cluster.list_processes())
        key = KEY_COLUMNS[arguments.table]
        schema = next(generate_batches(arguments.table, 1)).schema
        table = client.create_table(
            arguments.table,
            schema,
            key,
            hash_columns=key[:1],
            hash_buckets=arguments.tablets,
            auto_split=False,
        )

        def scan() -> pa.Table:
            return table.scan([key[0], "value"], pc.field("value") < MAX_MATCHING_VALUE).to_arrow()

        start_cpu_seconds = clock.get_cpu_seconds()
        with table.writer() as writer:
            for batch in generate_batches(arguments.table, arguments.rows):
                writer.upsert(batch)
        if arguments.no_wait:
            return {"first_in_scan_threads": timer.time_scan(scan, clock.get_scan_thread_seconds)}
        clock.wait_until_idle()
        ingest_cpu_seconds = clock.get_cpu_seconds() - start_cpu_seconds

        result: dict[str, Any] = {
            "upserts_per_cpu_second": round(arguments.rows / ingest_cpu_seconds)
        }
        result |= {name: timer.time_scan(scan, clock.get_cpu_seconds) for name in SCAN_NAMES}
        cluster.kill("tserver-0")
        del clock.pids["tserver-0"]
        time.sleep(1)
        clock.wait_until_idle()
        return result | {"after_kill": timer.time_scan(scan, clock.get_cpu_seconds)}


def measure_kudu(arguments: argparse.Namespace, timer: ScanTimer, directory: str) -> Any:
    """Kudu's servers are never idle, so the cores that they use before a scan are subtracted."""
    from peers.kudu.adapter_table import AdapterTable
    from peers.kudu.run import KuduCluster, build_adapter

    from nyala.bench.workload import ClusterSpec

    build_adapter()
    spec = ClusterSpec(master_count=1, tserver_count=arguments.tservers)
    flags = ["--maintenance_manager_num_threads=4"]
    key = KEY_COLUMNS[arguments.table]
    schema = next(generate_batches(arguments.table, 1)).schema
    with (
        KuduCluster(spec, Path(directory, "kudu"), flags, attempt_timeout=60) as cluster,
        subprocess.Popen(cluster.get_adapter_command(), stdin=PIPE, stdout=PIPE) as adapter,
    ):
        clock = ServerClock(cluster.list_processes())
        table = AdapterTable(adapter, arguments.table, schema, len(key), arguments.tablets)
        time.sleep(5)
        idle_cores = clock.measure_cores()
        start_cpu_seconds = clock.get_cpu_seconds()
        for batch in generate_batches(arguments.table, arguments.rows):
            table.upsert_rows(batch)
        ingest_cpu_seconds = clock.get_cpu_seconds() - start_cpu_seconds
        clock.wait_until_idle(1.2 * idle_cores)

        def time_scan() -> dict[str, float]:
            cores = clock.measure_cores()
            return timer.time_scan(
                lambda: table.scan_rows([key[0], "value"], MAX_MATCHING_VALUE),
                lambda: clock.get_cpu_seconds() - cores * time.monotonic(),
            )

        scans = {name: time_scan() for name in SCAN_NAMES}
        return {"upserts_per_cpu_second": round(arguments.rows / ingest_cpu_seconds)} | scans


def measure_embedded_peer(arguments: argparse.Namespace, timer: ScanTimer, directory: str) -> Any:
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
    return {name: timer.time_scan(scan, time.process_time) for name in SCAN_NAMES}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--system", choices=["nyala", "kudu", "duckdb", "clickhouse"], default="nyala"
    )
    parser.add_argument("--table", choices=list(KEY_COLUMNS), default="sensor_events")
    parser.add_argument("--rows", type=int, default=8_000_000)
    parser.add_argument("--tablets", type=int, default=24)
    parser.add_argument("--tservers", type=int, default=6)
    parser.add_argument("--memory-limit", default="4GiB")
    parser.add_argument(
        "--no-wait",
        action="store_true",
        help="Scan directly after the last write. Only the scan threads are timed, because the "
        "others still work on the writes.",
    )
    arguments = parser.parse_args()
    timer = ScanTimer(arguments)
    measure = {"nyala": measure_nyala, "kudu": measure_kudu}.get(
        arguments.system, measure_embedded_peer
    )
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(measure(arguments, timer, directory)))


if __name__ == "__main__":
    main()
