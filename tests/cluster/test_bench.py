"""`nyala bench` and `nyala demo`, on small clusters."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from nyala.bench.cgroups import find_own_cgroup
from nyala.bench.local_cluster import start_local_cluster
from nyala.bench.workload import ClusterSpec
from nyala.errors import Error
from nyala.executables import find_executable

WORKLOAD_DIRECTORY = Path(__file__).parents[2] / "bench" / "workloads" / "dense"
SMALL_SHAPE = {
    "warmup": 0.5,
    "duration": 2,
    "cooldown": 0.5,
    "cluster.tserver_count": 4,
    "cluster.memory_limit": "64MiB",
    "tables.sensor_events.hash_buckets": 6,
    "tables.sensor_events.preload_row_count": 20_000,
    "tables.sensor_events.writer_count": 3,
    "tables.shipments.hash_buckets": 8,
    "tables.shipments.key_count": 10_000,
    "tables.shipments.writer_count": 2,
    "writers.rows_per_second": 3000,
    "writers.max_batch_rows": 200,
    "small_clients.count": 20,
    "small_clients.reads_per_second": 200,
    "small_clients.writes_per_second": 100,
    "analysts.count": 2,
    "analysts.interval": 0.3,
}


def build_run_arguments(name, output_directory, overrides=None):
    fields = SMALL_SHAPE | (overrides or {})
    arguments = ["bench", "run", WORKLOAD_DIRECTORY / f"{name}.toml", "--output", output_directory]
    return [*arguments, *(f"--set={field}={value}" for field, value in fields.items())]


@pytest.mark.parametrize(
    ("name", "overrides", "expected_actions"),
    [
        ("kill", {"cluster.repair_delay": 2}, ["kill"]),
        ("silent-loss", {"cluster.repair_delay": 2}, ["pause"]),
        ("pause", {"faults.0.duration": 2}, ["pause", "resume"]),
        ("master-kill", {"faults.0.duration": 1}, ["kill", "start"]),
        ("master-kill", {"faults.0.duration": 1, "probe.ddl_interval": 0.1}, ["kill", "start"]),
        ("full-restart", {}, ["restart", "start"]),
        ("hung-disk", {"faults.0.duration": 4}, ["hang_disk", "end"]),
        ("blocked-inbound", {"faults.0.duration": 3}, ["block_inbound", "end"]),
        (
            "master-failover-mid-repair",
            {"cluster.repair_delay": 2, "cluster.copy_rate": "1MiB"},
            ["kill", "kill", "start", "kill", "start"],
        ),
    ],
)
def test_freight_survives_fault(run_nyala, tmp_path, name, overrides, expected_actions):
    arguments = build_run_arguments(name, tmp_path / "output", overrides | {"faults.0.delay": 1})
    result = json.loads(run_nyala(*arguments, masters="").stdout)
    assert result["passed"]
    assert [event["action"] for event in result["fault"]["events"]] == expected_actions
    assert result["fault"]["longest_write_outage_seconds"] > 0
    assert bool(result["fault"]["longest_ddl_outage_seconds"]) == (
        "probe.ddl_interval" in overrides
    )
    assert result["verification"]["after_run"]["row_count"] > 20_000
    assert (result["servers"]["copy_count"] > 0) == ("cluster.repair_delay" in overrides)
    assert not [path for path in (tmp_path / "output" / "cluster").iterdir() if path.is_dir()]
    run_nyala("bench", "plot", tmp_path / "output" / "result.json", tmp_path / "a.svg", masters="")
    assert "<svg" in (tmp_path / "a.svg").read_text()


def test_sql_analysts_get_right_results_through_a_silent_loss(run_nyala, tmp_path):
    overrides = {"sql_analysts.count": 2, "sql_analysts.interval": 0.3, "cluster.repair_delay": 1}
    arguments = build_run_arguments(
        "sql-analysts", tmp_path / "output", overrides | {"faults.0.delay": 1}
    )
    result = json.loads(run_nyala(*arguments, masters="").stdout)
    assert result["passed"]
    assert result["latency"]["during"]["query"]["request_count"] >= 7


def test_sample_periods_reports_the_traffic(tmp_path):
    command = [sys.executable, WORKLOAD_DIRECTORY.parents[1] / "sample_periods.py"]
    command += [WORKLOAD_DIRECTORY / "freight.toml", "--period=2", f"--directory={tmp_path}"]
    fields = SMALL_SHAPE | {"duration": 6}
    command += [f"--set={field}={value}" for field, value in fields.items()]
    lines = subprocess.check_output(command, text=True).splitlines()
    cells_by_label = {line.split("|")[0].strip(): line.split("|")[1:] for line in lines}
    for label in ("Applied rows/s", "Completed rows/s", "File count"):
        assert int(cells_by_label[label][0].replace(",", "")) > 0


def test_deletes_and_dropped_ranges_are_verified(run_nyala, tmp_path):
    overrides = {
        "tables.rolling_events.hash_buckets": 2,
        "tables.rolling_events.writer_count": 2,
        "tables.rolling_events.rows_per_range": 500,
    }
    arguments = build_run_arguments("sustained", tmp_path / "output", overrides)
    result = json.loads(run_nyala(*arguments, masters="").stdout)
    assert result["operations"]["drop_range"]["request_count"] > 0


def test_steady_state_is_verified_through_a_silent_loss(run_nyala, tmp_path):
    overrides = {
        "idle_duration": 0,
        "cluster.memory_cap": 0,
        "cluster.repair_delay": 2,
        "faults.0.delay": 2,
        "sample_interval": 1,
        # Each range exists for the request timeout before its first use, and after its last.
        "tables.sensor_events.hash_buckets": 2,
        "tables.sensor_events.time_ranges": 66,
        "tables.sensor_events.future_range_count": 31,
        "tables.sensor_events.range_duration": 1,
        "tables.shipments.hash_buckets": 1,
        "tables.shipments.key_ranges": 8,
        "tables.shipments.preload_row_count": 10_000,
        "tables.shipments.replay_fraction": 0.2,
        "tables.shipments.delete_fraction": 0.05,
    }
    arguments = build_run_arguments("../steady/updates-loss", tmp_path / "output", overrides)
    result = json.loads(run_nyala(*arguments, "--json", masters="").stdout)
    assert result["operations"]["drop_range"]["request_count"] > 0
    assert result["fault"]["slowest_probe_seconds"]["failover"] > 0
    assert result["storage_timeline"][-1]["disk_stored_bytes"] > 0


def test_memory_cap_applies_to_restarted_servers_and_is_removed(tmp_path):
    spec = ClusterSpec(master_count=1, tserver_count=1, memory_limit="64MiB", memory_cap="2GiB")
    try:
        cluster = start_local_cluster(spec, tmp_path)
    except Error as error:
        if "memory_cap" not in str(error):
            raise
        pytest.skip(str(error))
    with cluster:
        cluster.restart("tserver-0")
        directory = find_own_cgroup(Path(f"/proc/{cluster.find_process('tserver-0').pid}"))
        limit_paths = [directory / "memory.limit_in_bytes", directory / "memory.max"]
        assert [int(path.read_text()) for path in limit_paths if path.exists()] == [2 << 30]
        assert cluster.count_oom_kills() == 0
    assert not directory.exists()


def test_repeat_runs_alternates_with_another_nyalad(tmp_path):
    wrapper_path = tmp_path / "nyalad"
    wrapper_path.write_text(
        f'#!/bin/sh\necho $1 >> "$0.roles"\nexec "{find_executable("nyalad")}" "$@"'
    )
    wrapper_path.chmod(0o755)
    command = [sys.executable, WORKLOAD_DIRECTORY.parents[1] / "repeat_runs.py", "--repeats=1"]
    command += build_run_arguments("freight", tmp_path / "output", {"duration": 0.5})[2:]
    output = subprocess.check_output(
        [*command, f"--baseline=cluster.nyalad={wrapper_path}"], text=True
    )
    assert output.split()[:2] == ["baseline-1", "run-1"]
    assert (tmp_path / "nyalad.roles").read_text().count("tserver") == 4


def test_shards_merge_and_verification_detects_changes(run_nyala, start_cluster, tmp_path):
    cluster = start_cluster(tserver_count=3)
    directories = [tmp_path / "shard-0", tmp_path / "shard-1"]
    shard_options = ["--shard-count=2", f"--start-at={time.time()}"]  # Both start late.

    def run_shard(index):
        arguments = build_run_arguments("freight", directories[index])
        run_nyala(*arguments, *shard_options, f"--shard-index={index}", masters=cluster.masters)

    def verify_shards(exit_code):
        output = run_nyala(
            "bench", "verify", *directories, masters=cluster.masters, exit_code=exit_code
        )
        return json.loads(output.stdout)

    with ThreadPoolExecutor() as executor:
        list(executor.map(run_shard, range(2)))
    assert verify_shards(exit_code=0)["servers"]["tserver"]["max_rss_mib"] > 0

    with cluster.connect() as client:
        events = client.open_table("sensor_events")
        keys = events.scan(columns=["sensor_id", "event_time"]).to_arrow().to_pylist()
        events.delete([keys[0]])
        events.update([keys[1] | {"status": -1}])
        events.insert([events.get(keys[2]) | {"sensor_id": -1}])
    violations = verify_shards(exit_code=1)["verification"]["after_run"]["violations"]
    counts = {kind: entry["count"] for kind, entry in violations.items()}
    assert counts == {"lost_write": 1, "corrupt_row": 1, "extra_row": 1}


def test_demo_prints_working_program(run_nyala, tmp_path):
    directory = tmp_path / "demo"
    output = run_nyala("demo", "--dir", directory, masters="").stdout
    assert "Read back exactly" in output
    assert (directory / "example.py").read_text() in output
    program = subprocess.run(
        [sys.executable, directory / "example.py"], capture_output=True, text=True, check=True
    )
    assert "Rotterdam" in program.stdout


def test_demo_keeps_foreign_directory(run_nyala, tmp_path):
    (tmp_path / "notes.txt").touch()
    assert "not empty" in run_nyala("demo", "--dir", tmp_path, masters="", exit_code=1).stderr
    assert (tmp_path / "notes.txt").exists()
