"""Each checker takes a History, and yields one message per violation."""

from history.checkers.aggregates import check_aggregates, check_row_counts
from history.checkers.availability import check_availability
from history.checkers.convergence import check_bulk_rows, check_convergence, check_errors
from history.checkers.creation import check_concurrent_creation
from history.checkers.ddl import check_ddl_atomicity, check_lost_outcomes
from history.checkers.linearizability import check_linearizability
from history.checkers.minority import check_minority_refusal
from history.checkers.names import check_reused_names
from history.checkers.ranges import check_replaced_ranges
from history.checkers.sequences import check_exactly_once_in_order
from history.checkers.snapshots import check_snapshot_contents, check_snapshot_repetition
from history.checkers.typed import check_typed_rows
from history.recording import History

CHECKERS = [
    check_errors,
    check_linearizability,
    check_exactly_once_in_order,
    check_snapshot_contents,
    check_snapshot_repetition,
    check_aggregates,
    check_row_counts,
    check_minority_refusal,
    check_availability,
    check_ddl_atomicity,
    check_lost_outcomes,
    check_concurrent_creation,
    check_reused_names,
    check_replaced_ranges,
    check_bulk_rows,
    check_typed_rows,
    check_convergence,
]


def check_history(history: History) -> dict[str, list[str]]:
    return {checker.__name__: list(checker(history)) for checker in CHECKERS}
