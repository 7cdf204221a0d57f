"""Reads JSON Lines files. A position is a line number. A missing key gets the default."""

import codecs
import itertools
import json
import re
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.json

from nyala.errors import InvalidArgument
from nyala.files.batches import combine_batches, map_in_parallel
from nyala.files.column_names import find_matching_name
from nyala.files.float_texts import EXACT_DIGIT_COUNTS
from nyala.files.formatting import format_as_text
from nyala.files.source import Chunk, ReadOptions, Rejection, Source
from nyala.files.spellings import Conventions
from nyala.files.text_columns import parse_column
from nyala.files.type_inference import PossibleTypes, list_possible_types

# Matches every number that a float64 may not hold.
LONG_NUMBER = rf"\d(\.?\d){{{EXACT_DIGIT_COUNTS[pa.float64()]}}}|\d[eE][+-]?\d{{3,}}\s*[,}}]"


class Lines(NamedTuple):
    data: bytes
    positions: range
    progress: float


class NumberText(str):
    """A JSON number as it is written, so that no digit is lost."""


class NestedText(str):
    """The JSON text of an array or an object."""


class Members(list[tuple[str, Any]]):
    """The keys and values of a JSON object, including those of repeated keys."""


class JsonSource(Source):
    position_name = "line"

    def __init__(self, path: Path, options: ReadOptions) -> None:
        super().__init__(path, options)
        # The point of a JSON number is never a thousands separator.
        self._number_conventions = Conventions(
            decimal_separator=".",
            round_whole_numbers=options.round_whole_numbers,
            may_be_misrounded=True,
        )
        self._ignored_keys: dict[tuple[str, ...], set[str]] = {}
        self._ignored_keys_lock = threading.Lock()

    def list_stored_names(self) -> list[str]:
        """Reads only the first block. A key that first occurs later counts as an unknown column."""
        first_blocks = itertools.islice(self._read_lines(), 1)
        rows = (row for lines in first_blocks for row in self._parse_lines(lines)[0].values())
        return list(dict.fromkeys(name for row in rows for name in row))

    def read_stored_chunks(self, schema: pa.Schema, defaults: dict[str, Any]) -> Iterator[Chunk]:
        def convert_lines(lines: Lines) -> Chunk:
            chunk = _parse_regular_lines(lines, schema, defaults, self._number_conventions)
            if chunk is None:
                return self._convert_irregular_lines(lines, schema, defaults)
            return self.convert_chunk(chunk, {field.name: field for field in schema})

        return map_in_parallel(convert_lines, self._read_lines())

    def list_stored_types(self) -> Iterator[dict[str, Any]]:
        conventions = Conventions(date_format=self.options.date_format, may_be_misrounded=True)

        def list_types(lines: Lines) -> dict[str, Any]:
            if (types_by_name := _list_regular_types(lines.data, conventions)) is not None:
                return types_by_name
            rows_by_position, rejections = self._parse_lines(lines)
            rows = rows_by_position.values()
            if rejections and not rows and lines.positions[0] == 1:
                position, message = rejections[0]
                raise InvalidArgument(
                    f"{self.path}, line {position}: {message}; JSON Lines has one object on each "
                    "line, and a line ends with a line feed"
                )
            names = dict.fromkeys(name for row in rows for name in row)
            return {
                name: _list_json_types([row.get(name) for row in rows], conventions)
                for name in names
            }

        return map_in_parallel(list_types, self._read_lines())

    def read_texts(self, name: str) -> Iterator[pa.Array]:
        """Yields only strings. A JSON number says nothing about how those are spelled."""
        for lines in self._read_lines():
            rows = self._parse_lines(lines)[0].values()
            all_keys = set[str]().union(*rows)
            keys = {name} & all_keys or [key for key in all_keys if find_matching_name(key, [name])]
            values = (row.get(key) for row in rows for key in keys)
            yield pa.array([value for value in values if type(value) is str], pa.string())

    def read_text_columns(
        self, is_selected: Callable[[str], bool]
    ) -> Iterator[dict[str, pa.Array]]:
        for lines in self._read_lines():
            texts_by_key: dict[str, list[str]] = {}
            for row in self._parse_lines(lines)[0].values():
                for key, value in row.items():
                    if type(value) is str:
                        texts_by_key.setdefault(key, []).append(value)
            yield {key: pa.array(texts_by_key[key]) for key in filter(is_selected, texts_by_key)}

    def read_matching_texts(self, name: str) -> Iterator[pa.Array]:
        return self.read_texts(name)

    def _read_lines(self) -> Iterator[Lines]:
        position = 1
        for data, progress in self.read_blocks(lambda data: data.rfind(b"\n") + 1):
            line_count = data.count(b"\n") + (not data.endswith(b"\n"))
            data = data.removeprefix(codecs.BOM_UTF8)
            if position == 1 and data.lstrip().startswith(b"["):
                raise InvalidArgument(
                    f"{self.path} holds a JSON array; JSON Lines has one object on each line"
                )
            yield Lines(data, range(position, position + line_count), progress)
            position += line_count

    def _parse_lines(self, lines: Lines) -> tuple[dict[int, dict[str, Any]], list[Rejection]]:
        """Returns the objects by their positions, and the other lines that are not blank."""
        try:
            texts = lines.data.decode().split("\n")
        except UnicodeError:
            raise self.create_encoding_error() from None
        decoder = json.JSONDecoder(
            parse_float=NumberText,
            parse_int=NumberText,
            parse_constant=NumberText,
            object_pairs_hook=Members,
        )
        rows, rejections = {}, []
        for position, text in zip(lines.positions, texts, strict=False):
            if not text.strip():
                continue
            try:
                members = decoder.decode(text)
                if not isinstance(members, Members):
                    raise ValueError("each line must hold one object")
                row = {
                    key: NestedText(_format_json(value)) if isinstance(value, list) else value
                    for key, value in members
                }
                if "\\u" in text:
                    json.dumps(row, ensure_ascii=False).encode()  # Refuses a lone surrogate.
                if len(row) == len(members):
                    rows[position] = row
                else:
                    key = Counter(key for key, _ in members).most_common(1)[0][0]
                    rejections.append(Rejection(position, f"it has the key {key!r} twice"))
            except (ValueError, RecursionError) as error:
                reason = getattr(error, "msg", error)
                rejections.append(Rejection(position, f"it is not a JSON object: {reason}"))
        return rows, rejections

    def _convert_irregular_lines(
        self, lines: Lines, schema: pa.Schema, defaults: dict[str, Any]
    ) -> Chunk:
        rows, rejections = self._parse_lines(lines)
        # Each line is matched by itself, because the lines need not agree.
        fields_by_keys = {
            keys: self._match_keys(keys, schema)
            for keys in dict.fromkeys(map(tuple, rows.values()))
        }
        named_rows = [
            {name: row[key] for key, name in fields_by_keys[tuple(row)].items()}
            for row in rows.values()
        ]
        columns = {}
        errors: dict[int, str] = {}
        for field in schema:
            values, column_errors = self._parse_values(
                [row.get(field.name) for row in named_rows], field
            )
            if field.name in defaults:
                is_missing = pa.array([field.name not in row for row in named_rows], pa.bool_())
                values = pc.if_else(is_missing, pa.scalar(defaults[field.name], field.type), values)
            columns[field.name] = values
            errors = column_errors | errors
        chunk = Chunk(pa.record_batch(columns), list(rows), lines.progress, rejections)
        chunk.reject_rows(errors)
        return chunk

    def _parse_values(self, values: list[Any], field: pa.Field) -> tuple[pa.Array, dict[int, str]]:
        """The file's decimal separator applies to strings only."""
        texts = pa.array(map(_format_value, values), pa.string())
        if _is_json_string(field.type):
            return self.parse_texts(field.name, texts, field)
        is_number = pa.array([type(value) is NumberText for value in values], pa.bool_())
        numbers, number_errors = parse_column(
            pc.if_else(is_number, texts, None), field, self._number_conventions
        )
        others, errors = self.parse_texts(field.name, pc.if_else(is_number, None, texts), field)
        return pc.coalesce(numbers, others), errors | number_errors

    def _match_keys(self, keys: tuple[str, ...], schema: pa.Schema) -> dict[str, str]:
        """Maps the keys of one line to column names."""
        names = {key: field.name for key, field in self.match_columns(keys, schema).items()}
        for key in set(keys) - names.keys():
            if find_matching_name(key, self.partition_names) is not None:
                raise InvalidArgument(
                    f"{self.path} has the key {key!r} only in later lines, and its directory "
                    "also names that column; add the key to the first line, or move the file"
                )
        if not self.options.ignore_unknown_columns or list(names) == list(names.values()):
            return names
        ignored_keys = self._list_ignored_keys(schema)
        return {key: name for key, name in names.items() if key not in ignored_keys}

    def _list_ignored_keys(self, schema: pa.Schema) -> set[str]:
        """If any line has both `id` and `_id`, then `_id` is not the column `id` in any line."""
        names = tuple(schema.names)
        with self._ignored_keys_lock:
            if names not in self._ignored_keys:
                self._ignored_keys[names] = {
                    key
                    for lines in self._read_lines()
                    for keys in set(map(tuple, self._parse_lines(lines)[0].values()))
                    for key in keys
                    if key not in names and find_matching_name(key, names) in keys
                }
            return self._ignored_keys[names]


