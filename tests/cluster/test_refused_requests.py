"""What the caller and the audit log get when an admin request is refused."""

import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pyarrow as pa
import pytest

import nyala
from nyala.certificates import create_authority, issue_certificate
from support.load import wait_until, wait_until_healthy
from support.tables import SIMPLE_SCHEMA


@pytest.fixture
def tls_cluster(start_cluster, tmp_path):
    create_authority(tmp_path / "authority")
    for role in ("node", "admin", "writer", "reader"):
        issue_certificate(tmp_path / role, tmp_path / "authority", role, f"{role}-1")
    cluster = start_cluster(master_count=1, tserver_count=3, certs_dir=str(tmp_path / "node"))
    with cluster.connect() as client:
        client.create_table("rows", SIMPLE_SCHEMA, ["id"], hash_buckets=3)
        wait_until_healthy(client)
    return cluster


def read_audit_actions(cluster, role):
    log = cluster.find_process("master-0").log_path.read_text()
    return re.findall(rf'Audit: client \w{{8}} at \S+ \({role} "{role}-1"\): (.*)', log)


def test_audit_log_has_refused_roles_and_accepted_repetitions(tls_cluster, tmp_path):
    with pytest.raises(nyala.PermissionDenied):
        nyala.connect(tls_cluster.masters, tmp_path / "writer").drop_table("rows")
    action = wait_until(lambda: read_audit_actions(tls_cluster, "writer"))[0]
    assert "refused: METHOD_DROP_TABLE needs a certificate with the role admin" in action

    client = nyala.connect(tls_cluster.masters, tmp_path / "admin")
    address = tls_cluster.find_process("tserver-0").address
    with pytest.raises(nyala.Error, match="cannot drain"):
        client.set_server_mode(address, "draining")
    tls_cluster.add_tservers(1)
    client.set_server_mode(address, "draining")
    wait_until(lambda: len(read_audit_actions(tls_cluster, "admin")) >= 3)
    actions = read_audit_actions(tls_cluster, "admin")
    assert [": refused: " in action for action in actions] == [False, True, False]


def test_audit_log_has_checksums_and_retentions(tls_cluster, tmp_path):
    client = nyala.connect(tls_cluster.masters, tmp_path / "admin")
    client.check_cluster(checksum=True)
    log_paths = [process.log_path for process in tls_cluster.list_processes("tserver")]
    line = '(admin "admin-1"): compute checksums'
    wait_until(lambda: all(line in path.read_text() for path in log_paths))

    day = timedelta(days=1)
    table = client.create_table(
        "events",
        pa.schema({"time": pa.timestamp("us")}),
        ["time"],
        range_columns=["time"],
        rolling_ranges=nyala.RollingRanges(day),
    )
    table.alter(rolling_ranges=nyala.RollingRanges(day, 2 * day))
    action = "drop ranges after 172800000 ms"
    wait_until(lambda: action in "".join(read_audit_actions(tls_cluster, "admin")))


# These masks make OpenSSL write the name as T61String and as BMPString.
@pytest.mark.parametrize("string_mask", ["default", "MASK:0x800"])
def test_certificate_name_is_decoded(tls_cluster, tmp_path, string_mask):
    directory = tmp_path / "other"
    directory.mkdir()
    shutil.copy(tmp_path / "authority/ca.crt", directory)
    settings = f"[req]\ndistinguished_name=dn\nstring_mask={string_mask}\n[dn]\n"
    (directory / "request.cnf").write_text(settings)
    for arguments in (
        "req -new -utf8 -newkey ed25519 -nodes -keyout tls.key -subj /OU=admin/CN=Jos\u00e9 "
        "-config request.cnf -out request.csr",
        "x509 -req -in request.csr -CA ca.crt -CAkey ../authority/ca.key -out tls.crt",
    ):
        subprocess.run(["openssl", *arguments.split()], cwd=directory, check=True)

    nyala.connect(tls_cluster.masters, directory).drop_table("rows")
    log_path = tls_cluster.find_process("master-0").log_path
    wait_until(lambda: b"drop table 'rows'" in log_path.read_bytes())
    assert '(admin "Jos\u00e9"): drop table'.encode() in log_path.read_bytes()


def test_check_raises_for_a_refused_certificate_or_role(tls_cluster, tmp_path):
    with pytest.raises(nyala.PermissionDenied, match="--certs-dir"):
        nyala.connect(tls_cluster.masters).check_cluster()
    with pytest.raises(nyala.PermissionDenied, match="role admin"):
        nyala.connect(tls_cluster.masters, tmp_path / "writer").check_cluster(checksum=True)


def test_hedged_write_without_the_role_is_denied(tls_cluster, tmp_path):
    table = nyala.connect(tls_cluster.masters, tmp_path / "reader").open_table("rows")
    for key in range(30):
        assert table.get({"id": key}) is None
    tls_cluster.pause("tserver-0")
    with pytest.raises(nyala.PermissionDenied, match="role writer"):
        table.delete([{"id": key} for key in range(30)])
    tls_cluster.resume("tserver-0")


def test_one_of_two_concurrent_drains_is_refused(start_cluster):
    cluster = start_cluster(master_count=3, tserver_count=4)
    client = cluster.connect()
    client.create_table("rows", SIMPLE_SCHEMA, ["id"], hash_buckets=200)
    wait_until_healthy(client)
    addresses = [process.address for process in cluster.list_processes("tserver")[:2]]
    with ThreadPoolExecutor(2) as executor:
        for _ in range(10):
            drains = [executor.submit(client.set_server_mode, a, "draining") for a in addresses]
            errors = [str(drain.exception()) for drain in drains if drain.exception()]
            assert len(errors) == 1 and "cannot drain" in errors[0]
            for address in addresses:
                client.set_server_mode(address, "normal")
