"""Injects a workload's faults, and watches the cluster until it has recovered from them."""

import signal
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from nyala.bench.cluster import Cluster
from nyala.bench.generator import GeneratorProcess
from nyala.bench.interference import DiskHang, InboundBlock, Stutter
from nyala.bench.resources import ResourceMonitor
from nyala.bench.workload import ALL_PROCESSES, LEADER_MASTER, FaultSpec, Workload
from nyala.errors import Error
from nyala.local.process import ServerProcess

HEALTH_POLL_SECONDS = 0.1
# A poll lists every tablet server, so the polls of a cluster above 300 servers are less frequent.
POLLED_SERVERS_PER_SECOND = 3000
TRIGGER_POLL_SECONDS = 0.005
# Leaders and counters are read this long before a fault, so that reading them does not delay it.
PREPARATION_SECONDS = 1.0


class CancelledError(Exception):
    """The run ended before the faults did."""


class FaultDriver:
    """Times are seconds since the start of the traffic."""

    def __init__(
        self,
        workload: Workload,
        cluster: Cluster,
        probe: GeneratorProcess,
        resources: ResourceMonitor,
    ) -> None:
        self._workload = workload
        self._cluster = cluster
        self._probe = probe
        self._resources = resources
        probed_faults = workload.faults
        if workload.probe.target:
            probed_faults = [FaultSpec(action="observe", target=workload.probe.target)]
        self._victims = _list_victims(probed_faults, cluster)
        self._get_time: Callable[[], float] = time.monotonic
        self._is_cancelled = threading.Event()
        self._executor = ThreadPoolExecutor(len(workload.faults) + 2)
        self._injection: Future[None] | None = None
        self._watch: Future[None] | None = None
        self._peak_unhealthy_count = 0
        self._interferences: dict[tuple[str, str], DiskHang | InboundBlock | Stutter] = {}
        self.events: list[dict[str, Any]] = []
        self.health_samples: list[dict[str, Any]] = []
        self.probed_tablet_count = 0
        self._select_probed_tablets()

    def start(self, get_time: Callable[[], float]) -> None:
        self._get_time = get_time
        self._injection = self._executor.submit(self._inject_faults)
        self._watch = self._executor.submit(self._watch_health, self._injection)

    def is_finished(self) -> bool:
        """Whether every fault has ended, and the cluster has recovered or run out of time."""
        assert self._injection and self._watch
        for future in (self._injection, self._watch):
            if future.done():
                future.result()
        return self._watch.done()

    def cancel(self) -> None:
        self._is_cancelled.set()
        self._executor.shutdown()

    def _select_probed_tablets(self) -> None:
        response = self._probe.call("select_probed_tablets", victims=self._victims)
        if response["tablet_count"] == 0:
            # A victim that was demoted leads no tablet, so the probe covers all tablets.
            response = self._probe.call("select_probed_tablets", victims=[])
        self.probed_tablet_count = response["tablet_count"]

    def _sleep_until(self, end_time: float) -> None:
        if self._is_cancelled.wait(max(0.0, end_time - self._get_time())):
            raise CancelledError

    def _inject_faults(self) -> None:
        reversals = []
        for fault in self._workload.faults:
            start_time = self._wait_for_trigger(fault) + fault.delay
            self._sleep_until(start_time - PREPARATION_SECONDS)
            # An observed fault may have begun, and then its victims lead nothing.
            if not self.events and fault.action != "observe":
                self._select_probed_tablets()
            processes = self._find_targets(fault)
            self._resources.sample_metrics([process.address for process in processes])
            self._sleep_until(start_time)
            self._begin_fault(fault, processes)
            if fault.duration or fault.action == "restart":
                end_time = self.events[-1]["time"] + (fault.duration or 0)
                reversals.append(self._executor.submit(self._end_fault, fault, processes, end_time))
        for reversal in reversals:
            reversal.result()

    def _wait_for_trigger(self, fault: FaultSpec) -> float:
        if fault.after == "warmup":
            return self._workload.warmup
        previous_time: float = max(event["time"] for event in self.events if event["is_start"])
        if fault.after == "previous_fault":
            return previous_time
        while not self._is_repair_halfway():
            if self._get_time() > previous_time + self._workload.recovery_timeout:
                raise Error("the repair did not get halfway within recovery_timeout")
            self._sleep_until(self._get_time() + TRIGGER_POLL_SECONDS)
        return self._get_time()

    def _is_repair_halfway(self) -> bool:
        unhealthy_count = self._get_unhealthy_count()
        return self._peak_unhealthy_count > 0 and unhealthy_count <= self._peak_unhealthy_count / 2

    def _get_unhealthy_count(self) -> int:
        return int(self.health_samples[-1]["unhealthy_tablet_count"]) if self.health_samples else 0

    def _find_targets(self, fault: FaultSpec) -> list[ServerProcess]:
        if fault.action == "observe":
            return []
        processes = [each for each in self._cluster.list_processes() if each.pid is not None]
        if fault.target == ALL_PROCESSES:
            return processes
        target = fault.target
        deadline = self._get_time() + self._workload.recovery_timeout
        while True:
            if fault.target == LEADER_MASTER:
                target = self._cluster.get_leader_master()
            if targets := [each for each in processes if _is_target(each, target)]:
                return targets
            if fault.target != LEADER_MASTER or self._get_time() > deadline:
                raise Error(f"the fault's target {fault.target} is not running")
            self._sleep_until(self._get_time() + HEALTH_POLL_SECONDS)

    def _begin_fault(self, fault: FaultSpec, processes: list[ServerProcess]) -> None:
        self._resources.sample_processes()
        if fault.action == "pause":
            self._resources.paused_addresses.update(process.address for process in processes)
        start_time = self._get_time()
        for process in processes:
            key, pid = (fault.action, process.name), process.pid
            if fault.action == "hang_disk" and pid:
                self._interferences[key] = DiskHang(pid)
            elif fault.action == "stutter" and pid:
                self._interferences[key] = Stutter(pid, fault.pause_duration, fault.run_duration)
            elif fault.action == "block_inbound" and pid:
                self._interferences[key] = InboundBlock(
                    pid, int(process.address.rpartition(":")[2])
                )
            else:
                process.send_signal(signal.SIGSTOP if fault.action == "pause" else signal.SIGKILL)
        self._add_event(fault.action, fault, processes, start_time, is_start=True)
        self._probe.call("send_probe_round", time=start_time)

    def _end_fault(self, fault: FaultSpec, processes: list[ServerProcess], end_time: float) -> None:
        self._sleep_until(end_time)
        if fault.action in ("kill", "restart"):
            for process in processes:
                process.wait_for_exit()
        end_time = self._get_time()
        for process in processes:
            if fault.action == "pause":
                process.send_signal(signal.SIGCONT)
                self._resources.paused_addresses.discard(process.address)
            elif interference := self._interferences.pop((fault.action, process.name), None):
                interference.release()
            else:
                self._cluster.spawn_process(process)
        action = {"pause": "resume", "kill": "start", "restart": "start"}.get(fault.action, "end")
        self._add_event(action, fault, processes, end_time, is_start=False)

    def _add_event(
        self,
        action: str,
        fault: FaultSpec,
        processes: list[ServerProcess],
        event_time: float,
        is_start: bool,
    ) -> None:
        self.events.append(
            {
                "time": event_time,
                "action": action,
                "target": fault.target,
                "processes": [process.name for process in processes],
                "is_start": is_start,
                "unhealthy_tablet_count": self._get_unhealthy_count(),
            }
        )

    def _watch_health(self, injection: Future[None]) -> None:
        while not self.events and not injection.done():
            self._sleep_until(self._get_time() + TRIGGER_POLL_SECONDS)
        server_count = self._workload.cluster.tserver_count
        poll_seconds = max(HEALTH_POLL_SECONDS, server_count / POLLED_SERVERS_PER_SECOND)
        while self.events:
            self._sleep_until(self._get_time() + poll_seconds)
            have_faults_ended = injection.done()
            start_time = self._get_time()
            health = self._cluster.poll_health()
            # Without a leader master, the check lists no tablets.
            if health["tablet_count"] > 0:
                self._add_health_sample(health, start_time)
            # The check can still pass just after a fault begins, even after SIGKILL.
            has_begun = self._peak_unhealthy_count > 0 or not self.events[-1]["is_start"]
            # The master's counts, too, can be zero between the elections and its own timeout.
            if self.events[-1]["action"] == "observe":
                elapsed_seconds = self._get_time() - self.events[-1]["time"]
                has_begun = has_begun and elapsed_seconds > self._workload.cluster.repair_delay
            deadline = self.events[-1]["time"] + self._workload.recovery_timeout
            if have_faults_ended and (
                (health["healthy"] and has_begun) or self._get_time() > deadline
            ):
                return

    def _add_health_sample(self, health: dict[str, Any], start_time: float) -> None:
        unhealthy_count = health["under_replicated_count"] + health["unavailable_count"]
        self.health_samples.append(
            {
                "time": self._get_time(),
                "check_seconds": self._get_time() - start_time,
                "unhealthy_tablet_count": unhealthy_count,
                "unavailable_tablet_count": health["unavailable_count"],
            }
        )
        self._peak_unhealthy_count = max(self._peak_unhealthy_count, unhealthy_count)