def _parse_regular_lines(
    lines: Lines, schema: pa.Schema, defaults: dict[str, Any], number_conventions: Conventions
) -> Chunk | None:
    """The fast path: one object on every line, with the table's names and JSON's natural types."""
    # pyarrow's conversions to float32 and to decimals round and wrap, so those are done here.
    fractional_fields = [
        field
        for field in schema
        if pa.types.is_floating(field.type) or pa.types.is_decimal(field.type)
    ]
    json_types = {
        each.name: pa.string() if _is_json_string(each.type) else each.type for each in schema
    }
    json_types |= {field.name: pa.float64() for field in fractional_fields}
    table = _read_table(lines.data, pa.schema(json_types), "error")
    if table is None:
        return None
    if table.num_rows != len(lines.positions) or any(table[name].null_count for name in defaults):
        return None
    batch = combine_batches(table)
    has_long_number = bool(fractional_fields) and _has_long_number(lines.data)
    for field in fractional_fields:
        if has_long_number:
            texts = _extract_number_texts(lines.data, field.name, batch[field.name])
        elif field.type != pa.float64():
            texts = format_as_text(batch[field.name])
        else:
            continue
        if texts is None:
            return None
        values, errors = parse_column(texts, field, number_conventions)
        if errors:
            return None
        batch = batch.set_column(batch.schema.get_field_index(field.name), field.name, values)
    return Chunk(batch, lines.positions, lines.progress)


