"""Every checker passes a valid history, and fails on each doctored copy of it."""

import pytest

from history import checkers
from history.ddl_model import get_definition, get_row
from history.large_text import collapse_value, expand_token, make_token
from history.recording import History
from history.workloads.creation import FINAL_TABLE_NAME
from history.workloads.typed import FINAL_SCAN_NAME


def make_event(event_type, start, end=None, **fields):
    event = {"type": event_type, "process": "client-0", "start": start, "end": end or start + 5}
    return event | {"outcome": "ok"} | fields


def make_write(table, start, operation, end=None, **values):
    fields = {"operation": operation, "rows": [{"key": 1} | values], "rejections": []}
    return make_event("write", start, end, table=table, timestamp=1000 + start, **fields)


def make_get(table, start, state):
    return make_event("get", start, table=table, keys=[1], states=[state])


def make_scan(table, start, timestamp, state, requested_timestamp=None):
    fields = {"key_range": [0, 10], "ordered": True, "rows": [[1, *state]], "timestamp": timestamp}
    return make_event("scan", start, table=table, requested_timestamp=requested_timestamp, **fields)


def make_group_write(start, *steps, rejections=()):
    """Each step is (kind, item, number, expected number or None)."""
    step_fields = [
        {"kind": kind, "item": item, "values": {"number": number}}
        | {"expected": expected and {"number": expected}}
        for kind, item, number, expected in steps
    ]
    return make_event("group_write", start, key=1, steps=step_fields, rejections=rejections)


def list_read_steps(*numbers):
    states = [number and [number, None, 0] for number in numbers]
    return [{"kind": "read", "item": item, "state": state} for item, state in enumerate(states)]


def make_ddl_write(version, range_index, column_version, outcome):
    fields = {"version": version, "range_index": range_index, "column_version": column_version}
    return make_event("ddl_write", 300, table_id="t", outcome=outcome, **fields)


