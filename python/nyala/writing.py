"""The write operations, their results, and the pipelined writer."""

import contextlib
import math
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from enum import Enum, IntEnum
from functools import partial
from typing import Any, Generic, NamedTuple, Protocol, Self, TypeVar

import pyarrow as pa

from nyala import _native
from nyala._native import Table as NativeTable
from nyala.callbacks import CallbackDispatcher, PendingCallback, run_callback
from nyala.data_frames import (
    convert_data_frame,
    convert_polars_data,
    is_data_frame,
    is_object_series,
    is_polars_data,
)
from nyala.errors import (
    DEFAULT_TIMEOUT,
    Error,
    InvalidArgument,
    OutcomeUnknown,
    RowError,
    RowErrorCode,
    RowErrors,
)
from nyala.scan import Scan
from nyala.write_result import WriteResult


class ArrowStreamExportable(Protocol):
    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


class ArrowArrayExportable(Protocol):
    def __arrow_c_array__(self, requested_schema: Any = None) -> tuple[object, object]: ...


Rows = Iterable[Mapping[str, Any]] | ArrowStreamExportable | ArrowArrayExportable


class Unconditional(Enum):
    """The default of `expected`. It is not None, which `Table.get` returns for a missing row."""

    UNCONDITIONAL = "unconditional"


UNCONDITIONAL = Unconditional.UNCONDITIONAL
# The values for all rows, or one row for each. None expects that the row does not exist.
Expected = Mapping[str, Any] | None | Iterable[Mapping[str, Any] | None] | Rows | Unconditional
LoadedRows = list[dict[str, Any]] | _native.Rows
LoadedExpected = Sequence[dict[str, Any] | None] | _native.Rows
NativeOperation = tuple[int, _native.Rows, _native.Rows | None]
Result = TypeVar("Result")


class Operation(IntEnum):
    """nyala::schema::Operation."""

    INSERT = 1
    UPSERT = 2
    UPDATE = 3
    DELETE = 4
    INCREMENT = 5


AtomicOperation = tuple[Operation | str, Rows] | tuple[Operation | str, Rows, Expected]


class LoadedOperation(NamedTuple):
    operation: Operation
    rows: LoadedRows
    expected: LoadedExpected | None


class WriteOutcome(IntEnum):
    """nyala::WriteOutcome."""

    APPLIED = 0
    ROW_ERRORS = 1
    NOT_APPLIED = 2
    UNKNOWN = 3


class WritableTable(Protocol):
    """The part of `Table` that its futures and writers use."""

    _native: NativeTable

    @property
    def name(self) -> str: ...

    def _convert_operations(
        self, operations: list[LoadedOperation], timeout: float
    ) -> tuple[list[NativeOperation], float]: ...


class WriteOperations(ABC, Generic[Result]):
    """The operations that `Table` and `Writer` share.

    `rows` is a list of dicts, or anything with the Arrow C stream or array interface. Each row is
    atomic; a batch is not. A write fails with `RowErrors` if some rows were rejected, with
    `OutcomeUnknown` if `timeout` seconds passed and rows may be applied, and otherwise with an
    `Error` that means that no row is applied.

    With `expected`, a row is applied only if the stored row has those values, and is otherwise
    rejected with CONDITION_FAILED. It is one dict for all rows, or has one row for each. A row that
    does not exist is None in every column, and None instead of a dict expects that.
    """

    def insert(self, rows: Rows, timeout: float = DEFAULT_TIMEOUT) -> Result:
        """Adds rows. A row whose key exists is rejected."""
        return self.write(Operation.INSERT, rows, timeout)

    def upsert(
        self, rows: Rows, timeout: float = DEFAULT_TIMEOUT, *, expected: Expected = UNCONDITIONAL
    ) -> Result:
        """Adds or updates rows. Columns left out keep their values, or get their defaults."""
        return self.write(Operation.UPSERT, rows, timeout, expected=expected)

    def update(
        self, rows: Rows, timeout: float = DEFAULT_TIMEOUT, *, expected: Expected = UNCONDITIONAL
    ) -> Result:
        """Sets the given columns. A row whose key does not exist is rejected."""
        return self.write(Operation.UPDATE, rows, timeout, expected=expected)

    def delete(
        self, rows: Rows, timeout: float = DEFAULT_TIMEOUT, *, expected: Expected = UNCONDITIONAL
    ) -> Result:
        """Deletes rows by key. A row whose key does not exist is rejected."""
        return self.write(Operation.DELETE, rows, timeout, expected=expected)

    def increment(
        self, rows: Rows, timeout: float = DEFAULT_TIMEOUT, *, expected: Expected = UNCONDITIONAL
    ) -> Result:
        """Adds the given values to integer columns of existing rows, exactly once."""
        return self.write(Operation.INCREMENT, rows, timeout, expected=expected)

    def write(
        self,
        operation: Operation,
        rows: Rows,
        timeout: float = DEFAULT_TIMEOUT,
        *,
        expected: Expected = UNCONDITIONAL,
    ) -> Result:
        """Applies `operation` to each row."""
        return self._write([_load_operation(operation, rows, expected)], False, timeout)

    def write_atomically(
        self, operations: Iterable[AtomicOperation], timeout: float = DEFAULT_TIMEOUT
    ) -> Result:
        """Applies all `operations`, in order and at one timestamp, or none.

        Each is like ("insert", rows), or with expected values ("update", rows, expected). All rows
        must be equal in the table's `atomic_key_columns`. Row indexes count across the operations.
        If one row is rejected, `RowErrors` has the code NOT_WRITTEN for the others.
        """
        if not isinstance(operations, Iterable):
            raise InvalidArgument(f"operations must be a list, not {type(operations).__name__}")
        loaded_operations = [_load_atomic_operation(*each) for each in enumerate(operations)]
        return self._write(loaded_operations, True, timeout)

    @abstractmethod
    def _write(self, operations: list[LoadedOperation], is_atomic: bool, timeout: float) -> Result:
        """Unless `is_atomic`, there is one operation."""


