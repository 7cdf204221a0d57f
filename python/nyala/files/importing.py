"""Loads files into a table."""

from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa

from nyala.client import Client
from nyala.errors import Error, InvalidArgument, RowErrorCode, RowErrors
from nyala.files.column_names import find_matching_name
from nyala.files.csv_source import CsvSource
from nyala.files.definitions import (
    create_table_from_definition,
    import_columns,
    override_definition,
    resume_rolling,
)
from nyala.files.formats import select_format
from nyala.files.json_source import JsonSource
from nyala.files.locale_inference import LocaleInference
from nyala.files.parquet_source import ParquetSource
from nyala.files.partitions import parse_partition_texts
from nyala.files.source import GENERATED_KEY, ReadOptions, Rejection, Source
from nyala.files.tombstones import read_sidecar_definition
from nyala.files.type_inference import PossibleTypes, check_float_column, choose_type
from nyala.table import Table
from nyala.type_names import format_type
from nyala.writing import Operation, WriteFuture

READ_ERRORS = (InvalidArgument, pa.ArrowException, OSError)
IGNORED_MESSAGE = "the table has a row or a tombstone of its key with a later version"
UPSERT_WARNING = "--upsert also overwrites older rows that have a key of the files"


class ChunkResult(NamedTuple):
    imported_count: int
    ignored_rows: list[Rejection]  # The table has a higher version of their keys.
    rejections: list[Rejection]
    progress: float


class PendingChunk(NamedTuple):
    future: WriteFuture | None
    positions: Sequence[int]
    rejections: list[Rejection]
    progress: float


def open_source(path: Path, options: ReadOptions, primary_key: Sequence[str]) -> Source:
    file_format = select_format(path, options.format)
    if file_format == "csv":
        return CsvSource(path, options, primary_key)
    return JsonSource(path, options) if file_format == "jsonl" else ParquetSource(path, options)


def open_sources(
    paths: Sequence[Path], options: ReadOptions, primary_key: Sequence[str]
) -> list[Source]:
    """Opens the files of one import, in which each column has one currency."""
    sources = [open_source(path, options, primary_key) for path in paths]
    locale_inference = LocaleInference(sources)
    for source in sources:
        source.locale_inference = locale_inference
    return sources


def read_stored_definition(path: Path, options: ReadOptions) -> dict[str, Any] | None:
    """Returns the definition of the table that `path` was exported from, if the file has it."""
    if select_format(path, options.format) != "parquet":
        return read_sidecar_definition(path, options.tombstone_mode)
    return ParquetSource(path, options).read_definition()


def infer_schema(
    sources: Sequence[Source], primary_key: Sequence[str], column_types: Mapping[str, pa.DataType]
) -> pa.Schema:
    """Reads all of every text file, because one late value (00123) can decide a column's type.

    A column is spelled as in `primary_key` or `column_types`, or else as in its first file.
    """
    has_generated_key = tuple(primary_key) == GENERATED_KEY
    given_names = list(dict.fromkeys([*(() if has_generated_key else primary_key), *column_types]))
    findings: dict[str, list[Any]] = {}
    for source in sources:
        known_names = list(dict.fromkeys([*given_names, *findings]))
        for part in source.list_column_types():
            for name, finding in part.items():
                match = find_matching_name(name, known_names)
                findings.setdefault(name if match is None or match in part else match, []).append(
                    finding
                )
    if has_generated_key:
        findings |= {name: [pa.int64()] for name in GENERATED_KEY}
    for name in given_names:
        if name not in findings:
            raise InvalidArgument(
                f"{sources[0].path} has no column {name!r}; "
                f"its columns are {', '.join(findings) or 'none'}"
            )

    def select_type(name: str) -> pa.DataType:
        if name in column_types:
            return column_types[name]
        if stored_types := {each for each in findings[name] if isinstance(each, pa.DataType)}:
            text_parts = [each for each in findings[name] if isinstance(each, PossibleTypes)]
            # A text file spells binary values in Base64.
            if text_parts and pa.binary() not in stored_types:
                stored_types |= {choose_type(text_parts, is_key=False)} & {pa.string()}
            return _unify_types(name, stored_types)
        data_type = choose_type(findings[name], is_key=name in primary_key)
        if data_type == pa.float64():
            check_float_column(name, findings[name])
        return data_type

    return pa.schema(
        pa.field(name, select_type(name), name not in primary_key) for name in findings
    )


def _unify_types(name: str, data_types: set[pa.DataType]) -> pa.DataType:
    if pa.string() in data_types:  # Every value has a text.
        return pa.string()
    try:
        schemas = [pa.schema([(name, each)]) for each in data_types]
        unified_type = pa.unify_schemas(schemas, promote_options="permissive").types[0]
    except pa.ArrowException:
        type_names = " and ".join(sorted(map(format_type, data_types)))
        raise InvalidArgument(
            f"column {name!r} has the types {type_names} in different files; "
            f"pass --column {name}:TYPE"
        ) from None
    return pa.string() if unified_type == pa.null() else unified_type


