"""Follows the changes of one table. See docs/change-streams.md."""

import dataclasses
import operator
import threading
from typing import Any, NamedTuple, Self

import pyarrow as pa

from nyala import _native
from nyala.description import TableDescription, decode_bound, import_schema
from nyala.errors import Error, InvalidArgument

MAX_TIMESTAMP = 2**63 - 1
MAX_CONSUMER_COUNT = 65_536


class DroppedRange(NamedTuple):
    """All rows of the range were deleted at `timestamp`. The bounds are as in `Table.alter`."""

    lower: Any
    upper: Any
    timestamp: int


@dataclasses.dataclass(frozen=True, eq=False)
class ChangeBatch:
    """A step of a change stream. Its parts take effect in the order of the fields.

    `rows` has the columns of `description`, then `_timestamp` and `_is_deleted`, and may be empty.
    Every change up to `resolved_timestamp` is in this batch or an earlier one.
    """

    description: TableDescription = dataclasses.field(repr=False)
    dropped_ranges: list[DroppedRange]
    rows: pa.RecordBatch
    resolved_timestamp: int
    _cursor: _native.ChangeCursor = dataclasses.field(repr=False)

    @property
    def cursor(self) -> bytes:
        """With it, `Table.stream_changes` continues after this batch, in any process."""
        return self._cursor.encode()


class _Position(NamedTuple):
    batch_count: int
    cursor: _native.ChangeCursor


class ChangeStream:
    """An endless iterator of `ChangeBatch`, from `Table.stream_changes`.

    If the stream does not advance within its timeout, it raises `Unavailable`, and can be read
    again. Other errors are final.
    """

    def __init__(
        self,
        table: _native.Table,
        start_timestamp: int | None,
        cursor: bytes | None,
        consumer_index: int,
        consumer_count: int,
        resolved_interval: float | None,
        timeout: float,
    ) -> None:
        if cursor is not None and not (isinstance(cursor, bytes | memoryview) and cursor):
            raise InvalidArgument(f"cursor is the bytes of a ChangeBatch.cursor, not {cursor!r}")
        if start_timestamp is not None:
            start_timestamp = _check_integer("start_timestamp", start_timestamp, 0, MAX_TIMESTAMP)
        reader = _native.ChangeReader.open(
            table,
            start_timestamp,
            bytes(cursor or b""),
            _check_integer("consumer_index", consumer_index, 0, MAX_CONSUMER_COUNT - 1),
            _check_integer("consumer_count", consumer_count, 1, MAX_CONSUMER_COUNT),
            resolved_interval,
            timeout,
        )
        self._reader: _native.ChangeReader | None = reader
        self._timeout = timeout
        self._lock = threading.Lock()
        self._position = _Position(0, reader.get_start_cursor())
        self._table_version: tuple[int, TableDescription, pa.Schema] | None = None

    @property
    def resolved_timestamp(self) -> int:
        """That of the last batch, and before the first the start timestamp."""
        return self._position.cursor.resolved_timestamp

    @property
    def cursor(self) -> bytes:
        """That of the last batch, and before the first that of the start."""
        return self._position.cursor.encode()

    def read_batch(self, timeout: float | None = None) -> ChangeBatch:
        """Waits for rows, a new version of the table, or a higher resolved timestamp.

        If a signal handler raises during the call, the stream stays before the batch.
        """
        next_position = None
        try:
            with self._lock:
                if (reader := self._reader) is None:
                    raise Error("the change stream is closed")
                position = self._position
                timeout = self._timeout if timeout is None else timeout
                batch = self._convert_batch(reader.read_batch(position.batch_count, timeout))
                self._position = next_position = _Position(position.batch_count + 1, batch._cursor)
        except BaseException:
            if next_position is not None:
                self._position = position
            raise
        return batch

    def close(self) -> None:
        """Stops the stream, after any read in progress. An iteration then ends."""
        self._reader = None

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> ChangeBatch:
        if self._reader is None:
            raise StopIteration
        return self.read_batch()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _convert_batch(self, native: _native.ChangeBatch) -> ChangeBatch:
        if self._table_version is None or self._table_version[0] != native.table_version:
            self._table_version = (
                native.table_version,
                TableDescription.from_native(native.describe_table()),
                import_schema(native.export_schema()),
            )
        _, description, schema = self._table_version
        codecs = [description.codecs[name] for name in description.range_columns]
        dropped_ranges = [
            DroppedRange(decode_bound(lower, codecs), decode_bound(upper, codecs), timestamp)
            for lower, upper, timestamp in native.list_dropped_ranges()
        ]
        rows = pa.RecordBatch._import_from_c_capsule(
            schema.__arrow_c_schema__(), native.export_rows()
        )
        cursor = native.get_cursor()
        return ChangeBatch(description, dropped_ranges, rows, cursor.resolved_timestamp, cursor)


def _check_integer(name: str, value: int, minimum: int, maximum: int) -> int:
    if not minimum <= (number := operator.index(value)) <= maximum:
        raise InvalidArgument(f"{name} must be between {minimum} and {maximum}, not {value}")
    return number
