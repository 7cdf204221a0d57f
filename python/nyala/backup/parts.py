"""Divides the tablets of a backup among processes and threads."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, TypeVar

DEFAULT_JOB_COUNT = 8

Result = TypeVar("Result")


class Shard(NamedTuple):
    """One of `shard_count` processes that share the work."""

    shard_index: int
    shard_count: int


def select_tablets(tablet_ids: Iterable[int], shard: Shard | None) -> list[int]:
    start, step = shard or (0, 1)
    return list(tablet_ids)[start::step]


def map_tablets(
    function: Callable[[int], Result], tablet_ids: list[int], job_count: int
) -> dict[int, Result]:
    """An exception cancels the calls that have not started."""
    with ThreadPoolExecutor(job_count) as executor:
        return dict(zip(tablet_ids, executor.map(function, tablet_ids), strict=True))
