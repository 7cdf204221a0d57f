"""Damage to a majority, after which the damaged disks hold the last copies of some writes."""

import time
from contextlib import contextmanager, suppress

import nyala
from history.faults.cluster import Cluster
from history.recording import Recorder
from history.session import CONVERGENCE_TIMEOUT_SECONDS
from support.damage import (
    FILE_HEADER_BYTES,
    destroy_first_batch_header,
    list_log_files,
    list_quarantined_directories,
    overwrite_bytes,
)

DAMAGE_PROCEDURE_NAMES = [
    "damage_all_log_headers",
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
        earlier_directories = self._list_quarantined_directories(names)
        for name in names:
            destroy_first_batch_header(cluster.get_data_directory(name))
            cluster.start_server(name)
        directories = set()
        deadline = time.monotonic() + CONVERGENCE_TIMEOUT_SECONDS
        while len(directories) < len(names) and time.monotonic() < deadline:
            time.sleep(0.1)
            directories |= self._list_quarantined_directories(names) - earlier_directories
        recovered_count = self._recover_tablets([cluster.get_address(name) for name in names])
        self._require_health(f"after the recovery of {names}")
        if len(directories) != len(names):
            self._recorder.record_error(f"{names} have quarantined only {directories}")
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

    def _recover_tablets(self, addresses: list[str]) -> int:
        """Repeats the command as an operator does, and returns the number of tablets."""
        deadline = time.monotonic() + CONVERGENCE_TIMEOUT_SECONDS
        tablet_ids = set()
        with self._cluster.connect_client() as client:
            while time.monotonic() < deadline and not client.check_cluster()["healthy"]:
                with suppress(nyala.Error):
                    servers = client.get_cluster_status()["tservers"]
                    if set(addresses) <= {each["address"] for each in servers if each["live"]}:
                        tablet_ids |= {
                            each["tablet_id"] for each in client.recover_tablets(addresses)
                        }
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
