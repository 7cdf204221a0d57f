"""The system under test, as the benchmark sees it."""

import http.client
import os
import ssl
import time
from abc import ABC, abstractmethod
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import nyala
from nyala.bench.local_cluster import BenchmarkCluster
from nyala.errors import Error
from nyala.local.process import ServerProcess

HTTP_TIMEOUT_SECONDS = 5
# With more processes, continuous cluster checks would be a large part of the load.
MAX_ALWAYS_CHECKED_PROCESS_COUNT = 50


class Cluster(ABC):
    system: str
    masters: str
    # The counters that the result reports as election_count and copy_count.
    election_counter: str | None
    copy_counter: str

    def list_processes(self) -> Sequence[ServerProcess]:
        """Returns the servers on this machine that faults may target."""
        return []

    def spawn_process(self, process: ServerProcess) -> None:
        """Starts one of list_processes() that has exited, without waiting until it is ready."""
        raise NotImplementedError

    def list_remote_servers(self) -> list[dict[str, Any]]:
        """Returns the "address", "http_address" and "location" of other live tablet servers."""
        return []

    def wait_for_tables(self, table_names: Sequence[str], unix_deadline: float) -> None:
        """Waits until another shard has created the tables."""
        raise NotImplementedError

    def count_oom_kills(self) -> int | None:
        """Returns how often a server exceeded its memory_cap, or None if no cap applies."""
        return None

    def get_adapter_command(self) -> list[str] | None:
        """Returns the program that gives the load generator access to another system."""
        return None

    @abstractmethod
    def get_leader_master(self) -> str:
        """Returns its address."""

    @abstractmethod
    def check_health(self, checksum: bool = False) -> dict[str, Any]:
        """Returns the fields of `nyala cluster check --json`."""

    def poll_health(self) -> dict[str, Any]:
        """Returns "healthy" and the tablet counts of check_health(), while the traffic runs."""
        return self.check_health()

    @abstractmethod
    def read_metrics(self, http_address: str) -> dict[str, float]:
        """Returns one server's metrics. Counters end in "_total"."""


class NyalaCluster(Cluster):
    system = "nyala"
    election_counter = "elections_started_total"
    copy_counter = "copies_installed_total"

    def __init__(self, masters: str, local_cluster: BenchmarkCluster | None = None) -> None:
        self.masters = masters
        self._local_cluster = local_cluster
        self._processes = local_cluster.list_processes() if local_cluster else []
        self._client = nyala.connect(masters)

    def list_processes(self) -> Sequence[ServerProcess]:
        return self._processes

    def spawn_process(self, process: ServerProcess) -> None:
        assert self._local_cluster
        self._local_cluster.spawn_process(process, self.masters)

    def count_oom_kills(self) -> int | None:
        return self._local_cluster.count_oom_kills() if self._local_cluster else None

    def list_remote_servers(self) -> list[dict[str, Any]]:
        if self._processes:
            return []
        return [
            server for server in self._client.get_cluster_status()["tservers"] if server["live"]
        ]

    def wait_for_tables(self, table_names: Sequence[str], unix_deadline: float) -> None:
        while missing_names := set(table_names) - set(self._client.list_tables()):
            if time.time() > unix_deadline:
                raise Error(
                    f"shard 0 has not created {sorted(missing_names)} within recovery_timeout"
                )
            time.sleep(0.2)

    def get_leader_master(self) -> str:
        return str(self._client.get_cluster_status()["leader_master"])

    def check_health(self, checksum: bool = False) -> dict[str, Any]:
        return self._client.check_cluster(checksum=checksum)

    def poll_health(self) -> dict[str, Any]:
        if 0 < len(self._processes) <= MAX_ALWAYS_CHECKED_PROCESS_COUNT:
            return self.check_health()
        try:
            status = self._client.get_cluster_status(timeout=HTTP_TIMEOUT_SECONDS)
        except Error:
            return {"healthy": False, "tablet_count": 0}
        unhealthy_count = status["under_replicated_count"] + status["unavailable_count"]
        # A check of a remote cluster would saturate the link of the machine that runs the probes.
        if unhealthy_count == 0 and self._processes:
            return self.check_health()
        return status | {"healthy": unhealthy_count == 0}

    def read_metrics(self, http_address: str) -> dict[str, float]:
        metrics: dict[str, float] = {}
        for line in fetch_page(http_address, "/metrics").splitlines():
            if line and not line.startswith("#"):
                series, _, value = line.rpartition(" ")
                name = series.partition("{")[0].removeprefix("nyala_")
                metrics[name] = metrics.get(name, 0) + float(value)
        return metrics


def create_http_connection(http_address: str) -> http.client.HTTPConnection:
    certs_dir = os.environ.get("NYALA_CERTS_DIR")
    if not certs_dir:
        return http.client.HTTPConnection(http_address, timeout=HTTP_TIMEOUT_SECONDS)
    context = ssl.create_default_context(cafile=Path(certs_dir, "ca.crt"))
    context.check_hostname = False  # As for RPC: the authority issues only this cluster's nodes.
    context.load_cert_chain(Path(certs_dir, "tls.crt"), Path(certs_dir, "tls.key"))
    return http.client.HTTPSConnection(http_address, timeout=HTTP_TIMEOUT_SECONDS, context=context)


def fetch_page(http_address: str, path: str) -> str:
    connection = create_http_connection(http_address)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        if response.status != http.HTTPStatus.OK:
            raise Error(f"http://{http_address}{path} gave status {response.status}")
        return response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        raise Error(f"cannot read http://{http_address}{path}: {error}") from None
    finally:
        connection.close()
