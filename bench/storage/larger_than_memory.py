"""Measures the cost of each operation while one table grows to multiples of the memory limit."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import click
import numpy as np
import pyarrow.compute as pc
from harness.cluster import REPLICATION_FACTOR, StorageCluster, define_benchmark
from harness.report import check_equal, print_record
from harness.shipments import ACCOUNT_COUNT, STORED_ROW_BYTES, Integers, Shipments, hash_integers

from nyala.bench.resources import CPU_SECONDS, MIB

THREAD_COUNT = 8
BATCH_ROW_COUNT = 200
RANGE_SCAN_ROW_COUNT = 100
SORTED_PART_ROW_COUNT = 1_000_000

# Takes the drawn indexes, and returns the number of rows by which its cost is divided.
Request = Callable[[Shipments, Integers], int]


def get_row(shipments: Shipments, indexes: Integers) -> int:
    [index] = indexes
    key = {
        "account_id": int(index) % ACCOUNT_COUNT,
        "shipment_id": f"{hash_integers(indexes)[0]:016x}",
    }
    row = shipments.table.get(key)
    check_equal(f"the version of row {index}", row and row["version"], shipments.versions[index])
    return 1


def scan_range(shipments: Shipments, indexes: Integers) -> int:
    """Scans the first keys of an account, and counts as one row."""
    account_id = int(indexes[0]) % ACCOUNT_COUNT
    account_indexes = np.arange(account_id, shipments.row_count, ACCOUNT_COUNT)
    upper_bound = min(2**64 * RANGE_SCAN_ROW_COUNT // len(account_indexes), 2**64 - 1)
    condition = pc.field("account_id") == account_id
    condition &= pc.field("shipment_id") < f"{upper_bound:016x}"
    rows = shipments.table.scan(["row_index", "version"], filter=condition).to_arrow()
    actual = rows["row_index"].to_numpy()
    expected = account_indexes[hash_integers(account_indexes) < upper_bound]
    check_equal(f"row_index in account {account_id}", np.sort(actual), expected)
    check_equal(f"version in account {account_id}", rows["version"], shipments.versions[actual])
    return 1


def insert_rows(shipments: Shipments, _indexes: Integers) -> int:
    shipments.table.insert(shipments.prepare_upsert(shipments.allocate_indexes(BATCH_ROW_COUNT)))
    return BATCH_ROW_COUNT


# Each has its function, the number of indexes to draw for it, and whether they are skewed.
REQUESTS: dict[str, tuple[Request, int, bool]] = {
    "uniform_get": (get_row, 1, False),
    "zipf_get": (get_row, 1, True),
    "uniform_update": (Shipments.update_rows, BATCH_ROW_COUNT, False),
    "zipf_update": (Shipments.update_rows, BATCH_ROW_COUNT, True),
    "range_scan": (scan_range, 1, False),
    "insert": (insert_rows, 0, False),
    "uniform_upsert": (Shipments.upsert_rows, BATCH_ROW_COUNT, False),
    "zipf_upsert": (Shipments.upsert_rows, BATCH_ROW_COUNT, True),
}


class Stage:
    """The measurements at one size of the table."""

    def __init__(self, cluster: StorageCluster, shipments: Shipments, label: str) -> None:
        self._cluster = cluster
        self._shipments = shipments
        self._label = label

    def load_rows(self, total_row_count: int, is_sorted: bool) -> None:
        shipments = self._shipments
        indexes = shipments.allocate_indexes(max(total_row_count - shipments.row_count, 1))
        with self._cluster.measure_increases() as increases:
            for part in np.array_split(indexes, len(indexes) // SORTED_PART_ROW_COUNT + 1):
                if is_sorted:
                    part = part[np.lexsort((hash_integers(part), part % ACCOUNT_COUNT))]
                shipments.upsert_in_bulk(part)
        totals, row_bytes = self._cluster.sum_metrics(), REPLICATION_FACTOR * STORED_ROW_BYTES
        print_record(
            f"{self._label} load",
            row_count=shipments.row_count,
            per_second=len(indexes) / increases["seconds"],
            cpu_us=1e6 * increases[CPU_SECONDS] / len(indexes),
            write_amplification=increases["write_bytes"] / len(indexes) / row_bytes,
            space_amplification=totals["disk_stored_bytes"] / shipments.row_count / row_bytes,
            segments_per_replica=totals["tablet_segments"] / max(totals["tablet_replicas"], 1),
            elections=increases["elections_started_total"],
        )

    def measure_requests(self, name: str, duration: float) -> dict[str, float]:
        """Runs a closed loop for `duration` seconds, or over a quarter of the table's rows."""
        send_request, draw_count, is_skewed = REQUESTS[name]
        shipments, latencies = self._shipments, []
        max_thread_row_count = shipments.row_count / 4 / THREAD_COUNT

        def run_thread(thread_index: int) -> int:
            row_count, deadline = 0, time.monotonic() + duration
            while not row_count or (
                time.monotonic() < deadline and row_count < max_thread_row_count
            ):
                indexes = shipments.draw_indexes(draw_count, thread_index, THREAD_COUNT, is_skewed)
                start_time = time.monotonic()
                row_count += send_request(shipments, indexes)
                latencies.append(time.monotonic() - start_time)
            return row_count

        with (
            self._cluster.measure_increases() as increases,
            ThreadPoolExecutor(THREAD_COUNT) as executor,
        ):
            row_count = sum(executor.map(run_thread, range(THREAD_COUNT)))
        figures = {
            "per_second": row_count / increases["seconds"],
            "cpu_us": 1e6 * increases[CPU_SECONDS] / row_count,
        }
        print_record(
            f"{self._label} {name}",
            **figures,
            p99_ms=1e3 * np.percentile(latencies, 99),
            read_calls=increases["syscr"] / row_count,
            disk_read_kib=increases["read_bytes"] / row_count / 1024,
            elections=increases["elections_started_total"],
        )
        return figures

    def measure_scan(self, description: str) -> float:
        """Returns the servers' CPU time per row, in nanoseconds."""
        with self._cluster.measure_increases() as increases:
            self._shipments.verify_totals()
        cpu_nanoseconds = 1e9 * increases[CPU_SECONDS] / self._shipments.row_count
        print_record(
            f"{self._label} {description}",
            seconds=increases["seconds"],
            cpu_ns=cpu_nanoseconds,
            disk_read_mib=increases["read_bytes"] / MIB,
        )
        return cpu_nanoseconds

    def measure_first_scans(self) -> list[float]:
        shipments, local_cluster = self._shipments, self._cluster.local
        indexes = np.random.default_rng().permutation(shipments.row_count)
        shipments.upsert_in_bulk(indexes[: shipments.row_count // 20])
        costs = [self.measure_scan("first scan after overwrites")]
        self.measure_scan("second scan after overwrites")
        self.measure_scan("third scan after overwrites")
        local_cluster.kill("tserver-0")
        costs.append(self.measure_scan("first scan after a failover"))
        for process in local_cluster.list_processes("tserver"):
            local_cluster.kill(process.name)
        for process in local_cluster.list_processes("tserver"):
            local_cluster.restart(process.name)
        print_record(f"{self._label} restart", seconds=self._cluster.wait_until_healthy())
        return [*costs, self.measure_scan("first scan after a restart")]


@define_benchmark(__doc__, tserver_count=3, memory_limit_mib=128, memory_cap_mib=256)
@click.option(
    "--multiple", "multiples", multiple=True, default=[1.0, 30.0], help="May be repeated."
)
@click.option("--tablet-count", default=18)
@click.option("--duration", default=5.0, help="Of each operation, in seconds.")
@click.option("--idle-seconds", default=0.0, help="For compaction, after each load.")
@click.option("--version-column", "is_versioned", is_flag=True, help="Measure versioned upserts.")
def main(
    cluster: StorageCluster,
    multiples: tuple[float, ...],
    tablet_count: int,
    duration: float,
    idle_seconds: float,
    is_versioned: bool,
) -> None:
    row_counts = {
        each: int(each * cluster.memory_limit_bytes / STORED_ROW_BYTES)
        for each in sorted(multiples)
    }
    # The inserts of each stage add up to a quarter, and a batch for each thread.
    max_row_count = (1 + len(multiples)) * (
        max(row_counts.values()) + THREAD_COUNT * BATCH_ROW_COUNT
    )
    version_column = "version" if is_versioned else None
    shipments = Shipments(
        cluster.client, "shipments", tablet_count, max_row_count, version_column=version_column
    )
    main_request = "uniform_upsert" if is_versioned else "uniform_update"
    result: dict[str, float] = {}
    for multiple, row_count in row_counts.items():
        if result:
            time.sleep(duration)  # The master balances the leaders of the restarted servers.
        label = f"{multiple:g}x"
        stage = Stage(cluster, shipments, label)
        stage.load_rows(row_count, is_sorted=is_versioned)
        time.sleep(idle_seconds)
        scan_costs = [stage.measure_scan("first scan after the load")]
        for name in ["uniform_upsert", "zipf_upsert"] if is_versioned else REQUESTS:
            figures = stage.measure_requests(name, duration)
            if name == main_request:
                result |= {f"{label}_{name}_{key}": value for key, value in figures.items()}
        if not is_versioned:
            scan_costs += stage.measure_first_scans()
        result[f"{label}_first_scan_min_ns"] = min(scan_costs)
        result[f"{label}_first_scan_max_ns"] = max(scan_costs)
    shipments.verify_versions()
    print_record("result", **result)


if __name__ == "__main__":
    main()
