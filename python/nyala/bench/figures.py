"""The few figures of a result by which runs are compared."""

from typing import Any

MAIN_OPERATIONS = ["write", "point_read", "scan"]


def list_figures(result: dict[str, Any]) -> dict[str, float]:
    """Maps labels to values, and omits what the run did not measure."""
    figures = {}
    if fault := result["fault"]:
        figures["Longest write outage, s"] = fault["longest_write_outage_seconds"]
        for period, seconds in fault["slowest_probe_seconds"].items():
            figures[f"  slowest probe ({period}), s"] = seconds
        figures["Repair, s"] = fault["repair_seconds"]
        figures["Catch-up, s"] = fault["catch_up_seconds"]
    for phase in ("before", "repair") if fault else ("all",):
        for operation in MAIN_OPERATIONS:
            latency = result["latency"].get(phase, {}).get(operation, {})
            for quantile in ("p50", "p99"):
                figures[f"{operation} {quantile} ({phase}), ms"] = latency.get(f"{quantile}_ms")
    figures["Rows/s"] = result["throughput"]["rows_per_second"]
    if rows_per_cpu_second := result["throughput"]["rows_per_cpu_second"]:
        figures["Server CPU, us/row"] = 1e6 / rows_per_cpu_second
    figures["Generator CPU, cores"] = result["clients"]["cpu_seconds"] / result["measured_seconds"]
    figures["Elections"] = result["servers"]["election_count"]
    if samples := result["storage_timeline"]:
        figures["Peak disk usage, GB"] = max(each["disk_stored_bytes"] for each in samples) / 1e9
    return {name: float(value) for name, value in figures.items() if value is not None}


def format_figure(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"
