"""Combines a table's full backup and its later changes into the rows of one snapshot."""

import functools
from collections.abc import Callable, Iterator
from typing import NamedTuple, Self

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from nyala.backup.archive import Archive
from nyala.backup.records import Backup, TableBackup
from nyala.errors import Error


class Layer(NamedTuple):
    number: int
    table: TableBackup


class TableReader:
    def __init__(
        self, archive: Archive, backup: Backup, name: str, read_manifest: Callable[[int], Backup]
    ) -> None:
        self._archive = archive
        self.table = table = backup.tables[name]
        self._layers = [Layer(backup.number, table)]  # Newest first.
        while (number := table.base_number) is not None:
            base = read_manifest(number)
            tables = [each for each in base.tables.values() if each.table_id == table.table_id]
            if (
                not tables
                or base.cluster_id != backup.cluster_id
                or table.base_plan_id not in (None, base.plan_id)
                or base.number >= backup.number
            ):
                raise Error(
                    f"backup {backup.number} has the changes of table {name!r} since another "
                    f"backup {number} than the one in {archive.uri}"
                )
            backup, table = base, tables[0]
            self._layers.append(Layer(number, table))

    @classmethod
    def create_readers(
        cls, archive: Archive, backup: Backup, names: list[str] | None = None
    ) -> dict[str, Self]:
        """Returns a reader for each of the tables `names` (default: all)."""
        read_manifest = functools.cache(archive.read_manifest)
        names = list(backup.tables) if names is None else names
        return {name: cls(archive, backup, name, read_manifest) for name in names}

    def verify_files(self, tablet_id: int) -> None:
        self._list_verified_files(tablet_id)
        self._list_verified_files(tablet_id, of_deletions=True)

    def read_deletions(self, tablet_id: int) -> Iterator[pa.Table]:
        """A row that was written after one of these has a higher version, so any order is right."""
        definition = self.table.definition
        for layer, file_name in self._list_verified_files(tablet_id, of_deletions=True):
            for rows in self._read_row_groups(layer.number, file_name):
                yield rows.rename_columns(
                    [*definition["primary_key"], definition["version_column"]]
                )

    def _list_verified_files(
        self, tablet_id: int, of_deletions: bool = False
    ) -> list[tuple[Layer, str]]:
        files = []
        for layer in self._layers:
            if (row_part := layer.table.parts.get(tablet_id)) is None:
                continue
            part = row_part.deletions if of_deletions else row_part
            if part is not None and part.file_name is not None:
                self._archive.check_sha256(layer.number, part.file_name, part.sha256)
                files.append((layer, part.file_name))
            if row_part.is_full or (part is not None and part.is_full):
                break
        return files

    def read_rows(self, tablet_id: int) -> Iterator[pa.Table]:
        """Yields each row once. Rows that are older than a column lack it."""
        # Until they are yielded, columns are named by ID: a join reads ".a" as a field path.
        columns = zip(self.table.column_ids, self.table.definition["columns"], strict=True)
        names_by_id = {str(column_id): column["name"] for column_id, column in columns}
        primary_key = self.table.definition["primary_key"]
        key_ids = [column_id for column_id, name in names_by_id.items() if name in primary_key]
        changed_keys: list[pa.Table] = []
        for layer, file_name in self._list_verified_files(tablet_id):
            newer_keys = pa.concat_tables(changed_keys) if changed_keys else None
            stored_ids = list(map(str, layer.table.column_ids))
            has_changes = layer.table.base_number and not layer.table.parts[tablet_id].is_full
            for stored_rows in self._read_row_groups(layer.number, file_name):
                rows = stored_rows.select(range(len(stored_ids))).rename_columns(stored_ids)
                rows = rows.select([each for each in stored_ids if each in names_by_id])
                if has_changes:
                    changed_keys.append(rows.select(key_ids))
                    rows = rows.filter(pc.invert(stored_rows.column(len(stored_ids))))
                if newer_keys is not None:
                    rows = rows.join(newer_keys, key_ids, join_type="left anti")
                yield rows.rename_columns([names_by_id[each] for each in rows.column_names])

    def _read_row_groups(self, number: int, file_name: str) -> Iterator[pa.Table]:
        with self._archive.open_file(number, file_name) as file:
            parquet_file = pyarrow.parquet.ParquetFile(file)
            yield from map(parquet_file.read_row_group, range(parquet_file.num_row_groups))
