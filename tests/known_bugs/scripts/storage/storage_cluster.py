"""Extends local_cluster with a configurable memory limit, metrics and small disks."""

import subprocess
import urllib.request

import local_cluster


def set_memory_limit(memory_limit):
    """Makes each tablet server start with `memory_limit`; None selects the default of nyalad."""

    def start_process(server, *extra_flags, command_prefix=()):
        role_flags = ["--repair-delay=" + server.cluster.repair_delay]
        if server.role == "tserver":
            role_flags = [f"--memory-limit={memory_limit}"] if memory_limit else []
        command = [
            local_cluster.BIN_DIRECTORY / "nyalad",
            server.role,
            "--data-dir",
            server.data_directory,
            "--listen",
            server.address,
            "--http-listen",
            f"127.0.0.1:{server.port + 1000}",
            "--masters",
            server.cluster.get_master_addresses(),
            "--threads=2",
            *role_flags,
        ]
        with open(server.log_path, "ab") as log_file:
            server.process = subprocess.Popen(
                [*command_prefix, *command, *extra_flags],
                stdin=subprocess.DEVNULL,
                group=server.group_id,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    local_cluster.Server.start_process = start_process


def get_metrics(server):
    """Returns the unlabeled metrics of `server`, without the prefix `nyala_`."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://127.0.0.1:{server.port + 1000}/metrics", timeout=10).read().decode()
    samples = (
        line.rsplit(" ", 1)
        for line in text.splitlines()
        if line and line[0] != "#" and "{" not in line
    )
    return {name.removeprefix("nyala_"): float(value) for name, value in samples}


def mount_tmpfs(server, size_mib):
    server.data_directory.mkdir(exist_ok=True)
    local_cluster.run_program(
        "mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", server.data_directory
    )
