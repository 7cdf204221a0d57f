"""Read-only DuckDB SQL over one snapshot of a cluster's tables. See docs/queries.md."""

from nyala.sql.stack_usage import may_overflow_stack
from nyala.sql.statement import open_result, run_query

__all__ = ["may_overflow_stack", "open_result", "run_query"]
