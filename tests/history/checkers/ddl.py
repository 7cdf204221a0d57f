"""Checks that each table of the DDL workload is always exactly one version of ddl_model.py."""

import math
from collections import defaultdict

from history.ddl_model import DROPPED_VERSION, get_definition, get_row
from history.recording import History
from history.workloads.context import RESOLUTION_TIMEOUT_SECONDS


class TableTimeline:
    def __init__(self, table_id: str, calls: list[dict]):
        self.table_id = table_id
        self.calls = calls
        # (time, version): the table had at least that version at that time.
        self.lower_bounds = [
            (call["end"], call["version"]) for call in calls if call["outcome"] != "unknown"
        ]

    def list_possible_versions(self, read: dict) -> range:
        min_version = max((v for time, v in self.lower_bounds if time < read["start"]), default=0)
        started_versions = [call["version"] for call in self.calls if call["start"] < read["end"]]
        return range(min_version, max(started_versions, default=0) + 1)

    def record_version(self, read: dict, version: int) -> None:
        if not any(time <= read["end"] and v >= version for time, v in self.lower_bounds):
            self.lower_bounds.append((read["end"], version))


def check_refusals(timeline: TableTimeline):
    """A valid change is refused only because an earlier attempt at it took effect."""
    unknown_versions = set()
    for call in timeline.calls:
        if call["outcome"] == "unknown":
            unknown_versions.add(call["version"])
        elif call["outcome"] == "refused" and call["version"] not in unknown_versions:
            yield f"a valid DDL call was refused: {call}"


def check_catalog(catalog: dict, timelines: dict[str, TableTimeline]):
    definitions = defaultdict(list)
    for definition in catalog["definitions"]:
        definitions[definition["name"].rpartition(".")[0]].append(definition)
    for table_id in definitions.keys() - timelines.keys():
        yield f"the catalog lists {table_id}, which no client created"
    for table_id, timeline in timelines.items():
        first_call, last_call = timeline.calls[0], timeline.calls[-1]
        is_dropped = last_call["version"] == DROPPED_VERSION and last_call["end"] < catalog["start"]
        if table_id not in definitions and (is_dropped or catalog["end"] < first_call["start"]):
            continue
        versions = timeline.list_possible_versions(catalog)
        actual = definitions.get(table_id, [None])
        matches = [each for each in versions if [get_definition(table_id, each)] == actual]
        if matches:
            timeline.record_version(catalog, matches[0])
        else:
            yield (
                f"the catalog at {catalog['start']} has {actual} for {table_id}, "
                f"expected a version in {list(versions)}"
            )


def check_scan(scan: dict, timeline: TableTimeline):
    """The columns and the ranges must be of the same version."""
    versions = timeline.list_possible_versions(scan)
    if scan["outcome"] != "ok":
        is_excused = len(versions) > 1 or scan["outcome"] == "Unavailable"
        if not is_excused and (versions[0], scan["outcome"]) != (DROPPED_VERSION, "NotFound"):
            yield f"a scan failed although no change was in progress: {scan}"
        return
    for version in versions:
        definition = get_definition(timeline.table_id, version)
        # The row of the newer range is written after the alteration, and before the next one.
        rows = [get_row(version, version), get_row(version + 1, version)]
        has_columns = definition is not None and scan["columns"] == definition["columns"]
        if has_columns and scan["rows"] in (rows[:1], rows):
            return
    yield f"a scan matches none of the versions {list(versions)}: {scan}"


def check_stale_write(write: dict):
    """The write started after the change to `write["version"]` was acknowledged."""
    version = write["version"]
    if version == DROPPED_VERSION:
        expected_outcomes = ["NotFound"]
        if write["column_version"] not in (None, version - 1):
            expected_outcomes.append("InvalidArgument")
    elif write["column_version"] not in (None, version):
        expected_outcomes = ["InvalidArgument", "INVALID_VALUE"]
    elif write["range_index"] < version:
        expected_outcomes = ["NO_RANGE"]
    else:
        expected_outcomes = ["ok"]
    # If a reply is lost and the tablet is then deleted, nothing can tell what the reply was.
    if version == DROPPED_VERSION or write["range_index"] < version:
        expected_outcomes.append("permanently_unknown")
    if write["outcome"] not in expected_outcomes:
        yield f"expected one of {expected_outcomes} for a stale client's write: {write}"


def check_ddl_atomicity(history: History):
    calls = defaultdict(list)
    for call in history.select_events("ddl"):
        if call["outcome"] != "no_capacity":
            calls[call["table_id"]].append(call)
    timelines = {table_id: TableTimeline(table_id, each) for table_id, each in calls.items()}
    for timeline in timelines.values():
        yield from check_refusals(timeline)
    for catalog in history.select_events("catalog"):
        yield from check_catalog(catalog, timelines)
    for scan in history.select_events("ddl_scan"):
        yield from check_scan(scan, timelines[scan["table_id"]])
    for write in history.select_events("ddl_write"):
        yield from check_stale_write(write)


def check_lost_outcomes(history: History):
    """Each recovery of the masters may lose the outcome of one DDL call of each workload."""
    recoveries = history.select_events("fault", name="recover_masters")
    excused_calls = set()
    for event in history.select_events("lost_outcome"):
        recovery_ends = [each["end"] for each in recoveries if each["start"] < event["start"]]
        last_end = max(recovery_ends, default=-math.inf)
        call = (event["process"], event["workload"], last_end)
        if call in excused_calls or event["start"] > last_end + RESOLUTION_TIMEOUT_SECONDS * 10**9:
            yield f"the outcome of a DDL call was lost without a recovery of the masters: {event}"
        excused_calls.add(call)
