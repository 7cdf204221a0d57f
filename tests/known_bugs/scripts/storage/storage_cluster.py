"""Extends local_cluster with a configurable memory limit, metrics and loop-mounted ext4 disks."""

import contextlib
import fcntl
import os
import struct
import subprocess
import urllib.request

import local_cluster

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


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


def list_extent_files(server):
    return sorted((server.data_directory / "current" / "extents").glob("*.extents"))


def get_extent_bytes(server):
    byte_count = 0
    for path in list_extent_files(server):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


def mount_tmpfs(server, size_mib):
    server.data_directory.mkdir(exist_ok=True)
    local_cluster.run_program(
        "mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", server.data_directory
    )


def create_ext4_disk(server, size_mib):
    server.image_path = server.cluster.directory / f"{server.name}.img"
    with open(server.image_path, "wb") as image_file:
        image_file.truncate(size_mib << 20)
    local_cluster.run_program("mkfs.ext4", "-q", "-m", "0", "-b", "4096", server.image_path)
    server.data_directory.mkdir(exist_ok=True)
    mount_ext4_disk(server)


def mount_ext4_disk(server):
    """The loop device detaches itself when the mount namespace ends."""
    local_cluster.run_program(
        "mount", "-o", "loop,discard", server.image_path, server.data_directory
    )


def drop_unsynced_writes(server):
    """Shuts the file system down without a journal commit, as a power loss does."""
    descriptor = os.open(server.data_directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