def _add_missing_columns(
    definition: dict[str, Any],
    paths: Sequence[Path],
    options: ReadOptions,
    column_types: Mapping[str, pa.DataType],
) -> dict[str, Any]:
    """Adds the columns of partition directories and of `column_types` that `definition` lacks."""
    names = list(column_types)
    if not options.ignore_unknown_columns:
        names += dict.fromkeys(name for path in paths for name in parse_partition_texts(path))
    defined_types = {field.name: field.type for field in import_columns(definition)[0]}
    names = [name for name in names if find_matching_name(name, defined_types) is None]
    if not names:
        return definition
    sources = open_sources(paths, options, definition["primary_key"])
    added_types = {name: column_types[name] for name in names if name in column_types}
    columns = [
        {"name": field.name, "type": format_type(field.type), "nullable": True, "default": None}
        for field in infer_schema(sources, definition["primary_key"], defined_types | added_types)
        if field.name in names
    ]
    return definition | {"columns": definition["columns"] + columns}


def create_table_for_files(
    client: Client,
    name: str,
    paths: Sequence[Path],
    options: ReadOptions,
    primary_key: Sequence[str],
    column_types: Mapping[str, pa.DataType],
    hash_buckets: int | None,
    report_notice: Callable[[str], None],
) -> Table:
    """Uses the definition in an exported Parquet file, as far as the arguments keep it."""
    definition = read_stored_definition(paths[0], options)
    if definition is not None and list(primary_key) in ([], definition["primary_key"]):
        definition = _add_missing_columns(definition, paths, options, column_types)
        definition = override_definition(definition, column_types, hash_buckets)
        table = create_table_from_definition(client, name, definition)
        resume_rolling(table, definition, report_notice)
        return table
    if definition is not None:
        report_notice(
            f"The table definition in {paths[0]} has another primary key, so its defaults, "
            "version column, partitioning and other settings are not used."
        )
    primary_key = primary_key or GENERATED_KEY
    sources = open_sources(paths, options, primary_key)
    schema = infer_schema(sources, primary_key, column_types)
    next(sources[0].read_chunks(schema, {}), None)  # An ambiguous file leaves no table behind.
    tserver_count = sum(server["live"] for server in client.get_cluster_status()["tservers"])
    return client.create_table(
        name,
        schema,
        primary_key,
        hash_columns=primary_key,
        hash_buckets=hash_buckets or max(2, 2 * tserver_count),
    )


def import_file(table: Table, source: Source, operation: Operation) -> Iterator[ChunkResult]:
    """Writes the file's rows in order, and yields the result of each chunk.

    If a later part of the file is refused, the results of all earlier chunks precede the error.
    """
    description = table.description
    pending_chunks: deque[PendingChunk] = deque()
    writer = table.writer()
    try:
        for chunk in source.read_chunks(description.schema, description.defaults):
            future = writer.write(operation, chunk.batch) if chunk.positions else None
            pending_chunks.append(
                PendingChunk(future, chunk.positions, chunk.rejections, chunk.progress)
            )
            while pending_chunks and (
                (oldest := pending_chunks[0].future) is None or oldest.done()
            ):
                yield _wait_for_chunk(source, pending_chunks.popleft())
    except READ_ERRORS:
        yield from (_wait_for_chunk(source, each) for each in pending_chunks)
        raise
    while pending_chunks:
        yield _wait_for_chunk(source, pending_chunks.popleft())


def _wait_for_chunk(source: Source, chunk: PendingChunk) -> ChunkResult:
    error = None if chunk.future is None else chunk.future.exception()
    row_errors = error.errors if isinstance(error, RowErrors) else []
    failure = next((each for each in row_errors if each.code is RowErrorCode.NOT_WRITTEN), None)
    if error is not None and (failure or not row_errors):
        raise Error(
            f"the import of {source.path} stopped at {source.position_name} {chunk.positions[0]}: "
            f"{failure.message if failure else error}; "
            f"some later rows may be written too, so repeat it with --upsert ({UPSERT_WARNING})"
        )
    rejections = [Rejection(chunk.positions[each.index], each.message) for each in row_errors]
    if isinstance(error, RowErrors):
        ignored_indexes = error.ignored_rows
    else:
        ignored_indexes = [] if chunk.future is None else chunk.future.result().ignored_rows
    ignored_rows = [Rejection(chunk.positions[each], IGNORED_MESSAGE) for each in ignored_indexes]
    imported_count = len(chunk.positions) - len(row_errors) - len(ignored_rows)
    return ChunkResult(
        imported_count, ignored_rows, sorted(chunk.rejections + rejections), chunk.progress
    )