class WriteFuture:
    """A write in progress. Thread-safe."""

    def __init__(
        self,
        table: WritableTable,
        pending_write: _native.PendingWrite,
        dispatcher: CallbackDispatcher | None = None,
    ) -> None:
        self._table = table
        self._pending_write = pending_write
        self._dispatcher = dispatcher or CallbackDispatcher()
        self._was_reported = False

    def add_done_callback(self, callback: Callable[["WriteFuture"], object]) -> None:
        """Calls `callback(self)` once, when the write has succeeded or failed.

        If it already has, the calling thread runs `callback`. Otherwise the writer's callback
        thread does, which runs one callback at a time. An exception from `callback` is logged.
        """
        function = partial(callback, self)
        if self.done():
            run_callback(function)
        else:
            self._dispatcher.add_callback(PendingCallback(self._pending_write.wait, function))

    def done(self) -> bool:
        """Returns whether `result()` would return or raise at once."""
        return self._pending_write.wait(0)

    def result(self, timeout: float | None = None) -> WriteResult:
        """Waits, and then returns or raises as the same method of `Table` does.

        Raises TimeoutError if the write is still in progress after `timeout` seconds.
        """
        if error := self.exception(timeout):
            raise error
        _, timestamp, *_, ignored_rows = self._pending_write.get_result()
        return WriteResult(timestamp, ignored_rows)

    def exception(self, timeout: float | None = None) -> Error | None:
        """Waits, and returns the error that `result()` would raise, or None."""
        if not self._pending_write.wait(math.inf if timeout is None else timeout):
            raise TimeoutError(f"the write to table {self._table.name!r} is still in progress")
        self._was_reported = True
        outcome, timestamp, row_errors, error, can_retry, ignored_rows = (
            self._pending_write.get_result()
        )
        if outcome == WriteOutcome.ROW_ERRORS:
            errors = [RowError(index, text, RowErrorCode(code)) for index, text, code in row_errors]
            return RowErrors(self._table.name, timestamp, errors, ignored_rows)
        if outcome == WriteOutcome.UNKNOWN:
            return OutcomeUnknown(str(error), self._retry_write, can_retry)
        return error

    def _retry_write(self, timeout: float) -> WriteResult:
        pending_write = self._table._native.retry_write(self._pending_write, timeout)
        return WriteFuture(self._table, pending_write).result()

    def _has_failed(self) -> bool:
        return self._pending_write.get_result()[0] != WriteOutcome.APPLIED


class Writer(WriteOperations[WriteFuture]):
    """Pipelines writes, and keeps their order per key. Thread-safe.

    A call blocks only while too many bytes are in flight. The Arrow buffers of a write must not
    change until it has a result. Leaving a `with` block calls `flush()`.
    """

    def __init__(self, table: WritableTable, max_pending_bytes: int) -> None:
        self._table = table
        self._native = table._native.create_writer(max_pending_bytes)
        self._dispatcher = CallbackDispatcher()
        # No lock guards these, because a signal handler may call the writer between any two steps.
        self._pending_futures: deque[WriteFuture] = deque()
        self._failed_futures: deque[WriteFuture] = deque()
        self._last_future: WriteFuture | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, exception: BaseException | None, _traceback: object) -> None:
        if isinstance(exception, KeyboardInterrupt):
            return
        self._wait_for_writes()
        last_future = None
        while last_future is not self._last_future:  # Callbacks may have started more writes.
            last_future = self._last_future
            self._wait_for_writes()
        is_normal_exit = isinstance(exception, SystemExit) and not exception.code
        if exception is None or is_normal_exit or isinstance(exception, GeneratorExit):
            self._raise_unreported_error()

    def _write(
        self, operations: list[LoadedOperation], is_atomic: bool, timeout: float
    ) -> WriteFuture:
        native_operations, timeout = self._table._convert_operations(operations, timeout)
        pending_write = self._native.write(native_operations, is_atomic, timeout)
        future = WriteFuture(self._table, pending_write, self._dispatcher)
        self._pending_futures.append(future)
        self._last_future = future
        self._collect_finished_futures()
        return future

    def flush(self) -> None:
        """Waits for all earlier writes and their callbacks.

        Raises the first error that no future has reported.
        """
        self._wait_for_writes()
        self._raise_unreported_error()

    def _raise_unreported_error(self) -> None:
        for future in list(self._failed_futures):
            if not future._was_reported:
                future.result()

    def _wait_for_writes(self) -> None:
        for future in list(self._pending_futures):
            future._pending_write.wait(math.inf)
        self._collect_finished_futures()
        self._dispatcher.wait_for_ready_callbacks()

    def _collect_finished_futures(self) -> None:
        while (future := _get_first(self._failed_futures)) and future._was_reported:
            _remove_if_present(self._failed_futures, future)
        while (future := _get_first(self._pending_futures)) and future.done():
            if not future._was_reported and future._has_failed():
                self._failed_futures.append(future)
            _remove_if_present(self._pending_futures, future)


