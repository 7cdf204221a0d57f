"""One use of a table in a statement, and the query that the servers evaluate for it."""

import dataclasses
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from nyala.conditions import Untranslatable, is_column_predicate, list_terms
from nyala.dataset import Dataset
from nyala.errors import Error, InvalidArgument
from nyala.expressions import Expression, Kind, Query
from nyala.scan import LocalSteps, Scan
from nyala.sql.snapshot import TableRows
from nyala.sql.statement_context import StatementContext
from nyala.sql.syntax import Node, fold_case
from nyala.table import Table

MIN_BATCH_BYTES = 256 * 1024


@dataclass(eq=False)
class Source:
    table: Table
    schema: pa.Schema  # The table's columns that the statement sees.
    alias: str
    query: Query = dataclasses.field(default_factory=Query)
    limit: int | None = None
    # Without a table's name, these lowercase names refer to the result of a USING join.
    shared_names: frozenset[str] = frozenset()

    def __post_init__(self) -> None:
        self._fields = {fold_case(field.name): field for field in self.schema}

    def get_rows(self) -> TableRows:
        return TableRows(self.table, self.query.conditions)

    def find_field(self, name: str) -> pa.Field | None:
        return self._fields.get(fold_case(name))

    def resolve_column(self, node: Node) -> Expression | None:
        """Returns the column if `node` is certain to refer to one of this source."""
        match node.get("column_names"):
            case [name] if fold_case(name) not in self.shared_names:
                field = self.find_field(name)
            case [alias, name] if fold_case(alias) == fold_case(self.alias):
                field = self.find_field(name)
            case _:
                field = None
        return None if field is None else Expression.from_field(field)

    def add_condition(self, condition: Expression) -> None:
        conditions = [*self.query.conditions, *list_terms(Kind.AND, [condition])]
        if len(self.table._select_valid_conditions(conditions)) < len(conditions):
            raise Untranslatable
        self.query = dataclasses.replace(self.query, conditions=tuple(conditions))

    def set_reduction(self, reduction: Query) -> None:
        query = dataclasses.replace(reduction, conditions=self.query.conditions)
        self.describe_result(query)
        self.query = query

    def describe_result(self, query: Query) -> pa.Schema:
        """The conditions that the storage scan evaluates do not count toward a query's limits."""
        others = tuple(each for each in query.conditions if not is_column_predicate(each))
        try:
            return self.table._describe_partial_result(
                dataclasses.replace(query, conditions=others)
            )
        except InvalidArgument:
            raise Untranslatable from None


def combine_small_batches(batches: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    """A consumer's fixed cost for a batch exceeds that of copying a small one."""
    pending: list[pa.RecordBatch] = []
    byte_count = 0
    for batch in batches:
        batch_bytes = batch.get_total_buffer_size()
        if batch_bytes >= MIN_BATCH_BYTES or not batch.num_columns:
            yield batch
            continue
        pending.append(batch)
        if (byte_count := byte_count + batch_bytes) >= MIN_BATCH_BYTES:
            yield pa.concat_batches(pending)
            pending, byte_count = [], 0
    if pending:
        yield pa.concat_batches(pending)


@dataclass(frozen=True)
class SourceScanner:
    """All that DuckDB uses of a scanner."""

    to_reader: Callable[[], pa.RecordBatchReader]


@dataclass(eq=False)
class FilterKey:
    """The == of pyarrow's expressions builds another expression."""

    expression: pc.Expression | None

    def __eq__(self, other: Any) -> bool:
        if self.expression is None or other.expression is None:
            return self.expression is other.expression
        return bool(self.expression.equals(other.expression))


class SourceDataset(Dataset):
    """Gives DuckDB the result of a source's query.

    That of an aggregation also declares the columns that are no group keys, so that each name in
    the statement resolves as it did for the table. DuckDB turns exceptions into text, so those of
    the scans are appended to `errors` as well.
    """

    def __init__(
        self, source: Source, context: StatementContext, errors: list[BaseException]
    ) -> None:
        fields = {each.name: each for each in source.schema}
        if source.query.is_aggregation:
            # These come first, since DuckDB reads the first column if it needs none.
            fields = {each.name: each for each in source.describe_result(source.query)} | fields
        super().__init__(source.table, pa.schema(fields.values()), timestamp=None)
        self._context = context
        self._source = source
        self._errors = errors

    def scanner(
        self,
        columns: Sequence[str] | None = None,
        filter: pc.Expression | None = None,
        **tuning_options: Any,
    ) -> Any:
        names = self.schema.names if columns is None else list(columns)

        source = self._source
        key = (source.table, source.query, source.limit, names, FilterKey(filter))
        rows = source.get_rows() if filter is None else None

        def open_scan(timestamp: int | None) -> Scan:
            scan = self._open_scan(names, filter, timestamp)
            self._check_column_types()
            return scan

        def read_batches() -> Iterator[pa.RecordBatch]:
            try:
                for batch in combine_small_batches(self._context.read_scan(key, rows, open_scan)):
                    # A group key is nullable even if its column is not.
                    yield pa.record_batch(batch.columns, schema) if names else batch
            except (Error, KeyboardInterrupt, SystemExit) as error:
                self._errors.append(error)
                raise

        schema = pa.schema(map(self.schema.field, names))
        return SourceScanner(lambda: pa.RecordBatchReader.from_batches(schema, read_batches()))

    def _open_scan(
        self, names: list[str], filter: pc.Expression | None, timestamp: int | None
    ) -> Scan:
        query = self._source.query
        if not query.is_reduction:
            return self._table._open_filtered_scan(
                names, filter, query, timestamp, self._source.limit
            )
        server_columns = names if filter is None else self.schema.names
        return self._table._open_scan(
            [] if query.is_aggregation else server_columns,
            query,
            timestamp,
            LocalSteps(filter, names),
        )
