"""Turns the records of a run's shards into its result.

Results of different versions are compared field by field, so a field never changes its name or its
meaning within a RESULT_FORMAT_VERSION. docs/benchmarking.md lists the fields.
"""

import csv
import itertools
import json
import math
import statistics
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from nyala.bench.latency import OPERATIONS, Timeline
from nyala.errors import Error

RESULT_FORMAT_VERSION = 1
WRITE_OPERATIONS = ["write", "small_write", "probe_write", "unaffected_write"]
CLIENT_OPERATIONS = {
    "writers": ["write", "probe_write", "unaffected_write"],
    "small_clients": ["small_write", "point_read"],
    "analysts": ["scan"],
}
MAX_EXAMPLE_COUNT = 5
# A request that started this long before a fault can still be delayed by it.
FAULT_MARGIN_SECONDS = 0.5
# The time that the cluster has to work around a fault that lasts.
SETTLING_SECONDS = 1
# An observed fault may begin this long before or after its scheduled time.
OBSERVATION_TOLERANCE_SECONDS = 15
# A probe write is stalled if its latency exceeds that of the median interval by this factor.
STALL_LATENCY_FACTOR = 3


def add_totals(values: Sequence[Any]) -> Any:
    """Adds numbers, joins lists of examples, and does the same for each key of dictionaries."""
    if isinstance(values[0], dict):
        keys = dict.fromkeys(key for value in values for key in value)
        return {key: add_totals([value[key] for value in values if key in value]) for key in keys}
    if isinstance(values[0], list):
        return [example for value in values for example in value][:MAX_EXAMPLE_COUNT]
    return sum(values)


def build_result(
    records: Sequence[dict[str, Any]], verification: dict[str, Any] | None
) -> dict[str, Any]:
    """Without `verification`, the result says that the run has not passed."""
    records = sort_records(records)
    first_record = records[0]
    workload = first_record["workload"]
    processes = [process for record in records for process in record["processes"]]
    timeline = Timeline(
        workload["timeline_interval"], (entry for each in processes for entry in each["timeline"])
    )
    operations = add_totals([process["operations"] for process in processes])
    fault = _summarize_faults(first_record, timeline)
    late_seconds = max(record["late_seconds"] for record in records)
    result = {
        "format_version": RESULT_FORMAT_VERSION,
        "system": first_record["system"],
        "workload_name": workload["name"],
        "passed": False,
        "problems": [],
        "core_count": first_record["core_count"],
        "start_unix_time": first_record["start_unix_time"],
        "setup": first_record["setup"] | {"late_seconds": late_seconds},
        **_summarize_rates(records),
        "fault": fault,
        "latency": {
            phase: {
                operation: timeline.merge_period(operation, *period).summarize_latency()
                for operation in OPERATIONS
            }
            for phase, period in _list_phases(workload, late_seconds, fault).items()
        },
        "operations": operations,
        "violations": add_totals([process["violations"] for process in processes]),
        "verification": verification,
        "workload": workload,
        "health_timeline": first_record["health_samples"],
        "storage_timeline": first_record.get("storage_samples", []),
        "timeline": timeline.list_rows(),
    }
    problems = _list_problems(result)
    if fault and fault["events"][0]["time"] < late_seconds:
        problems.append("a shard started after the first fault; choose a later --start-at")
    if fault and first_record["end_time"] < _get_recovery_time(fault) < math.inf:
        problems.append("the traffic ended before the recovery; raise duration or row_limit")
    converted: dict[str, Any] = _convert_numbers(result)
    return converted | {"passed": not problems, "problems": problems}


def sort_records(records: Sequence[dict[str, Any]]) -> list[dict[str, Any]]:
    """Raises Error unless `records` are all the shards of one run."""
    records = sorted(records, key=lambda record: record["shard_index"])
    indexes = [record["shard_index"] for record in records]
    if indexes != list(range(records[0]["shard_count"])):
        raise Error(f"the run has {records[0]['shard_count']} shards, but got shards {indexes}")
    for field in ("workload", "start_unix_time"):
        if any(record[field] != records[0][field] for record in records):
            raise Error(f"the shards are not from one run: their {field} differs")
    return records


def get_summary(result: dict[str, Any]) -> dict[str, Any]:
    """Returns the result without its long parts."""
    omitted_fields = ("workload", "health_timeline", "storage_timeline", "timeline")
    return {name: value for name, value in result.items() if name not in omitted_fields}


def save_result(result: dict[str, Any], output_directory: Path) -> None:
    (output_directory / "result.json").write_text(json.dumps(result, indent=1) + "\n")
    with (output_directory / "timeline.csv").open("w", newline="") as file:
        if rows := result["timeline"]:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(rows)


def _divide(dividend: float | None, divisor: float | None) -> float | None:
    return dividend / divisor if dividend is not None and divisor else None


