"""Mutual TLS with the certificates of `nyala cert`, on real servers."""

import contextlib
import http.client
import json
import os
import re
import shutil
import socket
import ssl
import stat
import subprocess
import threading
from datetime import datetime
from pathlib import Path

import pytest
from cryptography.hazmat.primitives import serialization

import nyala
from nyala.certificates import ROLES, create_authority, describe_certificate, issue_certificate
from nyala.executables import find_executable
from nyala.local import LocalCluster, LocalClusterOptions
from support.tables import SIMPLE_SCHEMA


@pytest.fixture(scope="module")
def certs(tmp_path_factory):
    """A directory with one certificate directory per role, and "expired" and "foreign"."""
    root = tmp_path_factory.mktemp("certs")
    create_authority(root / "authority")
    create_authority(root / "foreign-authority")
    for role in ROLES:
        issue_certificate(root / role, root / "authority", role, role)
    issue_certificate(root / "expired", root / "authority", "admin", valid_days=-1)
    issue_certificate(root / "foreign", root / "foreign-authority", "admin")
    (root / "foreign" / "ca.crt").write_bytes((root / "authority" / "ca.crt").read_bytes())
    return root


@pytest.fixture(scope="module")
def cluster(certs, tmp_path_factory):
    options = LocalClusterOptions(
        tserver_count=3, memory_limit="128MiB", certs_dir=str(certs / "node")
    )
    with LocalCluster(tmp_path_factory.mktemp("cluster")).start(options) as cluster:
        yield cluster
        assert all(process.pid for process in cluster.list_processes())


def fetch_page(address, path, context):
    connection = http.client.HTTPSConnection(address, timeout=30, context=context)
    with contextlib.closing(connection):
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def test_each_role_may_do_only_its_operations(cluster, certs):
    admin, writer, reader = (
        nyala.connect(cluster.masters, certs / role) for role in ("admin", "writer", "reader")
    )
    admin.create_table("roles", SIMPLE_SCHEMA, ["id"], hash_buckets=3)
    writer.open_table("roles").insert([{"id": 1}])

    with pytest.raises(nyala.PermissionDenied, match="role writer"):
        reader.open_table("roles").insert([{"id": 2}])
    with pytest.raises(nyala.PermissionDenied, match="role admin"):
        writer.drop_table("roles")
    assert reader.open_table("roles").scan().to_arrow()["id"].to_pylist() == [1]
    assert reader.open_table("roles").get({"id": 1})["id"] == 1
    assert reader.check_cluster()["tablet_count"] == 3


@pytest.mark.parametrize(
    ("name", "reason"),
    [(None, "--certs-dir"), ("expired", "certificate expired"), ("foreign", "unknown ca")],
)
def test_bad_certificate_is_refused_with_the_reason(cluster, certs, run_nyala, name, reason):
    arguments = ["--certs-dir", certs / name] if name else []
    result = run_nyala("table", "list", *arguments, masters=cluster.masters, exit_code=1)
    assert reason in result.stderr


@pytest.mark.parametrize(
    "command",
    [
        ["nyala", "table", "list"],
        ["nyala", "serve", "--listen=127.0.0.1:0"],
        ["nyalad", "tserver", "--listen=127.0.0.1:0", "--data-dir=data"],
    ],
)
def test_encrypted_key_is_refused_without_a_prompt(cluster, certs, tmp_path, command):
    key_path = shutil.copytree(certs / "node", tmp_path / "certs") / "tls.key"
    key = serialization.load_pem_private_key(key_path.read_bytes(), None)
    encryption = serialization.BestAvailableEncryption(b"passphrase")
    key_path.write_bytes(
        key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, encryption)
    )
    options = [f"--masters={cluster.masters}", f"--certs-dir={key_path.parent}"]
    result = subprocess.run(
        [find_executable(command[0]), *command[1:], *options],
        cwd=tmp_path,
        input="",
        capture_output=True,
        text=True,
        start_new_session=True,
    )
    assert result.returncode != 0
    assert "tls.key: the key is encrypted" in result.stderr and "Enter" not in result.stderr


