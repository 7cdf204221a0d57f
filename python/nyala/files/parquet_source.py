"""Reads Parquet files. A position is a row number."""

import json
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from nyala.errors import InvalidArgument
from nyala.files.batches import list_true_indexes, map_in_parallel
from nyala.files.formatting import is_binary_type, is_text_type
from nyala.files.parquet_batches import open_parquet_file, read_batches
from nyala.files.parquet_encodings import (
    INTEGER_ENCODINGS,
    SPLIT_ENCODINGS,
    Encoding,
    decode_leaf,
    describe_leaves,
)
from nyala.files.parquet_leaves import Problems, list_leaf_arrays, replace_leaves
from nyala.files.parquet_timestamps import format_nested_times, format_split_times
from nyala.files.parquet_types import convert_stored_values, decode_utf8, select_column_type
from nyala.files.source import Chunk, ReadOptions, Source
from nyala.files.spellings import NANOSECONDS_PROBLEM

DEFINITION_METADATA_KEY = b"nyala.definition"

# Rows, and the same rows of the INT96 columns as `read_batches` yields them.
Readings = tuple[Chunk, list[pa.RecordBatch]]


class ParquetSource(Source):
    def __init__(self, path: Path, options: ReadOptions) -> None:
        super().__init__(path, options)
        try:
            with open_parquet_file(path) as file:
                self._schema = file.schema_arrow
                self.check_unique_names(self._schema.names)
                self._leaves = describe_leaves(file)
                groups = map(file.metadata.row_group, range(file.num_row_groups))
                self._row_count = sum(each.num_rows for each in groups)  # Some footers have 0.
                # pyarrow shows this annotation nowhere else.
                variants = set(re.findall(r"field_id=\S+ (.*) \(Variant\(", str(file.schema)))
                self._variant_names = {
                    names[0] for names in file.reader.column_paths if variants & set(names[:-1])
                }
        except pa.ArrowException as error:
            raise InvalidArgument(f"{path} is not a Parquet file: {error}") from None
        # pandas stores an index of evenly spaced integers as its bounds only.
        self._index_ranges = {
            index["name"]: range(index["start"], index["stop"], index["step"])
            for index in (self._schema.pandas_metadata or {}).get("index_columns", [])
            if isinstance(index, dict) and index["name"] not in (None, *self._schema.names)
        }
        is_export = DEFINITION_METADATA_KEY in (self._schema.metadata or {})
        self._column_types = dict.fromkeys(self._index_ranges, pa.int64()) | {
            field.name: select_column_type(field.type)
            if self._get_encoding(field.name) in (Encoding.PLAIN, *SPLIT_ENCODINGS)
            else pa.string()
            for field in self._schema
            # An unnamed integer index holds the row numbers of a filtered DataFrame.
            if is_export
            or not (field.name.startswith("__index_level_") and pa.types.is_integer(field.type))
            or self._get_encoding(field.name) is not Encoding.PLAIN
        }

    def read_definition(self) -> dict[str, Any] | None:
        """Returns the table definition that `nyala table export` stored, if any."""
        text = (self._schema.metadata or {}).get(DEFINITION_METADATA_KEY)
        return None if text is None else json.loads(text)

    def list_stored_names(self) -> list[str]:
        return list(self._column_types)

    def read_stored_chunks(self, schema: pa.Schema, defaults: dict[str, Any]) -> Iterator[Chunk]:
        fields = self.match_columns(self.list_stored_names(), schema)
        for name, field in fields.items():
            self._check_convertible(name, field.type)

        def convert_chunk(readings: Readings) -> Chunk:
            chunk = readings[0]
            errors: dict[int, str] = {}
            for name, field in fields.items():
                values, problems = self._convert_column(name, readings, field.type)
                for row_index, problem in problems.items():
                    errors[row_index] = f"the value in column {name!r} is {problem}"
                index = chunk.batch.schema.get_field_index(name)
                chunk.batch = chunk.batch.set_column(index, name, values)
            chunk.reject_rows(errors)
            return self.convert_chunk(chunk, fields)

        return map_in_parallel(convert_chunk, self._read_columns(list(fields)))

    def list_stored_types(self) -> Iterator[dict[str, Any]]:
        """A column of timestamps becomes text if it would otherwise lose nanoseconds."""
        types = dict(self._column_types)
        split_names = [name for name in types if self._get_encoding(name) in SPLIT_ENCODINGS]
        if split_names and not self.options.truncate_nanoseconds:
            for readings in self._read_columns(split_names):
                for name in split_names:
                    ((times, _),) = self._decode_leaves(name, readings)
                    if pc.max(times.field("nanoseconds")).as_py():
                        types[name] = pa.string()
        yield types

    def read_texts(self, name: str) -> Iterator[pa.Array]:
        for readings in self._read_columns([name]):
            yield self._convert_column(name, readings, pa.string())[0]

    def read_text_columns(
        self, is_selected: Callable[[str], bool]
    ) -> Iterator[dict[str, pa.Array]]:
        names = [
            field.name
            for field in self._schema
            if is_selected(field.name) and _has_strings(field.type)
        ]
        for chunk, _ in self._read_columns(names) if names else ():
            yield {name: convert_stored_values(chunk.batch[name], pa.string()) for name in names}

    def _get_encoding(self, name: str) -> Encoding:
        """A nested column is PLAIN, whatever its leaves are."""
        if name in self._index_ranges:
            return Encoding.PLAIN
        data_type = self._schema.field(name).type
        is_nested = pa.types.is_nested(getattr(data_type, "storage_type", data_type))
        return Encoding.PLAIN if is_nested else self._leaves[name][0].encoding

    def _keeps_stored_integers(self, name: str, column_type: pa.DataType) -> bool:
        return self._get_encoding(name) in INTEGER_ENCODINGS and pa.types.is_integer(column_type)

    def _check_convertible(self, name: str, column_type: pa.DataType) -> None:
        if name in self._variant_names:
            raise InvalidArgument(
                f"column {name!r} of {self.path} has the type VARIANT, which the import cannot "
                "decode; cast it to JSON in its source"
            )
        encodings = [leaf.encoding for leaf in self._leaves.get(name, [])]
        if Encoding.PANDAS_PERIOD in encodings and not self._keeps_stored_integers(
            name, column_type
        ):
            raise InvalidArgument(
                f"column {name!r} of {self.path} has pandas periods; convert them with "
                f"to_timestamp() or astype(str), or pass --create --column {name}:int64 to store "
                "their ordinals"
            )

    def _decode_leaves(self, name: str, readings: Readings) -> list[tuple[pa.Array, Problems]]:
        chunk, int96_batches = readings
        batches = [chunk.batch, *(each for each in int96_batches if name in each.schema.names)]
        arrays = [list_leaf_arrays(batch[name]) for batch in batches]
        return [decode_leaf(*each) for each in zip(self._leaves[name], *arrays, strict=True)]

    def _convert_column(
        self, name: str, readings: Readings, column_type: pa.DataType
    ) -> tuple[pa.Array, Problems]:
        values = readings[0].batch[name]
        problems: Problems = {}
        leaves = self._leaves.get(name, [])
        if self._get_encoding(name) in SPLIT_ENCODINGS:
            ((times, problems),) = self._decode_leaves(name, readings)
            if column_type == pa.string():
                return format_split_times(times), problems
            values, nanoseconds = times.flatten()
            if not self.options.truncate_nanoseconds:
                indexes = list_true_indexes(pc.not_equal(nanoseconds, 0))
                problems = dict.fromkeys(indexes, NANOSECONDS_PROBLEM) | problems
        elif not self._keeps_stored_integers(name, column_type) and any(
            leaf.encoding is not Encoding.PLAIN or leaf.first_exact_day for leaf in leaves
        ):
            formatters = {
                Encoding.INT96: format_nested_times,
                Encoding.NANOSECONDS: format_split_times,
            }
            new_leaves = (
                (formatters[leaf.encoding](array) if leaf.encoding in formatters else array, each)
                for leaf, (array, each) in zip(
                    leaves, self._decode_leaves(name, readings), strict=True
                )
            )
            values, problems = replace_leaves(values, new_leaves)
        if is_binary_type(values.type) and column_type == pa.string():
            return decode_utf8(values)
        values = convert_stored_values(values, column_type)
        if is_text_type(values.type) and column_type != pa.string():
            # pyarrow's reader does not validate strings, and these will be parsed.
            values, decoding_problems = decode_utf8(values.cast(pa.large_binary()))
            problems = decoding_problems | problems
        return values, problems

    def _read_columns(self, names: list[str]) -> Iterator[Readings]:
        if any(len(values) != self._row_count for values in self._index_ranges.values()):
            raise InvalidArgument(
                f"the pandas index of {self.path} does not describe its {self._row_count} rows; "
                "write the file again with index=True or index=False"
            )
        stored_names = [name for name in names if name not in self._index_ranges]
        int96_names = [
            name
            for name in stored_names
            if any(leaf.encoding is Encoding.INT96 for leaf in self._leaves[name])
        ]
        end = 0
        for batch, *int96_batches in read_batches(self.path, stored_names, int96_names):
            start, end = end, end + batch.num_rows
            for name, values in self._index_ranges.items():
                batch = batch.append_column(name, pa.array(values[start:end], pa.int64()))
            yield Chunk(batch, range(start + 1, end + 1), end / self._row_count), int96_batches


def _has_strings(data_type: pa.DataType) -> bool:
    return is_text_type(data_type.value_type if pa.types.is_dictionary(data_type) else data_type)
