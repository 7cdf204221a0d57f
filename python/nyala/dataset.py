"""A table as a pyarrow dataset, through which DuckDB pushes projections and filters down."""

from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Any, NoReturn

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

from nyala.errors import InvalidArgument
from nyala.scan import Scan

if TYPE_CHECKING:
    from nyala.table import Table


class Scanner:
    """The reading methods of `pyarrow.dataset.Scanner`.

    pyarrow's own scanner would call the Python source from its thread pool and read ahead of the
    consumer. This one reads only when asked, on the consumer's thread.
    """

    def __init__(self, scan: Scan, dataset_schema: pa.Schema) -> None:
        self._scan = scan
        self.dataset_schema = dataset_schema
        self.projected_schema = scan.schema

    def to_reader(self) -> pa.RecordBatchReader:
        return self._scan.to_reader()

    def to_batches(self) -> Iterator[pa.RecordBatch]:
        return self._scan.to_batches()

    def to_table(self) -> pa.Table:
        return self._scan.to_arrow()

    def count_rows(self) -> int:
        return self._scan.count_rows()

    def head(self, num_rows: int) -> pa.Table:
        batches = []
        remaining_count = num_rows
        for batch in self.to_batches():
            batches.append(batch.slice(0, remaining_count))
            remaining_count -= batches[-1].num_rows
            if remaining_count == 0:
                break
        return pa.Table.from_batches(batches, self.projected_schema)


class Dataset(ds.Dataset):
    """One snapshot of a table.

    It has no C++ dataset behind it. The inherited `to_table`, `to_batches`, `head` and `count_rows`
    go through `scanner()`, and the inherited methods that need the C++ object are overridden.
    """

    def __init__(
        self, table: "Table", schema: pa.Schema, timestamp: int, filter: pc.Expression | None = None
    ) -> None:
        self._table = table
        self._schema = schema
        self._filter = filter
        self.timestamp = timestamp

    @property
    def schema(self) -> pa.Schema:
        return self._schema

    @property
    def partition_expression(self) -> pc.Expression:
        return pc.scalar(True)

    def filter(self, expression: pc.Expression) -> "Dataset":
        return Dataset(self._table, self._schema, self.timestamp, self._add_filter(expression))

    def scanner(
        self,
        columns: Sequence[str] | None = None,
        filter: pc.Expression | None = None,
        **tuning_options: Any,
    ) -> Scanner:
        if isinstance(columns, dict):
            raise InvalidArgument("columns must be a list of names, not a dict of expressions")
        names = self._schema.names if columns is None else columns
        scan = self._table.scan(names, self._add_filter(filter), self.timestamp)
        # The consumer reads the buffers by the types that it was first given.
        self._table.description.check_column_types((each.name, each.type) for each in self._schema)
        return Scanner(scan, self._schema)

    def _add_filter(self, expression: pc.Expression | None) -> pc.Expression | None:
        if expression is None or self._filter is None:
            return self._filter if expression is None else expression
        return self._filter & expression

    def _refuse_method(self, *arguments: Any, **keywords: Any) -> NoReturn:
        raise NotImplementedError("a Nyala dataset can only be scanned; call to_table() first")

    get_fragments = replace_schema = sort_by = join = join_asof = take = _refuse_method
