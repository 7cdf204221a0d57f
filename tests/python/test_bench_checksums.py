"""The benchmark's final comparison of checksums, on recorded verdicts."""

import itertools
from unittest.mock import Mock

import pytest

from nyala.bench.runner import Runner, RunObserver
from nyala.bench.workload import Workload

WITNESS_PROBLEM = "server 127.0.0.1:10152 is changing its witnesses"


def build_verdict(state, problems, mismatch_count=0):
    return {
        "healthy": not problems,
        "state": state,
        "problems": problems,
        "checksum_mismatch_count": mismatch_count,
    }


HEALTHY = build_verdict("warning", [])
UNHEALTHY_VERDICTS = [
    build_verdict("rebalancing", [WITNESS_PROBLEM]),
    build_verdict("rebalancing", [WITNESS_PROBLEM, "and 1 more of the kind changing_witnesses"]),
    build_verdict("rebalancing", ["1 tablet is being moved"]),
    build_verdict("degraded", ["the replicas of 1 tablets could not be compared"]),
    build_verdict("degraded", ["140 tablets are under-replicated"]),
    build_verdict("unavailable", ["1 tablet is unavailable"]),
]


def compare_checksums(checksum_verdicts, output_directory, **fields):
    """The checks without checksums are all healthy."""
    workload = Workload.model_validate({"tables": {"events": {"kind": "events"}}} | fields)
    verdicts = iter(checksum_verdicts)
    cluster = Mock(check_health=lambda checksum=False: next(verdicts) if checksum else HEALTHY)
    return Runner(workload, cluster, output_directory, RunObserver())._compare_checksums()


@pytest.mark.parametrize("verdict", UNHEALTHY_VERDICTS)
def test_comparison_waits_for_a_healthy_verdict(verdict, tmp_path):
    assert compare_checksums([verdict, HEALTHY], tmp_path) == HEALTHY


@pytest.mark.parametrize("verdict", UNHEALTHY_VERDICTS)
def test_problem_that_outlasts_the_recovery_timeout_is_the_result(verdict, tmp_path):
    assert compare_checksums(itertools.repeat(verdict), tmp_path, recovery_timeout=0.01) == verdict


def test_mismatch_is_final(tmp_path):
    verdict = build_verdict("degraded", ["the replicas of 1 tablets differ"], mismatch_count=1)
    assert compare_checksums([verdict, HEALTHY], tmp_path) == verdict


def test_second_outage_after_a_healthy_verdict_is_final(tmp_path):
    moving, *_, degraded, unavailable = UNHEALTHY_VERDICTS
    assert compare_checksums([moving, degraded, moving, HEALTHY], tmp_path) == HEALTHY
    assert compare_checksums([degraded, moving, unavailable, HEALTHY], tmp_path) == unavailable
