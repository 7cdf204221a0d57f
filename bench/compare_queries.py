"""Times analysts' queries on a local cluster, and on DuckDB with the same rows in a Parquet file.

Both use all cores, in turn. Every result of the cluster is compared with DuckDB's. The output has
each query's first and median time, its median CPU time, and the bytes that the servers sent.
"""

import argparse
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from nyala import Client
from nyala.bench.cluster import NyalaCluster
from nyala.bench.sql_analysts import are_results_equal
from nyala.local import LocalCluster, LocalClusterOptions

BATCH_ROW_COUNT = 122_880  # DuckDB's own row group size.
SENSOR_COUNT = 100_000
FIRST_TIME = 1_800_000_000_000_000
STATUSES = pa.array(["ok", "idle", "moving", "loading", "delayed", "fault"])
QUERIES = {
    "count": "SELECT count(*) FROM events",
    "by_status": "SELECT status, count(*), avg(value) FROM events GROUP BY status",
    "by_time": "SELECT time_bucket(INTERVAL 5 MINUTE, event_time), count(*), "
    "max(value) FROM events GROUP BY 1",
    "by_sensor": "SELECT sensor_id, count(*), avg(value) FROM events GROUP BY sensor_id",
    "top_10": "SELECT * FROM events ORDER BY value DESC LIMIT 10",
    "like": "SELECT * FROM events WHERE shipment LIKE '%12345%'",
    "or": "SELECT * FROM events WHERE sensor_id = 77777 OR value < 10",
    "float": "SELECT * FROM events WHERE value > 30",
    "latest": "SELECT DISTINCT ON (sensor_id) * FROM events ORDER BY sensor_id, event_time DESC",
    "join": "SELECT depot, count(*), avg(value) FROM events JOIN sensors USING "
    "(sensor_id) WHERE depot < 3 GROUP BY depot",
}


def generate_events(row_count: int) -> Iterator[pa.RecordBatch]:
    """They span six hours, and the first 1% of the sensors have 10% of them."""
    random = np.random.default_rng(1)
    for start in range(0, row_count, BATCH_ROW_COUNT):
        indexes = np.arange(start, min(start + BATCH_ROW_COUNT, row_count))
        count = len(indexes)
        numbers = pa.array(random.integers(10**9, 10**10, count)).cast(pa.string())
        yield pa.record_batch(
            {
                "sensor_id": (random.random(count) ** 2 * SENSOR_COUNT).astype(np.int64),
                "event_time": pa.array(
                    FIRST_TIME + indexes * (6 * 3600 * 10**6 // row_count), "timestamp[us]"
                ),
                "value": random.normal(20, 2.4, count),
                "status": STATUSES.take(random.zipf(2, count) % len(STATUSES)),
                "shipment": pc.binary_join_element_wise("DF-", numbers, ""),
            }
        )


def load_tables(
    cluster: LocalCluster,
    connection: duckdb.DuckDBPyConnection,
    directory: str,
    arguments: argparse.Namespace,
) -> None:
    sensor_ids = np.arange(SENSOR_COUNT)
    sensors = pa.record_batch({"sensor_id": sensor_ids, "depot": sensor_ids * 7919 % 200})
    with cluster.connect() as client:
        for name, batches, key, tablet_count in [
            ("sensors", iter([sensors]), ["sensor_id"], 6),
            (
                "events",
                generate_events(arguments.rows),
                ["sensor_id", "event_time"],
                arguments.tablets,
            ),
        ]:
            batch = next(batches)
            table = client.create_table(
                name,
                batch.schema,
                key,
                hash_columns=key[:1],
                hash_buckets=tablet_count,
                auto_split=False,
            )
            path = f"{directory}/{name}.parquet"
            with (
                table.writer() as writer,
                pyarrow.parquet.ParquetWriter(path, batch.schema) as file,
            ):
                while batch is not None:
                    writer.upsert(batch)
                    file.write_batch(batch)
                    batch = next(batches, None)
            connection.read_parquet(path).create_view(name)


class Meter:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = NyalaCluster(cluster.masters)
        self._servers = [each for each in cluster.list_processes() if each.role == "tserver"]

    def get_cpu_seconds(self) -> float:
        """Of the tablet servers and of this process."""
        clock_ids = (~each.pid << 3 | 2 for each in self._servers)  # As clock_getcpuclockid().
        return time.process_time() + sum(map(time.clock_gettime, clock_ids))

    def get_sent_bytes(self) -> float:
        return sum(
            self._cluster.read_metrics(each.http_address)["scan_bytes_returned_total"]
            for each in self._servers
        )


def time_call(
    function: Callable[[], pa.Table], get_cpu_seconds: Callable[[], float]
) -> tuple[pa.Table, float, float]:
    """Returns the result, and the elapsed and the CPU milliseconds."""
    start_cpu_seconds, start_time = get_cpu_seconds(), time.perf_counter()
    result = function()
    return (
        result,
        1000 * (time.perf_counter() - start_time),
        1000 * (get_cpu_seconds() - start_cpu_seconds),
    )


def compare_query(
    meter: Meter,
    client: Client,
    connection: duckdb.DuckDBPyConnection,
    name: str,
    repeat_count: int,
) -> None:
    start_bytes = meter.get_sent_bytes()
    runs = []
    for _ in range(repeat_count):
        actual, *own_times = time_call(
            lambda: client.sql(QUERIES[name]).read_all(), meter.get_cpu_seconds
        )
        expected, *peer_times = time_call(
            lambda: connection.sql(QUERIES[name]).to_arrow_table(), time.process_time
        )
        if not are_results_equal(actual, expected):
            raise SystemExit(f"{name}: expected {expected}, but got {actual}")
        runs.append([*own_times, *peer_times])
    own, own_cpu, peer, peer_cpu = map(statistics.median, zip(*runs, strict=True))
    sent_kilobytes = (meter.get_sent_bytes() - start_bytes) / repeat_count / 1000
    figures = [runs[0][0], own, own_cpu, runs[0][2], peer, peer_cpu, sent_kilobytes]
    print(
        f"{name:10}" + "".join(f"{each:9.1f}" for each in figures) + f"{own / peer:9.2f}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=30_000_000)
    parser.add_argument("--tablets", type=int, default=48)
    parser.add_argument("--tservers", type=int, default=3)
    parser.add_argument("--memory-limit", default="4GiB")
    parser.add_argument("--repeats", type=int, default=7)
    parser.add_argument("--queries", nargs="+", choices=list(QUERIES), default=list(QUERIES))
    arguments = parser.parse_args()
    options = LocalClusterOptions(
        tserver_count=arguments.tservers, memory_limit=arguments.memory_limit
    )
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(f"{directory}/cluster").start(options) as cluster,
        cluster.connect() as client,
        duckdb.connect() as connection,
    ):
        load_tables(cluster, connection, directory, arguments)
        client.sql("SELECT count(*) FROM sensors").read_all()  # Opens the client's own DuckDB.
        headings = ["first ms", "ms", "CPU ms", "DuckDB 1", "DuckDB", "its CPU", "sent kB", "ratio"]
        print(" " * 10 + "".join(f"{each:>9}" for each in headings))
        meter = Meter(cluster)
        for name in arguments.queries:
            compare_query(meter, client, connection, name, arguments.repeats)


if __name__ == "__main__":
    main()
