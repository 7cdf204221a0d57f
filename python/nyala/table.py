"""Reads, writes and alters one table."""

import contextlib
import dataclasses
import operator
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import timedelta
from typing import TYPE_CHECKING, Any, TypeVar, cast

import pyarrow as pa
import pyarrow.compute as pc

from nyala import _native
from nyala.arrow_filters import FilterPlan, plan_filter
from nyala.change_stream import ChangeStream
from nyala.conditions import is_column_predicate, select_conditions_within_limits
from nyala.data_frames import list_arrow_rows
from nyala.description import (
    Range,
    RollingRanges,
    TableDescription,
    encode_columns,
    encode_range,
    encode_rolling_ranges,
    import_schema,
    list_names,
)
from nyala.errors import DEFAULT_TIMEOUT, InvalidArgument, Unavailable
from nyala.expressions import Aggregate, AggregateFunction, Expression, Query
from nyala.query_arguments import Aggregates, GroupBy, OrderBy, create_query
from nyala.scan import SCAN_REPLICAS, LocalSteps, Scan, check_scan_arguments
from nyala.write_result import WriteResult
from nyala.writing import (
    LoadedExpected,
    LoadedOperation,
    NativeOperation,
    Rows,
    WriteFuture,
    WriteOperations,
    Writer,
    is_arrow_data,
    read_rows,
)

if TYPE_CHECKING:
    import polars

    from nyala.dataset import Dataset

PURGE_TIMEOUT = 3600.0
# A write with invalid values waits for a newer schema for at most this long.
SCHEMA_REFRESH_TIMEOUT = 2.0
MAX_CACHED_READER_COUNT = 64

Result = TypeVar("Result")


@dataclasses.dataclass
class RemainingTimeout:
    """A call's timeout, less the time for which the call has waited for a newer schema."""

    seconds: float


class TableVersion:
    """What is derived once from each version of a table's description."""

    def __init__(self, native: _native.Description) -> None:
        self.native = native
        self.description = description = TableDescription.from_native(native.to_dict())
        self._column_indexes = {name: index for index, name in enumerate(description.codecs)}
        self.key_reader = self._create_reader(description.primary_key)
        self._row_readers: dict[frozenset[str], _native.DictReader] = {}
        self.decoding_codecs = [each for each in description.codecs.values() if each.needs_decoding]

    def get_row_reader(self, names: frozenset[str]) -> _native.DictReader:
        """Raises InvalidArgument if one of `names` is not a column of this version."""
        reader = self._row_readers.get(names)
        if reader is None:
            self.description.check_columns(names)
            if len(self._row_readers) >= MAX_CACHED_READER_COUNT:
                self._row_readers.clear()
            reader = self._row_readers[names] = self._create_reader(sorted(names))
        return reader

    def _create_reader(self, names: list[str]) -> _native.DictReader:
        return self.native.create_reader(
            [self._column_indexes[name] for name in names],
            [self.description.codecs[name].encode for name in names],
        )


