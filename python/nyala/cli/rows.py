"""Prints the rows of a scan or a query, as they arrive."""

import itertools
import sys
from collections.abc import Iterable, Iterator

import pyarrow as pa
from rich.cells import cell_len

from nyala.cli.output import escape_control_characters
from nyala.files.exporting import write_csv
from nyala.files.formatting import format_for_terminal, format_json_objects

# The first rows set the widths of the columns. A later, longer value shifts the rest of its line.
MEASURED_ROW_COUNT = 1000


def print_rows(
    schema: pa.Schema, batches: Iterable[pa.RecordBatch], as_json: bool, as_csv: bool = False
) -> None:
    if as_json:
        _print_json_array(batches)
    elif as_csv:
        write_csv(sys.stdout.buffer, schema, batches)
        sys.stdout.buffer.flush()
    elif schema.names == ["explain_key", "explain_value"]:
        for batch in batches:
            for line in "\n".join(batch["explain_value"].to_pylist()).splitlines():
                print(escape_control_characters(line))
    else:
        _print_aligned_rows(schema, _format_rows(batches))


def _print_json_array(batches: Iterable[pa.RecordBatch]) -> None:
    has_rows = False
    for batch in batches:
        if batch.num_rows:
            sys.stdout.write(",\n " if has_rows else "[")
            sys.stdout.write(",\n ".join(format_json_objects(batch).to_pylist()))
            has_rows = True
    print("]" if has_rows else "[]")


def _format_rows(batches: Iterable[pa.RecordBatch]) -> Iterator[tuple[str, ...]]:
    for batch in batches:
        columns = list(map(format_for_terminal, batch.columns))
        yield from zip(*(map(escape_control_characters, texts) for texts in columns), strict=True)


def _print_aligned_rows(schema: pa.Schema, rows: Iterator[tuple[str, ...]]) -> None:
    header = tuple(map(escape_control_characters, schema.names))
    first_rows = list(itertools.islice(rows, MEASURED_ROW_COUNT))
    widths = [max(map(cell_len, cells)) for cells in zip(header, *first_rows, strict=True)]
    numeric_tests = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
    is_right_aligned = [any(test(field.type) for test in numeric_tests) for field in schema]

    def print_row(cells: tuple[str, ...]) -> None:
        padded_cells = []
        for cell, width, is_right in zip(cells, widths, is_right_aligned, strict=True):
            padding = " " * (width - cell_len(cell))
            padded_cells.append(padding + cell if is_right else cell + padding)
        print("   ".join(padded_cells).rstrip())

    print_row(header)
    print_row(tuple("─" * width for width in widths))
    row_count = 0
    for row in itertools.chain(first_rows, rows):
        print_row(row)
        row_count += 1
    print(f"({format_row_count(row_count)})")


def format_row_count(row_count: int) -> str:
    return f"{row_count:,} row{'' if row_count == 1 else 's'}"
