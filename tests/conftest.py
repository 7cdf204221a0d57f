"""Fixtures that run real clusters."""

import os
import shutil
import subprocess
import sys
import uuid

import pytest

from nyala.local import LocalCluster, LocalClusterOptions


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A cluster for a file's tests that inject no faults. Their load causes no split.

    pytest-xdist assigns files to workers in a varying order, so no fixture has the session's scope.
    """
    directory = tmp_path_factory.mktemp("cluster")
    options = LocalClusterOptions(
        tserver_count=3, memory_limit="512MiB", master_arguments=["--split-load=0"]
    )
    with LocalCluster(directory).start(options) as cluster:
        yield cluster
        stopped_processes = [each for each in cluster.list_processes() if each.pid is None]
    assert not stopped_processes, stopped_processes[0].read_log_tail(20)
    shutil.rmtree(directory)


@pytest.fixture(scope="module")
def client(shared_cluster):
    with shared_cluster.connect() as client:
        yield client


@pytest.fixture
def table_name():
    return f"table_{uuid.uuid4().hex[:12]}"


@pytest.fixture
def start_cluster(tmp_path):
    """Starts clusters that belong to one test. The keywords are those of LocalClusterOptions."""
    clusters = []

    def start_new_cluster(**options):
        cluster = LocalCluster(tmp_path / f"cluster-{len(clusters)}")
        clusters.append(cluster.start(LocalClusterOptions(**{"memory_limit": "256MiB"} | options)))
        return cluster

    yield start_new_cluster
    for cluster in clusters:
        cluster.stop()


@pytest.fixture
def run_nyala(request):
    """Runs the `nyala` command, by default against the shared cluster, and checks its exit code."""

    def run_command(*arguments, masters=None, input="", exit_code=0):
        if masters is None and arguments[0] != "local":
            masters = request.getfixturevalue("shared_cluster").masters
        result = subprocess.run(
            [sys.executable, "-m", "nyala", *map(str, arguments)],
            env=os.environ | {"NYALA_MASTERS": masters or ""},
            input=input,
            capture_output=True,
            text=True,
        )
        assert result.returncode == exit_code, result.stderr + result.stdout
        assert "Traceback" not in result.stderr and "Warning" not in result.stderr, result.stderr
        return result

    return run_command
