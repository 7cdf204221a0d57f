"""Grants and revoked certificates, through each interface of real servers with TLS."""

import contextlib
import http.client
import json
import ssl
import uuid

import pytest
from adbc_driver_flightsql import DatabaseOptions, dbapi

import nyala
from nyala.certificates import create_authority, describe_certificate, issue_certificate
from nyala.local import LocalCluster, LocalClusterOptions
from support.flight import run_server
from support.load import wait_until
from support.tables import SIMPLE_SCHEMA


@pytest.fixture(scope="module")
def certs(tmp_path_factory):
    root = tmp_path_factory.mktemp("certs")
    create_authority(root / "authority")
    for role in ("node", "admin"):
        issue_certificate(root / role, root / "authority", role)
    return root


@pytest.fixture(scope="module")
def cluster(certs, tmp_path_factory):
    options = LocalClusterOptions(
        master_count=1, tserver_count=3, memory_limit="128MiB", certs_dir=str(certs / "node")
    )
    with LocalCluster(tmp_path_factory.mktemp("cluster")).start(options) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def admin(cluster, certs):
    with nyala.connect(cluster.masters, certs / "admin") as client:
        client.create_table("secret", SIMPLE_SCHEMA, ["id"], hash_buckets=3).insert([{"id": 1}])
        yield client


@pytest.fixture
def name(certs, admin):
    """Of a new user, who manages the namespace of that name. It has the table "rows"."""
    name = f"u{uuid.uuid4().hex[:8]}"
    issue_certificate(certs / name, certs / "authority", "user", name)
    admin.grant(name, f"{name}.*", "manage")
    admin.create_table(f"{name}.rows", SIMPLE_SCHEMA, ["id"], hash_buckets=3).insert([{"id": 7}])
    return name


@pytest.fixture
def user(cluster, certs, name):
    with nyala.connect(cluster.masters, certs / name) as client:
        yield client


@pytest.fixture
def run_as(run_nyala, cluster, certs):
    def run_command(holder, *arguments, exit_code=0):
        result = run_nyala(
            *arguments, "--certs-dir", certs / holder, masters=cluster.masters, exit_code=exit_code
        )
        return result.stdout + result.stderr

    return run_command


def is_refused(action, error_type=nyala.PermissionDenied):
    try:
        action()
    except error_type:
        return True
    return False


def fetch_page(process, path, directory):
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
    connection = http.client.HTTPSConnection(process.http_address, timeout=30, context=context)
    with contextlib.closing(connection):
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def connect_flight(uri, directory):
    options = {
        DatabaseOptions.TLS_ROOT_CERTS.value: (directory / "ca.crt").read_text(),
        DatabaseOptions.MTLS_CERT_CHAIN.value: (directory / "tls.crt").read_text(),
        DatabaseOptions.MTLS_PRIVATE_KEY.value: (directory / "tls.key").read_text(),
    }
    return dbapi.connect(uri, options, autocommit=True)


def query_ids(connection, table_name):
    with connection.cursor() as cursor:
        cursor.execute(f'SELECT id FROM "{table_name}"')
        return [row[0] for row in cursor.fetchall()]


def test_user_has_only_the_granted_tables(user, admin, name):
    table = user.create_table(f"{name}.new", SIMPLE_SCHEMA, ["id"], hash_buckets=3)
    table.insert([{"id": 1}])
    assert table.get({"id": 1})["id"] == 1
    assert user.list_tables() == [f"{name}.new", f"{name}.rows"]
    assert user.sql(f'SELECT id FROM "{name}.rows"').read_all()["id"].to_pylist() == [7]
    assert user.get_access_policy().grants == [nyala.Grant(name, f"{name}.*", "manage")]

    token = admin.open_table("secret").scan().to_tokens()[0]
    for action in [
        lambda: user.open_table("secret"),
        lambda: user.open_table("missing"),
        lambda: user.open_scan_token(token).to_arrow(),
        lambda: user.drop_table("secret"),
        lambda: table.alter(new_name="outside"),
        lambda: user.grant(name, "*", "read"),
        user.get_activity,
        user.check_cluster,
    ]:
        with pytest.raises(nyala.PermissionDenied):
            action()
    with pytest.raises(nyala.Error, match="secret"):
        user.sql("FROM secret")


def test_only_an_admin_acts_for_a_user(cluster, certs, admin, name):
    assert nyala.connect(cluster.masters, certs / "admin", as_user=name).list_tables() == [
        f"{name}.rows"
    ]
    issue_certificate(certs / "other", certs / "authority", "user", "other")
    with pytest.raises(nyala.PermissionDenied, match="role admin"):
        nyala.connect(cluster.masters, certs / "other", as_user=name).list_tables()


