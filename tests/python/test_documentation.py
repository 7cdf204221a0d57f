"""The examples in the manual run as they are written."""

import os
import subprocess
import sys

import pytest

from nyala.executables import find_executable
from nyala.local import LocalCluster
from nyala.local.cluster import STATE_FILE_NAME
from support.examples import read_examples


@pytest.mark.parametrize(
    "page",
    [
        "change-streams.md",
        "python-client.md",
        "queries.md",
        "schema-design.md",
        "conditional-writes.md",
    ],
)
def test_python_examples(page, tmp_path):
    with LocalCluster(tmp_path / "cluster").start() as cluster:
        subprocess.run(
            [sys.executable, "-c", read_examples(page, "python")],
            env=os.environ | {"NYALA_MASTERS": cluster.masters},
            check=True,
        )


@pytest.mark.parametrize("page", ["commands.md", "backup.md", "standby.md"])
def test_command_examples(page, tmp_path):
    search_path = f"{find_executable('nyala').parent}{os.pathsep}{os.environ['PATH']}"
    try:
        subprocess.run(
            ["bash", "-exc", read_examples(page, "sh")],
            cwd=tmp_path,
            env=os.environ | {"PATH": search_path},
            check=True,
        )
    finally:
        for state_path in tmp_path.glob(f"*/{STATE_FILE_NAME}"):
            LocalCluster(state_path.parent).stop()
