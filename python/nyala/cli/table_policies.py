"""The options of `nyala table create` and `alter` that the cluster applies over time."""

import dataclasses
import math
import re
from collections.abc import Callable
from datetime import timedelta
from typing import Any

import click

from nyala.description import RollingRanges

NEVER = "never"
UNITS = {"w": "weeks", "d": "days", "h": "hours", "m": "minutes", "s": "seconds"}
UNITS_HINT = "the units are s, min, h, d and w, so write 90d for three months"


def parse_duration(text: str, option: str) -> timedelta:
    match = re.fullmatch(r"(\d{1,8}(?:\.\d+)?) ?([a-z]+)", text.strip().lower())
    unit = UNITS.get(match[2][0], "") if match else ""
    if not match or not unit.startswith(match[2]):
        raise click.BadParameter(
            f"{text!r} is not a duration such as 12h or 30d; {UNITS_HINT}", param_hint=option
        )
    if match[2] == "m":
        raise click.BadParameter(
            f"{text!r} may mean minutes or months; {UNITS_HINT}", param_hint=option
        )
    if re.fullmatch(r"[1-9]\d{0,2}\.\d{3}", match[1]):
        raise click.BadParameter(
            f"the point in {text!r} may separate thousands; omit it, or use a smaller unit",
            param_hint=option,
        )
    return timedelta(**{unit: float(match[1])})


def format_duration(duration: timedelta) -> str:
    for suffix in ("d", "h", "min", "s"):
        count, remainder = divmod(duration, timedelta(**{UNITS[suffix[0]]: 1}))
        if not remainder:
            return f"{count}{suffix}"
    return f"{duration.total_seconds()}s"


def _parse_hours(
    context: click.Context, parameter: click.Parameter, hours: float | None
) -> timedelta | None:
    if hours is not None and math.isnan(hours):
        raise click.BadParameter("nan is not a number of hours")
    return None if hours is None else timedelta(hours=hours)


history_option = click.option(
    "--history-hours",
    "history_retention",
    type=click.FloatRange(0, 1e6, min_open=True),
    callback=_parse_hours,
    help="How long old snapshots can be scanned; 24 at first.",
)

auto_split_option = click.option(
    "--auto-split/--no-auto-split",
    default=None,
    help="Whether large and busy tablets are split; they are in a new table.",
)


def rolling_options(command: Callable[..., None]) -> Callable[..., None]:
    options = [
        click.option(
            "--roll-interval", metavar="DURATION", help="Keep adding ranges this long, such as 1d."
        ),
        click.option(
            "--roll-retention",
            metavar="DURATION",
            help=f"Drop each range this long after its upper bound, such as 30d, or `{NEVER}`. "
            "The units are s, min, h, d and w.",
        ),
        click.option(
            "--roll-ahead", type=click.IntRange(1), help="The number of future ranges; 3 at first."
        ),
    ]
    for option in reversed(options):
        command = option(command)
    return command


def parse_rolling_ranges(
    current: RollingRanges | None, interval: str | None, retention: str | None, ahead: int | None
) -> RollingRanges | None:
    """Returns `current` with the given options applied, or None if none is given."""
    changes: dict[str, Any] = {}
    if interval is not None:
        changes["interval"] = parse_duration(interval, "--roll-interval")
    if retention is not None:
        is_kept = retention.lower() == NEVER
        changes["retention"] = None if is_kept else parse_duration(retention, "--roll-retention")
    if ahead is not None:
        changes["ahead_count"] = ahead
    if not changes:
        return None
    if current is None and interval is None:
        raise click.UsageError("--roll-retention and --roll-ahead need --roll-interval.")
    return dataclasses.replace(current, **changes) if current else RollingRanges(**changes)


def describe_rolling_ranges(policy: RollingRanges) -> str:
    expiry = f"after {format_duration(policy.retention)}" if policy.retention else NEVER
    return f"every {format_duration(policy.interval)}, {policy.ahead_count} ahead, dropped {expiry}"