def test_admin_checks_the_cluster(cluster, certs, run_nyala):
    arguments = ["--checksum", "--wait", 60, "--certs-dir", certs / "admin"]
    run_nyala("cluster", "check", *arguments, masters=cluster.masters)


def test_http_endpoint_needs_a_certificate(cluster, certs):
    address = cluster.list_processes("master")[0].http_address

    def create_context(name):
        context = ssl.create_default_context(cafile=certs / "authority" / "ca.crt")
        if name:
            context.load_cert_chain(certs / name / "tls.crt", certs / name / "tls.key")
        return context

    for name in (None, "expired", "foreign"):
        with pytest.raises(OSError):
            fetch_page(address, "/metrics", create_context(name))
    status, text = fetch_page(address, "/metrics", create_context("reader"))
    assert status == 200
    values = dict(line.rsplit(" ", 1) for line in text.splitlines())
    assert int(values["nyala_tls_failed_handshakes_total"]) >= 3
    expiry = datetime.fromisoformat(describe_certificate(certs / "node")["expires_at"])
    assert int(values["nyala_tls_certificate_expiry_time_seconds"]) == expiry.timestamp()


def test_client_sends_nothing_to_a_server_without_the_node_role(certs, monkeypatch):
    # `nyala cert` makes only node certificates usable by servers, so the test issues one that
    # differs from a node's in nothing but its role.
    create_attribute = nyala.certificates.x509.NameAttribute
    monkeypatch.setattr(
        nyala.certificates.x509,
        "NameAttribute",
        lambda oid, value: create_attribute(oid, "admin" if value == "node" else value),
    )
    issue_certificate(certs / "not-a-node", certs / "authority", "node")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certs / "not-a-node" / "tls.crt", certs / "not-a-node" / "tls.key")
    received_chunks = []

    def serve_connection():
        with (
            contextlib.suppress(OSError),
            context.wrap_socket(listener.accept()[0], True) as stream,
        ):
            received_chunks.append(stream.recv(4096))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        thread = threading.Thread(target=serve_connection, daemon=True)
        thread.start()
        client = nyala.connect(f"127.0.0.1:{listener.getsockname()[1]}", certs / "writer")
        with pytest.raises(nyala.PermissionDenied, match="role admin instead of node"):
            client.list_tables()
        thread.join()
    assert not any(received_chunks)


def test_cert_commands_protect_existing_keys(run_nyala, tmp_path):
    def run_cert(*arguments, **options):
        return run_nyala("cert", *arguments, masters="", **options)

    authority, directory = tmp_path / "authority", tmp_path / "loader"
    issue = ["issue", directory, "--authority", authority, "--role", "Writer", "--name", "loader"]
    assert "create-authority" in run_cert(*issue, exit_code=1).stderr
    run_cert("create-authority", authority, "--days", 30)
    assert "exists" in run_cert("create-authority", authority, exit_code=1).stderr
    run_cert(*issue)
    assert "--replace" in run_cert(*issue, exit_code=1).stderr
    run_cert(*issue, "--replace")

    assert sorted(path.name for path in directory.iterdir()) == ["ca.crt", "tls.crt", "tls.key"]
    for key_path in (authority / "ca.key", directory / "tls.key"):
        assert stat.S_IMODE(key_path.stat().st_mode) == 0o600
    description = json.loads(run_cert("show", directory, "--json").stdout)
    assert (description["role"], description["name"]) == ("writer", "loader")
    assert description["remaining_days"] == 29


def test_commands_of_the_manual(tmp_path):
    text = (Path(__file__).parents[2] / "docs" / "security.md").read_text()
    script = re.search(r"^```sh\n(.*?)^```$", text, re.DOTALL | re.MULTILINE)[1]
    search_path = f"{find_executable('nyala').parent}{os.pathsep}{os.environ['PATH']}"
    with LocalCluster(tmp_path / "cluster"):
        subprocess.run(
            ["bash", "-exc", script],
            cwd=tmp_path,
            env=os.environ | {"PATH": search_path},
            check=True,
        )
