"""Controls the standby tables of a cluster, through the package's `nyalad`. See docs/standby.md."""

import json
import os
import subprocess
from dataclasses import dataclass
from typing import Any, Literal

from nyala.errors import DEFAULT_TIMEOUT, Error, InvalidArgument, create_error
from nyala.executables import find_executable

USAGE_EXIT_CODE = 2


@dataclass(frozen=True)
class CopyProgress:
    copied_tablet_count: int
    tablet_count: int  # 0 until a replicator has listed them.
    row_count: int  # Of the copied tablets.


@dataclass(frozen=True)
class StandbyTable:
    table: str
    source_masters: str
    source_cluster_id: str
    source_table_id: int
    source_table: str
    state: Literal["copying", "following", "promoting", "damaged"]
    replicator: str | None  # The last one that has taken the table.
    checkpoint_timestamp: int | None  # Of the source's snapshot that a promotion would give.
    lag_seconds: float
    copy: CopyProgress | None
    error: str | None


@dataclass(frozen=True)
class Promotion:
    source_timestamp: int  # The table has the source's snapshot at it.
    lacks_dropped_range: bool  # Except for a range that the source replaced later.
    has_later_changes: bool
    was_promoted_before: bool
    rolled_back_key_count: int


class StandbyAdmin:
    """Thread-safe. The arguments are those of `nyala.connect`."""

    def __init__(self, masters: str, certs_dir: str | os.PathLike[str] | None = None) -> None:
        if certs_dir is None:
            certs_dir = os.environ.get("NYALA_CERTS_DIR", "")
        self._options = {"masters": masters, "certs-dir": os.fspath(certs_dir)}

    def create_replication(
        self,
        source_masters: str,
        source_table: str,
        table: str | None = None,
        replication_factor: int | None = None,
    ) -> None:
        """Creates an empty standby table, which a replicator fills.

        If it exists with other `source_masters` of the same source, replaces those.
        """
        self._run_action(
            "create",
            {
                "source-masters": source_masters,
                "source-table": source_table,
                "table": table,
                "replication-factor": replication_factor,
            },
        )

    def list_tables(self) -> list[StandbyTable]:
        tables = [
            StandbyTable(**each | {"copy": each["copy"] and CopyProgress(**each["copy"])})
            for each in self._run_action("list", {})
        ]
        return sorted(tables, key=lambda each: each.table)

    def promote_table(
        self,
        table: str,
        *,
        source_lost: bool = False,
        keep_later_changes: bool = False,
        allow_missing_range: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Promotion:
        """Makes a standby writable. Unless `source_lost`, its source first becomes read-only."""
        if keep_later_changes and not source_lost:
            raise InvalidArgument("keep_later_changes needs source_lost")
        options = {
            "source-lost": source_lost,
            "keep-later-changes": keep_later_changes,
            "allow-missing-range": allow_missing_range,
        }
        return Promotion(
            **self._run_action("promote", options | {"table": table, "timeout": f"{timeout:f}s"})
        )

    def drop_replication(self, table: str) -> None:
        """The table stays read-only, with the rows that it has."""
        self._run_action("drop", {"table": table})

    def set_read_only(self, table: str, is_read_only: bool) -> None:
        """For a table that is no standby."""
        self._run_action("freeze" if is_read_only else "unfreeze", {"table": table})

    def _run_action(self, action: str, options: dict[str, Any]) -> Any:
        arguments = [
            f"--{name}" if value is True else f"--{name}={value}"
            for name, value in (self._options | options).items()
            if value
        ]
        process = subprocess.run(
            [find_executable("nyalad"), "replication", action, *arguments],
            capture_output=True,
            text=True,
            errors="replace",
        )
        if process.returncode != 0:
            message = process.stderr.strip().removeprefix("nyalad: ")
            error_class = InvalidArgument if process.returncode == USAGE_EXIT_CODE else Error
            raise error_class(message or f"nyalad exited with code {process.returncode}")
        document = json.loads(process.stdout)
        if "error" in document:
            raise create_error(document["error_code"], document["error"])
        return document["result"]
