"""Draws a result's timeline: latency, write rate and unhealthy tablets, with the faults marked."""

import math
from collections import Counter
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

from nyala.bench.console import describe_event

LATENCY_LABELS = {
    "probe_write": "write to the victim's tablets",
    "unaffected_write": "write to other tablets",
    "write": "batch write",
    "point_read": "point read",
}


def save_plot(result: dict[str, Any], path: Path) -> None:
    """The suffix of `path` selects the format."""
    figure = Figure(figsize=(9, 6), layout="constrained")
    latency_axes, rate_axes, health_axes = figure.subplots(3, sharex=True, height_ratios=[3, 1, 1])
    figure.suptitle(f"{result['system']}: {result['workload']['description']}", fontsize=10)

    for operation, label in LATENCY_LABELS.items():
        rows = [r for r in result["timeline"] if r["operation"] == operation and r["request_count"]]
        if rows:
            latencies = [float(row["max_ms"]) for row in rows]
            latency_axes.plot([row["time"] for row in rows], latencies, label=label, linewidth=0.9)
    if failure_times := [row["time"] for row in result["timeline"] if row["failure_count"]]:
        latency_axes.plot(
            failure_times,
            [0.98] * len(failure_times),
            "rx",
            label="failed request",
            transform=latency_axes.get_xaxis_transform(),
        )
    interval_ms = result["workload"]["timeline_interval"] * 1000
    latency_axes.set(yscale="log", ylabel=f"highest latency per {interval_ms:g} ms, in ms")
    latency_axes.legend(fontsize=8, loc="upper left")

    row_counts: Counter[int] = Counter()
    for row in result["timeline"]:
        if row["operation"] in ("write", "small_write"):
            row_counts[math.floor(row["time"])] += row["completed_row_count"]
    # The first and last seconds are incomplete.
    seconds = range(min(row_counts, default=0) + 1, max(row_counts, default=0))
    rate_axes.step(seconds, [row_counts[second] for second in seconds], where="post")
    rate_axes.set(ylabel="rows/s", ylim=(0, None))

    samples = result["health_timeline"]
    health_axes.plot([s["time"] for s in samples], [s["unhealthy_tablet_count"] for s in samples])
    health_axes.set(ylabel="unhealthy\ntablets", xlabel="seconds")

    for event in result["fault"]["events"] if result["fault"] else []:
        for axes in figure.axes:
            axes.axvline(event["time"], color="gray", linestyle="--", linewidth=0.8)
        latency_axes.annotate(
            describe_event(event),
            (event["time"], 0.02),
            xycoords=latency_axes.get_xaxis_transform(),
            rotation=90,
            fontsize=8,
            horizontalalignment="right",
        )
    figure.savefig(path, dpi=150)
