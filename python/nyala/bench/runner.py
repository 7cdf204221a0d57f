"""Runs one shard of a workload against a cluster, and verifies the outcome."""

import json
import os
import signal
import time
from collections.abc import Sequence
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from nyala.bench.cluster import Cluster
from nyala.bench.ddl_probe import DdlProbe
from nyala.bench.faults import FaultDriver
from nyala.bench.generator import GeneratorGroup
from nyala.bench.resources import CPU_SECONDS, ResourceMonitor, read_process_usage
from nyala.bench.result import add_totals, build_result, save_result
from nyala.bench.sql_analysts import SqlAnalysts
from nyala.bench.workload import Workload
from nyala.errors import Error

RECORD_FILE_NAME = "record.json"
GENERATOR_INPUT_FILE_NAME = "generator-input.json"
TICK_SECONDS = 0.25
START_DELAY_SECONDS = 0.2


@dataclass(frozen=True)
class Shard:
    """One of `count` commands that run a workload together. Shard 0 also does the shared work."""

    index: int = 0
    count: int = 1
    start_time: float | None = None  # Seconds since 1970.


@dataclass(frozen=True)
class Progress:
    time: float
    row_count: int
    failure_count: int
    violation_count: int
    events: Sequence[dict[str, Any]]
    unhealthy_tablet_count: int | None  # None before the first fault.


class RunObserver:
    """Shows a run's progress. This class shows nothing."""

    def show_step(self, description: str) -> None:
        pass

    def show_progress(self, progress: Progress) -> None:
        pass


