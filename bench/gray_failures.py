"""Runs a sequence of gray failures on several machines, and reports the latency during each.

docs/benchmarking.md describes the commands.
"""

import itertools
import json
import math
import os
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path

import click

import nyala
from nyala.bench.interference import Stutter
from nyala.bench.latency import Timeline
from nyala.bench.runner import RECORD_FILE_NAME
from nyala.bench.workload import LEADER_MASTER, FaultSpec, Workload, load_workload
from nyala.certificates import issue_certificate
from nyala.executables import find_executable

RPC_PORT = 7050
HTTP_PORT = 8050
SETTLING_SECONDS = 1
# A request that started this long before a fault can still be delayed by it.
MARGIN_SECONDS = 0.5
LEADER_LOOKUP_SECONDS = 1.5
OPERATION_LABELS = {
    "write": "Batch",
    "small_write": "Small write",
    "point_read": "Get",
    "scan": "Scan",
    "idle_client_read": "Idle client",
    "new_client_read": "New client",
    "probe_write": "Probe",
}
# These need traffic control or a disk throttle, so `schedule` lists them for the operator.
EXTERNAL_FAULT_NAMES = ("delay-100ms", "delay-40ms", "link-10mbit", "disk-20iops")

workload_argument = click.argument("workload_path", type=click.Path(exists=True, path_type=Path))


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def get_period(workload: Workload, fault: FaultSpec) -> tuple[float, float]:
    """Returns the start and end of `fault`, in seconds since the start of the traffic."""
    start_time = workload.warmup + fault.delay
    return start_time, start_time + (fault.duration or 0)


@contextmanager
def drop_packets(
    name: str, sources: Sequence[str] = (), destinations: Sequence[str] = (), condition: str = ""
) -> Iterator[None]:
    """Drops the packets of RPC connections from `sources` and to `destinations`."""
    table = f"ip nyala_{name.replace('-', '_')}"
    lines = [f"add table {table}"]
    for hook, field, hosts in (("input", "saddr", sources), ("output", "daddr", destinations)):
        lines.append(f"add chain {table} {hook} {{ type filter hook {hook} priority 0; }}")
        lines += [
            f"add rule {table} {hook} ip {field} {socket.gethostbyname(host)} "
            f"tcp {port_field} {RPC_PORT} {condition} drop"
            for host in hosts
            for port_field in ("sport", "dport")
        ]
    subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete table {table}"], check=True)


@contextmanager
def stutter(pid: int, fault: FaultSpec) -> Iterator[None]:
    interference = Stutter(pid, fault.pause_duration, fault.run_duration)
    try:
        yield
    finally:
        interference.release()


@contextmanager
def fill_disk(directory: Path) -> Iterator[None]:
    path = directory / "filler"
    try:
        with path.open("wb") as file, suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).total)
        yield
    finally:
        path.unlink()