def make_valid_events():
    healthy_report = {"healthy": True, "checksum_mismatch_count": 0}
    scanned_version = {"columns": get_definition("t", 2)["columns"], "rows": [get_row(2, 2)]}
    polars_read = {"table": "other", "reader": "polars", "key_range": [0, 10], "ordered": False}
    polars_read |= {"requested_timestamp": 1160, "timestamp": 1160, "rows": [[2], [1]]}
    return {
        "register_insert": make_write("registers", 10, "insert", number=1, text="a"),
        "register_update": make_write("registers", 20, "update", number=2),
        "register_increment": make_write("registers", 30, "increment", counter=5),
        "register_get": make_get("registers", 40, [2, "a", 5]),
        "abandoned_upsert": make_write("registers", 50, "upsert", text="b")
        | {"outcome": "unknown"},
        "get_before_upsert": make_get("registers", 60, [2, "a", 5]),
        "get_after_upsert": make_get("registers", 70, [2, "b", 5]),
        "register_scan": make_scan("registers", 80, 1080, [2, "b", 5]),
        "repeated_scan": make_scan("registers", 90, 1080, [2, "b", 5], 1080),
        "aggregate": make_scan("registers", 95, 1080, [])
        | {"type": "aggregate", "rows": [[1, 1, 5, 2]]},
        "failed_claim": make_write("registers", 92, "update", number=3)
        | {"expected": {"number": 1}, "rejections": [[0, "CONDITION_FAILED"]]},
        "group_insert": make_group_write(10, ("insert", 0, 1, None), ("insert", 1, 2, None)),
        "concurrent_group_read": make_event("group_read", 12, key=1, steps=list_read_steps(1, 2)),
        "rejected_group": make_group_write(
            20,
            ("update", 0, 3, None),
            ("update", 1, 4, 9),
            rejections=[[0, "NOT_WRITTEN"], [1, "CONDITION_FAILED"]],
        ),
        "group_read": make_event("group_read", 30, key=1, steps=list_read_steps(1, 2)),
        "register_delete": make_write("registers", 100, "delete"),
        "get_after_delete": make_get("registers", 110, None),
        # The first three are pipelined.
        "sequence_insert": make_write("sequences", 10, "insert", 20, number=1),
        "sequence_update": make_write("sequences", 11, "update", 21, number=2),
        "sequence_upsert": make_write("sequences", 12, "upsert", 22, number=3),
        "sequence_increment": make_write("sequences", 30, "increment", 90, counter=5)
        | {"timestamp": 1089},
        "scan_before_increment": make_scan("sequences", 40, 1040, [3, None, 0]),
        "scan_at_update": make_scan("sequences", 50, 1011, [2, None, 0], 1011),
        "scan_after_increment": make_scan("sequences", 60, 1060, [3, None, 5]),
        "later_scan": make_scan("sequences", 70, 1070, [3, None, 5]),
        "sequence_get": make_get("sequences", 100, [3, None, 5]),
        "availability": make_event("availability", 150, reason="without masters", failed_calls=[]),
        "polars_read": make_event("scan", 160, **polars_read),
        "second_polars_read": make_event("scan", 170, **polars_read),
        "minority": make_event("minority", 200, 250, clients=["client-0"]),
        "refused_write": make_write("sequences", 210, "upsert", number=9)
        | {"outcome": "unavailable"},
        "final_scan": make_scan("sequences", 400, 1400, [3, None, 5]),
        "create": make_event("ddl", 10, table_id="t", version=1),
        "catalog_after_create": make_event("catalog", 20, definitions=[get_definition("t", 1)]),
        "alter": make_event("ddl", 30, table_id="t", version=2, outcome="unknown"),
        "catalog_after_alter": make_event("catalog", 40, definitions=[get_definition("t", 2)]),
        "later_catalog": make_event("catalog", 50, definitions=[get_definition("t", 2)]),
        "ddl_scan": make_event("ddl_scan", 60, table_id="t", **scanned_version),
        "repeated_alter": make_event("ddl", 70, table_id="t", version=2, outcome="refused"),
        "dropped_range_write": make_ddl_write(2, 1, None, "NO_RANGE"),
        "renamed_column_write": make_ddl_write(2, 2, 1, "InvalidArgument"),
        "added_range_write": make_ddl_write(2, 3, 2, "ok"),
        "bulk_write": make_event("bulk_write", 10, block=0, version=7),
        "bulk_scan": make_event("bulk_scan", 400, blocks=[[0, 7, 100]], row_count=100),
        "creation": make_event("creation", 10, name="c", creator="client-0"),
        "refused_creation": make_event("creation", 10, name="c", creator="client-0")
        | {"process": "client-1", "outcome": "refused"},
        "name_reuse": make_event(
            "name_reuse",
            10,
            exchanged="table",
            value=1,
            write_outcome="refused",
            scanned_values=None,
        ),
        "recovery": make_event("fault", 100, name="recover_masters", targets=[]),
        "lost_outcome": make_event("lost_outcome", 110, workload="names"),
        "other_lost_outcome": make_event("lost_outcome", 110, workload="layouts"),
        "range_read": make_event("range_read", 10, actual=[[1, 2]], expected=[[1, 2]]),
        "row_count": make_event("row_count", 10, sql_count=2, scanned_count=2, distinct_count=2),
        "final_creation": make_event("creation", 400, name=FINAL_TABLE_NAME, creator="client-0"),
        "typed_write": make_event("typed_write", 10, difference=None),
        "typed_read": make_event("typed_read", 400, call=FINAL_SCAN_NAME, difference=None),
        "health": make_event("health", 390, reason="end", report=healthy_report),
        "final_read": make_event("final_read", 400),
    }


def define_table(version, **changes):
    return {"definitions": [get_definition("t", version) | changes]}


