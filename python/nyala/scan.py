"""Snapshot scans, and the tokens that split one among processes."""

import base64
import json
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, Self

import pyarrow as pa
import pyarrow.compute as pc

from nyala import _native
from nyala.arrow_filters import serialize_expression
from nyala.description import import_schema
from nyala.errors import Error, InvalidArgument
from nyala.final_errors import FinalErrorIterator

TOKEN_FORMAT_VERSION = 1
SCAN_REPLICAS = ("leader", "follower", "any")  # In the order of the C++ enum ScanReplicas.


def get_token_partition(token: bytes) -> tuple[bytes, int]:
    """Returns the encoded lower bound of the token's range, and its hash bucket."""
    return _native.get_token_partition(token.partition(b"\n")[2])


def replace_token_bounds(token: bytes, bounds_token: bytes) -> bytes:
    """Returns a token for the scan of `token` and the tablet of `bounds_token`."""
    header, separator, native_token = token.partition(b"\n")
    native_bounds_token = bounds_token.partition(separator)[2]
    return header + separator + _native.replace_token_bounds(native_token, native_bounds_token)


@dataclass(frozen=True)
class LocalSteps:
    """What remains to be done with the batches that the servers return, in this order."""

    filter: pc.Expression | None = None
    columns: list[str] | None = None
    limit: int | None = None


class Scan:
    """The rows of one snapshot. It can be read any number of times, with the same result.

    `timestamp` is that of the snapshot, and `schema` describes the batches.
    """

    def __init__(
        self,
        scanner: _native.Scanner,
        reopen_scanner: Callable[[], _native.Scanner],
        create_tokens: Callable[[], dict[int, bytes]],
        steps: LocalSteps,
        server_names: list[str] | None,
        count_on_servers: Callable[[], int] | None = None,
    ) -> None:
        """`server_names` replace the names of the scanner's columns, which follow renames."""
        self._unread_scanner: _native.Scanner | None = scanner
        self._reopen_scanner = reopen_scanner
        self._create_tokens = create_tokens
        self._steps = steps
        self._count_on_servers = count_on_servers
        self._lock = threading.Lock()
        self._server_schema = _import_renamed_schema(scanner, server_names)
        self.timestamp: int = scanner.timestamp
        self.schema: pa.Schema = self._server_schema
        if steps.columns is not None:
            self.schema = pa.schema(map(self._server_schema.field, steps.columns))
        if steps.filter is not None:
            _apply_filter(self._server_schema.empty_table(), steps.filter)

    @classmethod
    def _open_token(cls, client: _native.Client, token: bytes, timeout: float) -> Self:
        try:
            header_text, _, native_token = bytes(token).partition(b"\n")
            header = json.loads(header_text)
            if header["version"] != TOKEN_FORMAT_VERSION:
                raise ValueError(f"its format is {header['version']}")
            filter_bytes = base64.b64decode(header["filter"])
            steps = LocalSteps(
                pc.Expression._deserialize(pa.py_buffer(filter_bytes)) if filter_bytes else None,
                header["columns"],
            )
        except (ValueError, KeyError, TypeError) as error:
            raise InvalidArgument(f"the scan token is not from Scan.to_tokens(): {error}") from None

        def open_scanner() -> _native.Scanner:
            return client.open_scan_token(native_token, timeout)

        return cls(
            open_scanner(), open_scanner, lambda: {0: native_token}, steps, header.get("names")
        )

    def to_tokens(self) -> list[bytes]:
        """Splits the scan into one token per tablet, for `Client.open_scan_token()`.

        Together the tokens give this scan's rows. An ordered scan is ordered within each token.
        """
        return list(self._create_tokens_by_tablet_id().values())

    def _create_tokens_by_tablet_id(self) -> dict[int, bytes]:
        if self._steps.limit is not None:
            raise InvalidArgument("a scan with a limit cannot be split into tokens")
        expression = self._steps.filter
        try:
            filter_bytes = b"" if expression is None else serialize_expression(expression)
        except NotImplementedError as error:
            raise InvalidArgument(f"a token cannot hold the filter {expression}: {error}") from None
        header = {
            "version": TOKEN_FORMAT_VERSION,
            "filter": base64.b64encode(filter_bytes).decode(),
            "columns": self._steps.columns,
            "names": self._server_schema.names,
        }
        prefix = json.dumps(header).encode() + b"\n"
        return {tablet_id: prefix + token for tablet_id, token in self._create_tokens().items()}

    def to_batches(self) -> Iterator[pa.RecordBatch]:
        """Streams the rows, with bounded memory. After an error, every further read fails."""
        return FinalErrorIterator(self._read_batches())

    def _read_batches(self) -> Iterator[pa.RecordBatch]:
        remaining_count = self._steps.limit
        scanner = self._take_scanner()
        while remaining_count != 0 and (capsule := scanner.read_batch()) is not None:
            server_batch = pa.RecordBatch._import_from_c_capsule(
                self._server_schema.__arrow_c_schema__(), capsule
            )
            for batch in self._filter_and_project(server_batch):
                if remaining_count is not None:
                    batch = batch.slice(0, min(remaining_count, batch.num_rows))
                    remaining_count -= batch.num_rows
                if batch.num_rows:
                    yield batch

    def to_reader(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(self.schema, self.to_batches())

    def to_arrow(self) -> pa.Table:
        """Reads all rows into memory."""
        return pa.Table.from_batches(self.to_batches(), self.schema)

    def count_rows(self) -> int:
        """Fetches no column if the scan has no limit, and the servers evaluate its whole filter."""
        if self._count_on_servers is not None:
            return self._count_on_servers()
        return sum(batch.num_rows for batch in self.to_batches())

    def __arrow_c_schema__(self) -> object:
        return self.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object:
        return self.to_reader().__arrow_c_stream__(requested_schema)

    def _take_scanner(self) -> _native.Scanner:
        with self._lock:
            scanner, self._unread_scanner = self._unread_scanner, None
        if scanner is None:
            scanner = self._reopen_scanner()
            if _import_renamed_schema(scanner, self._server_schema.names) != self._server_schema:
                raise Error("the table's columns have changed since the scan began; scan it again")
        return scanner

    def _filter_and_project(self, batch: pa.RecordBatch) -> list[pa.RecordBatch]:
        batches = [batch]
        if self._steps.filter is not None:
            batches = _apply_filter(pa.Table.from_batches(batches), self._steps.filter).to_batches()
        if self._steps.columns is not None:
            batches = [each.select(self._steps.columns) for each in batches]
        return batches


def check_scan_arguments(filter: pc.Expression | None, limit: int | None) -> None:
    if filter is not None and not isinstance(filter, pc.Expression):
        raise InvalidArgument(
            f"filter must be an expression such as pc.field('a') > 1, not {filter!r}"
        )
    if limit is not None and limit < 0:
        raise InvalidArgument(f"limit must be 0 or more, not {limit}")


def _import_renamed_schema(scanner: _native.Scanner, names: list[str] | None) -> pa.Schema:
    schema = import_schema(scanner.export_schema())
    if names is None or names == schema.names:
        return schema
    return pa.schema(field.with_name(name) for field, name in zip(schema, names, strict=True))


def _apply_filter(table: pa.Table, expression: pc.Expression) -> pa.Table:
    try:
        return table.filter(expression)
    except pa.ArrowException as error:
        raise InvalidArgument(f"the filter {expression} cannot be evaluated: {error}") from None
