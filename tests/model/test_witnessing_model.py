"""Checks witnessing.pml exhaustively with Spin, and shows that each of its rules is needed."""

import pytest

DEFAULT_PARAMETERS = {
    "BOOT_COUNT": 3,
    "VOTER_COUNT": 3,
    "WITNESS_COUNT": 3,
    "OLD_SET": 0b111,
    "NEW_SET": "OLD_SET",
    "PAIR": 0,
    "WITNESS_FAULTS": 0,
    "FAULTY_MACHINE": 0b1,
    "LOSABLE": 0,
    "SEPARATES_FAULTS": 0,  # The victim reaches the remaining witnesses before its rollback.
    "READS": 0,
    "HAS_SILENT_VOTER": 0,
    "WITNESS_SHARES_ROLLBACK": 0,
}


def make_cluster_with_losses(witness_count, losable_mask, separates_faults, pair_mask=0):
    return {
        "BOOT_COUNT": 2,
        "WITNESS_COUNT": witness_count,
        "OLD_SET": 2**witness_count - 1,
        "PAIR": pair_mask,
        "LOSABLE": losable_mask,
        "SEPARATES_FAULTS": int(separates_faults),
    }


TWO_WITNESSES_PER_MACHINE = {
    "BOOT_COUNT": 2,
    "WITNESS_COUNT": 4,
    "OLD_SET": 0b1111,
    "WITNESS_FAULTS": 1,
    "FAULTY_MACHINE": 0b0011,
}
CLUSTERS = {
    "three_machines": {"WITNESS_COUNT": 2, "OLD_SET": 0b11, "WITNESS_FAULTS": 1},
    "two_servers_per_machine": TWO_WITNESSES_PER_MACHINE,
    "both_roles_per_machine": TWO_WITNESSES_PER_MACHINE | {"PAIR": 0b0101},
    "machine_with_both_roles_lost": make_cluster_with_losses(
        4, 0b0011, separates_faults=True, pair_mask=0b0101
    ),
    "four_machines": {"WITNESS_FAULTS": 1},
    "four_voters": {"VOTER_COUNT": 4},
    "five_voters": {"BOOT_COUNT": 2, "VOTER_COUNT": 5, "WITNESS_COUNT": 4, "OLD_SET": 0b1111},
    "both_roles": {"BOOT_COUNT": 2, "WITNESS_COUNT": 5, "OLD_SET": 0b11111, "PAIR": 0b11},
    "changing_witnesses": {"BOOT_COUNT": 2, "OLD_SET": 0b011, "NEW_SET": 0b110},
    "one_of_two_lost": make_cluster_with_losses(2, 0b1, separates_faults=True),
    "one_of_three_lost": make_cluster_with_losses(3, 0b1, separates_faults=False),
    "two_of_three_lost": make_cluster_with_losses(3, 0b11, separates_faults=True),
    "two_of_four_lost": make_cluster_with_losses(4, 0b11, separates_faults=True),
    "one_of_a_pair_lost": make_cluster_with_losses(5, 0b1, separates_faults=False, pair_mask=0b11),
    "one_of_four_lost": make_cluster_with_losses(4, 0b1, separates_faults=False),
    "reads_on_three_machines": {"WITNESS_COUNT": 2, "OLD_SET": 0b11, "READS": 1},
    "reads_on_four_machines": {"BOOT_COUNT": 2, "READS": 1},
    "reads_with_changing_witnesses": {
        "BOOT_COUNT": 2,
        "OLD_SET": 0b011,
        "NEW_SET": 0b110,
        "READS": 1,
    },
    "one_of_five_rolled_back": {
        "BOOT_COUNT": 2,
        "WITNESS_COUNT": 5,
        "OLD_SET": 0b11111,
        "HAS_SILENT_VOTER": 1,
        "WITNESS_SHARES_ROLLBACK": 1,
    },
}
DURABILITY, REPAIR, READ = "is_acknowledged", "is_probed", "is_read_superseded"


def find_violation(search_model, cluster_name, **macros):
    return search_model("witnessing.pml", DEFAULT_PARAMETERS | CLUSTERS[cluster_name] | macros)


@pytest.mark.parametrize("cluster_name", CLUSTERS)
def test_rule_holds(search_model, cluster_name):
    assert find_violation(search_model, cluster_name) is None


@pytest.mark.parametrize(
    ("weakening", "cluster_name", "expected_assertion"),
    [
        ("PLAIN_MAJORITY", "four_machines", DURABILITY),
        ("ANSWER_BEFORE_SYNC", "three_machines", DURABILITY),
        ("EARLIER_BOOT_ACCEPTED", "four_machines", DURABILITY),
        ("REPLACEMENT_ANSWERS", "four_machines", DURABILITY),
        ("POSITION_NOT_RESENT", "four_machines", DURABILITY),
        ("WITNESS_ON_SAME_MACHINE", "four_machines", DURABILITY),
        ("MATCH_INDEX_KEPT", "four_machines", REPAIR),
        ("OLD_SET_NOT_INFORMED", "changing_witnesses", DURABILITY),
        ("PAIR_NOT_REQUIRED", "both_roles", DURABILITY),
        ("LOST_WITNESS_NOT_COUNTED", "one_of_four_lost", DURABILITY),
        ("READ_USES_EARLIER_ANSWERS", "reads_on_four_machines", READ),
    ],
)
def test_weakened_rule_fails(search_model, weakening, cluster_name, expected_assertion):
    violation = find_violation(search_model, cluster_name, **{f"WEAKENED_{weakening}": 1})
    assert violation is not None and expected_assertion in violation


@pytest.mark.parametrize(
    ("cluster_name", "macros"),
    [
        ("one_of_two_lost", {"SEPARATES_FAULTS": 0}),
        ("two_of_four_lost", {"SEPARATES_FAULTS": 0}),
        ("one_of_five_rolled_back", {"HAS_SILENT_VOTER": 0}),
        ("one_of_three_lost", {"WEAKENED_LOST_WITNESS_RETURNS": 1}),
    ],
)
def test_documented_limit_of_lost_witnesses_is_real(search_model, cluster_name, macros):
    assert DURABILITY in find_violation(search_model, cluster_name, **macros)