def _is_target(process: ServerProcess, target: str) -> bool:
    return target in (process.name, process.address) or f"--location={target}" in process.arguments


def _list_victims(faults: Sequence[FaultSpec], cluster: Cluster) -> list[str]:
    """Returns the addresses of the tablet servers to probe; none means every tablet."""
    victims = []
    for fault in faults:
        if fault.action != "observe" and not cluster.list_processes():
            raise Error(
                f"the fault action {fault.action!r} needs a cluster that the benchmark starts; "
                "with --masters, use the action 'observe' and inject the fault yourself"
            )
        if fault.target in (ALL_PROCESSES, LEADER_MASTER):
            continue
        matches = [p for p in cluster.list_processes() if _is_target(p, fault.target)]
        if matches:
            victims += [process.address for process in matches if process.role == "tserver"]
        elif fault.action == "observe":
            victims += _list_observed_victims(fault.target, cluster)
        else:
            raise Error(f"the fault's target {fault.target!r} is not a process of the cluster")
    return [] if any(fault.target == ALL_PROCESSES for fault in faults) else victims


def _list_observed_victims(target: str, cluster: Cluster) -> list[str]:
    addresses = [
        server["address"]
        for server in cluster.list_remote_servers()
        if target in (server["address"], server["location"])
    ]
    if not addresses:
        raise Error(
            f"the fault's target {target!r} is not the address or the location of a live tablet "
            f"server; for a master, use {LEADER_MASTER!r}"
        )
    return addresses
