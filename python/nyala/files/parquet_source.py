"""Reads Parquet files. A position is a row number."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet

from nyala.errors import InvalidArgument
from nyala.files.source import CHUNK_BYTES, Chunk, ReadOptions, Source, map_in_parallel

DEFINITION_METADATA_KEY = b"nyala.definition"
MAX_BATCH_ROW_COUNT = 65536


class ParquetSource(Source):
    def __init__(self, path: Path, options: ReadOptions) -> None:
        super().__init__(path, options)
        try:
            with self._open_file() as file:
                self._schema = file.schema_arrow
        except pa.ArrowException as error:
            raise InvalidArgument(f"{path} is not a Parquet file: {error}") from None
        self._names = [name for name in self._schema.names if not name.startswith("__index_level_")]

    def read_definition(self) -> dict[str, Any] | None:
        """Returns the table definition that `nyala table export` stored, if any."""
        text = (self._schema.metadata or {}).get(DEFINITION_METADATA_KEY)
        return None if text is None else json.loads(text)

    def read_chunks(self, schema: pa.Schema, defaults: dict[str, Any]) -> Iterator[Chunk]:
        fields = self.match_columns(self._names, schema)

        def convert_chunk(chunk: Chunk) -> Chunk:
            for name, field in fields.items():
                if field.type == pa.binary() and chunk.batch[name].type != pa.binary():
                    index = chunk.batch.schema.get_field_index(name)
                    values = chunk.batch[name].cast(pa.large_binary())  # Text here is not Base64.
                    chunk.batch = chunk.batch.set_column(index, name, values)
            return self.convert_chunk(chunk, fields)

        return map_in_parallel(convert_chunk, self._read_columns(list(fields)))

    def list_column_types(self) -> Iterator[dict[str, Any]]:
        yield {name: self._schema.field(name).type for name in self._names}

    def read_texts(self, name: str) -> Iterator[pa.Array]:
        return (chunk.batch[name] for chunk in self._read_columns([name]))

    def _open_file(self) -> pyarrow.parquet.ParquetFile:
        return pyarrow.parquet.ParquetFile(
            str(self.path), pre_buffer=False, page_checksum_verification=True
        )

    def _read_columns(self, names: list[str]) -> Iterator[Chunk]:
        with self._open_file() as file:
            metadata = file.metadata
            groups = map(metadata.row_group, range(metadata.num_row_groups))
            row_bytes = sum(group.total_byte_size for group in groups) // max(1, metadata.num_rows)
            batch_row_count = min(MAX_BATCH_ROW_COUNT, CHUNK_BYTES // (row_bytes + 1) + 1)
            read_count = 0
            for batch in file.iter_batches(batch_row_count, columns=names):
                positions = range(read_count + 1, read_count + 1 + batch.num_rows)
                read_count += batch.num_rows
                yield Chunk(batch, positions, read_count / metadata.num_rows)
