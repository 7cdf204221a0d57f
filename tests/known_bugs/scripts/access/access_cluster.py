"""Extends local_cluster with mutual TLS, HTTP requests and `nyala serve`."""

import json
import re
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request

import local_cluster
from local_cluster import BIN_DIRECTORY, wait_until

import nyala

IS_CONTROL = "--control" in sys.argv
ROLES = ("node", "admin", "writer", "reader")


def run_nyala(*arguments, timeout=120):
    return subprocess.run(
        [str(each) for each in (BIN_DIRECTORY / "nyala", *arguments)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=timeout,
    )


class Cluster(local_cluster.Cluster):
    """With uses_tls, each server has its own certificate directory, and each client role one."""

    def __init__(self, directory, tserver_count=3, repair_delay="3s", uses_tls=False):
        super().__init__(directory, tserver_count, repair_delay)
        self.uses_tls = uses_tls
        if uses_tls:
            run_nyala(
                "cert", "create-authority", self.get_certificate_directory("authority")
            ).check_returncode()
            for role in ROLES:
                self.issue_certificate(role, role)

    def get_certificate_directory(self, name):
        return self.directory / "certificates" / name

    def issue_certificate(self, name, role, authority="authority", **options):
        from nyala import certificates

        certificates.issue_certificate(
            self.get_certificate_directory(name),
            self.get_certificate_directory(authority),
            role,
            name=name,
            replace=True,
            **options,
        )

    def start_server(self, server, *flags):
        if self.uses_tls:
            if not self.get_certificate_directory(server.name).exists():
                self.issue_certificate(server.name, "node")
            flags = (*flags, "--certs-dir", self.get_certificate_directory(server.name))
        server.start_process(*flags)

    def fetch_page(self, server, path, role="reader", timeout=3):
        """Returns the status code and the body, or 0 and the error."""
        handlers = [urllib.request.ProxyHandler({})]
        if self.uses_tls:
            directory = self.get_certificate_directory(role)
            context = ssl.create_default_context(cafile=directory / "ca.crt")
            context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
            handlers.append(urllib.request.HTTPSHandler(context=context))
        url = f"{'https' if self.uses_tls else 'http'}://127.0.0.1:{server.port + 1000}{path}"
        try:
            response = urllib.request.build_opener(*handlers).open(url, timeout=timeout)
            return response.status, response.read().decode(errors="replace")
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode(errors="replace")
        except OSError as error:
            return 0, str(error)

    def fetch_metrics(self, server):
        status_code, text = self.fetch_page(server, "/metrics")
        lines = text.split("\n") if status_code == 200 else []
        return {
            name: float(value)
            for name, _, value in (
                line.rpartition(" ") for line in lines if line and not line.startswith("#")
            )
        }

    def find_leader_master(self):
        for master in self.masters:
            if self.fetch_metrics(master).get("nyala_master_is_leader") == 1:
                return master
        return None

    def fetch_metric_findings(self, master):
        """Returns the non-zero values of nyala_cluster_findings, by kind."""
        return {
            match[1]: int(value)
            for name, value in self.fetch_metrics(master).items()
            if (match := re.fullmatch(r'nyala_cluster_findings\{kind="(.*)"\}', name)) and value
        }

    def connect_client(self, role="admin"):
        return nyala.connect(
            self.get_master_addresses(),
            certs_dir=str(self.get_certificate_directory(role)) if self.uses_tls else None,
        )

    def run_command(self, *arguments, role="admin", timeout=120):
        flags = ("--certs-dir", self.get_certificate_directory(role)) if self.uses_tls else ()
        return run_nyala(
            *arguments, "--masters", self.get_master_addresses(), *flags, timeout=timeout
        )

    def check_cluster(self, *flags, role="admin"):
        """Returns the JSON document of `nyala cluster check`."""
        text = self.run_command("cluster", "check", "--json", *flags, role=role).stdout
        return json.JSONDecoder().raw_decode(text[text.index("{") :])[0]

    def wait_until_ready(self, servers, timeout=40):
        return wait_until(
            lambda: all(self.fetch_page(each, "/readyz")[0] == 200 for each in servers), timeout
        )

    def initialize_cluster(self):
        for server in self.servers:
            self.start_server(server)
        wait_until(lambda: all(self.fetch_page(each, "/readyz")[0] for each in self.servers), 30)
        self.run_command("cluster", "init").check_returncode()
        assert self.wait_until_ready(self.servers), "the servers did not become ready in 40 s"
        time.sleep(0.5)
        return self.connect_client()


def assign_group_ids(cluster):
    """Call it before the servers start, so that cut_links() can match their sockets."""
    for server in cluster.servers:
        server.group_id = 50000 + server.port


def cut_links(pairs):
    """Drops the packets of the RPC connections between the two servers of each pair. [] restores
    all links.
    """
    rules = "".join(
        f"meta skgid {source.group_id} tcp dport {target.port} drop\n"
        for first, second in pairs
        for source, target in ((first, second), (second, first))
    )
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input="flush ruleset\ntable inet faults {\n"
        f"chain output {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n",
    )
