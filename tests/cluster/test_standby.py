"""Promoted tables equal the record of the source's writes, with real processes."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from threading import Event

import pyarrow as pa
import pytest

import nyala
from nyala.certificates import create_authority, issue_certificate
from nyala.standby import StandbyAdmin
from support.load import TIMEOUT, wait_until
from support.pages import read_metrics
from support.tables import SIMPLE_SCHEMA

KEY_COUNT = 2000


class RecordedLoad:
    """Each write goes to one tablet, so its timestamp is that of all its rows."""

    def __init__(self, table):
        self.table = table
        self.writes = []  # (timestamp, keys, count or None for a delete)
        self.should_stop = Event()

    def run_rounds(self):
        generator = random.Random(1)
        while not self.should_stop.wait(0.005):
            first_key = generator.randrange(4) * KEY_COUNT // 4
            keys = generator.sample(range(first_key, first_key + KEY_COUNT // 4), 50)
            count = len(self.writes)
            rows = [{"id": key, "name": "x" * 1000, "count": count} for key in keys]
            try:
                self.writes.append(
                    (self.table.upsert(rows, timeout=TIMEOUT).timestamp, keys, count)
                )
                result = self.table.delete([{"id": key} for key in keys[:10]], TIMEOUT)
                self.writes.append((result.timestamp, keys[:10], None))
            except nyala.InvalidArgument as error:
                assert "read-only" in str(error)
                return

    def wait_for_rounds(self):
        expected_count = len(self.writes) + 100
        wait_until(lambda: len(self.writes) >= expected_count)

    def compute_counts(self, timestamp=None):
        counts = {}
        for write_timestamp, keys, count in self.writes:
            if timestamp is None or write_timestamp <= timestamp:
                counts |= dict.fromkeys(keys, count)
        return {key: count for key, count in counts.items() if count is not None}


@pytest.fixture
def sites(start_cluster):
    options = {"master_count": 1, "tserver_count": 3, "memory_limit": "64MiB"}
    return start_cluster(**options), start_cluster(**options, replicator_count=2)


def create_events(client):
    splits = [KEY_COUNT * index // 4 for index in (1, 2, 3)]
    return client.create_table(
        "events", SIMPLE_SCHEMA, ["id"], range_columns=["id"], range_splits=splits, auto_split=False
    )


def read_counts(cluster):
    with cluster.connect() as client:
        table = client.open_table("events")
        rows = table.scan(["id", "count"]).to_arrow().to_pylist()
        assert table.scan([]).count_rows() == len(rows)
    return {row["id"]: row["count"] for row in rows}


def wait_for_checkpoint(admin):
    timestamp = time.time_ns()
    wait_until(
        lambda: all((each.checkpoint_timestamp or 0) > timestamp for each in admin.list_tables())
    )


def test_table_is_one_snapshot_after_faults_and_the_loss_of_the_source(sites, run_nyala):
    source, standby = sites
    admin = StandbyAdmin(standby.masters)
    with source.connect() as client, ThreadPoolExecutor(1) as executor:
        load = RecordedLoad(create_events(client))
        rounds = executor.submit(load.run_rounds)
        try:
            load.wait_for_rounds()
            admin.create_replication(source.masters, "events")
            for cluster in sites:
                cluster.kill("tserver-0")
                load.wait_for_rounds()
                cluster.restart("tserver-0")
            wait_for_checkpoint(admin)
            paused_name = admin.list_tables()[0].replicator
            standby.pause(paused_name)
            # The paused replicator's last checkpoint may be later than this machine's clock.
            wait_until(lambda: admin.list_tables()[0].replicator != paused_name)
            wait_for_checkpoint(admin)
            standby.kill(admin.list_tables()[0].replicator)
            load.wait_for_rounds()
        finally:
            load.should_stop.set()
        rounds.result()
    for process in source.list_processes():
        source.kill(process.name)

    arguments = ["replication", "promote", "--all", "--source-lost", "--json"]
    promotion = json.loads(run_nyala(*arguments, masters=standby.masters).stdout)["events"]
    standby.resume(paused_name)
    log_path = standby.find_process(paused_name).log_path
    wait_until(lambda: "session of table 'events' ends" in log_path.read_text())
    expected_counts = load.compute_counts(promotion["source_timestamp"])
    assert expected_counts and expected_counts != load.compute_counts()
    assert read_counts(standby) == expected_counts
    output = run_nyala("replication", "promote", "events", masters=standby.masters).stdout
    assert "promoted earlier" in output and str(promotion["source_timestamp"]) in output


def test_planned_switchover_and_failing_back_lose_no_row(sites, run_nyala):
    east, west = sites
    east.add_replicators(1)
    with east.connect() as client:
        load = RecordedLoad(create_events(client))
    for source, standby in [(east, west), (west, east)]:
        with source.connect() as client, ThreadPoolExecutor(1) as executor:
            load.table = client.open_table("events")
            rounds = executor.submit(load.run_rounds)
            try:
                arguments = ["create", "--all", "--source-masters", source.masters, "--wait"]
                output = run_nyala("replication", *arguments, masters=standby.masters).stdout
                assert output.endswith("events: following\n")
                load.wait_for_rounds()
                run_nyala("replication", "promote", "events", masters=standby.masters)
                rounds.result(TIMEOUT)
            finally:
                load.should_stop.set()
            load.should_stop.clear()
            assert read_counts(standby) == read_counts(source) == load.compute_counts()
            client.drop_table("events")


def test_every_type_and_the_versions_of_deletes_are_replicated(sites):
    source, standby = sites
    admin = StandbyAdmin(standby.masters)
    values = {
        "flag": True,
        "ratio": 0.5,
        "price": Decimal("1.25"),
        "day": date(2026, 1, 2),
        "time": datetime(2026, 1, 2, tzinfo=UTC),
        "data": b"\0\xff",
    }
    schema = pa.Table.from_pylist([{"key": "", "revision": 1} | values]).schema
    with source.connect() as source_client, standby.connect() as standby_client:
        table = source_client.create_table("items", schema, ["key"], version_column="revision")

        def write_rows(prefix):
            table.upsert(
                [{"key": f"{prefix}{index}", "revision": 5} | values for index in range(3)]
            )
            table.delete([{"key": f"{prefix}{index}", "revision": 7} for index in (1, 2)])
            table.upsert([{"key": f"{prefix}2", "revision": 8}])

        write_rows("copied")
        admin.create_replication(source.masters, "items", "copy")
        write_rows("streamed")
        admin.promote_table("copy")
        copy = standby_client.open_table("copy")
        assert copy.scan().to_arrow().sort_by("key") == table.scan().to_arrow().sort_by("key")
        late_rows = [{"key": key, "revision": 6} for key in ("copied1", "streamed1", "copied0")]
        assert copy.upsert(late_rows).ignored_rows == [0, 1]


def test_status_verdict_metrics_and_errors(sites, run_nyala):
    source, standby = sites

    def run_command(*arguments, exit_code=0):
        result = run_nyala(*arguments, masters=standby.masters, exit_code=exit_code)
        return result.stdout + result.stderr

    with source.connect() as client:
        create_events(client).insert([{"id": 1}])
    create = ["replication", "create", "--source-masters", source.masters]
    assert "does not exist" in run_command(*create, "missing", exit_code=1)
    assert "no standby table" in run_command("replication", "promote", "--all", exit_code=1)
    for process in standby.list_processes("replicator"):
        standby.kill(process.name)
    run_command(*create, "events")
    assert "already exists" in run_command(*create, "events", exit_code=1)
    assert "waiting for `nyalad replicator`" in run_command("replication", "status")
    assert "no complete copy" in run_command("cluster", "check", "--wait", TIMEOUT)

    standby.restart("replicator-1")
    wait_for_checkpoint(StandbyAdmin(standby.masters))
    (status,) = json.loads(run_command("replication", "status", "--json"))
    assert (status["state"], status["replicator"]) == ("following", "replicator-1")
    address = standby.find_process("master-0").http_address
    metric_name = 'standby_lag_seconds{table_id="1",table="events"}'
    assert 0 < wait_until(lambda: read_metrics(address).get(metric_name)) < TIMEOUT
    address = standby.find_process("replicator-1").http_address
    assert read_metrics(address)["replicator_rows_sent_total"] == 1
    wait_until(lambda: read_metrics(address)["replicator_tables"] == 1)  # Set with each listing.

    assert run_command(*create, "--all") == ""
    with source.connect() as client:
        client.drop_table("events")
        create_events(client)
    assert "follows another source table" in run_command(*create, "--all", exit_code=1)

    assert "read-only standby" in run_command("table", "drop", "events", "-y", exit_code=1)
    run_command("replication", "drop", "events")
    run_command("replication", "unfreeze", "events")
    with standby.connect() as client:
        client.open_table("events").insert([{"id": 2}])


def test_replication_with_tls_needs_the_role_admin(start_cluster, tmp_path):
    create_authority(tmp_path / "authority")
    for role in ("node", "admin", "writer"):
        issue_certificate(tmp_path / role, tmp_path / "authority", role, role)
    options = {"master_count": 1, "tserver_count": 3, "certs_dir": str(tmp_path / "node")}
    source, standby = start_cluster(**options), start_cluster(**options, replicator_count=1)
    with source.connect() as client:
        create_events(client).insert([{"id": 1, "count": 2}])
    with pytest.raises(nyala.PermissionDenied, match="role admin"):
        StandbyAdmin(standby.masters, tmp_path / "writer").create_replication(
            source.masters, "events"
        )
    admin = StandbyAdmin(standby.masters, tmp_path / "admin")
    admin.create_replication(source.masters, "events")
    admin.promote_table("events")
    assert read_counts(standby) == {1: 2}


def test_standby_keeps_its_checkpoint_after_a_forced_recovery_of_the_source(sites):
    source, standby = sites
    admin = StandbyAdmin(standby.masters)
    with source.connect() as client:
        create_events(client).insert([{"id": 1, "count": 2}])
        admin.create_replication(source.masters, "events")
        wait_for_checkpoint(admin)
        lost_addresses = [each.address for each in source.list_processes("tserver")[:2]]
        for address in lost_addresses:
            source.kill(address)
        wait_until(
            lambda: sum(each["live"] for each in client.get_cluster_status()["tservers"]) == 1
        )
        client.recover_tablets(lost_addresses)
    wait_until(lambda: "forced recovery" in (admin.list_tables()[0].error or ""))
    admin.promote_table("events", source_lost=True)
    assert read_counts(standby) == {1: 2}


def test_backup_needs_a_checkpoint_and_has_the_settings_of_the_source(
    start_cluster, run_nyala, tmp_path
):
    options = {"master_count": 1, "tserver_count": 3, "memory_limit": "64MiB"}
    source, standby = start_cluster(**options), start_cluster(**options)
    admin = StandbyAdmin(standby.masters)
    policy = nyala.RollingRanges(timedelta(days=1))

    def run_command(*arguments, exit_code=0):
        result = run_nyala(*arguments, masters=standby.masters, exit_code=exit_code)
        return result.stdout + result.stderr

    with source.connect() as client:
        client.create_table(
            "readings",
            pa.schema([("time", pa.timestamp("us", "UTC"))]),
            ["time"],
            range_columns=["time"],
            hash_buckets=1,
            rolling_ranges=policy,
            history_retention=timedelta(hours=1),
        ).insert([{"time": datetime.now(UTC)}])
    admin.create_replication(source.masters, "readings")
    backups = str(tmp_path / "backups")
    with standby.connect() as client:
        create_events(client)
        assert "Left out: standby table 'readings'" in run_command("backup", "create", backups)
        for arguments in (
            ["backup", "create", backups, "--table", "readings"],
            ["table", "export", "readings", str(tmp_path / "readings.parquet")],
        ):
            assert "no complete copy" in run_command(*arguments, exit_code=1)

        standby.add_replicators(1)
        wait_for_checkpoint(admin)
        assert "Left out" not in run_command("backup", "create", backups)
        run_command("backup", "restore", backups, "--table", "readings=restored")
        table = client.open_table("restored")
        assert table.scan([]).count_rows() == 1
        assert table.description.rolling_ranges == policy
        assert table.description.history_retention == timedelta(hours=1)
    assert "lacks the source's rolling ranges" in run_command("replication", "drop", "readings")