class Runner:
    def __init__(
        self, workload: Workload, cluster: Cluster, output_directory: Path, observer: RunObserver
    ) -> None:
        self._workload = workload
        self._cluster = cluster
        self._output_directory = output_directory.resolve()
        self._observer = observer
        self._start_time = 0.0
        self._storage_samples: list[dict[str, float]] = []

    def run_and_verify(self, start_time: float | None = None) -> dict[str, Any]:
        """Runs the whole workload from this machine, and saves and returns the result."""
        record = self.run_shard(Shard(start_time=start_time))
        result = build_result([record], self.verify_cluster([self._output_directory]))
        save_result(result, self._output_directory)
        return result

    def run_shard(self, shard: Shard) -> dict[str, Any]:
        """Saves the ledgers and the record of this shard's traffic, and returns the record."""
        workload = self._workload
        input_path = self._output_directory / GENERATOR_INPUT_FILE_NAME
        input_path.write_text(json.dumps(workload.build_generator_input(shard.count)))
        # The lowest indexes get the writers and analysts. They are dealt out over the shards, last
        # to shard 0, whose probes must not share a saturated link.
        process_indexes = range(
            shard.count - 1 - shard.index, shard.count * workload.process_count, shard.count
        )
        record: dict[str, Any] = {
            "system": self._cluster.system,
            "workload": workload.model_dump(),
            "shard_index": shard.index,
            "shard_count": shard.count,
            "core_count": len(os.sched_getaffinity(0)),
        }
        with ExitStack() as stack:
            generators = stack.enter_context(
                GeneratorGroup(self._cluster, input_path, process_indexes)
            )
            record["setup"] = self._prepare_tables(generators, shard)
            resources = ResourceMonitor(self._cluster) if shard.index == 0 else None
            faults = None
            if resources and workload.faults:
                faults = FaultDriver(workload, self._cluster, generators.processes[0], resources)
                stack.callback(faults.cancel)
            record |= self._run_traffic(generators, shard, resources, faults, stack)
        (self._output_directory / RECORD_FILE_NAME).write_text(json.dumps(record))
        return record

    def verify_cluster(self, shard_directories: Sequence[Path]) -> dict[str, Any]:
        """Reads back every row and compares all replicas, again after a restart if so asked."""
        verification = {"after_run": self._verify_once(shard_directories), "after_restart": None}
        if self._workload.verify_after_restart:
            self._observer.show_step("Killing all servers and starting them again")
            restart_seconds = self._restart_cluster()
            verification["after_restart"] = self._verify_once(shard_directories) | {
                "restart_seconds": restart_seconds
            }
        return verification

    def _get_time(self) -> float:
        return time.monotonic() - self._start_time

    def _prepare_tables(self, generators: GeneratorGroup, shard: Shard) -> dict[str, Any]:
        setup = {}
        if shard.index == 0:
            self._observer.show_step("Creating tables")
            start_time = time.monotonic()
            generators.processes[0].call("create_tables")
            setup["create_tables_seconds"] = time.monotonic() - start_time
        else:
            self._observer.show_step("Waiting for shard 0 to create the tables")
            deadline = (shard.start_time or 0) + self._workload.recovery_timeout
            self._cluster.wait_for_tables(list(self._workload.tables), deadline)
        self._observer.show_step("Connecting clients")
        generators.call_all("connect")
        start_time = time.monotonic()
        if row_count := sum(table.preload_row_count for table in self._workload.tables.values()):
            self._observer.show_step(f"Loading {row_count:,} rows")
            generators.call_all("preload")
        setup["preload_seconds"] = time.monotonic() - start_time
        if idle_duration := self._workload.idle_duration:
            self._observer.show_step(f"Waiting {idle_duration:g} s for compaction")
            time.sleep(idle_duration)
        return setup

    def _run_traffic(
        self,
        generators: GeneratorGroup,
        shard: Shard,
        resources: ResourceMonitor | None,
        faults: FaultDriver | None,
        stack: ExitStack,
    ) -> dict[str, Any]:
        analyst_count = self._workload.sql_analysts.count if shard.index == shard.count - 1 else 0
        analysts = SqlAnalysts(self._workload, self._cluster.masters, analyst_count)
        stack.enter_context(closing(analysts))
        unix_time = shard.start_time or time.time() + START_DELAY_SECONDS
        self._start_time = time.monotonic() + unix_time - time.time()
        # A late shard keeps the common time origin, and runs its whole warmup and duration.
        late_seconds = max(0.0, self._get_time())
        warmup_end_time = late_seconds + self._workload.warmup
        self._observer.show_step(
            f"Running from Unix time {unix_time:.1f}"
            + (f", {late_seconds:.1f} s late" if late_seconds else "")
        )
        generators.call_all("start", unix_time=unix_time)
        analysts.start(self._start_time)
        while self._get_time() < warmup_end_time:
            self._run_tick(generators, faults, warmup_end_time)

        if resources:
            resources.sample_metrics(is_baseline=True)
            resources.sample_processes(is_baseline=True)
        start_time, start_cpu_seconds = self._get_time(), _read_cpu_seconds(generators)
        start_totals = add_totals(generators.call_all("get_progress"))
        ddl_probe = None
        if faults:
            faults.start(self._get_time)
            if self._workload.probe.ddl_interval:
                ddl_probe = DdlProbe(self._workload, self._cluster.masters, self._get_time)
                stack.enter_context(closing(ddl_probe))
        self._run_until_end(
            generators, shard, resources, faults, warmup_end_time + self._workload.duration
        )
        if resources:
            resources.sample_processes()
        end_time, end_cpu_seconds = self._get_time(), _read_cpu_seconds(generators)
        end_totals = add_totals(generators.call_all("get_progress"))
        analysts.stop()
        reports = generators.stop_all(self._output_directory)
        ddl_end_times = ddl_probe.stop() if ddl_probe else []

        if resources:
            resources.sample_metrics()
        while faults and not faults.is_finished():
            time.sleep(TICK_SECONDS)
        if ddl_probe:
            ddl_probe.drop_tables()
        return {
            "start_unix_time": unix_time,
            "late_seconds": late_seconds,
            "start_time": start_time,
            "end_time": end_time,
            "start_totals": start_totals,
            "end_totals": end_totals,
            "generator_cpu_seconds": end_cpu_seconds - start_cpu_seconds,
            "processes": reports + analysts.verify_results(),
            "servers": resources.summarize_usage(end_time - start_time) if resources else None,
            "fault_events": sorted(faults.events, key=lambda e: e["time"]) if faults else [],
            "health_samples": faults.health_samples if faults else [],
            "storage_samples": self._storage_samples,
            "ddl_end_times": ddl_end_times,
            "probed_tablet_count": faults.probed_tablet_count if faults else 0,
        }

    def _run_until_end(
        self,
        generators: GeneratorGroup,
        shard: Shard,
        resources: ResourceMonitor | None,
        faults: FaultDriver | None,
        end_time: float,
    ) -> None:
        workload = self._workload
        next_sample_time = next_storage_time = 0.0
        while self._get_time() < end_time:
            progress = self._run_tick(generators, faults, end_time)
            if resources and progress.time >= next_sample_time:
                resources.sample_processes()
                next_sample_time = progress.time + 1
            if resources and workload.sample_interval and progress.time >= next_storage_time:
                self._storage_samples.append({"time": progress.time} | resources.sample_storage())
                next_storage_time = progress.time + workload.sample_interval
            # Shards cannot tell each other to continue, so they all stop after `duration`.
            if faults and not faults.is_finished() and shard.count == 1:
                end_time = max(end_time, self._get_time() + max(workload.cooldown, TICK_SECONDS))
            if workload.row_limit and progress.row_count * shard.count >= workload.row_limit:
                return

    def _run_tick(
        self, generators: GeneratorGroup, faults: FaultDriver | None, end_time: float
    ) -> Progress:
        time.sleep(max(0.0, min(TICK_SECONDS, end_time - self._get_time())))
        totals = add_totals(generators.call_all("get_progress"))
        operations = totals["operations"]
        samples = faults.health_samples if faults else []
        progress = Progress(
            time=self._get_time(),
            row_count=operations["write"]["row_count"] + operations["small_write"]["row_count"],
            failure_count=sum(each["failure_count"] for each in operations.values()),
            violation_count=sum(each["count"] for each in totals["violations"].values()),
            events=list(faults.events) if faults else [],
            unhealthy_tablet_count=samples[-1]["unhealthy_tablet_count"] if samples else None,
        )
        self._observer.show_progress(progress)
        return progress

    def _verify_once(self, shard_directories: Sequence[Path]) -> dict[str, Any]:
        self._observer.show_step("Reading back every row")
        ledger_paths = [
            str(path) for each in shard_directories for path in sorted(each.glob("*.ledger"))
        ]
        input_path = shard_directories[0] / GENERATOR_INPUT_FILE_NAME
        start_time = time.monotonic()
        with GeneratorGroup(self._cluster, input_path, [0]) as generators:
            try:
                verification = generators.processes[0].call("verify", ledger_paths=ledger_paths)
            except Error as error:
                verification = {"row_count": None, "violations": {}, "error": str(error)}
        verification = {"error": None} | verification | {"seconds": time.monotonic() - start_time}
        self._observer.show_step("Comparing replica checksums")
        return verification | {"cluster_check": self._compare_checksums()}

    def _compare_checksums(self) -> dict[str, Any]:
        """Like `nyala cluster check --checksum --wait`, with recovery_timeout. A mismatch is final.

        A move, a change of witnesses or a stall of one server can follow any healthy verdict.
        A second verdict worse than `rebalancing` is final too: the cluster is then unstable.
        """
        deadline = time.monotonic() + self._workload.recovery_timeout
        stall_count = 0
        while True:
            self._wait_until_healthy(deadline)
            health = self._cluster.check_health(checksum=True)
            if health["healthy"] or health.get("checksum_mismatch_count"):
                return health
            stall_count += health["state"] != "rebalancing"
            if stall_count > 1 or time.monotonic() >= deadline:
                return health

    def _restart_cluster(self) -> float:
        """Returns the time from the start of the processes until every tablet is healthy."""
        processes = [each for each in self._cluster.list_processes() if each.pid is not None]
        if not processes:
            raise Error("verify_after_restart needs a cluster that the benchmark starts")
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.wait_for_exit()
        start_time = time.monotonic()
        for process in processes:
            self._cluster.spawn_process(process)
        self._wait_until_healthy(time.monotonic() + self._workload.recovery_timeout)
        return time.monotonic() - start_time

    def _wait_until_healthy(self, deadline: float) -> None:
        """Returns at `deadline` in any case; the final check reports the problem."""
        while not self._cluster.check_health()["healthy"] and time.monotonic() < deadline:
            time.sleep(0.05)


def _read_cpu_seconds(generators: GeneratorGroup) -> float:
    pids = [pid for process in generators.processes for pid in process.pids]
    return sum(read_process_usage(pid).get(CPU_SECONDS, 0) for pid in pids)
