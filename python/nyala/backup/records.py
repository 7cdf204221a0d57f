"""The JSON documents of a backup. See docs/backup.md."""

import hashlib
import re
from typing import Any, Literal, Self

from pydantic import BaseModel, ConfigDict

CHECKSUM_PREFIX = re.compile(rb'\{"record_sha256":"([0-9a-f]{64})",')


class Record(BaseModel):
    # An unknown key is a damaged one, and the key that it was would get its default.
    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64", extra="forbid")

    def encode_json(self) -> bytes:
        """The first key has the SHA-256 of the document without that key."""
        document = self.model_dump_json().encode()
        digest = hashlib.sha256(document).hexdigest().encode()
        return b'{"record_sha256":"' + digest + b'",' + document[1:]

    @classmethod
    def decode_json(cls, document: bytes) -> Self:
        """Raises ValueError for damage. The records of release 0.3.0 have no checksum."""
        if match := CHECKSUM_PREFIX.match(document):
            document = b"{" + document[match.end() :]
            if hashlib.sha256(document).hexdigest().encode() != match[1]:
                raise ValueError("its SHA-256 has changed")
        return cls.model_validate_json(document)


class Part(Record):
    """What one backup stored of one tablet."""

    plan_id: str | None = None
    row_count: int = 0  # Of the tablet at the snapshot, changed or not.
    row_checksum: int | None = None  # Of those rows, as the servers compute it.
    is_full: bool = False  # It has all rows, even if its table has a base.
    file_name: str | None = None  # None if there was nothing to store.
    sha256: str = ""
    was_dropped: bool = False  # Its range was dropped before it could be read.
    deletions: "Part | None" = None  # The keys and versions of deleted rows.


class TabletPlan(Record):
    scan_token: bytes
    deletion_token: bytes | None = None  # Set for a table with a version column.
    checksum_token: bytes | None = None  # None in a plan of release 0.3.0.
    change_token: bytes | None = None  # For the changes since the base.
    count_token: bytes | None = None  # Only in a plan of release 0.3.0.


class TableBackup(Record):
    table_id: int
    definition: dict[str, Any]
    column_ids: list[int]
    base_number: int | None = None  # The backup whose changes this one holds.
    base_plan_id: str | None = None
    dropped_ranges: list[Any] = []  # Left out, because they were dropped before they were read.
    # By tablet ID, and in the order of the ranges. A plan has the first, and a manifest the second.
    planned_tablets: dict[int, TabletPlan] = {}
    parts: dict[int, Part] = {}

    @property
    def row_count(self) -> int:
        return sum(part.row_count for part in self.parts.values())


class Backup(Record):
    # 2 if a table has a base: release 0.3.0 ignores `Part.is_full`, and must refuse the backup.
    format_version: Literal[1, 2] = 1
    number: int
    # Random, because the number of a deleted backup is used again. None in release 0.3.0.
    plan_id: str | None = None
    # False if only a command with the same tables may complete it.
    accepts_plain_run: bool = True
    cluster_id: str
    timestamp: int
    tables: dict[str, TableBackup]

    def matches_plan(self, plan: "Backup") -> bool:
        """Compares what a manifest repeats of its plan, which finds damage without a checksum."""

        def get_common_fields(backup: Backup) -> dict[str, Any]:
            fields = backup.model_dump(
                include={"format_version", "number", "cluster_id", "timestamp"}
            )
            for name, table in backup.tables.items():
                definition = dict(table.definition)
                if len(self.tables[name].parts) < len(plan.tables[name].planned_tablets):
                    for key in ("ranges", "range_hash_buckets", "tablet_count"):
                        definition.pop(key, None)
                fields[f"table {name}"] = (
                    table.table_id,
                    definition,
                    table.column_ids,
                    table.base_number,
                )
            return fields

        return (
            self.tables.keys() == plan.tables.keys()
            and get_common_fields(self) == get_common_fields(plan)
            and all(
                table.parts.keys() <= plan.tables[name].planned_tablets.keys()
                for name, table in self.tables.items()
            )
        )