class Table(WriteOperations[WriteResult]):
    """A handle that follows its table through alterations and renames. Thread-safe."""

    def __init__(self, native: _native.Table) -> None:
        self._native = native
        self._cached_version: TableVersion | None = None

    def __repr__(self) -> str:
        return f"<nyala.Table {self.name!r}>"

    @property
    def description(self) -> TableDescription:
        """The latest definition that this client has seen. See also `refresh()`."""
        return self._get_version().description

    @property
    def name(self) -> str:
        return self.description.name

    @property
    def schema(self) -> pa.Schema:
        return self.description.schema

    @property
    def primary_key(self) -> list[str]:
        return list(self.description.primary_key)

    def refresh(self, timeout: float = DEFAULT_TIMEOUT) -> TableDescription:
        """Fetches the current definition from the leader master."""
        self._native.refresh(timeout)
        return self.description

    def _write(
        self, operations: list[LoadedOperation], is_atomic: bool, timeout: float
    ) -> WriteResult:
        while True:
            version = self._native.get_description().version
            native_operations, timeout = self._convert_operations(operations, timeout)
            start_time = time.monotonic()
            future = WriteFuture(self, self._native.write(native_operations, is_atomic, timeout))
            try:
                return future.result()
            except InvalidArgument:
                # No row is applied. The rows may fit the schema that this write has revealed.
                timeout -= time.monotonic() - start_time
                if self._native.get_description().version == version or timeout <= 0:
                    raise

    def writer(self, max_pending_bytes: int = 64 << 20) -> Writer:
        """Returns a pipelined writer, with at most `max_pending_bytes` in flight.

        It blocks sooner if the cluster needs more than about 2 s for the bytes in flight.
        """
        return Writer(self, max_pending_bytes)

    def get(
        self, key: Mapping[str, Any], timeout: float = DEFAULT_TIMEOUT
    ) -> dict[str, Any] | None:
        """Reads the row with the primary key `key` linearizably. Returns None if there is none."""
        return self.get_many([key], timeout)[0]

    def get_many(self, keys: Rows, timeout: float = DEFAULT_TIMEOUT) -> list[dict[str, Any] | None]:
        """Returns `get(key)` for each key. The rows are not one snapshot."""
        key_list = read_rows(keys)
        if not isinstance(key_list, list):
            key_list = list_arrow_rows(pa.table(key_list))

        remaining = RemainingTimeout(timeout)

        def get_rows(version: TableVersion) -> tuple[_native.Description, list[Any]]:
            primary_key = version.description.primary_key
            selected_keys = key_list
            if is_arrow_data(keys):  # It may have further columns.
                selected_keys = [
                    {name: key[name] for name in primary_key if name in key} for key in key_list
                ]
            version.description.check_keys(selected_keys)
            native, rows = self._native.get_rows(
                version.key_reader, selected_keys, remaining.seconds
            )
            if self._get_version(native).description.primary_key != primary_key:
                return get_rows(self._get_version(native))  # Key columns have been renamed.
            return native, rows

        native_description, rows = self._call_with_version(get_rows, remaining)
        for codec in self._get_version(native_description).decoding_codecs:
            for row in filter(None, rows):
                row[codec.name] = codec.decode(row[codec.name])
        return rows

    def scan(
        self,
        columns: Sequence[str] | None = None,
        filter: pc.Expression | None = None,
        timestamp: int | None = None,
        *,
        limit: int | None = None,
        ordered: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
        replicas: str = "leader",
        group_by: GroupBy = (),
        aggregates: Aggregates | None = None,
        order_by: OrderBy = (),
        rows_per_group: int | None = None,
    ) -> Scan:
        """Opens a scan of the snapshot at `timestamp`.

        Without `timestamp`, the snapshot includes every write acknowledged before the call.
        `filter` is any pyarrow expression; the servers evaluate the parts that they can. `ordered`
        gives the rows in primary key order. `timeout` applies to each request, not the whole scan.
        `replicas` is "leader", "follower" or "any": which replica of each tablet reads the rows.

        `group_by` has column names and `Bucket`s. `aggregates`, such as {"rows": "count", "peak":
        ("max", "value")}, gives one row per group. Alternatively `order_by`, such as [("value",
        "descending")], gives the first `rows_per_group` rows (default 1) of each group, or without
        `group_by` the first `limit` rows. The servers compute all of these.
        """
        if replicas not in SCAN_REPLICAS:
            raise InvalidArgument(f"replicas must be one of {SCAN_REPLICAS}, not {replicas!r}")
        check_scan_arguments(filter, limit)
        output_columns = None if columns is None else list_names(columns)

        def open_scan(version: TableVersion) -> Scan:
            query = create_query(
                version.description,
                group_by or (),
                aggregates or {},
                order_by or (),
                rows_per_group,
                limit,
            )
            if query.is_aggregation and columns is not None:
                raise InvalidArgument(
                    "group_by and aggregates determine the columns; leave out `columns`"
                )
            scan = self._open_filtered_scan(
                output_columns,
                filter,
                query,
                timestamp,
                limit,
                ordered=ordered,
                timeout=timeout,
                replicas=replicas,
                defers_read_ahead=limit is None and not query.is_reduction,
            )
            # A filter may name a column by its index, which a dropped column changes.
            latest_version = self._get_version()
            if (
                filter is not None
                and latest_version.description.schema != version.description.schema
            ):
                return open_scan(latest_version)
            return scan

        return self._call_with_version(open_scan, RemainingTimeout(timeout))

    def scan_changes(
        self,
        start_timestamp: int,
        end_timestamp: int | None = None,
        *,
        columns: Sequence[str] | None = None,
        skip_dropped_ranges: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Scan:
        """Opens a scan of the last state of each key that changed in (start, end].

        The default end covers every write acknowledged before the call, and is the scan's
        `timestamp`. One more column, `_is_deleted`, is true for a deleted row, which has only its
        key and, in a version column, the version of its delete. A range that was dropped in the
        interval is an error, unless `skip_dropped_ranges`.
        """
        return self._open_scan(
            None if columns is None else list_names(columns),
            Query(),
            end_timestamp,
            LocalSteps(),
            timeout=timeout,
            defers_read_ahead=True,
            change_start_timestamp=operator.index(start_timestamp),
            skips_dropped_ranges=skip_dropped_ranges,
        )

    def stream_changes(
        self,
        start_timestamp: int | None = None,
        *,
        cursor: bytes | None = None,
        consumer_index: int = 0,
        consumer_count: int = 1,
        resolved_interval: float | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> ChangeStream:
        """Follows every version that a snapshot can see after `start_timestamp` (default: now).

        A `cursor` from an earlier stream replaces the start and the consumer. The streams with
        each `consumer_index` below `consumer_count` have disjoint keys, and together all. The
        resolved timestamp advances every `resolved_interval` seconds. `timeout` applies to this
        call and to each batch.
        """
        return ChangeStream(
            self._native,
            start_timestamp,
            cursor,
            consumer_index,
            consumer_count,
            resolved_interval,
            timeout,
        )

    def get_snapshot_timestamp(self, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Returns a timestamp at which a scan includes every write acknowledged so far."""
        return self.scan(columns=[], limit=0, timeout=timeout).timestamp

    def to_dataset(self, timestamp: int | None = None) -> "Dataset":
        """Returns a pyarrow dataset of the snapshot at `timestamp` (default: now), for DuckDB."""
        from nyala.dataset import Dataset

        scan = self.scan(timestamp=timestamp, limit=0)
        return Dataset(self, scan.schema, scan.timestamp, source_description=self.description)

    def to_polars(self, timestamp: int | None = None) -> "polars.LazyFrame":
        """Returns a LazyFrame of the snapshot at `timestamp` (default: now)."""
        from nyala.polars_source import create_lazy_frame

        scan = self.scan(timestamp=timestamp, limit=0)
        return create_lazy_frame(self, scan.schema, scan.timestamp)

    def alter(
        self,
        *,
        add_columns: Iterable[pa.Field] = (),
        defaults: Mapping[str, Any] | None = None,
        drop_columns: Iterable[str] = (),
        rename_columns: Mapping[str, str] | None = None,
        drop_ranges: Iterable[Range] = (),
        add_ranges: Iterable[Range] = (),
        new_name: str | None = None,
        hash_buckets: int | None = None,
        history_retention: timedelta | None = None,
        rolling_ranges: RollingRanges | None = None,
        stop_rolling: bool = False,
        auto_split: bool | None = None,
        timeout: float = DEFAULT_TIMEOUT,
        _expected_name: str = "",
    ) -> None:
        """Applies all of the steps, or none.

        `defaults` is for the added columns. Drops and renames refer to the names before the call.
        A range is (lower, upper), with the lower bound inclusive and None for unbounded.
        `hash_buckets` applies to `add_ranges` and to later ranges, never to existing ones.
        """
        if new_name == "":
            raise InvalidArgument(f"the new name of table {self.name!r} is empty")
        description = self.description
        range_codecs = [description.codecs[name] for name in description.range_columns]
        alteration = encode_columns(add_columns, defaults) | {
            "new_name": new_name or "",
            "drop_columns": list_names(drop_columns),
            "rename_columns": list((rename_columns or {}).items()),
            "drop_ranges": [encode_range(bounds, range_codecs) for bounds in drop_ranges],
            "add_ranges": [encode_range(bounds, range_codecs) for bounds in add_ranges],
            "hash_buckets": hash_buckets,
            "history_retention": history_retention,
            "rolling_ranges": encode_rolling_ranges(rolling_ranges),
            "stop_rolling": stop_rolling,
            "auto_split": None if auto_split is None else bool(auto_split),
            "expected_name": _expected_name,
        }
        self._native.alter(alteration, timeout)

    def split_tablet(self, key: Mapping[str, Any], timeout: float = DEFAULT_TIMEOUT) -> None:
        """Splits the tablet that has the primary key `key`, so that `key` starts a tablet.

        No row need have that key. Idempotent, and a split that has begun continues after a timeout.
        If the table has `atomic_key_columns`, only those count, and `key` needs no others.
        """
        remaining = RemainingTimeout(timeout)

        def encode_key(version: TableVersion) -> list[Any]:
            description = version.description
            names = description.atomic_key_columns
            if not (names and isinstance(key, Mapping) and key.keys() == set(names)):
                description.check_keys([key])
                names = description.primary_key
            return [description.codecs[name].encode(key[name]) for name in names]

        # The request has only values, and key columns may have exchanged their names.
        self._fetch_newer_version(self._get_version(), remaining, remaining.seconds)
        values = self._call_with_version(encode_key, remaining)
        self._native.split_tablets([values], remaining.seconds)

    def purge(self, *, forget_deleted_keys: bool = False, timeout: float = PURGE_TIMEOUT) -> None:
        """Erases from all tablet servers' files what was deleted or overwritten before this call.

        Earlier snapshots and change streams expire. The error names each server that does not
        answer or keeps quarantined data. A table with a version column keeps the keys and versions
        of its deleted rows, unless `forget_deleted_keys` is true.
        """
        self._native.purge(bool(forget_deleted_keys), RemainingTimeout(timeout).seconds)

    def list_tablets(self, timeout: float = DEFAULT_TIMEOUT) -> list[dict[str, Any]]:
        """Returns each tablet's "tablet_id", "leader" and "voters", as the master knows them.

        The tablets of one hash bucket of one range are adjacent, and share a "root_tablet_id". Each
        has the primary keys from "key_start" to before "key_end": a dict, or None for unbounded.
        """
        tablets = self._native.list_tablets(timeout)
        description = self.description
        for tablet in tablets:
            del tablet["partition"]
            for bound in ("key_start", "key_end"):
                cells = zip(description.primary_key, tablet[bound], strict=False)
                key = {name: description.codecs[name].decode(value) for name, value in cells}
                tablet[bound] = key or None
        return tablets

    def _get_version(self, native: _native.Description | None = None) -> TableVersion:
        native = native or self._native.get_description()
        version = self._cached_version
        if version is None or version.native.version != native.version:
            version = self._cached_version = TableVersion(native)
        return version

    def _fetch_newer_version(
        self, version: TableVersion, remaining: RemainingTimeout, timeout: float
    ) -> bool:
        """Returns whether another client has altered the table, which may explain a refusal."""
        start_time = time.monotonic()
        try:
            self._native.refresh(timeout)
        except Unavailable:
            if self._native.get_description().version == version.native.version:
                raise
        finally:
            remaining.seconds = max(remaining.seconds - (time.monotonic() - start_time), 0)
        return self._native.get_description().version != version.native.version

    def _call_with_version(
        self, function: Callable[[TableVersion], Result], remaining: RemainingTimeout
    ) -> Result:
        while True:
            version = self._get_version()
            try:
                return function(version)
            except InvalidArgument as error:
                try:
                    if not self._fetch_newer_version(version, remaining, remaining.seconds):
                        raise
                except Unavailable as cause:
                    # The arguments may fit an alteration that has already returned.
                    raise Unavailable(f"{error} in the cached schema, and {cause}") from None

    def _convert_operations(
        self, operations: list[LoadedOperation], timeout: float
    ) -> tuple[list[NativeOperation], float]:
        """Also returns what remains of `timeout` after any wait for a newer schema."""
        remaining = RemainingTimeout(timeout)
        native_operations: list[NativeOperation] = [
            (
                operation,
                self._convert_rows(rows, remaining),
                None if expected is None else self._convert_rows(expected, remaining, True),
            )
            for operation, rows, expected in operations
        ]
        return native_operations, remaining.seconds

    def _convert_rows(
        self, rows: LoadedExpected, remaining: RemainingTimeout, are_expected: bool = False
    ) -> _native.Rows:
        if isinstance(rows, _native.Rows):
            return rows

        def encode_rows(version: TableVersion) -> _native.Rows:
            primary_key = version.description.primary_key
            dict_rows = cast("list[dict[str, Any]]", rows)
            if are_expected:
                dict_rows = [{primary_key[0]: None} if row is None else row for row in rows]
            names = frozenset(() if are_expected else primary_key).union(*dict_rows)
            native_rows, invalid_row_count = version.get_row_reader(names).read_rows(dict_rows)
            if invalid_row_count == 0:
                return native_rows
            # Without a master, the cached schema decides on values, so that valid rows go on.
            has_newer_version = False
            with contextlib.suppress(Unavailable):
                has_newer_version = self._fetch_newer_version(
                    version, remaining, min(SCHEMA_REFRESH_TIMEOUT, remaining.seconds / 2)
                )
            if has_newer_version:
                return encode_rows(self._get_version())
            return native_rows

        return self._call_with_version(encode_rows, remaining)

    def _describe_partial_result(self, query: Query) -> pa.Schema:
        """Raises InvalidArgument if the servers would refuse `query`."""
        return import_schema(self._get_version().native.describe_partial_result(query))

    def _select_valid_conditions(
        self, conditions: list[Expression], required_conditions: Sequence[Expression] = ()
    ) -> list[Expression]:
        """Returns those of `conditions` that the servers accept besides `required_conditions`."""
        all_conditions = [*required_conditions, *conditions]
        others = tuple(each for each in all_conditions if not is_column_predicate(each))
        try:
            if others:
                self._describe_partial_result(Query(others))
        except InvalidArgument:
            conditions = list(filter(is_column_predicate, conditions))
        return select_conditions_within_limits(conditions, required_conditions)

    def _open_filtered_scan(
        self,
        columns: list[str] | None,
        filter: pc.Expression | None,
        query: Query,
        timestamp: int | None,
        limit: int | None,
        source_description: TableDescription | None = None,
        **options: Any,
    ) -> Scan:
        """Adds to `query` the parts of `filter` that the servers can evaluate."""
        description = source_description or self.description
        plan = FilterPlan([], is_exact=True, column_names=[])
        if filter is not None:
            plan = plan_filter(filter, description.schema)
        description.check_columns([*plan.column_names, *(columns or [])])
        conditions = self._select_valid_conditions(plan.conditions, query.conditions)
        is_exact = plan.is_exact and len(conditions) == len(plan.conditions)
        if query.is_reduction and not is_exact:
            raise InvalidArgument(
                f"the servers cannot evaluate all of the filter {filter}, as group_by, aggregates "
                "and order_by require; Client.sql() takes any filter"
            )
        server_columns = None
        if columns is not None:
            # A filter that names a column by its index reads all columns, in the table's order.
            server_columns = list(dict.fromkeys(([] if is_exact else plan.column_names) + columns))
        steps = LocalSteps(
            filter=None if is_exact else filter,
            columns=None if server_columns == columns else columns,
            limit=limit,
        )
        query = dataclasses.replace(query, conditions=(*query.conditions, *conditions))
        return self._open_scan(
            server_columns,
            query,
            timestamp,
            steps,
            source_description=source_description,
            **options,
        )

    def _open_scan(
        self,
        columns: list[str] | None,
        query: Query,
        timestamp: int | None,
        steps: LocalSteps,
        ordered: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
        replicas: str = "leader",
        repeatable_order: bool = False,
        defers_read_ahead: bool = False,
        change_start_timestamp: int | None = None,
        skips_dropped_ranges: bool = False,
        skips_all_dropped_ranges: bool = False,
        deletion_start_timestamp: int | None = None,
        ignores_column_names: bool = False,
        source_description: TableDescription | None = None,
    ) -> Scan:
        """With `source_description`, the arguments and the result have its column names."""
        options = {
            "ignores_column_names": ignores_column_names,
            "defers_read_ahead": defers_read_ahead,
            "timestamp": timestamp,
            "change_start_timestamp": change_start_timestamp,
            "deletion_start_timestamp": deletion_start_timestamp,
            "skips_dropped_ranges": bool(skips_dropped_ranges),
            "skips_all_dropped_ranges": skips_all_dropped_ranges,
            "limit": steps.limit if steps.filter is None else None,
            "ordered": bool(ordered),
            "repeatable_order": repeatable_order or bool(steps.filter is not None and steps.limit),
            "replicas": SCAN_REPLICAS.index(replicas),
            "timeout": timeout,
        }

        def find_renamed_columns() -> dict[str, str]:
            if source_description is None:
                return {}
            return self.description.find_renamed_columns(source_description)

        def call_with_options(function: Callable[[dict[str, Any]], Result]) -> Result:
            while True:
                new_names = find_renamed_columns()
                current_columns = columns and [new_names.get(name, name) for name in columns]
                current_query = query.rename_columns(new_names) if new_names else query
                try:
                    # This may fetch a newer schema.
                    result = function(
                        options | {"columns": current_columns, "query": current_query}
                    )
                except InvalidArgument:
                    if find_renamed_columns() == new_names:
                        raise
                else:
                    self.description.check_column_types(current_query.list_column_types())
                    return result

        def count_rows() -> int:
            count_query = Query(
                query.conditions, aggregates={"count": Aggregate(AggregateFunction.COUNT)}
            )
            scan = self._open_scan(
                [],
                count_query,
                snapshot_timestamp,
                LocalSteps(),
                timeout=timeout,
                replicas=replicas,
                source_description=source_description,
            )
            return int(scan.to_arrow()[0][0].as_py())

        scanner = call_with_options(self._native.open_scan)
        snapshot_timestamp = scanner.timestamp
        names = import_schema(scanner.export_schema()).names
        # Later reads have the columns of the first, whatever is added or renamed in between.
        source_description = source_description or self.description
        if columns is not None and not query.is_reduction:
            names[: len(columns)] = columns
        elif columns is None and not query.is_aggregation:
            columns = names[:] if change_start_timestamp is None else names[:-1]
        options |= {"timestamp": snapshot_timestamp, "defers_read_ahead": False}
        can_count = steps.filter is None and steps.limit is None and not query.is_reduction
        return Scan(
            scanner,
            lambda: call_with_options(self._native.open_scan),
            lambda: call_with_options(self._native.create_scan_tokens),
            steps,
            names,
            count_rows if can_count and change_start_timestamp is None else None,
        )
