import json

import pytest

from nyala import Error
from nyala.bench.latency import OPERATIONS
from nyala.bench.result import build_result
from nyala.bench.workload import Workload

WORKLOAD = Workload.model_validate(
    {"warmup": 1, "cluster": {"repair_delay": 3}, "tables": {"events": {"kind": "events"}}}
)
VERIFIED = {"after_run": {"violations": {}, "error": None, "cluster_check": {"healthy": True}}}
KILL_EVENT = {"time": 5.0, "action": "kill", "target": "tserver-0", "is_start": True}


def make_totals(row_count=0, failure_count=0):
    empty = {"request_count": 0, "failure_count": 0, "row_count": 0, "first_errors": []}
    write = {"row_count": row_count, "failure_count": failure_count, "first_errors": ["timeout"]}
    return {
        "operations": dict.fromkeys(OPERATIONS, empty) | {"write": empty | write},
        "violations": {},
        "clients": {"writers": {}, "small_clients": {}, "analysts": {}},
    }


def make_interval(operation, time, histogram, failure_count=0):
    return {
        "operation": operation,
        "interval_index": round(time / WORKLOAD.timeline_interval),
        "histogram": histogram,
        "failure_count": failure_count,
        "completed_row_count": 0,
    }


def make_record(timeline=(), unhealthy_counts=(), **fields):
    failure_count = sum(interval["failure_count"] for interval in timeline)
    return {
        "system": "nyala",
        "workload": WORKLOAD.model_dump(),
        "shard_index": 0,
        "shard_count": 1,
        "core_count": 2,
        "setup": {},
        "start_unix_time": 1e9,
        "late_seconds": 0.0,
        "start_time": 1.0,
        "end_time": 11.0,
        "start_totals": make_totals(100),
        "end_totals": make_totals(1100),
        "generator_cpu_seconds": 1.0,
        "processes": [make_totals(1100, failure_count) | {"timeline": list(timeline)}],
        "servers": {"cpu_seconds": 4.0},
        "fault_events": [],
        "ddl_end_times": [],
        "health_samples": [
            {"time": time, "check_seconds": 0.1, "unhealthy_tablet_count": count}
            for time, count in unhealthy_counts
        ],
        "probed_tablet_count": 667,
    } | fields


def test_shards_are_merged_before_percentiles_are_taken():
    fast = make_record([make_interval("write", 2, [[1000, 990]])], shard_count=2)
    slow = make_record([make_interval("write", 2, [[9000, 10]])], shard_count=2, shard_index=1)
    result = build_result([slow, fast], VERIFIED)
    assert result["passed"]
    assert result["throughput"]["rows_per_second"] == 200
    assert result["throughput"]["rows_per_cpu_second"] == 500
    latency = result["latency"]["all"]["write"]
    assert (latency["p50_ms"], latency["p99_ms"], latency["p999_ms"]) == (1, 1, 9)
    with pytest.raises(Error, match="has 2 shards"):
        build_result([fast], VERIFIED)


def test_failed_request_is_infinitely_slow():
    record = make_record([make_interval("write", 2, [[1000, 98]], failure_count=2)])
    result = json.loads(json.dumps(build_result([record], VERIFIED), allow_nan=False))
    assert result["latency"]["all"]["write"]["p99_ms"] == "inf"
    assert result["problems"] == ["2 write requests failed, such as: timeout"]
    assert not result["passed"]


def test_repair_is_timed_from_the_end_of_the_delay():
    timeline = [make_interval("write", time, [[time * 1000, 1]]) for time in (0, 4, 6, 9, 12)]
    timeline += [make_interval("probe_write", 1, [[900_000, 1]])]
    timeline += [make_interval("probe_write", 5, [[150_000, 1]])]
    counts = [(5.2, 2000), (8.5, 0), (9.0, 3), (10.0, 0), (10.2, 0)]
    result = build_result([make_record(timeline, counts, fault_events=[KILL_EVENT])], VERIFIED)
    fault = result["fault"]
    assert fault["longest_write_outage_seconds"] == 0.15
    assert (fault["recovery_seconds"], fault["repair_seconds"]) == (5, 2)
    assert fault["catch_up_seconds"] is None
    assert {phase: each["write"]["p50_ms"] for phase, each in result["latency"].items()} == {
        "all": 6,
        "before": 4,
        "during": 6,
        "repair": 9,
        "after": 12,
    }


@pytest.mark.parametrize(("last_unhealthy_count", "expected_after"), [(0, 0.4), (1, None)])
def test_slowest_probe_is_reported_for_each_period(last_unhealthy_count, expected_after):
    latencies = {0.5: 2.0, 3: 0.9, 4.8: 0.1, 5.9: 0.2, 6: 0.3, 8: 0.7, 10.5: 0.4}
    timeline = [
        make_interval("probe_write", time, [[each * 1e6, 1]]) for time, each in latencies.items()
    ]
    record = make_record(
        timeline, [(5.2, 2000), (10.0, last_unhealthy_count)], fault_events=[KILL_EVENT]
    )
    fault = build_result([record], VERIFIED)["fault"]
    assert fault["longest_write_outage_seconds"] == 0.7
    assert fault["slowest_probe_seconds"] == {
        "before": 0.9,
        "failover": 0.2,
        "degraded": 0.3,
        "repair": 0.7,
        "after": expected_after,
    }


def test_run_in_which_a_server_exceeded_its_memory_cap_has_not_passed():
    record = make_record(servers={"cpu_seconds": 4.0, "oom_kill_count": 1})
    assert "cluster.memory_cap" in build_result([record], VERIFIED)["problems"][0]


def test_catch_up_is_timed_from_the_return():
    events = [KILL_EVENT, KILL_EVENT | {"time": 7.0, "action": "start", "is_start": False}]
    record = make_record((), [(5.2, 2000), (8.5, 0)], fault_events=events)
    fault = build_result([record], VERIFIED)["fault"]
    assert (fault["catch_up_seconds"], fault["repair_seconds"]) == (1.5, None)


def test_run_without_recovery_or_verification_has_not_passed():
    record = make_record((), [(5.2, 2000), (300, 1)], fault_events=[KILL_EVENT])
    assert build_result([record], None)["problems"] == [
        "some tablets did not recover within recovery_timeout",
        "the rows have not been verified",
    ]


@pytest.mark.parametrize("actual_time", [2.0, 5.0, 8.0])
def test_observed_fault_is_timed_from_the_stall_of_the_probe(actual_time):
    latencies = {round(0.1 * index, 1): 10_000 for index in range(200)}
    latencies |= {actual_time: 800_000, actual_time + 0.5: 900_000}
    timeline = [make_interval("probe_write", time, [[each, 1]]) for time, each in latencies.items()]
    event = KILL_EVENT | {"action": "observe"}
    record = make_record(timeline, [(9.0, 2000), (12.0, 0)], fault_events=[event], end_time=20.0)
    fault = build_result([record], VERIFIED)["fault"]
    assert fault["longest_write_outage_seconds"] == 0.9
    assert (fault["events"][0]["time"], fault["events"][0]["scheduled_time"]) == (actual_time, 5)
    assert fault["recovery_seconds"] == 12 - actual_time


def test_ddl_outage_is_the_longest_interval_between_creations_from_the_fault_on():
    record = make_record(fault_events=[KILL_EVENT], ddl_end_times=[1, 4.5, 4.75, 5.5, 5.75])
    assert build_result([record], VERIFIED)["fault"]["longest_ddl_outage_seconds"] == 0.75
