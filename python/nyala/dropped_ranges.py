"""Handles the failure of a scan whose snapshot has lost a range."""

from collections.abc import Callable
from typing import TypeVar

from nyala.errors import Error

MAX_RETRY_COUNT = 2

Result = TypeVar("Result")


def is_dropped_range_error(error: Error) -> bool:
    """The client has no status code for it. The range may have been dropped with its table."""
    return "a range that the scan at timestamp" in str(error)


def retry_after_dropped_range(
    read_new_snapshot: Callable[[], Result],
    report_retry: Callable[[Error], None] = lambda error: None,
) -> Result:
    for _ in range(MAX_RETRY_COUNT):
        try:
            return read_new_snapshot()
        except Error as error:
            if not is_dropped_range_error(error):
                raise
            report_retry(error)
    return read_new_snapshot()