def _has_long_number(data: bytes) -> bool:
    return bool(pc.match_substring_regex(pa.scalar(data, pa.binary()), LONG_NUMBER).as_py())


def _extract_number_texts(data: bytes, key: str, numbers: pa.Array) -> pa.Array | None:
    """Returns the texts of `numbers`, which pyarrow read from the flat objects of `data`.

    Returns None unless each line has one object, and spells `key` in a usual way.
    """
    spellings = {re.escape(json.dumps(key, ensure_ascii=each)) for each in (False, True)}
    pattern = rf"[{{,]\s*(?:{'|'.join(spellings)})\s*:\s*(?P<text>[-\dIN][^\s,}}]*)"
    lines = pc.split_pattern(pa.array([data.removesuffix(b"\n")], pa.string()), "\n").flatten()
    texts = pc.extract_regex(lines, pattern).flatten()[0]
    return texts if texts.is_valid().equals(numbers.is_valid()) else None


def _list_regular_types(data: bytes, conventions: Conventions) -> dict[str, Any] | None:
    """The fast path of type inference, for blocks of flat objects."""
    try:
        first_row = dict(json.loads(data.partition(b"\n")[0]))
        string_names = [name for name, value in first_row.items() if isinstance(value, str)]
        table = _read_table(data, pa.schema(dict.fromkeys(string_names, pa.string())), "infer")
    except (ValueError, TypeError, RecursionError):
        return None
    if table is None:
        return None
    batch = combine_batches(table)
    has_long_number = _has_long_number(data)
    types_by_name: dict[str, Any] = {}
    for name in dict.fromkeys([*first_row, *batch.schema.names]):
        values = batch[name]
        if values.null_count == len(values):
            types_by_name[name] = None
        elif values.type == pa.string():
            types_by_name[name] = _restrict_quoted_types(
                list_possible_types(values, conventions), values
            )
        elif values.type in (pa.int64(), pa.bool_()):
            types_by_name[name] = list_possible_types(values.cast(pa.string()), conventions)
        elif values.type == pa.float64() and has_long_number:
            if (texts := _extract_number_texts(data, name, values)) is None:
                return None
            types_by_name[name] = list_possible_types(texts, conventions)
        elif values.type == pa.float64() and pc.max(pc.abs(values)).as_py() < 1e15:
            is_whole = pc.equal(values, pc.floor(values)).false_count == 0
            types_by_name[name] = PossibleTypes(frozenset([values.type]), has_whole_floats=is_whole)
        else:
            return None
    return types_by_name


def _read_table(data: bytes, schema: pa.Schema, unexpected_field_behavior: str) -> pa.Table | None:
    try:
        table = pyarrow.json.read_json(
            pa.BufferReader(data),
            pyarrow.json.ReadOptions(use_threads=False, block_size=len(data) + 1),
            pyarrow.json.ParseOptions(
                explicit_schema=schema, unexpected_field_behavior=unexpected_field_behavior
            ),
        )
        table.validate(full=True)
    except pa.ArrowInvalid:
        return None
    return table


def _is_json_string(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_temporal(data_type) or data_type == pa.binary())


def _format_value(value: str | bool | None) -> str | None:
    return json.dumps(value) if isinstance(value, bool) else value


def _format_json(value: Any) -> str:
    """Like `json.dumps`, but keeps the text of each number, and repeated keys."""
    if isinstance(value, Members):
        members = [f"{_format_json(key)}: {_format_json(item)}" for key, item in value]
        return f"{{{', '.join(members)}}}"
    if isinstance(value, list):
        return f"[{', '.join(map(_format_json, value))}]"
    return value if isinstance(value, NumberText) else json.dumps(value, ensure_ascii=False)


def _list_json_types(values: list[Any], conventions: Conventions) -> PossibleTypes | None:
    types = list_possible_types(pa.array(map(_format_value, values), pa.string()), conventions)
    quoted_texts = pa.array([value for value in values if type(value) is str], pa.string())
    return _restrict_quoted_types(types, quoted_texts)


def _restrict_quoted_types(
    types: PossibleTypes | None, quoted_texts: pa.Array
) -> PossibleTypes | None:
    """A JSON string is text, a date, a time, or a float that JSON has no number for."""
    if pc.is_in(quoted_texts.drop_null(), pa.array(["nan", "inf", "-inf"])).false_count == 0:
        return types
    return PossibleTypes(frozenset(filter(pa.types.is_temporal, types.types if types else ())))