def _summarize_rates(records: Sequence[dict[str, Any]]) -> dict[str, Any]:
    """Covers the period from the end of the warmup to the end of the traffic."""
    seconds = records[0]["end_time"] - records[0]["start_time"]
    start, end = (add_totals([r[key] for r in records]) for key in ("start_totals", "end_totals"))
    workload, servers = records[0]["workload"], records[0]["servers"]

    def count_increase(operations: Sequence[str], field: str) -> float:
        """Scales each shard's count to `seconds`, since their periods can differ."""
        return float(
            sum(
                (
                    r["end_totals"]["operations"][o][field]
                    - r["start_totals"]["operations"][o][field]
                )
                * seconds
                / (r["end_time"] - r["start_time"])
                for r in records
                for o in operations
            )
        )

    def summarize_clients(group: str) -> dict[str, float | None]:
        counters = {
            name: value - start["clients"][group][name]
            for name, value in end["clients"][group].items()
        }
        operation_count = count_increase(CLIENT_OPERATIONS[group], "request_count")
        return {
            "requests_per_operation": _divide(counters.get("request_count"), operation_count),
            "master_lookup_count": counters.get("master_lookup_count"),
        }

    written_row_count = count_increase(WRITE_OPERATIONS, "row_count")
    returned_row_count = count_increase(["scan"], "row_count")
    scanned_row_count = returned_row_count / workload["analysts"]["selectivity"]
    return {
        "measured_seconds": seconds,
        "throughput": {
            "rows_per_second": count_increase(["write", "small_write"], "row_count") / seconds,
            "rows_per_cpu_second": _divide(written_row_count, servers["cpu_seconds"]),
            "point_reads_per_second": count_increase(["point_read"], "row_count") / seconds,
        },
        "scan": {
            "scans_per_second": count_increase(["scan"], "request_count") / seconds,
            "returned_rows_per_second": returned_row_count / seconds,
            "scanned_rows_per_second": scanned_row_count / seconds,
            "scanned_rows_per_cpu_second": _divide(scanned_row_count, servers["cpu_seconds"]),
        },
        "servers": servers,
        "clients": {group: summarize_clients(group) for group in CLIENT_OPERATIONS}
        | {"cpu_seconds": sum(record["generator_cpu_seconds"] for record in records)},
    }


def _find_stall_start(timeline: Timeline, start_time: float, end_time: float) -> float | None:
    """Returns the start of the stall that includes the period's slowest probe write, if any."""
    maxima = timeline.list_maxima("probe_write", start_time, end_time)
    if not maxima:
        return None
    threshold = STALL_LATENCY_FACTOR * statistics.median_low(latency for _, latency in maxima)
    stall_time, max_latency = max(maxima, key=lambda maximum: maximum[1])
    if max_latency <= threshold:
        return None
    # Earlier writes belong to the stall if they were stalled and still pending at its start.
    for time, latency in reversed(maxima):
        if latency > threshold and time < stall_time <= time + latency:
            stall_time = time
    return stall_time


def _correct_first_event(record: dict[str, Any], timeline: Timeline) -> dict[str, Any]:
    """Moves an observed fault to the time at which the probe shows it."""
    event: dict[str, Any] = record["fault_events"][0]
    if event["action"] != "observe":
        return event
    next_time = min((each["time"] for each in record["fault_events"][1:]), default=math.inf)
    stall_time = _find_stall_start(
        timeline,
        max(
            event["time"] - OBSERVATION_TOLERANCE_SECONDS,
            record["late_seconds"] + record["workload"]["warmup"],
        ),
        min(event["time"] + OBSERVATION_TOLERANCE_SECONDS, (event["time"] + next_time) / 2),
    )
    time = event["time"] if stall_time is None else stall_time
    return event | {"time": time, "scheduled_time": event["time"]}


def _find_slowest_probe(timeline: Timeline, start_time: float, end_time: float) -> float | None:
    """Returns the highest latency, in seconds, of the probe writes that were due in the period."""
    if start_time >= end_time:
        return None
    probes = timeline.merge_period("probe_write", start_time, end_time)
    return _divide(max(probes.histogram, default=None), 1e6)


