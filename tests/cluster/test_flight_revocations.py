"""`nyala serve` forwards no connection before it knows the revoked certificates."""

import signal
import socket
import ssl
from urllib.parse import urlsplit

import nyala
from nyala.certificates import create_authority, describe_certificate, issue_certificate
from support.flight import run_server
from support.load import TIMEOUT


def open_connection(uri, directory):
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
    address = urlsplit(uri)
    connection = socket.create_connection((address.hostname, address.port), TIMEOUT)
    return context.wrap_socket(connection, server_hostname=address.hostname)


def test_server_that_starts_without_masters_refuses_a_revoked_certificate(start_cluster, tmp_path):
    create_authority(tmp_path / "authority")
    for role in ("node", "admin", "reader"):
        issue_certificate(tmp_path / role, tmp_path / "authority", role)
    cluster = start_cluster(master_count=1, tserver_count=3, certs_dir=str(tmp_path / "node"))
    with nyala.connect(cluster.masters, tmp_path / "admin") as admin:
        admin.revoke_certificate(describe_certificate(tmp_path / "reader")["serial_number"])
    master = cluster.find_process("master-0")
    master.send_signal(signal.SIGSTOP)
    with (
        run_server(cluster.masters, "--certs-dir", tmp_path / "node") as uri,
        open_connection(uri, tmp_path / "reader") as revoked_connection,
        open_connection(uri, tmp_path / "admin") as valid_connection,
    ):
        master.send_signal(signal.SIGCONT)
        # A gRPC server sends its settings as soon as it has a connection.
        assert valid_connection.recv(1) != b""
        assert revoked_connection.recv(1) == b""
