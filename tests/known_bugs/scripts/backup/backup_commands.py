"""Runs `nyala backup` against a local_cluster.Cluster."""

import subprocess
import sys

from local_cluster import BIN_DIRECTORY

IS_CONTROL = "--control" in sys.argv


def build_backup_command(cluster, action, uri, *arguments):
    masters = [] if action == "verify" else ["--masters", cluster.get_master_addresses()]
    return [str(BIN_DIRECTORY / "nyala"), "backup", action, str(uri), *arguments, *masters]


def run_backup(cluster, action, uri, *arguments, timeout=150):
    """Prints the command's output, and returns its CompletedProcess."""
    result = subprocess.run(
        build_backup_command(cluster, action, uri, *arguments),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=timeout,
    )
    print(f"$ nyala backup {action} {' '.join(arguments)} -> exit status {result.returncode}")
    print("".join(f"    {line[:400]}\n" for line in result.stdout.splitlines()[-8:]), end="")
    return result
