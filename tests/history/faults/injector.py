"""Injects faults in rounds, within the assumptions of docs/guarantees.md.

Data is destroyed on one server at a time, and only while the cluster is healthy.
"""

import itertools
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager
from random import Random

from history.faults.cluster import REPAIR_DELAY_SECONDS, Cluster, list_server_hosts
from history.faults.damage import DAMAGE_PROCEDURE_NAMES, DamageProcedures
from history.faults.network import LoopbackNetwork, NamespaceNetwork
from history.faults.transient import (
    NETWORK_FAULT_NAMES,
    PROCESS_FAULT_NAMES,
    TransientFaults,
    pause_processes,
)
from history.recording import Recorder, read_clock
from history.session import (
    CONVERGENCE_TIMEOUT_SECONDS,
    Session,
    SessionOptions,
    wait_until_healthy,
)
from history.workloads import deposed_leader
from history.workloads.availability import AvailabilityProbe
from history.workloads.context import repeat_while_unavailable
from support.damage import quarantine_data_directory

NETWORK_PROCEDURE_NAMES = ["depose_leaders"]
PROCEDURE_NAMES = [
    *NETWORK_PROCEDURE_NAMES,
    "lose_tserver",
    "fail_master_in_repair",
    "lose_all_masters",
    "wipe_tserver",
    "wipe_master",
    "roll_back_tserver",
    "roll_back_master",
    "roll_back_tserver_in_outage",
    "roll_back_master_in_outage",
    "roll_back_without_witness",
    "damage_extents",
    "damage_log",
    *DAMAGE_PROCEDURE_NAMES,
    "maintain_tserver",
    "replace_tserver",
    "replace_master",
    "recover_masters",
    "restart_one_by_one",
]
FAULT_NAMES = PROCESS_FAULT_NAMES + NETWORK_FAULT_NAMES + PROCEDURE_NAMES
NAMESPACE_FAULT_NAMES = NETWORK_FAULT_NAMES + NETWORK_PROCEDURE_NAMES


class ConvergenceError(Exception):
    """The cluster did not become healthy, so a further fault could exceed the assumptions."""


