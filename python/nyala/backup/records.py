"""The JSON documents of a backup. See docs/backup.md."""

from typing import Any, Literal

from pydantic import BaseModel, ConfigDict


class Record(BaseModel):
    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")


class Part(Record):
    """What one backup stored of one tablet."""

    row_count: int = 0  # Of the tablet at the snapshot, changed or not.
    file_name: str | None = None  # None if there was nothing to store.
    sha256: str = ""
    was_dropped: bool = False  # Its range was dropped before it could be read.
    deletions: "Part | None" = None  # The keys and versions of deleted rows.


class TabletPlan(Record):
    scan_token: bytes
    count_token: bytes | None = None  # Set if `scan_token` gives only the changes.
    deletion_token: bytes | None = None  # Set for a table with a version column.


class TableBackup(Record):
    table_id: int
    definition: dict[str, Any]
    column_ids: list[int]
    base_number: int | None = None  # The backup whose changes this one holds.
    # By tablet ID, and in the order of the ranges. A plan has the first, and a manifest the second.
    planned_tablets: dict[int, TabletPlan] = {}
    parts: dict[int, Part] = {}

    @property
    def row_count(self) -> int:
        return sum(part.row_count for part in self.parts.values())


class Backup(Record):
    format_version: Literal[1] = 1
    number: int
    cluster_id: str
    timestamp: int
    tables: dict[str, TableBackup]
