"""Read-only DuckDB SQL over one snapshot of a cluster's tables. See docs/queries.md."""

from nyala.sql.statement import open_result, run_query

__all__ = ["open_result", "run_query"]
