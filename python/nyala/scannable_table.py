"""The part of `Table` that its pyarrow dataset and its Polars source use."""

from typing import Any, Protocol

import pyarrow.compute as pc

from nyala.description import TableDescription
from nyala.expressions import Expression, Query
from nyala.scan import LocalSteps, Scan


class ScannableTable(Protocol):
    @property
    def description(self) -> TableDescription: ...

    def _select_valid_conditions(self, conditions: list[Expression]) -> list[Expression]: ...

    def _open_filtered_scan(
        self,
        columns: list[str] | None,
        filter: pc.Expression | None,
        query: Query,
        timestamp: int | None,
        limit: int | None,
        source_description: TableDescription | None = None,
        **options: Any,
    ) -> Scan: ...

    def _open_scan(
        self,
        columns: list[str] | None,
        query: Query,
        timestamp: int | None,
        steps: LocalSteps,
        *,
        repeatable_order: bool = False,
        source_description: TableDescription | None = None,
    ) -> Scan: ...
