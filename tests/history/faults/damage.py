"""Damage to a majority, after which the damaged disks hold the last copies of some writes."""

import time
from contextlib import contextmanager, suppress
from pathlib import Path

import nyala
from history.faults.cluster import Cluster
from history.recording import Recorder
from history.session import CONVERGENCE_TIMEOUT_SECONDS
from support.damage import (
    FILE_HEADER_BYTES,
    build_read_error_library,
    list_log_files,
    list_quarantined_directories,
    list_used_log_files,
    overwrite_bytes,
    quarantine_data_directory,
)

DAMAGE_PROCEDURE_NAMES = [
    "damage_all_log_headers",
    "destroy_log_records",
    "fail_log_reads",
    "delete_extent_files",
    "quarantine_majority",
    "duplicate_address",
]


class DamageProcedures:
    def __init__(self, cluster: Cluster, recorder: Recorder, random, require_health):
        self._cluster = cluster
        self._recorder = recorder
        self._random = random
        self._require_health = require_health

    def damage_all_log_headers(self):
        cluster = self._cluster
        cluster.stop_servers(cluster.server_names)
        for name in cluster.server_names:
            for path in list_log_files(cluster.get_data_directory(name)):
                overwrite_bytes(path, 0, self._random.randbytes(FILE_HEADER_BYTES))
        return self._start_without_quarantine(cluster.server_names)

    def destroy_log_records(self):
        """More than parity restores."""
        name, paths = self._stop_tserver_with_summarized_files()
        for path in paths:
            offset = self._random.randrange(len(path.read_bytes().rstrip(b"\0")))
            overwrite_bytes(path, offset, bytes(self._random.randint(5_000, 100_000)))
        return [*self._start_without_quarantine([name]), len(paths)]

    def fail_log_reads(self):
        """One block of a log file gives EIO for as long as the server runs."""
        cluster = self._cluster
        library_path = build_read_error_library(cluster.directory)
        name, paths = self._stop_tserver_with_summarized_files()
        # The link keeps another file from getting the inode.
        link_path = cluster.directory / f"unreadable-{self._random.getrandbits(64)}"
        if paths:
            link_path.hardlink_to(paths[-1])
        with self._forbid_quarantine([name]):
            cluster.start_server(name, LD_PRELOAD=str(library_path), UNREADABLE_PATH=str(link_path))
        return [name, len(paths)]

    def delete_extent_files(self):
        name = self._random.choice(self._cluster.tserver_names)
        self._cluster.stop_servers([name])
        for path in sorted(self._cluster.get_data_directory(name).glob("current/extents/*"))[::2]:
            path.unlink()
        return self._start_without_quarantine([name])

    def quarantine_majority(self):
        """The quarantined logs keep every record, so the forced recovery may lose no write."""
        cluster = self._cluster
        names = self._random.sample(cluster.tserver_names, cluster.replication_factor // 2 + 1)
        cluster.stop_servers(names)
        directories = {
            quarantine_data_directory(cluster.get_data_directory(name)) for name in names
        }
        for name in names:
            cluster.start_server(name)
        recovered_count = self._recover_tablets([cluster.get_address(name) for name in names])
        self._require_health(f"after the recovery of {names}")
        if recovered_count and not directories <= self._list_quarantined_directories(names):
            self._recorder.record_error(f"one of {directories} is gone after a forced recovery")
        return [*names, recovered_count]

    def duplicate_address(self):
        """A second server advertises the address of a live one."""
        cluster = self._cluster
        name = self._random.choice(cluster.tserver_names)
        (spare_name,) = set(cluster.tserver_hosts) - set(cluster.tserver_names)
        with self._forbid_quarantine([name, spare_name]):
            cluster.start_server(spare_name, "--advertise", cluster.get_address(name))
            time.sleep(2)
        cluster.stop_servers([spare_name])
        cluster.delete_data_directory(spare_name)
        return [name]

    def _stop_tserver_with_summarized_files(self) -> tuple[str, list[Path]]:
        """A start continues the log in a new file, with a summary of the earlier ones."""
        cluster = self._cluster
        name = self._random.choice(cluster.tserver_names)
        cluster.stop_servers([name])
        paths = list_used_log_files(cluster.get_data_directory(name))
        self._start_without_quarantine([name])
        cluster.stop_servers([name])
        return name, [path for path in paths if path.exists()]

    def _recover_tablets(self, addresses: list[str]) -> int:
        """Repeats the command as an operator does, and returns the number of tablets."""
        deadline = time.monotonic() + CONVERGENCE_TIMEOUT_SECONDS
        tablet_ids = set()
        with self._cluster.connect_client() as client:
            while time.monotonic() < deadline and not client.check_cluster()["healthy"]:
                with suppress(nyala.Error):
                    servers = client.get_cluster_status()["tservers"]
                    if set(addresses) <= {each["address"] for each in servers if each["live"]}:
                        tablets = client.recover_tablets(addresses, accept_loss=True)
                        tablet_ids |= {each["tablet_id"] for each in tablets}
                time.sleep(1)
        return len(tablet_ids)

    def _start_without_quarantine(self, names: list[str]) -> list[str]:
        with self._forbid_quarantine(names):
            for name in names:
                self._cluster.start_server(name)
        return names

    @contextmanager
    def _forbid_quarantine(self, names: list[str]):
        earlier_directories = self._list_quarantined_directories(names)
        yield
        self._require_health(f"after the fault of {names}")
        if directories := self._list_quarantined_directories(names) - earlier_directories:
            self._recorder.record_error(f"a limited fault has quarantined {directories}")

    def _list_quarantined_directories(self, names: list[str]) -> set:
        return {
            path
            for name in names
            for path in list_quarantined_directories(self._cluster.get_data_directory(name))
        }
