"""Rolling ranges, hash buckets per range, and an altered history retention."""

import json
import time
from datetime import UTC, date, datetime, timedelta

import click
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import nyala
from nyala.backup import Archive, create_backup, plan_backup, restore_backup
from nyala.backup.archive import PLAN_NAME
from nyala.cli.table_policies import format_duration, parse_duration
from support.tables import SIMPLE_SCHEMA, list_rows

SECOND, DAY = timedelta(seconds=1), timedelta(days=1)
INSTANT = pa.timestamp("us", "UTC")


def create_events(client, name, time_type=INSTANT, **options):
    schema = pa.schema([("id", pa.int64()), ("time", time_type)])
    partitioning = {"hash_columns": ["id"], "hash_buckets": 2, "range_columns": ["time"]}
    return client.create_table(name, schema, ["id", "time"], **partitioning | options)


def wait_for_description(table, condition):
    deadline = time.monotonic() + 60
    while not condition(description := table.refresh()):
        assert time.monotonic() < deadline, description
        time.sleep(0.1)
    return description


def test_ranges_are_added_and_dropped_until_rolling_stops(client, table_name):
    policy = nyala.RollingRanges(SECOND, retention=SECOND, ahead_count=30)
    table = create_events(client, table_name, rolling_ranges=policy)
    assert table.description.rolling_ranges == policy
    first_range, *_, last_range = table.description.ranges
    table.insert([{"id": 1, "time": last_range[0]}])
    table.alter(hash_buckets=3)
    wait_for_description(table, lambda each: each.range_hash_buckets[-1] == 3)
    description = wait_for_description(table, lambda each: first_range not in each.ranges)
    assert description.ranges[0][0] <= datetime.now(UTC) - policy.retention

    table.alter(stop_rolling=True)
    description = table.description
    time.sleep(2)
    assert table.refresh() == description and description.rolling_ranges is None
    assert len(list_rows(table)) == 1


def test_policy_continues_the_existing_bounds_and_fills_gaps(client, table_name):
    start = datetime.now(UTC) - DAY / 2
    ranges = [(start - DAY, start), (start + 1.75 * DAY, start + 2 * DAY)]
    table = create_events(client, table_name, ranges=ranges)
    table.alter(rolling_ranges=nyala.RollingRanges(DAY, ahead_count=2))
    offsets = [tuple((each - start) / DAY for each in pair) for pair in table.description.ranges]
    assert offsets == [(-1, 0), (0, 1), (1, 1.75), (1.75, 2), (2, 3)]


def test_new_table_of_dates_covers_its_retention(client, table_name):
    policy = nyala.RollingRanges(DAY, 5 * DAY, 1)
    table = create_events(client, table_name, pa.date32(), rolling_ranges=policy)
    assert [upper - lower for lower, upper in table.description.ranges] == 7 * [DAY]
    today = datetime.now(UTC).date()
    table.insert([{"id": 1, "time": today - 4 * DAY}, {"id": 1, "time": today}])


@pytest.mark.parametrize(
    ("policy", "options", "message"),
    [
        ((DAY,), {"time_type": pa.int64()}, "timestamp or date"),
        ((DAY,), {"range_columns": []}, "timestamp or date"),
        ((DAY / 2,), {"time_type": pa.date32()}, "whole days"),
        ((SECOND / 2,), {}, "1 second"),
        ((-DAY,), {}, "0 or more"),
        ((86400,), {}, "not a timedelta"),
        ((DAY, 0 * DAY), {}, "retention must be at least"),
        ((DAY, None, 0), {}, "at least 1 ahead"),
        ((DAY, None, -1), {}, "ahead_count"),
        ((3000 * DAY, 200_000 * DAY), {}, "at most 106751 days"),
        ((DAY,), {"history_retention": 40_000 * DAY}, "history_retention_ms"),
        ((SECOND, DAY), {}, "fewer than 10000"),
        ((DAY,), {"time_type": pa.date32(), "range_bounds": (date.min, None)}, "intervals ago"),
    ],
)
def test_invalid_policy_is_refused(client, table_name, policy, options, message):
    with pytest.raises(nyala.InvalidArgument, match=message):
        create_events(client, table_name, rolling_ranges=nyala.RollingRanges(*policy), **options)
    assert table_name not in client.list_tables()


@pytest.mark.parametrize(
    ("steps", "message"),
    [
        ({"rolling_ranges": nyala.RollingRanges(DAY, DAY)}, "without an upper bound"),
        ({"rolling_ranges": nyala.RollingRanges(DAY), "stop_rolling": True}, "set and stop"),
        ({"hash_buckets": 0}, "from 1 to"),
        ({"hash_buckets": 2}, "hash column"),
        ({"drop_ranges": [(None, None)], "add_ranges": [(None, None, 2)]}, "hash column"),
        ({"history_retention": 0 * DAY}, "at least 1 ms"),
    ],
)
def test_invalid_alteration_changes_nothing(client, table_name, steps, message):
    table = create_events(client, table_name, hash_columns=None, hash_buckets=None)
    description = table.description
    with pytest.raises(nyala.InvalidArgument, match=message):
        table.alter(**steps)
    assert table.refresh() == description


