from pathlib import Path

import pytest

from nyala import Error
from nyala.bench.workload import load_workload

WORKLOAD_DIRECTORY = Path(__file__).parents[2] / "bench" / "workloads"
WORKLOAD_PATHS = sorted(p for p in WORKLOAD_DIRECTORY.glob("*/*.toml") if p.parent.name != "parts")
KILL_PATH = WORKLOAD_DIRECTORY / "dense" / "kill.toml"


@pytest.mark.parametrize("path", WORKLOAD_PATHS, ids=lambda path: f"{path.parent.name}/{path.stem}")
def test_workload_file_has_its_shape(path):
    workload = load_workload(path)
    tablet_count = sum(table.tablet_count for table in workload.tables.values())
    assert workload.description
    if path == WORKLOAD_DIRECTORY / "sustained" / "local.toml":
        # Whole buckets give 4 servers 1,997 replicas each, instead of 2,000.
        assert (workload.cluster.tserver_count, tablet_count) == (4, 2663)
        return
    assert workload.cluster.tserver_count == {
        "customer": 300,
        "wide": 3000,
        "scaling": 3,
        "small": 9,
        "sustained": 9,
        "proxy": 18,
        "starved": 48,
        "large-tablet": 4,
    }.get(path.parent.name, 6)
    replica_count = 4000 if "4000-replicas" in path.stem else 2000
    few_tablet_count = 1 if path.parent.name == "large-tablet" else 24
    assert (
        tablet_count == few_tablet_count
        or 3 * tablet_count == replica_count * workload.cluster.tserver_count
    )


def test_overrides_replace_inherited_values():
    workload = load_workload(
        KILL_PATH,
        ["writers.rows_per_second=1_000", "cluster.memory_limit=64MiB", "faults.0.delay = 1.5"],
    )
    assert workload.writers.rows_per_second == 1000
    assert workload.writers.max_batch_rows == 5000
    assert workload.cluster.memory_limit == "64MiB"
    assert workload.faults[0].delay == 1.5


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("writers.rate=1", "writers.rate: Extra inputs"),
        ("duration=-1", "duration: Input should be greater than 0"),
        ("faults.0.action=explode", "faults.0.action"),
        ("faults.3.delay=1", "names no field"),
        ("duration", "section.field=value"),
        ("analysts.table=shipments", "'shipments' is not a table of kind 'events'"),
        ("cluster.memory_cap=much", "cluster.memory_cap"),
        ("tables.shipments.replay_fraction=0.1", "replay_fraction needs version_column"),
        ("tables.shipments.range_duration=10", "time_ranges of at least 5"),
        ("tables.sensor_events.hot_fraction=0.2", "only to kind 'shipments'"),
        ("writers.min_batch_rows=9999", "exceeds max_batch_rows 5000"),
    ],
)
def test_invalid_value_is_named(override, message):
    with pytest.raises(Error, match=message):
        load_workload(KILL_PATH, [override])


@pytest.mark.parametrize(
    ("text", "message"),
    [("duration = ", "not valid TOML"), ('extends = "a.toml"', "extends itself"), ("", "tables")],
)
def test_invalid_file_is_refused(tmp_path, text, message):
    (tmp_path / "a.toml").write_text(text)
    with pytest.raises(Error, match=message):
        load_workload(tmp_path / "a.toml")
