"""`nyalad` as a process: refusals at start, signals, the HTTP endpoint and bad connections."""

import contextlib
import ctypes
import os
import re
import resource
import signal
import socket
import struct
import subprocess

import pytest

import nyala
from nyala.executables import find_executable
from support.load import wait_until, wait_until_healthy
from support.pages import fetch_page, read_metrics
from support.tables import SIMPLE_SCHEMA


def build_command(role, data_directory, *arguments):
    return [
        find_executable("nyalad"),
        role,
        f"--data-dir={data_directory}",
        "--masters=127.0.0.1:1",
        *(arguments or ["--listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"]),
    ]


@contextlib.contextmanager
def start_master(data_directory, **popen_options):
    """Yields the process, its address and its HTTP address."""
    command = build_command("master", data_directory)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, **popen_options) as process:
        try:
            pattern = re.compile(r"listens on (\S+), and for HTTP on (\S+)")
            yield process, *next(filter(None, map(pattern.search, process.stderr))).groups()
        finally:
            process.kill()


def get_refusal(*command_arguments, **run_options):
    command = build_command(*command_arguments)
    result = subprocess.run(command, capture_output=True, text=True, **run_options)
    assert result.returncode in (1, 2)
    return result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_signal_exits_with_status_zero(tmp_path, signal_number):
    with start_master(tmp_path) as (process, _, _):
        process.send_signal(signal_number)
        assert process.wait() == 0


def test_signal_interrupts_the_start(tmp_path):
    def make_signal_pending():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        os.kill(os.getpid(), signal.SIGTERM)

    command = build_command("tserver", tmp_path)
    result = subprocess.run(command, capture_output=True, text=True, preexec_fn=make_signal_pending)
    assert result.returncode == 0
    assert "listens on" not in result.stderr


def test_refusals_at_start_name_the_cause(tmp_path):
    with start_master(tmp_path / "first") as (_, address, _):
        assert "in use by another process" in get_refusal("master", tmp_path / "first")
        refusal = get_refusal("master", tmp_path / "second", f"--listen={address}")
        assert f"cannot listen on {address}" in refusal
    assert "master" in get_refusal("tserver", tmp_path / "first")
    refusal = get_refusal("tserver", tmp_path / "third", f"--certs-dir={tmp_path}")
    assert "ca.crt" in refusal


def test_low_descriptor_limit_is_refused(tmp_path):
    def limit_descriptors():
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))

    refusal = get_refusal("tserver", tmp_path, preexec_fn=limit_descriptors)
    assert "open file descriptors is 256" in refusal


def test_unknown_format_version_is_refused_and_changes_no_file(tmp_path):
    with start_master(tmp_path):
        pass
    compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_hash.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
    compute_hash.restype = ctypes.c_uint64
    contents_by_path = {path: bytearray(path.read_bytes()) for path in tmp_path.rglob("*.wal")}
    for path, contents in contents_by_path.items():  # See docs/formats/wal.md, "File header".
        struct.pack_into("<Q", contents, 8, 99)
        struct.pack_into("<Q", contents, 504, compute_hash(bytes(contents), 504))
        path.write_bytes(contents)
    assert "the format version is 99" in get_refusal("master", tmp_path)
    assert {path: path.read_bytes() for path in tmp_path.rglob("*.wal")} == contents_by_path


@pytest.mark.parametrize("name", ["tserver-0", "master-0"])
def test_masters_of_another_cluster_are_refused(start_cluster, shared_cluster, name):
    cluster = start_cluster(master_count=1, tserver_count=1)
    table = cluster.connect().create_table("kept", SIMPLE_SCHEMA, ["id"], replication_factor=1)
    table.insert([{"id": 1}])
    process = cluster.find_process(name)
    cluster.kill(process.name)
    process.spawn(find_executable("nyalad"), shared_cluster.masters)
    assert process.wait_for_exit(timeout=60)
    assert "the masters belong to another cluster" in process.read_log_tail(1)
    cluster.start()
    assert table.scan().count_rows() == 1


def test_master_is_ready_only_in_a_cluster(tmp_path, shared_cluster):
    with start_master(tmp_path) as (_, _, http_address):
        assert fetch_page(http_address, "/healthz")[0] == 200
        assert fetch_page(http_address, "/readyz")[0] == 503
        assert fetch_page(http_address, "/")[0] == 200
        assert fetch_page(http_address, "/missing")[0] == 404
    tserver = shared_cluster.list_processes("tserver")[0]
    assert fetch_page(tserver.http_address, "/readyz")[0] == 200


def test_metrics_are_aggregated_per_table(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=3)
    client = cluster.connect()
    name = 'a "quoted" \\ name'
    client.create_table(name, SIMPLE_SCHEMA, ["id"], hash_buckets=6)
    wait_until_healthy(client)
    master_address = cluster.find_process("master-0").http_address
    labels = r'{table_id="1",table="a \"quoted\" \\ name"}'
    assert read_metrics(master_address)[f"table_tablets{labels}"] == 6
    for tserver in cluster.list_processes("tserver"):
        assert read_metrics(tserver.http_address)[f"table_replicas{labels}"] == 6

    cluster.kill("tserver-0")
    wait_until(lambda: read_metrics(master_address)[f"table_under_replicated_tablets{labels}"] == 6)
    cluster.kill("tserver-1")
    wait_until(lambda: read_metrics(master_address)[f"table_unavailable_tablets{labels}"] == 6)

    cluster.start()
    client.drop_table(name)
    for process in cluster.list_processes():
        address = process.http_address
        wait_until(lambda address=address: "table_id" not in fetch_page(address, "/metrics")[1])


def test_idle_and_malformed_connections_cost_little_memory(tmp_path):
    with start_master(tmp_path) as (_, address, http_address), contextlib.ExitStack() as stack:
        host, port = address.split(":")
        initial_bytes = read_metrics(http_address)["process_resident_memory_bytes"]
        for payload in [b"", b"\x01", os.urandom(4096)] * 250:
            stack.enter_context(socket.create_connection((host, int(port)))).sendall(payload)
        with pytest.raises(nyala.Error, match="cluster init"):
            nyala.connect(address).list_tables()
        resident_bytes = read_metrics(http_address)["process_resident_memory_bytes"]
        assert resident_bytes - initial_bytes < 16 << 20


def test_connections_leave_descriptors_for_the_log(tmp_path):
    def limit_descriptors():
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))

    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with (
        start_master(tmp_path, preexec_fn=limit_descriptors) as (process, address, http_address),
        contextlib.ExitStack() as stack,
    ):
        host, port = address.split(":")
        for _ in range(1100):
            connection = stack.enter_context(socket.create_connection((host, int(port)), 20))
        assert connection.recv(1) == b""
        assert len(os.listdir(f"/proc/{process.pid}/fd")) < 800
        stack.close()
        wait_until(lambda: len(os.listdir(f"/proc/{process.pid}/fd")) < 100)
        assert read_metrics(http_address)["rpc_refused_connections_total"] > 300
        process.kill()
        assert 1 <= process.stderr.read().count("limit of open file descriptors are in use") < 12
