"""A short history with every kind of fault keeps every promise."""

import os
import subprocess
import sys
import warnings
from pathlib import Path

import pytest

from history.checkers import check_history
from history.checkers.statistics import compute_statistics
from history.faults.injector import FAULT_NAMES, NAMESPACE_FAULT_NAMES
from history.recording import load_history

TESTS_DIRECTORY = Path(__file__).parent.parent


# The faults run one after another, which takes 8 to 9 minutes beside a build.
@pytest.mark.timeout(1200)
def test_history_under_faults(tmp_path):
    output_directory = tmp_path / "history"
    client_count = 2 if len(os.sched_getaffinity(0)) < 4 else 4
    command = [sys.executable, "-m", "history", "record", output_directory, "--seconds", "40"]
    command += ["--clients", str(client_count), "--max-fault-seconds", "2"]
    result = subprocess.run(command, cwd=TESTS_DIRECTORY, stderr=subprocess.PIPE, text=True)
    assert result.returncode == 0, result.stderr

    history = load_history(output_directory)
    violations = {name: each[:5] for name, each in check_history(history).items() if each}
    assert not violations, f"the history and the server logs are in {output_directory}"

    expected_fault_names = set(FAULT_NAMES)
    if "No network faults" in result.stderr:
        warnings.warn(result.stderr, stacklevel=1)
        expected_fault_names -= set(NAMESPACE_FAULT_NAMES)
    statistics = compute_statistics(history)
    assert statistics["faults"].keys() == expected_fault_names
    call_counts = statistics["calls"]
    for name in ("write_ok", "get_ok", "scan_at_timestamp", "write_retried", "bulk_write_ok"):
        assert call_counts[name] >= 20, call_counts
    for name in ("typed_write_ok", "typed_read_ok", "creation_ok", "creation_refused"):
        assert call_counts[name] >= 2, call_counts
    for name in ("condition_applied", "condition_rejected", "group_applied", "group_rejected"):
        assert call_counts[name] >= 5, call_counts
    assert call_counts["split_ok"] >= 5, call_counts
    assert call_counts["aggregate"] >= 2, call_counts
    for name in ("row_count", "get_by_sql", "range_read_scan", "range_read_rolling"):
        assert call_counts[name] >= 1, call_counts
    for reader in ("sql", "duckdb", "polars", "export", "import"):
        assert call_counts[f"scan_by_{reader}"] >= 1, call_counts
    for name in ("ddl_ok", "ddl_scan_ok", "ddl_write_NO_RANGE", "catalog", "minority_call"):
        assert call_counts[name] >= 1, call_counts