# For each checker: the name of an anomaly, the event that shows it, and the changed fields.
ANOMALIES = {
    checkers.check_linearizability: [
        ("stale_read", "register_get", {"states": [[1, "a", 5]]}),
        ("increment_applied_twice", "register_increment", {"rows": [{"key": 1, "counter": 2.5}]}),
        ("partial_update_clears_a_column", "register_get", {"states": [[2, None, 5]]}),
        ("read_of_a_future_write", "register_get", {"states": [[2, "b", 5]]}),
        ("observed_write_disappears", "register_scan", {"rows": [[1, 2, "a", 5]]}),
        ("lost_row", "register_scan", {"rows": []}),
        ("ignored_condition", "failed_claim", {"rejections": []}),
        ("true_condition_fails", "failed_claim", {"expected": {"number": 2}}),
        ("half_a_group", "concurrent_group_read", {"steps": list_read_steps(1, None)}),
        ("rejected_group_has_an_effect", "group_read", {"steps": list_read_steps(3, 2)}),
        ("group_ignores_its_condition", "rejected_group", {"rejections": []}),
        ("unwritten_row", "register_scan", {"rows": [[1, 2, "b", 5], [2, 2, "b", 5]]}),
        ("deleted_row_returns", "get_after_delete", {"states": [[2, "b", 5]]}),
        ("unavailable_write_applied", "abandoned_upsert", {"outcome": "unavailable"}),
        ("retry_conflicts_with_itself", "register_insert", {"rejections": [[0, "KEY_EXISTS"]]}),
    ],
    checkers.check_exactly_once_in_order: [
        ("increment_applied_twice", "sequence_get", {"states": [[3, None, 10]]}),
        ("lost_increment", "sequence_get", {"states": [[3, None, 0]]}),
        ("pipelined_writes_swapped", "sequence_get", {"states": [[2, None, 5]]}),
        ("update_before_insert", "sequence_update", {"rejections": [[0, "KEY_NOT_FOUND"]]}),
        ("retry_conflicts_with_itself", "sequence_insert", {"rejections": [[0, "KEY_EXISTS"]]}),
    ],
    checkers.check_snapshot_contents: [
        ("omits_the_write_at_its_timestamp", "scan_at_update", {"rows": [[1, 1, None, 0]]}),
        (
            "omits_an_acknowledged_write",
            "final_scan",
            {"timestamp": 1012, "rows": [[1, 3, None, 0]]},
        ),
        ("omits_a_write_of_an_earlier_snapshot", "later_scan", {"rows": [[1, 3, None, 0]]}),
        ("later_write_below_the_snapshot", "sequence_increment", {"timestamp": 1035}),
        ("lost_row", "final_scan", {"rows": []}),
        ("unavailable_write_applied", "final_scan", {"rows": [[1, 9, None, 5]]}),
    ],
    checkers.check_aggregates: [
        ("row_counted_twice", "aggregate", {"rows": [[1, 2, 10, 2]]}),
        ("missing_group", "aggregate", {"rows": []}),
    ],
    checkers.check_row_counts: [
        ("old_version_counted", "row_count", {"sql_count": 3}),
        ("old_version_scanned_and_counted", "row_count", {"distinct_count": 1}),
    ],
    checkers.check_replaced_ranges: [
        ("lost_row", "range_read", {"actual": []}),
        ("row_of_a_dropped_range", "range_read", {"expected": []}),
    ],
    checkers.check_snapshot_repetition: [
        ("changed_value", "repeated_scan", {"rows": [[1, 2, "a", 5]]}),
        ("missing_row", "repeated_scan", {"rows": []}),
        ("duplicate_row", "repeated_scan", {"rows": [[1, 2, "b", 5]] * 2}),
        ("other_timestamp", "repeated_scan", {"timestamp": 1081}),
        ("row_outside_the_filter", "final_scan", {"rows": [[10, 3, None, 5]]}),
        ("polars_order_changes", "second_polars_read", {"rows": [[1], [2]]}),
        ("wrong_order", "final_scan", {"rows": [[2, 3, None, 5], [1, 3, None, 5]]}),
    ],
    checkers.check_minority_refusal: [
        ("accepted_write", "refused_write", {"outcome": "ok"}),
        ("answered_get", "register_get", {"start": 220, "end": 225}),
        ("answered_scan", "register_scan", {"start": 220, "end": 225}),
        ("accepted_ddl", "create", {"start": 220, "end": 225}),
    ],
    checkers.check_availability: [("refused_write", "availability", {"failed_calls": ["write"]})],
    checkers.check_ddl_atomicity: [
        (
            "columns_without_ranges",
            "later_catalog",
            define_table(2, ranges=[[100, 200], [200, 300]]),
        ),
        ("steps_without_the_rename", "later_catalog", define_table(2, name="t.0")),
        ("two_names", "later_catalog", {"definitions": [get_definition("t", v) for v in (1, 2)]}),
        ("observed_alteration_undone", "later_catalog", define_table(1)),
        ("alteration_before_its_call", "catalog_after_create", define_table(2)),
        ("lost_table", "catalog_after_create", {"definitions": []}),
        ("refused_creation_applied", "create", {"outcome": "no_capacity"}),
        ("valid_change_refused", "alter", {"outcome": "refused"}),
        ("scan_mixes_versions", "ddl_scan", {"rows": [get_row(1, 2), get_row(2, 2)]}),
        ("scan_loses_a_kept_range", "ddl_scan", {"rows": []}),
        ("scan_fails_without_a_change", "ddl_scan", {"outcome": "NotFound"}),
        ("write_to_a_dropped_range", "dropped_range_write", {"outcome": "ok"}),
        ("write_to_a_renamed_column", "renamed_column_write", {"outcome": "ok"}),
        ("added_range_is_missing", "added_range_write", {"outcome": "NO_RANGE"}),
        ("lost_outcome_in_a_live_range", "added_range_write", {"outcome": "permanently_unknown"}),
        ("write_to_a_dropped_table", "added_range_write", {"version": 6}),
    ],
    checkers.check_bulk_rows: [
        ("old_version", "bulk_scan", {"blocks": [[0, 6, 1], [0, 7, 99]]}),
        ("damaged_extra_row", "bulk_scan", {"row_count": 101}),
    ],
    checkers.check_lost_outcomes: [
        ("no_recovery", "recovery", {"name": "wipe_master"}),
        ("before_the_recovery", "lost_outcome", {"start": 90}),
        ("long_after_the_recovery", "lost_outcome", {"start": 10**12}),
        ("two_calls_of_one_workload", "other_lost_outcome", {"workload": "names"}),
    ],
    checkers.check_reused_names: [
        ("other_rows", "name_reuse", {"scanned_values": []}),
        ("write_to_renamed_table", "name_reuse", {"write_outcome": "ok"}),
        ("needless_refusal", "name_reuse", {"exchanged": "column"}),
    ],
    checkers.check_concurrent_creation: [
        ("two_successes", "refused_creation", {"outcome": "ok"}),
        ("table_replaced", "refused_creation", {"outcome": "unknown", "creator": "client-1"}),
        ("retry_conflicts_with_itself", "creation", {"outcome": "refused"}),
        ("refused_creation_applied", "creation", {"outcome": "no_capacity"}),
        ("lost_table", "creation", {"creator": None}),
        ("conflict_with_no_table", "refused_creation", {"creator": None}),
        ("healthy_cluster_refuses", "final_creation", {"outcome": "no_capacity", "creator": None}),
    ],
    checkers.check_typed_rows: [
        ("wrong_row_error", "typed_write", {"difference": "expected the row error"}),
        ("wrong_rows", "typed_read", {"difference": "expected 2 rows, got 1"}),
        ("no_final_scan", "typed_read", {"call": "get_many"}),
    ],
    checkers.check_convergence: [
        ("not_repaired", "health", {"report": {"healthy": False, "checksum_mismatch_count": 0}}),
        ("unequal_copies", "health", {"report": {"healthy": True, "checksum_mismatch_count": 1}}),
        ("not_checked_at_the_end", "health", {"reason": "after wipe_tserver"}),
    ],
    checkers.check_errors: [
        ("server_exit", "minority", {"type": "error", "message": "exited with status -6"}),
        ("no_final_read", "final_read", {"type": "clock"}),
    ],
}


