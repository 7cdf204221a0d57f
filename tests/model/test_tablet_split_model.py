"""Checks tablet_split.pml exhaustively with Spin, and shows that each of its rules is needed."""

import pytest

MODEL_NAME = "tablet_split.pml"


def test_split_is_safe(search_model):
    assert search_model(MODEL_NAME, {}) is None


@pytest.mark.parametrize(
    ("weakening", "expected_assertion"),
    [
        ("WRITE_DURING_SPLIT", "has_one_owner"),
        ("LEADER_SERVES_BEFORE_APPLYING", "has_one_owner"),
        ("NO_DUPLICATE_CHECK", "is_applied_once"),
        ("REDIRECT_BEFORE_APPLYING", "is_applied_once"),
        ("SCAN_IGNORES_PROPOSALS", "is_scan_repeatable"),
        ("CREATION_BEFORE_FLUSH", "has_all_rows"),
        ("VOTE_BEFORE_SYNC", "keeps_votes"),
        ("TOMBSTONE_IGNORED", "keeps_votes"),
        ("EVICTION_FORGOTTEN", "keeps_votes"),
        ("VOTING_STATE_IGNORED", "keeps_votes"),
        ("RELEASE_AT_PUBLICATION", "can_elect"),
        ("MEMBERSHIP_CHANGE_AFTER_SPLIT", "can_elect"),
    ],
)
def test_weakened_rule_fails(search_model, weakening, expected_assertion):
    violation = search_model(MODEL_NAME, {f"WEAKENED_{weakening}": 1})
    assert violation is not None and expected_assertion in violation
