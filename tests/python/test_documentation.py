"""The examples in the manual run as they are written."""

import os
import subprocess
import sys

import pytest

from nyala.executables import find_executable
from nyala.local import LocalCluster
from support.examples import read_examples


@pytest.mark.parametrize("page", ["python-client.md", "queries.md", "schema-design.md"])
def test_python_examples(page, shared_cluster):
    subprocess.run(
        [sys.executable, "-c", read_examples(page, "python")],
        env=os.environ | {"NYALA_MASTERS": shared_cluster.masters},
        check=True,
    )


@pytest.mark.parametrize("page", ["commands.md", "backup.md"])
def test_command_examples(page, tmp_path):
    search_path = f"{find_executable('nyala').parent}{os.pathsep}{os.environ['PATH']}"
    with LocalCluster(tmp_path / "cluster"):
        subprocess.run(
            ["bash", "-exc", read_examples(page, "sh")],
            cwd=tmp_path,
            env=os.environ | {"PATH": search_path},
            check=True,
        )
