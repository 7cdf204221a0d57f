"""Exceptions that the package raises."""

from collections.abc import Callable, Iterable
from enum import Enum
from typing import Any, NamedTuple

from nyala.write_result import WriteResult

DEFAULT_TIMEOUT = 60.0


class Error(Exception):
    """The base class of every Nyala exception."""


class InvalidArgument(Error, ValueError):
    """The call was refused, and had no effect."""


class NotFound(Error):
    """The table does not exist."""


class AlreadyExists(Error):
    """A table, column or range with that name or those bounds exists."""


class PermissionDenied(Error):
    """A certificate or its role was refused, or the server belongs to another cluster."""


class SnapshotExpired(Error):
    """The scan's timestamp is older than the table's history."""


class Unavailable(Error):
    """The timeout passed. If the call was a write, none of its rows is or will be applied."""


class RowErrorCode(Enum):
    KEY_EXISTS = 0
    KEY_NOT_FOUND = 1
    INVALID_VALUE = 2
    NO_RANGE = 3
    # The row may be valid: the write failed after other rows were applied, or another row of its
    # atomic write was rejected.
    NOT_WRITTEN = 4
    CONDITION_FAILED = 5


class RowError(NamedTuple):
    """Why the row at `index` of a write was rejected."""

    index: int  # type: ignore[assignment]  # Hides tuple.index.
    message: str
    code: RowErrorCode


class RowErrors(Error):
    """The rows in `errors` were rejected. All others are applied, and visible at `timestamp`.

    `ignored_rows` is as in `WriteResult`. An atomic write has an error for each of its rows.
    """

    def __init__(
        self,
        table_name: str,
        timestamp: int,
        errors: list[RowError],
        ignored_rows: Iterable[int] = (),
    ) -> None:
        super().__init__(table_name, timestamp, errors)
        self.ignored_rows = list(ignored_rows)
        self.table_name = table_name
        self.timestamp = timestamp
        self.errors = errors

    def __str__(self) -> str:
        errors = sorted(self.errors, key=lambda error: error.code == RowErrorCode.NOT_WRITTEN)
        details = "; ".join(f"row {error.index}: {error.message}" for error in errors[:3])
        suffix = f"; and {len(self.errors) - 3} more" if len(self.errors) > 3 else ""
        return f"table {self.table_name!r} rejected {details}{suffix}"


class OutcomeUnknown(Error):
    """The timeout passed, and rows of the write may or may not be applied.

    If `can_retry` is False, `retry()` cannot find the outcome either: the write has expired, its
    range or table was dropped, or the client is closed.
    """

    def __init__(
        self,
        message: str,
        retry: Callable[[float], WriteResult] | None = None,
        can_retry: bool = False,
    ) -> None:
        super().__init__(message)
        self.can_retry = can_retry
        self._retry = retry

    def retry(self, timeout: float = DEFAULT_TIMEOUT) -> WriteResult:
        """Continues the same write under the same identity, so that it is applied once.

        Returns or raises as the original call does.
        """
        if self._retry is None:
            raise Error("only the process that started a write can retry it")
        return self._retry(timeout)

    def __reduce__(self) -> tuple[Any, ...]:
        return OutcomeUnknown, self.args


ERROR_CLASSES_BY_STATUS_CODE: dict[str, type[Error]] = {
    "INVALID_ARGUMENT": InvalidArgument,
    "NOT_FOUND": NotFound,
    "ALREADY_EXISTS": AlreadyExists,
    "PERMISSION_DENIED": PermissionDenied,
    "UNAUTHENTICATED": PermissionDenied,
    "OUT_OF_RANGE": SnapshotExpired,
    "UNAVAILABLE": Unavailable,
    "DEADLINE_EXCEEDED": Unavailable,
}


def create_error(status_code: str, message: str) -> Error:
    """Returns the exception for an absl::Status. The binding calls it."""
    return ERROR_CLASSES_BY_STATUS_CODE.get(status_code, Error)(message)
