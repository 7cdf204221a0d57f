"""A child of fork() neither uses nor retains the resources of its parent's client."""

import subprocess
import sys

import pytest

from support.tables import SIMPLE_SCHEMA

PROGRAM_START = """
import os, stat, sys, nyala

def list_sockets():
    paths = [f"/proc/self/fd/{name}" for name in os.listdir("/proc/self/fd")]
    return [each for each in paths if os.path.exists(each) and stat.S_ISSOCK(os.stat(each).st_mode)]

def wait_for_child(process_id):
    assert (status := os.waitpid(process_id, 0)[1]) == 0, f"the child's wait status is {status}"

masters, table_name = sys.argv[1:]
client = nyala.connect(masters)
statement = f"SELECT count(*) FROM {table_name}"
assert client.sql(statement).read_all()[0][0].as_py() == 1
"""


@pytest.fixture
def run_program(shared_cluster, client, table_name, tmp_path, monkeypatch):
    client.create_table(table_name, SIMPLE_SCHEMA, ["id"]).insert([{"id": 1}])
    monkeypatch.setenv("TMPDIR", str(tmp_path))

    def run_subprocess(text):
        command = [sys.executable, "-c", PROGRAM_START + text, shared_cluster.masters, table_name]
        result = subprocess.run(command, input="", capture_output=True, text=True, check=False)
        assert result.returncode == 0, result.stderr

    return run_subprocess


def test_child_keeps_no_connection_open(run_program):
    """A copy of a socket would keep sending the unsent bytes of a closed or killed client."""
    program = """
assert list_sockets()
if (process_id := os.fork()) == 0:
    os._exit(len(list_sockets()))
wait_for_child(process_id)
assert client.sql(statement).read_all()[0][0].as_py() == 1
"""
    run_program(program)


def test_child_replaces_a_client_that_has_run_sql(run_program):
    program = """
spill_directories = os.listdir(os.environ["TMPDIR"])
assert spill_directories
if (process_id := os.fork()) == 0:
    client = nyala.connect(masters)
    assert client.sql(statement).read_all()[0][0].as_py() == 1
    sys.exit()
wait_for_child(process_id)
assert os.listdir(os.environ["TMPDIR"]) == spill_directories
"""
    run_program(program)