def _summarize_faults(record: dict[str, Any], timeline: Timeline) -> dict[str, Any] | None:
    events, samples = record["fault_events"], record["health_samples"]
    if not events:
        return None
    events = [_correct_first_event(record, timeline), *events[1:]]
    fault_time = events[0]["time"]
    # Tablets are healthy from the first sample after the last one that says otherwise.
    recovery_time, check_seconds = math.inf, None
    for sample in reversed(samples):
        if sample["unhealthy_tablet_count"] > 0:
            break
        recovery_time, check_seconds = sample["time"], sample["check_seconds"]
    peak_unhealthy_count = max((each["unhealthy_tablet_count"] for each in samples), default=0)
    returns = [
        event["time"]
        for event in events
        if not event["is_start"]
        and event["target"] == events[0]["target"]
        and event["time"] < recovery_time
    ]
    repair_start_time = fault_time + record["workload"]["cluster"]["repair_delay"]
    is_repaired = peak_unhealthy_count > 0 and not returns and recovery_time > repair_start_time
    period_starts = {
        "before": record["late_seconds"] + record["workload"]["warmup"],
        "failover": fault_time - FAULT_MARGIN_SECONDS,
        "degraded": fault_time + SETTLING_SECONDS,
        "repair": max(
            fault_time + SETTLING_SECONDS, repair_start_time if is_repaired else recovery_time
        ),
        "after": max(fault_time + SETTLING_SECONDS, recovery_time),
    }
    periods = itertools.pairwise([*period_starts.values(), math.inf])
    ddl_intervals = itertools.pairwise(record["ddl_end_times"])
    return {
        "longest_ddl_outage_seconds": max(
            (end - start for start, end in ddl_intervals if end > fault_time), default=None
        ),
        "longest_write_outage_seconds": _find_slowest_probe(
            timeline, period_starts["failover"], math.inf
        ),
        "slowest_probe_seconds": {
            name: _find_slowest_probe(timeline, *period)
            for name, period in zip(period_starts, periods, strict=True)
        },
        "recovery_seconds": recovery_time - fault_time,
        "repair_seconds": recovery_time - repair_start_time if is_repaired else None,
        "catch_up_seconds": recovery_time - returns[-1] if returns else None,
        "check_seconds": check_seconds,
        "probed_tablet_count": record["probed_tablet_count"],
        "peak_unhealthy_tablet_count": peak_unhealthy_count,
        "events": events,
    }


def _get_recovery_time(fault: dict[str, Any]) -> float:
    """Returns the time at which the faults have ended and every tablet is healthy."""
    events = fault["events"]
    return float(max(events[0]["time"] + fault["recovery_seconds"], events[-1]["time"]))


def _list_phases(
    workload: dict[str, Any], late_seconds: float, fault: dict[str, Any] | None
) -> dict[str, tuple[float, float]]:
    start_time = late_seconds + workload["warmup"]
    phases = {"all": (start_time, math.inf)}
    if fault:
        fault_time = fault["events"][0]["time"]
        end_time = _get_recovery_time(fault) + workload["timeline_interval"]
        phases["before"] = (start_time, fault_time - FAULT_MARGIN_SECONDS)
        phases["during"] = (fault_time - FAULT_MARGIN_SECONDS, end_time)
        if ends := [event["time"] for event in fault["events"] if not event["is_start"]]:
            phases["settled"] = (fault_time + SETTLING_SECONDS, ends[0])
        if fault["repair_seconds"] is not None:
            phases["repair"] = (fault_time + workload["cluster"]["repair_delay"], end_time)
        if math.isfinite(end_time):
            phases["after"] = (end_time, math.inf)
    return phases


def _list_problems(result: dict[str, Any]) -> list[str]:
    problems = _describe_violations(result["violations"])
    problems += [
        f"{totals['failure_count']} {name} requests failed, such as: {totals['first_errors'][0]}"
        for name, totals in result["operations"].items()
        if totals["failure_count"] and not result["workload"]["allow_failed_requests"]
    ]
    if result["fault"] and math.isinf(result["fault"]["recovery_seconds"]):
        problems.append("some tablets did not recover within recovery_timeout")
    if kill_count := result["servers"].get("oom_kill_count"):
        problems.append(f"{kill_count} tablet servers were killed for exceeding cluster.memory_cap")
    if result["verification"] is None:
        return [*problems, "the rows have not been verified"]
    for name, step in result["verification"].items():
        if step is not None:
            problems += [f"{name}: {each}" for each in _describe_violations(step["violations"])]
            if step["error"]:
                problems.append(f"{name}: {step['error']}")
            if not (health := step["cluster_check"])["healthy"]:
                findings = "; ".join(health.get("problems", []))
                problems.append(f"{name}: the cluster check with checksums failed: {findings}")
    return problems


def _describe_violations(violations: dict[str, Any]) -> list[str]:
    return [
        f"{entry['count']} x {kind}, such as: {entry['examples'][0]}"
        for kind, entry in violations.items()
    ]


def _convert_numbers(value: Any) -> Any:
    """Rounds floats, and writes infinity, which JSON lacks, as "inf"."""
    if isinstance(value, dict):
        return {key: _convert_numbers(each) for key, each in value.items()}
    if isinstance(value, list):
        return [_convert_numbers(each) for each in value]
    if isinstance(value, float):
        return "inf" if math.isinf(value) else round(value, 5)
    return value
