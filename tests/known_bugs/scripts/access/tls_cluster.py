"""Starts a local cluster with TLS. Clients and commands of this process act as an admin."""

import os
import subprocess

import local_cluster

from nyala import certificates
from nyala.local.cluster import LocalCluster, LocalClusterOptions


def start_cluster(directory):
    """The certificate authority is in `directory / "authority"`."""
    certificates.create_authority(directory / "authority")
    for role in ("node", "admin"):
        certificates.issue_certificate(directory / role, directory / "authority", role, name=role)
    options = LocalClusterOptions(
        master_count=1, tserver_count=3, memory_limit="128MiB", certs_dir=str(directory / "node")
    )
    cluster = LocalCluster(directory / "cluster").start(options)
    os.environ |= {"NYALA_MASTERS": cluster.masters, "NYALA_CERTS_DIR": str(directory / "admin")}
    return cluster


def run_command(*arguments):
    """Returns the output of `nyala ARGUMENTS`."""
    command = [local_cluster.BIN_DIRECTORY / "nyala", *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, errors="replace").stdout