def _get_first(futures: deque[WriteFuture]) -> WriteFuture | None:
    try:
        return futures[0]
    except IndexError:
        return None


def _remove_if_present(futures: deque[WriteFuture], future: WriteFuture) -> None:
    with contextlib.suppress(ValueError):
        futures.remove(future)


def is_arrow_data(rows: object) -> bool:
    return hasattr(rows, "__arrow_c_stream__") or hasattr(rows, "__arrow_c_array__")


def read_rows(rows: Any) -> Any:
    """Returns a list of dicts, or an object with an Arrow interface."""
    if type(rows) is list:
        return _list_dict_rows(rows)
    if is_data_frame(rows):
        return convert_data_frame(rows)
    if is_object_series(rows):  # Its Arrow stream coerces the values of each key to one type.
        return _list_dict_rows(rows)
    if is_arrow_data(rows) and is_polars_data(rows):
        return convert_polars_data(rows)
    # Through the C stream interface, an exception would lose its class.
    if isinstance(rows, Scan):
        return rows.to_arrow()
    if isinstance(rows, pa.RecordBatchReader):
        try:
            return rows.read_all()
        except Error:
            raise
        except Exception as error:
            raise InvalidArgument(f"the Arrow stream failed: {error}") from error
    return rows if is_arrow_data(rows) else _list_dict_rows(rows)


def load_rows(rows: Rows) -> LoadedRows:
    """Consumes any iterator or stream, so that the result can be written more than once."""
    data = read_rows(rows)
    return data if isinstance(data, list) else _native.Rows.import_arrow(data)


def _load_operation(operation: Operation, rows: Rows, expected: Expected) -> LoadedOperation:
    loaded_rows = load_rows(rows)
    if expected is UNCONDITIONAL:
        return LoadedOperation(operation, loaded_rows, None)
    if expected is None:
        return LoadedOperation(operation, loaded_rows, [None])
    if isinstance(expected, Mapping):
        return LoadedOperation(operation, loaded_rows, [dict(expected)])
    loaded_expected = _load_expected_rows(expected)
    if len(loaded_expected) != len(loaded_rows):
        raise InvalidArgument(
            f"the write has {len(loaded_rows)} rows, but expected has {len(loaded_expected)}; "
            "pass one dict for all rows, or one row for each"
        )
    return LoadedOperation(operation, loaded_rows, loaded_expected)


def _load_expected_rows(expected: Any) -> LoadedExpected:
    if is_data_frame(expected) or is_arrow_data(expected):
        return load_rows(expected)
    if isinstance(expected, str | bytes) or not isinstance(expected, Iterable):
        raise InvalidArgument(
            f"expected must be a dict, a list of dicts or Arrow data, not {type(expected).__name__}"
        )
    rows = list(expected)
    if set(map(type, rows)) <= {dict, type(None)}:
        return rows
    for index, row in enumerate(rows):
        if row is not None and not isinstance(row, Mapping):
            raise InvalidArgument(
                f"expected[{index}] must be a dict or None, not {type(row).__name__}"
            )
    return [None if row is None else dict(row) for row in rows]


def _load_atomic_operation(index: int, item: Any) -> LoadedOperation:
    if not isinstance(item, tuple | list) or len(item) not in (2, 3):
        raise InvalidArgument(
            f"operations[{index}] must be (operation, rows) or (operation, rows, expected)"
        )
    name = item[0].name if isinstance(item[0], Operation) else str(item[0]).upper()
    if name not in Operation.__members__:
        raise InvalidArgument(
            f"operations[{index}] starts with {item[0]!r}, which is not one of "
            + ", ".join(Operation.__members__).lower()
        )
    return _load_operation(Operation[name], item[1], item[2] if len(item) == 3 else UNCONDITIONAL)


def _list_dict_rows(rows: Any) -> list[dict[str, Any]]:
    if isinstance(rows, Mapping | str | bytes) or not isinstance(rows, Iterable):
        raise InvalidArgument(
            f"rows must be a list of dicts or Arrow data, not {type(rows).__name__}"
        )
    dict_rows = list(rows)
    if set(map(type, dict_rows)) <= {dict}:
        return dict_rows
    for index, row in enumerate(dict_rows):
        if not isinstance(row, Mapping):
            raise InvalidArgument(f"row {index} must be a dict, not {type(row).__name__}")
    return [dict(row) for row in dict_rows]
