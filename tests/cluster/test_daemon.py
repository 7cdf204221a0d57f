"""`nyalad` as a process: refusals at start, signals, the HTTP endpoint and bad connections."""

import contextlib
import os
import re
import resource
import signal
import socket
import subprocess
import urllib.error
import urllib.request

import pytest

import nyala
from nyala.executables import find_executable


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


def get_refusal(*command_arguments):
    result = subprocess.run(build_command(*command_arguments), capture_output=True, text=True)
    assert result.returncode in (1, 2)
    return result.stderr


def fetch_page(address, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}{path}") as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def read_metric(address, name):
    return float(re.search(rf"^nyala_{name} (\S+)$", fetch_page(address, "/metrics")[1], re.M)[1])


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_signal_exits_with_status_zero(tmp_path, signal_number):
    with start_master(tmp_path) as (process, _, _):
        process.send_signal(signal_number)
        assert process.wait() == 0


def test_refusals_at_start_name_the_cause(tmp_path):
    with start_master(tmp_path / "first") as (_, address, _):
        assert "in use by another process" in get_refusal("master", tmp_path / "first")
        refusal = get_refusal("master", tmp_path / "second", f"--listen={address}")
        assert f"cannot listen on {address}" in refusal
    assert "master" in get_refusal("tserver", tmp_path / "first")
    refusal = get_refusal("tserver", tmp_path / "third", f"--certs-dir={tmp_path}")
    assert "ca.crt" in refusal


def test_master_is_ready_only_in_a_cluster(tmp_path, shared_cluster):
    with start_master(tmp_path) as (_, _, http_address):
        assert fetch_page(http_address, "/healthz")[0] == 200
        assert fetch_page(http_address, "/readyz")[0] == 503
        assert fetch_page(http_address, "/")[0] == 200
        assert fetch_page(http_address, "/missing")[0] == 404
    tserver = shared_cluster.list_processes("tserver")[0]
    assert fetch_page(tserver.http_address, "/readyz")[0] == 200


def test_every_metric_line_is_in_prometheus_format(shared_cluster):
    pattern = r'# TYPE nyala_\w+ (counter|gauge)|nyala_\w+(\{\w+=".*"\})? -?[\d.e+]+'
    for process in shared_cluster.list_processes():
        for line in fetch_page(process.http_address, "/metrics")[1].splitlines():
            assert re.fullmatch(pattern, line)


def test_idle_and_malformed_connections_cost_little_memory(tmp_path):
    with start_master(tmp_path) as (_, address, http_address), contextlib.ExitStack() as stack:
        host, port = address.split(":")
        initial_bytes = read_metric(http_address, "process_resident_memory_bytes")
        for payload in [b"", b"\x01", os.urandom(4096)] * 250:
            stack.enter_context(socket.create_connection((host, int(port)))).sendall(payload)
        with pytest.raises(nyala.Error, match="cluster init"):
            nyala.connect(address).list_tables()
        resident_bytes = read_metric(http_address, "process_resident_memory_bytes")
        assert resident_bytes - initial_bytes < 16 << 20


def test_connections_leave_descriptors_for_the_log(tmp_path):
    def limit_descriptors():
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))

    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with (
        start_master(tmp_path, preexec_fn=limit_descriptors) as (process, address, _),
        contextlib.ExitStack() as stack,
    ):
        host, port = address.split(":")
        for _ in range(1100):
            connection = stack.enter_context(socket.create_connection((host, int(port)), 20))
        assert connection.recv(1) == b""
        assert len(os.listdir(f"/proc/{process.pid}/fd")) < 800
