"""Runs a workload file against Apache Kudu on this machine. See docs/benchmarking.md."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self

import click

from nyala.bench.cluster import Cluster, fetch_page
from nyala.bench.console import ConsoleObserver
from nyala.bench.runner import Runner
from nyala.bench.workload import ClusterSpec, load_workload
from nyala.cli import bench as bench_command
from nyala.errors import Error
from nyala.local.ports import reserve_ports
from nyala.local.process import ServerProcess

HOST = "127.0.0.1"
SOURCE_DIRECTORY = Path(__file__).resolve().parent
BUILD_DIRECTORY = SOURCE_DIRECTORY.parents[2] / "build-kudu"
START_TIMEOUT_SECONDS = 120

# Without these, Kudu contacts a cloud metadata address and listens on every interface. They follow
# all other flags, because the last value of a flag counts.
SAFETY_FLAGS = [
    "--unlock_unsafe_flags",
    "--unlock_experimental_flags",
    "--time_source=system_unsync",
    "--wall_clock_jump_detection=disabled",
    f"--webserver_interface={HOST}",
]
COMMON_FLAGS = [
    "--logtostderr",
    "--rpc_authentication=disabled",
    "--rpc_encryption=disabled",
    "--log_preallocate_segments=false",
    "--log_thread_idle_threshold_ms=600000",
    "--rpc_service_queue_length=1000",
]
MASTER_FLAGS = ["--max_create_tablets_per_ts=0", "--enable_range_replica_placement=false"]
COUNTER_NAMES = {
    "tablet_copy_bytes_fetched": "copy_bytes_received_total",
    "handler_latency_kudu_consensus_ConsensusService_RequestConsensusVote": "vote_requests_total",
    "handler_latency_kudu_tserver_TabletCopyService_BeginTabletCopySession": "copies_started_total",
    "handler_latency_kudu_master_MasterService_GetTableLocations": "location_lookups_total",
}


class KuduCluster(Cluster):
    """As a context manager, it starts the servers, and then kills them and deletes their data."""

    system = "kudu"
    election_counter = None
    copy_counter = "copies_started_total"

    def __init__(
        self,
        spec: ClusterSpec,
        directory: Path,
        extra_flags: Sequence[str],
        attempt_timeout: float,
    ) -> None:
        self._home = next((BUILD_DIRECTORY / "server").glob("kudu-binary-*"))
        self._spec = spec
        self._extra_flags = extra_flags
        self._attempt_timeout = attempt_timeout
        directory.mkdir()
        self._port_owner_path = directory / "ports"
        self._port_owner_path.touch()
        roles = [("master", index) for index in range(spec.master_count)]
        roles += [("tserver", index) for index in range(spec.tserver_count)]
        ports = iter(reserve_ports(self._port_owner_path, HOST, 2 * len(roles)))
        self._processes = [
            ServerProcess(
                directory, f"{role}-{i}", role, f"{HOST}:{next(ports)}", f"{HOST}:{next(ports)}", []
            )
            for role, i in roles
        ]
        self.masters = ",".join(each.address for each in self._processes if each.role == "master")

    def __enter__(self) -> Self:
        try:
            for process in self._processes:
                self.spawn_process(process)
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while len(self._fetch_catalog()[1]["tablet_servers"]) < self._spec.tserver_count:
                if time.monotonic() > deadline or not all(each.pid for each in self._processes):
                    raise Error(f"Kudu did not start; see {self._port_owner_path.parent}/*.log")
                time.sleep(0.2)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        for process in self._processes:
            process.send_signal(signal.SIGKILL)
        for process in self._processes:
            process.wait_for_exit()
            shutil.rmtree(process.data_directory, ignore_errors=True)
        self._port_owner_path.unlink()

    def list_processes(self) -> Sequence[ServerProcess]:
        return self._processes

    def spawn_process(self, process: ServerProcess) -> None:
        flags = [*COMMON_FLAGS, f"--fs_wal_dir={process.data_directory}"]
        if process.role == "master":
            flags += [*MASTER_FLAGS, f"--master_addresses={self.masters}"]
        else:
            flags += [
                f"--tserver_master_addrs={self.masters}",
                f"--follower_unavailable_considered_failed_sec={self._spec.repair_delay:.0f}",
            ]
        flags += [*self._extra_flags, *SAFETY_FLAGS, f"--rpc_bind_addresses={process.address}"]
        flags.append(f"--webserver_port={process.http_address.rpartition(':')[2]}")
        executable = self._home / "bin" / "kudu"
        executable.chmod(0o755)
        # Without LD_LIBRARY_PATH, the bundled Kerberos library is mixed with the system's.
        paths = {"LD_LIBRARY_PATH": f"{self._home}/lib", "SASL_PATH": f"{self._home}/lib/sasl2"}
        process.spawn_command([str(executable), process.role, "run", *flags], os.environ | paths)

    def get_adapter_command(self) -> list[str]:
        class_path = f"{BUILD_DIRECTORY}/classes:{BUILD_DIRECTORY}/dependency/*"
        arguments = [self.masters, str(round(self._attempt_timeout * 1000))]
        # The client logs a stack trace for each retry of a request that has timed out.
        options = ["-Xmx12g", f"-Djava.util.logging.config.file={os.devnull}", "-cp", class_path]
        return ["java", *options, "nyala.bench.KuduAdapter", *arguments]

    def get_leader_master(self) -> str:
        return self._fetch_catalog()[0]

    def check_health(self, checksum: bool = False) -> dict[str, Any]:
        """Uses the leader master's view, so it sees neither lag nor differing checksums."""
        leader_master, catalog = self._fetch_catalog()
        running_addresses = {each.address for each in self._processes if _is_running(each)}
        under_replicated_count = unavailable_count = 0
        for tablet in catalog["tablets"]:
            replicas = tablet.get("replicas", [])
            live_voter_ids = [
                replica["server_uuid"]
                for replica in replicas
                if replica["type"] == "VOTER" and replica["addr"] in running_addresses
            ]
            if tablet.get("leader") not in live_voter_ids:
                unavailable_count += 1
            elif not len(replicas) == len(live_voter_ids) == 3:
                under_replicated_count += 1
        return {
            "healthy": bool(leader_master) and under_replicated_count + unavailable_count == 0,
            "leader_master": leader_master,
            "tablet_count": len(catalog["tablets"]),
            "under_replicated_count": under_replicated_count,
            "unavailable_count": unavailable_count,
            "checksum_mismatch_count": None,
        }

    def read_metrics(self, http_address: str) -> dict[str, float]:
        path = f"/metrics?types=server&compact=1&metrics={','.join(COUNTER_NAMES)}"
        return {
            COUNTER_NAMES[metric["name"]]: metric.get("total_count", metric.get("value"))
            for entity in json.loads(fetch_page(http_address, path))
            for metric in entity["metrics"]
            if metric["name"] in COUNTER_NAMES
        }

    def _fetch_catalog(self) -> tuple[str, dict[str, Any]]:
        """Returns the leader master's address and catalog; both are empty if there is none."""
        for process in self._processes:
            if process.role == "master" and _is_running(process):
                try:
                    catalog = json.loads(fetch_page(process.http_address, "/dump-entities"))
                except Error:
                    continue
                if "error" not in catalog:
                    return process.address, catalog
        return "", {"tablets": [], "tablet_servers": []}