@dataclass(frozen=True)
class Machine:
    """This machine's part of a run."""

    host: str
    masters: list[str]
    tservers: list[str]
    clients: list[str]
    workload: Workload
    start_time: float
    data_directory: Path

    def get_master_addresses(self) -> str:
        return ",".join(f"{host}:{RPC_PORT}" for host in self.masters)

    def find_host(self, target: str) -> str:
        if target != LEADER_MASTER:
            return self.tservers[int(target.removeprefix("tserver-"))]
        with nyala.connect(self.get_master_addresses()) as client:
            return str(client.get_cluster_status()["leader_master"].rpartition(":")[0])

    def issue_certificate(self, authority_directory: Path) -> Path:
        lifetime_seconds = 86400.0
        for fault in self.workload.faults:
            if fault.name == "expired-certificate" and self.find_host(fault.target) == self.host:
                expiry_time = self.start_time + get_period(self.workload, fault)[0]
                # A certificate stores whole seconds.
                lifetime_seconds = expiry_time + 0.5 - time.time()
        directory = self.data_directory / "certificate"
        issue_certificate(
            directory, authority_directory, "node", valid_days=lifetime_seconds / 86400
        )
        return directory

    def build_server_command(self) -> list[str]:
        is_master = self.host in self.masters
        command = [str(find_executable("nyalad")), "master" if is_master else "tserver"]
        command += [f"--data-dir={self.data_directory / 'server'}"]
        command += [f"--masters={self.get_master_addresses()}"]
        command += [f"--listen=0.0.0.0:{RPC_PORT}", f"--advertise={self.host}:{RPC_PORT}"]
        command += [f"--http-listen=0.0.0.0:{HTTP_PORT}"]
        certs_dir = os.environ.get("NYALA_CERTS_DIR")
        command += [f"--certs-dir={certs_dir}" if certs_dir else "--insecure"]
        cluster = self.workload.cluster
        if is_master:
            return command + cluster.master_arguments
        if cluster.memory_limit:
            command += [f"--memory-limit={cluster.memory_limit}"]
        if cluster.location_count:
            location_index = self.tservers.index(self.host) % cluster.location_count
            command += [f"--location=location-{location_index}"]
        return command + cluster.tserver_arguments

    def create_fault(self, fault: FaultSpec, server_pid: int) -> AbstractContextManager[None]:
        """Returns this machine's part of `fault`."""
        victim, name = self.find_host(fault.target), fault.name
        # The receivers drop lost packets, since a sender's TCP learns of a local drop.
        if name.startswith("packet-loss-"):
            percent = int(name.removeprefix("packet-loss-"))
            return drop_packets(name, [victim], condition=f"numgen random mod 100 < {percent}")
        if name == "bad-client-link" and self.host == self.clients[-1]:
            return drop_packets(name, [victim], [victim])
        if name == "lossy-client-link" and self.host == self.clients[-1]:
            return drop_packets(name, [victim], condition="numgen random mod 100 < 25")
        if victim != self.host:
            return nullcontext()
        peers = [host for host in self.tservers if host != victim]
        half_of_peers = peers[: len(peers) // 2]
        others = [host for host in self.masters + peers + self.clients if host != victim]
        faults = {
            "silent-loss": drop_packets(name, others, others),
            "unreachable-for-clients": drop_packets(name, self.clients, self.clients),
            "half-of-peers": drop_packets(name, half_of_peers, half_of_peers),
            "half-of-peers-inbound": drop_packets(name, half_of_peers),
            "unreachable-address": drop_packets(name, others, condition=f"tcp dport {RPC_PORT}"),
            "stutter": stutter(server_pid, fault),
            "flapping": stutter(server_pid, fault),
            "full-disk": fill_disk(self.data_directory),
        }
        passive_names = ("expired-certificate", "bad-client-link", "lossy-client-link")
        return nullcontext() if name in EXTERNAL_FAULT_NAMES + passive_names else faults[name]

    def inject_fault(self, fault: FaultSpec, server_pid: int) -> None:
        start_time, end_time = get_period(self.workload, fault)
        sleep_until(self.start_time + start_time - LEADER_LOOKUP_SECONDS)
        injection = self.create_fault(fault, server_pid)
        sleep_until(self.start_time + start_time)
        with injection:
            sleep_until(self.start_time + end_time)

    def wait_for_cluster(self) -> None:
        with nyala.connect(self.get_master_addresses()) as client:
            if self.host == self.clients[0]:
                client.initialize_cluster()
            while time.time() < self.start_time:
                with suppress(nyala.Error):
                    servers = client.get_cluster_status()["tservers"]
                    if sum(server["live"] for server in servers) == len(self.tservers):
                        return
                time.sleep(0.2)
        raise click.ClickException("not all tablet servers were live at --start-at")

    def run_shard(self, workload_path: Path, output_directory: Path) -> None:
        self.wait_for_cluster()
        probed_host = self.find_host(self.workload.faults[0].target)
        command = [sys.executable, "-m", "nyala", "bench", "run", str(workload_path)]
        command += [f"--masters={self.get_master_addresses()}", f"--start-at={self.start_time}"]
        command += [f"--shard-index={self.clients.index(self.host)}"]
        command += [f"--shard-count={len(self.clients)}", f"--output={output_directory / 'shard'}"]
        command += [f"--set=probe.target={probed_host}:{RPC_PORT}"]
        subprocess.run(command, check=True)


@click.group()
def main() -> None:
    """Gray failures on several machines."""


@main.command("run")
@workload_argument
@click.option("--host", required=True, help="This machine, as the lists name it.")
@click.option("--masters", required=True, metavar="HOST,...")
@click.option("--tservers", required=True, metavar="HOST,...")
@click.option("--clients", required=True, metavar="HOST,...")
@click.option("--start-at", required=True, type=float, help="Unix time, at least 20 s from now.")
@click.option("--data-directory", required=True, type=Path, help="`full-disk` fills its disk.")
@click.option("--output-directory", required=True, type=Path)
@click.option("--authority-directory", type=Path, help="One certificate authority, for TLS.")
def run_machine(
    workload_path: Path,
    host: str,
    masters: str,
    tservers: str,
    clients: str,
    start_at: float,
    data_directory: Path,
    output_directory: Path,
    authority_directory: Path | None,
) -> None:
    """Run this machine's server or shard, and its part of each fault. Needs root and nft.

    The server continues afterwards, for `nyala bench verify`. Its process ID is in server.pid.
    """
    workload = load_workload(workload_path)
    host_lists = (hosts.split(",") for hosts in (masters, tservers, clients))
    machine = Machine(host, *host_lists, workload, start_at, data_directory)
    data_directory.mkdir(parents=True)
    output_directory.mkdir(parents=True)
    if authority_directory:
        os.environ["NYALA_CERTS_DIR"] = str(machine.issue_certificate(authority_directory))
    with ExitStack() as stack:
        server_pid = 0
        if host not in machine.clients:
            log = stack.enter_context((output_directory / "server.log").open("w"))
            command = machine.build_server_command()
            server_pid = subprocess.Popen(command, stdout=log, stderr=log).pid
            (output_directory / "server.pid").write_text(f"{server_pid}\n")
        executor = stack.enter_context(ThreadPoolExecutor(len(workload.faults)))
        injections = [
            executor.submit(machine.inject_fault, fault, server_pid) for fault in workload.faults
        ]
        if host in machine.clients:
            machine.run_shard(workload_path, output_directory)
        for injection in injections:
            injection.result()


@main.command("schedule")
@workload_argument
def print_schedule(workload_path: Path) -> None:
    """List the faults that `run` does not inject, in seconds since --start-at."""
    workload = load_workload(workload_path)
    for fault in workload.faults:
        if fault.name in EXTERNAL_FAULT_NAMES:
            start_time, end_time = get_period(workload, fault)
            click.echo(f"{start_time:g} to {end_time:g}: {fault.name} of {fault.target}")


def load_timeline(run_directory: Path) -> Timeline:
    records = [json.loads(path.read_text()) for path in run_directory.rglob(RECORD_FILE_NAME)]
    if not records or len(records) != records[0]["shard_count"]:
        raise click.ClickException(f"{run_directory} does not hold the shards of exactly one run")
    return Timeline(
        records[0]["workload"]["timeline_interval"],
        (
            entry
            for each in records
            for process in each["processes"]
            for entry in process["timeline"]
        ),
    )


def list_episodes(workload: Workload) -> list[tuple[str, float, float]]:
    """Returns the label, start and end of each group of faults that begin together."""
    episodes = []
    for period, faults in itertools.groupby(workload.faults, lambda f: get_period(workload, f)):
        labels = (f"master {f.name}" if f.target == LEADER_MASTER else f.name for f in faults)
        episodes.append((" + ".join(dict.fromkeys(labels)), *period))
    return episodes


def format_cell(timelines: Sequence[Timeline], operation: str, periods: dict) -> str:
    """`periods` maps a field of a latency summary to its start and end time."""
    groups = []
    for field, period in periods.items():
        values = (t.merge_period(operation, *period).summarize_latency()[field] for t in timelines)
        groups.append("; ".join("-" if value is None else f"{value:.0f}" for value in values))
    return " / ".join(groups)


@main.command("report")
@workload_argument
@click.argument("run_directories", nargs=-1, required=True, type=Path)
def print_report(workload_path: Path, run_directories: tuple[Path, ...]) -> None:
    """Print each run's p99 from 1 s after each onset / its maximum until the next onset, in ms."""
    workload = load_workload(workload_path)
    timelines = [load_timeline(directory) for directory in run_directories]
    episodes = list_episodes(workload)
    episodes.insert(0, ("none", workload.warmup, episodes[0][1] - MARGIN_SECONDS))
    next_times = [start_time for _, start_time, _ in episodes[1:]] + [math.inf]
    click.echo("| " + " | ".join(["Fault", *OPERATION_LABELS.values()]) + " |")
    click.echo("|---" * (1 + len(OPERATION_LABELS)) + "|")
    for (label, start_time, end_time), next_time in zip(episodes, next_times, strict=True):
        periods = {
            "p99_ms": (start_time + SETTLING_SECONDS, end_time),
            "max_ms": (start_time - MARGIN_SECONDS, next_time - MARGIN_SECONDS),
        }
        cells = [format_cell(timelines, operation, periods) for operation in OPERATION_LABELS]
        click.echo("| " + " | ".join([label, *cells]) + " |")


@main.command("plot")
@workload_argument
@click.argument("image_path", type=Path)
@click.argument("runs", nargs=-1, required=True, metavar="LABEL=DIRECTORY...")
@click.option("--fault-count", default=8, help="Of the first faults, which get a panel each.")
def save_plot(
    workload_path: Path, image_path: Path, runs: tuple[str, ...], fault_count: int
) -> None:
    """Draw the slowest batch write of each interval around each fault. Needs matplotlib."""
    from matplotlib.figure import Figure

    workload = load_workload(workload_path)
    episodes = list_episodes(workload)[:fault_count]
    row_count = math.ceil(len(episodes) / 4)
    figure = Figure(figsize=(11, 0.8 + 2.2 * row_count), layout="constrained")
    panels = list(figure.subplots(row_count, 4, sharex=True, sharey=True, squeeze=False).flat)
    for run in runs:
        run_label, _, directory = run.rpartition("=")
        timeline = load_timeline(Path(directory))
        for panel, (_, start_time, end_time) in zip(panels, episodes, strict=False):
            maxima = timeline.list_maxima("write", start_time - 2, end_time + 4)
            times = [interval_time - start_time for interval_time, _ in maxima]
            latencies = [1000 * latency for _, latency in maxima]
            panel.plot(times, latencies, label=run_label, linewidth=0.8)
    for panel, (label, start_time, end_time) in zip(panels, episodes, strict=False):
        panel.axvspan(0, end_time - start_time, color="0.93", zorder=0)
        panel.axhline(300, color="gray", linestyle="--", linewidth=0.8, label="300 ms")
        panel.set_title(label, fontsize=10)
        panel.set_yscale("log")
        panel.yaxis.set_major_formatter("{x:,.0f}")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=5)
    figure.supxlabel("seconds since the onset", fontsize=10)
    interval_ms = 1000 * workload.timeline_interval
    figure.supylabel(f"slowest write per {interval_ms:g} ms, in ms", fontsize=10)
    figure.savefig(image_path, dpi=120)


if __name__ == "__main__":
    main()