def test_ranges_with_different_bucket_counts_are_pruned_and_restored(client, table_name, tmp_path):
    ranges = [(None, 100), (100, 200, 5)]
    table = client.create_table(
        table_name, SIMPLE_SCHEMA, ["id"], hash_buckets=2, range_columns=["id"], ranges=ranges
    )
    table.alter(add_ranges=[(300, None)], hash_buckets=3)
    assert table.description.range_hash_buckets == [2, 5, 3]
    assert len(table.list_tablets()) == table.description.tablet_count == 10
    table.insert([{"id": key} for key in [*range(200), *range(300, 400)]])
    for key in (7, 150, 151, 399):
        scan = table.scan(["id"], pc.field("id") == key)
        assert len(scan.to_tokens()) == 1
        assert scan.to_arrow().to_pylist() == [{"id": key}]

    archive = Archive(str(tmp_path))
    plan_backup(client, archive, [table_name])
    table.alter(drop_ranges=[(None, 100)])
    create_backup(client, archive)
    restore_backup(client, archive, new_names={table_name: f"{table_name}_restored"})
    restored = client.open_table(f"{table_name}_restored")
    assert restored.description.range_hash_buckets == [5, 3]
    assert restored.description.ranges == table.description.ranges
    assert list_rows(restored) == list_rows(table)


def test_commands_set_describe_and_restore_a_policy(client, run_nyala, table_name, tmp_path):
    run_nyala(
        *("table", "create", table_name, "--column=day:date", "--primary-key=day"),
        *("--hash-buckets=2", "--range-columns=day", "--roll-interval=1d", "--roll-retention=1w"),
    )
    alter = ("table", "alter", table_name)
    assert "nothing was changed" in run_nyala(*alter, "--roll-retention=2d", exit_code=1).stderr
    assert "not a duration" in run_nyala(*alter, "--roll-retention=2 months", exit_code=2).stderr
    text = run_nyala(*alter, "--roll-ahead=5", "--hash-buckets=4", "--history-hours=48").stdout
    assert "every 1d, 5 ahead, dropped after 7d" in text
    assert ") in 2 buckets" in text and "History: 48 hours" in text

    run_nyala(*alter, "--roll-retention=8d", "--yes")  # No range expires soon, even at midnight.
    run_nyala("backup", "create", tmp_path, "--table", table_name)
    for suffix, options, retention in [("a", [], 8 * DAY), ("b", ["--keep-expired"], None)]:
        new_name = table_name + suffix
        run_nyala("backup", "restore", tmp_path, f"--table={table_name}={new_name}", *options)
        policy = client.open_table(new_name).description.rolling_ranges
        assert policy == nyala.RollingRanges(DAY, retention, 5)
    assert not json.loads(run_nyala(*alter, "--stop-rolling", "--json").stdout)["rolling_ranges"]


@pytest.mark.parametrize("option", ["--roll-interval", "--roll-retention"])
@pytest.mark.parametrize("text", ["3M", "3m", "3 M", "1.095d"])
def test_ambiguous_duration_is_refused(text, option):
    with pytest.raises(click.BadParameter, match=" may "):
        parse_duration(text, option)


@pytest.mark.parametrize("text", ["3min", "36h", "99999d", "1234567s", "1.5s"])
def test_duration_is_printed_as_it_is_parsed(text):
    assert format_duration(parse_duration(text, "--roll-retention")) == text


def test_retention_of_over_100_years_is_stored_exactly(client, table_name):
    policy = nyala.RollingRanges(30 * DAY, 99_999 * DAY)
    table = create_events(client, table_name, pa.date32(), ranges=[(date.min, date.today())])
    table.alter(rolling_ranges=policy)
    assert table.description.rolling_ranges == policy


def test_cluster_check_reports_ranges_that_cannot_be_added(start_cluster):
    with start_cluster(master_count=1, tserver_count=3).connect() as client:
        table = create_events(client, "events", rolling_ranges=nyala.RollingRanges(SECOND))
        table.alter(hash_buckets=1_000_000)
        deadline = time.monotonic() + 60
        while "rolling ranges of table 'events'" not in str(client.check_cluster()["problems"]):
            assert time.monotonic() < deadline
            time.sleep(0.1)


@pytest.mark.parametrize("keep_expired", [False, True])
@pytest.mark.parametrize("time_type", [INSTANT, pa.timestamp("us"), pa.date32()], ids=str)
def test_restore_of_an_old_backup_adds_one_range_for_the_gap(
    client, table_name, tmp_path, time_type, keep_expired
):
    start = pa.scalar(datetime(2001, 1, 1)).cast(time_type).as_py()
    table = create_events(client, table_name, time_type, ranges=[(start, start + DAY)])
    table.insert([{"id": 1, "time": start}])
    archive = Archive(str(tmp_path))
    plan = plan_backup(client, archive, [table_name])
    # The definition that a table with rolling ranges had at that time.
    policy = {"interval_seconds": 86400, "retention_seconds": 86400, "ahead_count": 2}
    plan.tables[table_name].definition["rolling_ranges"] = policy
    archive.write_record(plan.number, PLAN_NAME, plan)
    create_backup(client, archive)
    new_name = f"{table_name}_restored"
    notices = []
    restore_backup(
        client,
        archive,
        new_names={table_name: new_name},
        keep_expired=keep_expired,
        report_notice=notices.append,
    )
    restored = client.open_table(new_name)
    assert restored.description.rolling_ranges == nyala.RollingRanges(DAY, None, 2)
    assert ["without their retention" in each for each in notices] == [True] * (not keep_expired)
    assert list_rows(restored) == list_rows(table)
    ranges = restored.description.ranges
    assert 5 <= len(ranges) <= 6
    assert [lower for lower, _ in ranges[1:]] == [upper for _, upper in ranges[:-1]]


def test_long_history_retention_keeps_its_milliseconds(client, table_name):
    retention = timedelta(days=100, milliseconds=6)
    table = create_events(client, table_name, history_retention=retention)
    assert table.description.history_retention == retention
