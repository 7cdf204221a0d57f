"""Checks backlog_skip.pml exhaustively with Spin, and shows that each of its rules is needed."""

import pytest

MODEL_NAME = "backlog_skip.pml"


@pytest.mark.parametrize(("entry_count", "term_count"), [(4, 1), (2, 2)])
def test_committed_entries_stay_on_a_majority(search_model, entry_count, term_count):
    assert search_model(MODEL_NAME, {"ENTRY_COUNT": entry_count, "TERM_COUNT": term_count}) is None


@pytest.mark.parametrize(
    ("weakening", "expected_assertion"),
    [
        ("SKIP_TO_LOG_END", "is_on_majority"),
        ("DISCARD_UNCHECKED", "has_intact_majority"),
        ("FIRST_SKIP_UNCHECKED", "has_intact_majority"),
        ("OUTDATED_COUNTS_AS_INTACT", "has_intact_majority"),
    ],
)
def test_weakened_rule_fails(search_model, weakening, expected_assertion):
    macros = {"ENTRY_COUNT": 4, "TERM_COUNT": 1, f"WEAKENED_{weakening}": 1}
    violation = search_model(MODEL_NAME, macros)
    assert violation is not None and expected_assertion in violation