def _is_running(process: ServerProcess) -> bool:
    try:
        state = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return False
    return state != "T"


def build_adapter() -> None:
    """Also downloads Kudu's release."""
    command = ["mvn", "--quiet", "--batch-mode", "--file", str(SOURCE_DIRECTORY), "compile"]
    subprocess.run(command, stdout=2, check=True)


@click.command()
@bench_command.workload_argument
@bench_command.override_option
@bench_command.output_option
@click.option("--fsync", is_flag=True, help="Sync the log before each acknowledgement.")
@click.option(
    "--attempt-timeout",
    type=click.FloatRange(0.1),
    default=2.0,
    show_default=True,
    help="Seconds after which the adapter looks up the locations and sends a request again.",
)
@click.option("--flag", "flags", multiple=True, metavar="NAME=VALUE", help="For every server.")
@click.option("--skip-build", is_flag=True, help="Use build-kudu/ as it is, without Maven.")
@bench_command.compact_json_option
def run(
    workload_path: Path,
    overrides: tuple[str, ...],
    output_directory: Path | None,
    fsync: bool,
    attempt_timeout: float,
    flags: tuple[str, ...],
    skip_build: bool,
    as_json: bool,
) -> None:
    """Run a workload against Kudu, with the load generator and checks of `nyala bench run`."""
    bench_command.exit_on_termination()
    server_flags = [f"--{flag}" for flag in flags] + (["--log_force_fsync_all"] if fsync else [])
    try:
        workload = load_workload(workload_path, overrides)
        if not skip_build:
            build_adapter()
        bench_command.apply_core_count(workload)
        output_directory = bench_command.create_output_directory(output_directory, workload)
        cluster_directory = output_directory.resolve() / "cluster"
        with KuduCluster(
            workload.cluster, cluster_directory, server_flags, attempt_timeout
        ) as kudu:
            result = Runner(workload, kudu, output_directory, ConsoleObserver()).run_and_verify()
        bench_command.report_result(result, output_directory, as_json)
    except (Error, OSError, subprocess.CalledProcessError) as error:
        raise click.ClickException(str(error)) from error


if __name__ == "__main__":
    run()
