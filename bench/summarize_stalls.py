"""Prints the stalls of a finished `nyala bench run`, and the slow operations in its server logs."""

import argparse
import json
import re
from collections import Counter
from pathlib import Path
from typing import Any

SLOW_LINE = re.compile(r"T(\S{10})\S* \w+ Slow (.*?): (\d+) ms; (.*)")
# Each of these counts requests that waited, or the work that they waited for.
COUNTER_NAMES = (
    "write_requests_delayed_total",
    "writes_paced_total",
    "applies_deferred_total",
    "elections_started_total",
    "storage_flush_bytes_total",
    "storage_compaction_bytes_total",
    "wal_synced_bytes_total",
)


def print_result(result: dict[str, Any]) -> None:
    fault = result["fault"] or {}
    print("Passed:", result["passed"], "Repair, s:", fault.get("repair_seconds"))
    print("Slowest probe, s:", fault.get("slowest_probe_seconds"))
    for phase in ("before", "repair"):
        if latencies := result["latency"].get(phase):
            operations = ("write", "point_read", "scan")
            print(phase, "p99, ms:", {name: latencies[name]["p99_ms"] for name in operations})
    counters = result["servers"]["counters"]
    print(*(f"{name.removesuffix('_total')}={counters.get(name, 0):.3g}" for name in COUNTER_NAMES))
    samples = result["storage_timeline"] or []
    print("Segments:", *(round(sample["tablet_segments"]) for sample in samples[::3]))


def print_slow_operations(cluster_directory: Path, line_count: int) -> None:
    matches = [
        (path.stem, match)
        for path in cluster_directory.glob("tserver-*.log")
        for match in SLOW_LINE.finditer(path.read_text())
    ]
    print("Slow operations:", dict(Counter(match[2] for _, match in matches)))
    slowest = sorted(matches, key=lambda item: -int(item[1][3]))[:line_count]
    for server_name, match in sorted(slowest, key=lambda item: item[1][1]):
        print(match[1], server_name, match[2], match[3], "ms;", match[4])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--line-count", type=int, default=10, help="of the slowest operations")
    arguments = parser.parse_args()
    print_slow_operations(arguments.output_directory / "cluster", arguments.line_count)
    print_result(json.loads((arguments.output_directory / "result.json").read_text()))


if __name__ == "__main__":
    main()