def test_commands_change_the_grants_of_open_connections(cluster, user, name, run_as):
    assert "secret" in run_as(
        "admin", "access", "grant", name, "--table=secret", "--privilege=READ"
    )
    table = user.open_table("secret")
    assert table.get({"id": 1})["id"] == 1
    with pytest.raises(nyala.PermissionDenied, match="lacks the privilege write"):
        table.delete([{"id": 1}])
    grants = json.loads(run_as("admin", "access", "list", "--json"))["grants"]
    assert {"user": name, "table": "secret", "privilege": "read"} in grants
    assert "has no grant" in run_as("admin", "access", "revoke", name, "--table=s*", exit_code=1)

    assert "secret" not in run_as("admin", "access", "revoke", name, "--table=secret")
    wait_until(lambda: is_refused(lambda: table.get({"id": 1})))
    wait_until(lambda: is_refused(lambda: table.scan().to_arrow()))
    master_log_path = cluster.find_process("master-0").log_path
    wait_until(lambda: f"revoke any on 'secret' from '{name}'" in master_log_path.read_text())
    assert f"grant read on 'secret' to '{name}'" in master_log_path.read_text()
    logs = "".join(process.log_path.read_text() for process in cluster.list_processes("tserver"))
    assert f"(user \"{name}\"): write: refused: user '{name}' lacks the privilege write" in logs


@pytest.mark.parametrize("role", ["user", "writer"])
def test_revocation_of_one_certificate(cluster, certs, name, run_as, role):
    revoked = certs / f"{name}-second"
    issue_certificate(revoked, certs / "authority", role, name)
    table = nyala.connect(cluster.masters, revoked).open_table(f"{name}.rows")
    assert table.get({"id": 7})["id"] == 7
    run_as("admin", "access", "revoke-certificate", revoked)
    wait_until(lambda: is_refused(lambda: table.get({"id": 7})))
    assert "is revoked" in run_as(revoked.name, "table", "list", exit_code=1)
    assert fetch_page(cluster.find_process("master-0"), "/tables", revoked)[0] == 403
    assert describe_certificate(revoked)["serial_number"] in run_as("admin", "access", "list")
    assert f"{name}.rows" in run_as(name, "table", "list")


def test_invalid_revocations_are_refused(certs, run_as):
    command = ("admin", "access", "revoke-certificate")
    assert "replace the authority" in run_as(*command, certs / "node", exit_code=1)
    assert "hexadecimal" in run_as(*command, "--serial-number=xyz", exit_code=1)
    with pytest.raises(nyala.InvalidArgument, match="needs a name"):
        issue_certificate(certs / "nameless", certs / "authority", "user")


def test_user_backs_up_restores_and_imports_in_the_namespace(user, name, run_as, tmp_path):
    run_as(name, "backup", "create", tmp_path / "backup")
    run_as(name, "backup", "restore", tmp_path / "backup", f"--table={name}.rows={name}.copy")
    assert user.open_table(f"{name}.copy").get({"id": 7})["id"] == 7
    assert "secret" in run_as(
        name, "backup", "create", tmp_path / "other", "--table=secret", exit_code=1
    )
    (tmp_path / "rows.csv").write_text("id\n5\n")
    run_as(name, "table", "import", f"{name}.csv", tmp_path / "rows.csv", "--create")
    assert user.list_tables() == [f"{name}.copy", f"{name}.csv", f"{name}.rows"]
    assert "id" in run_as(name, "table", "describe", f"{name}.rows")


def test_status_pages_show_only_the_granted_tables(cluster, certs, admin, name):
    master = cluster.find_process("master-0")
    for path in ("/", "/tables"):
        status, page = fetch_page(master, path + "?format=json", certs / name)
        assert status == 200 and f"{name}.rows" in page and "secret" not in page
    for table_name, expected_status in [(f"{name}.rows", 200), ("secret", 403)]:
        table = admin.open_table(table_name)
        paths = [
            f"/table?id={table.description.table_id}",
            f"/tablet?id={table.list_tablets()[0]['tablet_id']}",
        ]
        assert [fetch_page(master, path, certs / name)[0] for path in paths] == [
            expected_status
        ] * 2
    for path in ("/servers", "/tablets", "/activity", "/metrics"):
        assert fetch_page(master, path, certs / name)[0] == 403
    assert fetch_page(master, "/healthz", certs / name)[0] == 200


def test_flight_sql_applies_grants_and_revocations(cluster, certs, admin, name):
    with (
        run_server(cluster.masters, "--certs-dir", certs / "node") as uri,
        connect_flight(uri, certs / name) as user_connection,
        connect_flight(uri, certs / "admin") as admin_connection,
    ):
        assert query_ids(admin_connection, "secret") == [1]
        assert query_ids(user_connection, f"{name}.rows") == [7]
        assert is_refused(lambda: query_ids(user_connection, "secret"), dbapi.Error)
        objects = str(user_connection.adbc_get_objects().read_all().to_pylist())
        assert f"{name}.rows" in objects and "secret" not in objects

        admin.revoke_certificate(describe_certificate(certs / name)["serial_number"])
        wait_until(
            lambda: is_refused(lambda: query_ids(user_connection, f"{name}.rows"), dbapi.Error)
        )
        assert query_ids(admin_connection, f"{name}.rows") == [7]
