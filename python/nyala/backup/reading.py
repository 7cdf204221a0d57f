"""Combines a table's full backup and its later changes into the rows of one snapshot."""

from collections.abc import Iterator
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from nyala.backup.archive import MANIFEST_NAME, Archive
from nyala.backup.records import Backup, TableBackup


class Layer(NamedTuple):
    number: int
    table: TableBackup


class TableReader:
    def __init__(self, archive: Archive, backup: Backup, name: str) -> None:
        self._archive = archive
        self.table = table = backup.tables[name]
        self._layers = [Layer(backup.number, table)]  # Newest first.
        while (number := table.base_number) is not None:
            tables = archive.read_record(number, MANIFEST_NAME, Backup).tables.values()
            table = next(each for each in tables if each.table_id == self.table.table_id)
            self._layers.append(Layer(number, table))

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
            part = layer.table.parts.get(tablet_id)
            if part is not None and of_deletions:
                part = part.deletions
            if part is not None and part.file_name is not None:
                self._archive.check_sha256(layer.number, part.file_name, part.sha256)
                files.append((layer, part.file_name))
        return files

    def read_rows(self, tablet_id: int) -> Iterator[pa.Table]:
        """Yields each row once. Rows that are older than a column lack it."""
        primary_key = self.table.definition["primary_key"]
        columns = zip(self.table.column_ids, self.table.definition["columns"], strict=True)
        names_by_id = {column_id: column["name"] for column_id, column in columns}
        changed_keys: list[pa.Table] = []
        for layer, file_name in self._list_verified_files(tablet_id):
            newer_keys = pa.concat_tables(changed_keys) if changed_keys else None
            names_by_index = {
                index: names_by_id[column_id]
                for index, column_id in enumerate(layer.table.column_ids)
                if column_id in names_by_id
            }
            for stored_rows in self._read_row_groups(layer.number, file_name):
                rows = stored_rows.select(list(names_by_index))
                rows = rows.rename_columns(list(names_by_index.values()))
                if layer.table.base_number is not None:
                    changed_keys.append(rows.select(primary_key))
                    rows = rows.filter(pc.invert(stored_rows["_is_deleted"]))
                if newer_keys is not None:
                    rows = rows.join(newer_keys, primary_key, join_type="left anti")
                yield rows

    def _read_row_groups(self, number: int, file_name: str) -> Iterator[pa.Table]:
        with self._archive.open_file(number, file_name) as file:
            parquet_file = pyarrow.parquet.ParquetFile(file)
            yield from map(parquet_file.read_row_group, range(parquet_file.num_row_groups))