class Injector:
    def __init__(
        self, cluster, session, transient_faults, recorder, random, fault_names, max_seconds
    ):
        self._cluster = cluster
        self._session = session
        self._transient_faults = transient_faults
        self._recorder = recorder
        self._random = random
        self._fault_names = fault_names
        self._transient_names = [name for name in fault_names if name not in PROCEDURE_NAMES]
        self._max_seconds = max_seconds
        self._damage = DamageProcedures(cluster, recorder, random, self.require_health)

    def run_faults(self, seconds: float) -> None:
        """Injects every kind at least once, even if that takes longer than `seconds`."""
        deadline = time.monotonic() + seconds
        remaining_names = []
        for round_index in itertools.count():
            if round_index >= len(self._fault_names) and time.monotonic() > deadline:
                return
            if not remaining_names:
                remaining_names = self._random.sample(self._fault_names, len(self._fault_names))
            name = remaining_names.pop()
            time.sleep(self._random.uniform(0, self._max_seconds / 3))
            if name in PROCEDURE_NAMES:
                self.require_health(f"before {name}")
                start = read_clock()
                targets = getattr(self._damage if name in DAMAGE_PROCEDURE_NAMES else self, name)()
                self._recorder.record_event("fault", start, name=name, targets=targets)
                self.require_health(f"after {name}")
            else:
                with self._inject_transient_fault(name):
                    self._inject_overlapping_fault()
            self._cluster.record_unexpected_exits()

    def require_health(self, reason: str) -> None:
        if not wait_until_healthy(self._cluster.format_masters(), self._recorder, reason):
            raise ConvergenceError(reason)

    def depose_leaders(self):
        """A server resumes from a short pause, and no peer can tell it of the new leaders."""
        cluster, faults = self._cluster, self._transient_faults
        with ExitStack() as stack:
            contexts = [
                stack.enter_context(self._session.open_context())
                for _ in range(deposed_leader.CLIENT_COUNT)
            ]
            tablet_count = self._session.options.tablet_count
            probe = deposed_leader.DeposedLeaderProbe(contexts, self._random, tablet_count)
            probe.write_keys()
            with probe.read_keys():
                addresses = probe.list_leader_addresses()
            name = max(cluster.tserver_names, key=lambda n: addresses.count(cluster.get_address(n)))
            pause = stack.enter_context(ExitStack())
            pause.enter_context(faults.pause_servers([name]))
            # Otherwise vote requests would reach its sockets before the rules take effect.
            with faults.pause_servers(cluster.tserver_names):
                stack.enter_context(faults.isolate_from_servers(name))
            probe.write_keys()
            # The gets wait in the server's sockets, for less than the clients' hedge delay.
            with probe.read_keys():
                time.sleep(self._random.uniform(0, 0.003))
                pause.close()
        return [name]

    def lose_tserver(self):
        """The server returns only after its replicas were replaced, and still holds them."""
        name = self._random.choice(self._cluster.tserver_names)
        with self._open_probe() as probe, self._silence_servers([name]):
            probe.record_availability(f"without {name}")
            self.require_health(f"without {name}")
        return [name]

    def fail_master_in_repair(self):
        """The leader master fails at about the time at which it sends its repair commands."""
        name = self._random.choice(self._cluster.tserver_names)
        master_name = self._transient_faults.choose_master()
        with self._silence_servers([name]):
            time.sleep(REPAIR_DELAY_SECONDS + self._random.uniform(-0.5, 0.2))
            with self._silence_servers([master_name]):
                time.sleep(self._choose_duration())
            self.require_health(f"without {name}, after the failure of {master_name}")
        return [name, master_name]

    def lose_all_masters(self):
        """Then the largest minority of each probed tablet fails too."""
        cluster = self._cluster
        names = self._random.sample(cluster.tserver_names, cluster.replication_factor // 2)
        with self._open_probe() as probe, self._silence_servers(cluster.master_names):
            probe.record_availability("without masters")
            with self._silence_servers(names):
                probe.record_availability(f"without masters and {names}")
        return names

    def wipe_tserver(self):
        return self._wipe_server(self._random.choice(self._cluster.tserver_names))

    def wipe_master(self):
        return self._wipe_server(self._transient_faults.choose_master())

    def roll_back_tserver(self):
        return self._roll_back_server(self._random.choice(self._cluster.tserver_names))

    def roll_back_master(self):
        return self._roll_back_server(self._transient_faults.choose_master())

    def roll_back_tserver_in_outage(self):
        return self._roll_back_in_outage(self._cluster.tserver_names)

    def roll_back_master_in_outage(self):
        return self._roll_back_in_outage(self._cluster.master_names)

    def _roll_back_in_outage(self, names: list[str]):
        """After a full outage, the first servers to return are one that lags and one rolled back.

        Together they are a majority of some groups, and both lack acknowledged writes.
        """
        cluster = self._cluster
        first_names = self._random.sample(names, 2)
        lagging_name, restored_name = first_names
        cluster.stop_servers([lagging_name])
        cluster.copy_data_directory(restored_name)
        time.sleep(self._random.choice([0.01, 0.1, 0.5, 2.5]))  # Below the repair delay.
        cluster.stop_servers([name for name in cluster.server_names if name != lagging_name])
        cluster.restore_data_directory(restored_name)
        other_names = [name for name in cluster.server_names if name not in first_names]
        for name in first_names:
            cluster.start_server(name)
        time.sleep(1)
        for name in self._random.sample(other_names, len(other_names)):
            cluster.start_server(name)
            time.sleep(self._random.uniform(0, self._max_seconds / 8))
        return first_names

    def roll_back_without_witness(self):
        """Two servers take writes, alone or with a few others, and then all of them are killed.

        One of the two gets older files, and the other returns last.
        """
        cluster = self._cluster
        role_names = self._random.choice([cluster.master_names, *[cluster.tserver_names] * 3])
        pair = self._random.sample(role_names, 2)
        restored_name, late_name = pair
        other_names = [name for name in cluster.server_names if name not in pair]
        running_names = self._random.sample(other_names, self._random.choice([0, 1, 2, 3]))
        cluster.stop_servers([name for name in other_names if name not in running_names])
        with pause_processes([cluster.get_process(restored_name)]):
            cluster.copy_data_directory(restored_name)
        time.sleep(1.5)
        cluster.stop_servers(pair + running_names)
        cluster.restore_data_directory(restored_name)
        for name in cluster.server_names:
            if name != late_name:
                cluster.start_server(name)
        time.sleep(2)
        cluster.start_server(late_name)
        return pair

    def damage_extents(self):
        """The server serves from damaged files, and must restore the replicas that it finds bad."""
        cluster = self._cluster
        name = self._random.choice(cluster.tserver_names)
        flip_count = cluster.flip_bits(name, "extents/*", self._random)
        if self._random.random() < 0.5:  # Empties its cache.
            cluster.stop_servers([name])
            cluster.start_server(name)
        self._inject_overlapping_fault()
        time.sleep(self._choose_duration())
        self.require_health(f"with the damaged extents of {name}")
        # Damage that the scrub has not reached must not add to that of a later fault.
        cluster.stop_servers([name])
        cluster.delete_data_directory(name)
        cluster.start_server(name)
        return [name, flip_count]

    def damage_log(self):
        """Damage to the last batch looks like a torn write, so only a witness can detect it."""
        name = self._random.choice(self._cluster.server_names)
        self._cluster.stop_servers([name])
        flip_count = self._cluster.flip_bits(name, "log/*", self._random)
        self._cluster.start_server(name)
        return [name, flip_count]

    def maintain_tserver(self):
        name = self._random.choice(self._cluster.tserver_names)
        self._set_server_mode(name, "maintenance")
        self._inject_overlapping_fault()
        self._cluster.stop_servers([name], signal.SIGTERM)
        time.sleep(self._choose_duration())
        self._cluster.start_server(name)
        self._set_server_mode(name, "normal")
        return [name]

    def replace_tserver(self):
        """Adds a tablet server, drains another, and deletes the drained one's disk."""
        cluster = self._cluster
        old_name = self._random.choice(cluster.tserver_names)
        new_name = next(name for name in cluster.tserver_hosts if name not in cluster.tserver_names)
        cluster.start_server(new_name)
        cluster.tserver_names.append(new_name)
        self._set_server_mode(old_name, "draining")
        self._inject_overlapping_fault()
        self._run_nyala("cluster", "drain", cluster.get_address(old_name))
        self._remove_server(old_name, cluster.tserver_names)
        return [old_name, new_name]

    def replace_master(self):
        cluster = self._cluster
        old_name = self._transient_faults.choose_master()
        new_name = next(name for name in cluster.master_hosts if name not in cluster.master_names)
        cluster.start_server(new_name)
        self._run_nyala("master", "add", cluster.get_address(new_name))
        cluster.master_names.append(new_name)
        self._run_nyala("master", "remove", cluster.get_address(old_name))
        self._remove_server(old_name, cluster.master_names)
        return [old_name, new_name]

    def recover_masters(self):
        """All masters but one lose their disks.

        A recovery may leave DDL in progress partly applied, so the clients are paused until then.
        """
        cluster = self._cluster
        survivor_name, *wiped_names = self._random.sample(
            cluster.master_names, len(cluster.master_names)
        )
        with pause_processes(list(self._session.client_processes.values())):
            time.sleep(1)
            self.require_health("before the loss of the masters")
            cluster.stop_servers(cluster.master_names)
        for name in wiped_names:
            cluster.delete_data_directory(name)
        if self._random.random() < 0.5:
            quarantine_data_directory(cluster.get_data_directory(survivor_name))
        for name in cluster.master_names:
            cluster.start_server(name)
        drained_names = set(cluster.tserver_hosts) - set(cluster.tserver_names)
        lost_addresses = ",".join(cluster.get_address(name) for name in sorted(drained_names))
        self._run_nyala("master", "recover", "--yes", "--lost", lost_addresses)
        return [survivor_name]

    def restart_one_by_one(self):
        names = self._random.sample(self._cluster.server_names, len(self._cluster.server_names))
        for name in names:
            self._cluster.stop_servers([name], signal.SIGTERM)
            self._cluster.start_server(name)
            self.require_health(f"after the restart of {name}")
        return names

    @contextmanager
    def _open_probe(self):
        with self._session.open_context() as context:
            yield AvailabilityProbe(context, self._random, self._session.options.tablet_count)

    def _silence_servers(self, names: list[str]):
        faults = self._transient_faults
        return self._random.choice([faults.kill_servers, faults.pause_servers])(names)

    def _wipe_server(self, name: str):
        self._cluster.stop_servers([name])
        self._cluster.delete_data_directory(name)
        time.sleep(self._random.choice([0, self._choose_duration()]))
        self._cluster.start_server(name)
        time.sleep(self._random.uniform(0, 0.5))
        self._inject_overlapping_fault()
        return [name]

    def _roll_back_server(self, name: str):
        """Restores a copy of the stopped or running server, or the copy of an earlier round."""
        cluster = self._cluster
        kind = self._random.choice(["stopped", "running"])
        if cluster.get_copy_directory(name).exists() and self._random.random() < 0.5:
            kind = "earlier"
        elif kind == "stopped":
            cluster.stop_servers([name])
            cluster.copy_data_directory(name)
            cluster.start_server(name)
        else:
            cluster.copy_data_directory(name)
        time.sleep(self._random.choice([0, 0.05, self._choose_duration()]))
        cluster.stop_servers([name])
        cluster.restore_data_directory(name)
        cluster.start_server(name)
        return [name, kind]

    def _set_server_mode(self, name: str, mode: str) -> None:
        address = self._cluster.get_address(name)
        with self._cluster.connect_client() as client:
            repeat_while_unavailable(lambda: client.set_server_mode(address, mode))

    def _remove_server(self, name: str, member_names: list[str]) -> None:
        member_names.remove(name)
        self._cluster.stop_servers([name])
        self._cluster.delete_data_directory(name)
        shutil.rmtree(self._cluster.get_copy_directory(name), ignore_errors=True)

    def _run_nyala(self, *arguments: str) -> None:
        command = [sys.executable, "-m", "nyala", *arguments]
        command += ["--masters", self._cluster.format_masters()]
        command += ["--wait", str(CONVERGENCE_TIMEOUT_SECONDS)]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            raise ConvergenceError(f"nyala {' '.join(arguments)}: {result.stderr}")

    def _choose_duration(self) -> float:
        """Durations lie on both sides of the suspicion timeout and of the repair delay."""
        scale = self._random.choices([0.1, 1, 2.7], weights=[4, 15, 1])[0]
        return scale * self._random.uniform(0.2, 1) * self._max_seconds

    def _inject_overlapping_fault(self) -> None:
        if self._transient_names and self._random.random() < 0.5:
            with self._inject_transient_fault(self._random.choice(self._transient_names)):
                pass

    @contextmanager
    def _inject_transient_fault(self, name: str):
        """The body runs at a random time during the fault."""
        start, duration = read_clock(), self._choose_duration()
        seconds_before_body = self._random.uniform(0, duration)
        with getattr(self._transient_faults, name)() as targets:
            time.sleep(seconds_before_body)
            yield
            time.sleep(duration - seconds_before_body)
        self._recorder.record_event("fault", start, name=name, targets=targets)


def record_with_faults(
    options: SessionOptions, fault_names, max_fault_seconds: float, has_namespace: bool
) -> None:
    recorder = Recorder(options.output_directory, "controller")
    recorder.record_event("clock", read_clock(), unix_time=time.time())
    master_hosts, tserver_hosts = list_server_hosts(options.replication_factor)
    host_names = master_hosts + tserver_hosts + options.list_client_names()
    network = (NamespaceNetwork if has_namespace else LoopbackNetwork)(host_names)
    fault_names = [
        name for name in fault_names if has_namespace or name not in NAMESPACE_FAULT_NAMES
    ]
    cluster_directory = options.output_directory / "cluster"
    cluster = Cluster(cluster_directory, network, recorder, options.replication_factor)
    # Clients know the spare master's address, since every master may be replaced.
    session = Session(options, cluster.format_masters(master_hosts), recorder)
    random = Random(options.seed)
    transient_faults = TransientFaults(cluster, network, session.client_processes, recorder, random)
    injector = Injector(
        cluster, session, transient_faults, recorder, random, fault_names, max_fault_seconds
    )
    with ExitStack() as stack:
        stack.callback(cluster.stop_all_servers)
        for name in cluster.server_names:
            cluster.start_server(name)
        with cluster.connect_client() as client:
            client.initialize_cluster()
        session.start_clients(network.get_command_prefix)
        try:
            injector.run_faults(options.seconds)
        except ConvergenceError as error:
            recorder.record_error(f"fault injection ended early: {error}")
        session.stop_clients()
        # What the final read sees has survived a restart of every server.
        with transient_faults.kill_everything():
            pass
        wait_until_healthy(cluster.format_masters(), recorder, "end")
        session.record_final_state()