def test_valid_history_passes():
    violations = checkers.check_history(History(make_valid_events().values()))
    assert violations == {checker.__name__: [] for checker in ANOMALIES}


@pytest.mark.parametrize(
    ("checker", "event_name", "changes"),
    [
        pytest.param(checker, event_name, changes, id=f"{checker.__name__}-{anomaly_name}")
        for checker, anomalies in ANOMALIES.items()
        for anomaly_name, event_name, changes in anomalies
    ],
)
def test_doctored_history_fails(checker, event_name, changes):
    events = make_valid_events()
    events[event_name] |= changes
    assert list(checker(History(events.values())))


def test_search_timeout_is_a_violation():
    """No subset of these even increments gives an odd sum, and there are 2**60 subsets."""
    events = [make_write("registers", 1, "insert")]
    for index in range(60):
        increment = make_write("registers", 10, "increment", counter=2 * index + 2)
        events.append(increment | {"outcome": "unknown"})
    events.append(make_get("registers", 20, [None, None, 1]))
    [message] = checkers.check_linearizability(History(events), timeout="100ms")
    assert "timed out" in message


@pytest.mark.parametrize(
    ("unix_start", "unix_end", "violation_count"), [(100.5, 101.5, 1), (101.5, 102.5, 0)]
)
def test_declared_minority_interval(unix_start, unix_end, violation_count):
    get = make_get("registers", 8 * 10**9, None)
    history = History([make_event("clock", 7 * 10**9, unix_time=100.0), get])
    history.add_minority_interval(unix_start, unix_end)
    assert len(list(checkers.check_minority_refusal(history))) == violation_count


def test_only_an_intact_large_text_collapses_to_its_token():
    token = make_token("ab", 1000)
    text = expand_token(token)
    assert collapse_value(text) == token
    for damaged_text in (text[:-1], text[:500] + "x" + text[501:], token):
        assert collapse_value(damaged_text) != token
