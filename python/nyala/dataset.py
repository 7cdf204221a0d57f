"""A table as a pyarrow dataset, through which DuckDB pushes projections and filters down."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any, NoReturn

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.fs

from nyala.description import TableDescription, list_names
from nyala.errors import InvalidArgument
from nyala.expressions import Query
from nyala.scan import Scan, check_scan_arguments
from nyala.scannable_table import ScannableTable

UNSUPPORTED_MESSAGE = (
    "a Nyala dataset can only be scanned by its own methods; call to_table() first"
)


class Scanner:
    """The reading methods of `pyarrow.dataset.Scanner`.

    pyarrow's own scanner would call the Python source from its thread pool and read ahead of the
    consumer. This one reads only when asked, on the consumer's thread.
    """

    def __init__(self, open_scan: Callable[[int | None], Scan], dataset_schema: pa.Schema) -> None:
        """`open_scan` takes a limit."""
        self._open_scan = open_scan
        self._scan = open_scan(None)
        self.dataset_schema = dataset_schema
        self.projected_schema = self._scan.schema

    def to_reader(self) -> pa.RecordBatchReader:
        return self._scan.to_reader()

    def to_batches(self) -> Iterator[pa.RecordBatch]:
        return self._scan.to_batches()

    def to_table(self) -> pa.Table:
        return self._scan.to_arrow()

    def count_rows(self) -> int:
        return self._scan.count_rows()

    def head(self, num_rows: int) -> pa.Table:
        return self._open_scan(num_rows).to_arrow()


def check_distinct_names(kind: str, names: Sequence[str]) -> None:
    """DuckDB ignores case. It reads the first such name, and renames the other over a third."""
    names_by_key: dict[str, str] = {}
    for name in names:
        if (variant := names_by_key.setdefault(name.lower(), name)) != name:
            raise InvalidArgument(
                f"SQL cannot tell the {kind} {variant!r} and {name!r} apart; rename one"
            )


class Dataset(ds.FileSystemDataset):
    """One snapshot of a table.

    The inherited `to_table`, `to_batches`, `head` and `count_rows` go through `scanner()`.
    Functions such as `pyarrow.Table.join` use the C++ dataset, without a null check. That has one
    file that cannot exist, so that they raise an error, and neither crash nor see an empty table.
    """

    def __init__(
        self,
        table: ScannableTable,
        schema: pa.Schema,
        timestamp: int | None,
        filter: pc.Expression | None = None,
        source_description: TableDescription | None = None,
    ) -> None:
        check_distinct_names("columns", schema.names)
        file_format, file_system = ds.IpcFileFormat(), pyarrow.fs.LocalFileSystem()
        fragment = file_format.make_fragment(f"/dev/null/{UNSUPPORTED_MESSAGE}", file_system)
        super().__init__([fragment], schema, file_format, file_system)
        self._table = table
        self._filter = filter
        self._source_description = source_description
        self.timestamp = timestamp

    def filter(self, expression: pc.Expression) -> "Dataset":
        return Dataset(
            self._table,
            self.schema,
            self.timestamp,
            self._add_filter(expression),
            self._source_description,
        )

    def scanner(
        self,
        columns: Sequence[str] | None = None,
        filter: pc.Expression | None = None,
        **tuning_options: Any,
    ) -> Scanner:
        if isinstance(columns, dict):
            raise InvalidArgument("columns must be a list of names, not a dict of expressions")
        names = self.schema.names if columns is None else list_names(columns)

        def open_scan(limit: int | None) -> Scan:
            check_scan_arguments(filter, limit)
            scan = self._table._open_filtered_scan(
                names,
                self._add_filter(filter),
                Query(),
                self.timestamp,
                limit,
                self._source_description,
                defers_read_ahead=limit is None,
            )
            self._check_column_types()
            return scan

        return Scanner(open_scan, self.schema)

    def _check_column_types(self) -> None:
        """The consumer reads the buffers by the types that it was first given."""
        self._table.description.check_column_types((each.name, each.type) for each in self.schema)

    def _add_filter(self, expression: pc.Expression | None) -> pc.Expression | None:
        if expression is None or self._filter is None:
            return self._filter if expression is None else expression
        return self._filter & expression

    def _refuse_method(self, *arguments: Any, **keywords: Any) -> NoReturn:
        raise NotImplementedError(UNSUPPORTED_MESSAGE)

    __reduce__ = get_fragments = replace_schema = sort_by = join = join_asof = take = _refuse_method
