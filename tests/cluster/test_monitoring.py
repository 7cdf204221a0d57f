"""Metrics, alert rules, the dashboard, the list of scans and clients, and the audit log."""

import contextlib
import json
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import URLError

import pyarrow as pa
import pytest

import nyala
from nyala.certificates import create_authority, issue_certificate
from support.load import wait_until
from support.pages import fetch_page, find_leader_master, read_document, read_metrics
from support.tables import SIMPLE_SCHEMA

ROOT = Path(__file__).parents[2]


def run_promtool(*arguments, input=None):
    result = subprocess.run(["promtool", *arguments], input=input, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def sum_series(cluster, pattern):
    return sum(
        value
        for process in cluster.list_processes("tserver")
        for name, value in read_metrics(process.http_address).items()
        if re.fullmatch(pattern, name)
    )


def test_promtool_accepts_the_metrics(shared_cluster, client, table_name):
    name = table_name + ' "quoted" \\ {é}'
    client.create_table(name, SIMPLE_SCHEMA, ["id"]).insert([{"id": 1}])
    for process in shared_cluster.list_processes():
        run_promtool("check", "metrics", input=fetch_page(process.http_address, "/metrics")[1])
    client.drop_table(name)


def test_every_counter_in_the_source_exists_from_the_start(start_cluster):
    processes = start_cluster(master_count=1, tserver_count=3, replicator_count=1).list_processes()

    def fetch_all_metrics():
        with contextlib.suppress(URLError):  # The start does not wait for a replicator.
            return "".join(fetch_page(each.http_address, "/metrics")[1] for each in processes)

    text = wait_until(fetch_all_metrics)
    paths = [path for path in (ROOT / "src").glob("*/**/*.[ch]*") if path.suffix in (".cc", ".h")]
    names = {
        name.replace("_microseconds", "_seconds")
        for path in paths
        if not path.is_relative_to(ROOT / "src" / "client")
        for name in re.findall(r'"((?!table_)\w+_total)"', path.read_text())
    }
    assert len(names) > 100
    missing_names = {name for name in names if f"_{name} " not in text}
    assert not missing_names, "add them to src/daemon/metric_descriptions.tsv"


def test_traffic_is_counted_by_table_name(shared_cluster, client, table_name):
    table = client.create_table(table_name, SIMPLE_SCHEMA, ["id"], hash_buckets=3)
    table.insert([{"id": key} for key in range(100)])
    table.get({"id": 1})
    table.scan().to_arrow()
    table.alter(new_name=table_name + "_new")
    labels = rf'{{table_id="\d+",table="{table_name}_new"'
    wait_until(lambda: sum_series(shared_cluster, f"table_replicas{labels}}}") == 9)
    assert sum_series(shared_cluster, f"table_written_rows_total{labels}}}") == 100
    for method in ("write", "get", "scan"):
        for name in (f"table_requests_total{labels},", "request_duration_seconds_count{"):
            assert sum_series(shared_cluster, f'{name}method="{method}"}}') >= 1


def test_alert_rules():
    run_promtool("test", "rules", Path(__file__).with_name("alerts_test.yml"))


def test_dashboard_and_alerts_use_valid_queries_and_existing_series(
    shared_cluster, client, table_name, tmp_path
):
    dashboard = json.loads((ROOT / "deploy" / "grafana-dashboard.json").read_text())
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
    rules = [
        {"record": f"query{index}", "expr": query.replace("$__rate_interval", "1m")}
        for index, query in enumerate(queries)
    ]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    run_promtool("check", "rules", tmp_path / "rules.yml")

    client.create_table(table_name, SIMPLE_SCHEMA, ["id"])
    processes = [find_leader_master(shared_cluster), shared_cluster.find_process("tserver-0")]
    exported = "".join(fetch_page(each.http_address, "/metrics")[1] for each in processes)
    used = " ".join(queries) + (ROOT / "deploy" / "alerts.yml").read_text()
    assert set(re.findall(r"nyala_\w+", used)) <= set(re.findall(r"nyala_\w+", exported))
    used_kinds = set("|".join(re.findall(r'kind[=!]~?"(.*?)"', used)).split("|"))
    assert used_kinds <= set(re.findall(r'kind="(\w+)"', exported))


def test_running_scan_is_listed_and_cancelled(shared_cluster, client, run_nyala, table_name):
    """The table exceeds a scan's buffer, so the scan lasts as long as its reader takes."""
    schema = pa.schema([("id", pa.int64()), ("payload", pa.binary())])
    table = client.create_table(table_name, schema, ["id"], hash_buckets=3, replication_factor=1)
    for first_key in range(0, 30_000, 1000):
        keys = range(first_key, first_key + 1000)
        table.insert([{"id": key, "payload": os.urandom(8) * 1250} for key in keys])
    batches = iter(table.scan().to_batches())

    def find_scan():
        next(batches)
        scans = client.get_activity()["scans"]
        return next((scan for scan in scans if scan["table"] == table_name), None)

    scan = wait_until(find_scan)
    assert scan["caller"].startswith("127.0.0.1:") and scan["busy_seconds"] > 0
    assert "is cancelled" in run_nyala("cluster", "cancel-scan", scan["scan_id"]).stdout
    with pytest.raises(nyala.Error, match=f"an operator has cancelled scan {scan['scan_id']}"):
        list(batches)
    assert table.scan().count_rows() == 30_000

    client_id = scan["scan_id"][:8]
    wait_until(
        lambda: table.get({"id": 1}) and client_id in run_nyala("cluster", "activity").stdout
    )
    page = read_document(find_leader_master(shared_cluster).http_address, "/activity")
    assert page["activity"]["row_count"] >= 30_000
    for scan_id, message in [("12", "no tablet server knows"), ("xyz", "hexadecimal")]:
        assert message in run_nyala("cluster", "cancel-scan", scan_id, exit_code=1).stderr
    client.drop_table(table_name)


def test_servers_tables_and_tablets_are_ranked_by_load_and_size(start_cluster, run_nyala):
    cluster = start_cluster(master_count=1, tserver_count=2)
    client = cluster.connect()
    busy, large = (
        client.create_table(name, SIMPLE_SCHEMA, ["id"], replication_factor=1)
        for name in ("busy", "large")
    )
    large.insert([{"id": key, "name": os.urandom(500).hex()} for key in range(1000)])
    tablets = {table.name: table.list_tablets()[0] for table in (busy, large)}

    def is_busy_table_first():
        for key in range(200):
            busy.get({"id": key})
        return client.get_activity()["tables"][0]["table"] == "busy"

    http_address = find_leader_master(cluster).http_address
    for order, name in [("load", "busy"), ("size", "large")]:
        wait_until(is_busy_table_first)
        arguments = ["cluster", "activity", "--sort", order, "--json"]
        activity = json.loads(run_nyala(*arguments, masters=cluster.masters).stdout)
        assert activity["tables"][0]["table"] == activity["tablets"][0]["table"] == name
        assert activity["tablets"][0]["tablet_id"] == tablets[name]["tablet_id"]
        assert activity["servers"][0]["address"] == tablets[name]["leader"]
        page = read_document(http_address, "/activity", sort=order)["activity"]
        assert page["tables"][0]["name"] == page["tablets"][0]["name"] == name
    assert activity["tables"][0]["data_bytes"] > 500_000


def test_cancellation_ends_the_requests_of_a_query(start_cluster):
    client = start_cluster(master_count=1, tserver_count=1).connect()
    table = client.create_table("events", SIMPLE_SCHEMA, ["id"], replication_factor=1)
    table.insert([{"id": key, "name": f"{key}{'ab' * 500}"} for key in range(20_000)])
    # Each pattern nearly matches at every second offset, so the query would run for many seconds.
    condition = " OR ".join(f"name LIKE '%{'a_' * count}b%'" for count in range(1, 40))
    with ThreadPoolExecutor() as executor:
        statement = f"SELECT count(*) FROM events WHERE {condition}"
        result = executor.submit(lambda: client.sql(statement).read_all())
        client.cancel_scan(wait_until(lambda: client.get_activity()["scans"])[0]["scan_id"])
        assert "an operator has cancelled scan" in str(result.exception())


def test_actions_are_logged_with_their_caller(start_cluster, tmp_path):
    create_authority(tmp_path / "authority")
    for role in ("node", "admin", "reader"):
        issue_certificate(tmp_path / role, tmp_path / "authority", role, f"{role}-1")
    cluster = start_cluster(master_count=1, tserver_count=3, certs_dir=str(tmp_path / "node"))
    client = nyala.connect(cluster.masters, tmp_path / "admin")
    address = cluster.find_process("tserver-0").address
    client.create_table("events", SIMPLE_SCHEMA, ["id"]).alter(drop_columns=["name"])
    client.drop_table("events")
    with pytest.raises(nyala.NotFound):
        client.drop_table("two\nlines")
    client.set_server_mode(address, "maintenance")
    client.set_server_mode(address, "maintenance")
    client.finalize_upgrade()
    with pytest.raises(nyala.PermissionDenied):
        nyala.connect(cluster.masters, tmp_path / "reader").cancel_scan("1")

    log_path = cluster.find_process("master-0").log_path
    wait_until(lambda: "finalize the upgrade" in log_path.read_text())
    log = re.sub(r" \(request \w+\)", "", log_path.read_text())
    assert '(node "node-1"): initialize the cluster' in log and "\nlines" not in log
    actions = re.findall(r'Audit: client \w{8} at 127.0.0.1:\d+ \(admin "admin-1"\): (.*)', log)
    assert [action.partition(": refused: ")[:2] for action in actions] == [
        ("create table 'events'", ""),
        ("alter table 'events': drop column 'name'", ""),
        ("drop table 'events'", ""),
        (r"drop table 'two\nlines'", ""),
        (r"drop table 'two\nlines'", ": refused: "),
        (f"set tablet server '{address}' to SERVER_MODE_MAINTENANCE", ""),
        ("finalize the upgrade", ""),
    ]
