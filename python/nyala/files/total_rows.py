"""Finds the total and subtotal rows that a spreadsheet adds to its data.

A candidate is a row with a label that ends in a word such as "Total", followed only by numbers.
A word list has such rows too, so the layout or the arithmetic must confirm a candidate.
"""

import itertools
import math
import re
from collections import deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from nyala.files.batches import list_true_indexes, map_in_parallel
from nyala.files.spellings import MINUS_SIGN
from nyala.files.text_columns import is_blank, match_texts

TOTAL_WORDS = (
    "(?:sub|sous)?-?tota(?:l|ls|le|al|les|ux)|total g[eé]n[eé]ral|sum|suma|summa|somme|razem"
    "|(?:gesamt|zwischen)?(?:summe|ergebnis)|gesamt|insgesamt|average|итого|合計|合计|总计"
)
# Also "Total:" and "Total (3 rows)".
GENERIC_LABEL = rf"(?:(?:grand|sub|sous|overall|total|sum) )?(?:{TOTAL_WORDS})(?: ?\(.*\))? ?:?"
CANDIDATE_LABEL = f"(?:.* )?{GENERIC_LABEL}"
# With any currency, sign and separators. A date matches too.
NUMERIC_CELL = re.compile(r"(?:[A-Z]{3}|kr)?\W*\d[\W\d]*(?:E[+-]\d+|[A-Z]{3}|kr)?")
# A spreadsheet saves rounded numbers, but adds the exact ones.
RELATIVE_TOLERANCE = 0.01
MAX_SUMMED_GROUP_COUNT = 100


class PrefixSums(NamedTuple):
    """Of the data rows above some row. `sums` has an element for each of `_parse_numbers()`."""

    row_count: int
    sums: list[float]


def find_candidates(batch: pa.RecordBatch) -> dict[int, str]:
    """Returns the label of each candidate, by row index."""
    labels_by_index = {}
    for index in list_true_indexes(match_texts(_select_first_cells(batch), CANDIDATE_LABEL)):
        label, *values = filter(None, _get_cells(batch, index))
        if values and all(map(NUMERIC_CELL.fullmatch, values)):
            labels_by_index[index] = label
    return labels_by_index


def confirm_by_layout(
    batch: pa.RecordBatch,
    candidates: dict[int, str],
    read_previous_batch: Callable[[], pa.RecordBatch | None],
    ends_file: bool,
) -> set[int]:
    """Returns the indexes of the candidates that have a blank cell, end the file, have a label in
    place of a number, or name the group of the row above. A filtered sheet does not add up.

    For a label with other words, a cell that is blank in the row above too does not count.
    """
    nonblank_indexes = pc.indices_nonzero(pc.invert(is_blank(_select_first_cells(batch))))

    def is_total(index: int, label: str) -> bool:
        cells = _get_cells(batch, index)
        label_index = cells.index(label)
        cells_above = _get_cells(batch if index else read_previous_batch(), index - 1)
        group_name = label.rpartition(" ")[0]
        is_generic = re.fullmatch(GENERIC_LABEL, label, re.IGNORECASE)
        compared_cells = (
            cells_above if any(cells_above) and not is_generic else [label] * len(cells)
        )
        return (
            any(above and not cell for cell, above in zip(cells, compared_cells, strict=True))
            or (ends_file and index == nonblank_indexes[-1].as_py())
            or any(map(NUMERIC_CELL.fullmatch, cells_above[: label_index + 1]))
            or group_name in filter(None, cells_above)
        )

    return {index for index, label in candidates.items() if is_total(index, label)}


def confirm_by_arithmetic(batches: Iterable[pa.RecordBatch]) -> list[set[int]]:
    """Returns, for each batch of a file, the indexes of the candidates that aggregate the groups of
    rows directly above. A group starts after the header, a total or a row without numbers."""

    def parse_batch(batch: pa.RecordBatch) -> tuple[dict[int, str], list[pa.Array]]:
        return find_candidates(batch), _parse_numbers(batch)

    indexes_by_batch: list[set[int]] = []
    group_starts: deque[PrefixSums] = deque(maxlen=MAX_SUMMED_GROUP_COUNT)
    last_values: list[float | None] = []  # Of the preceding batch.
    for candidates, columns in map_in_parallel(parse_batch, batches):
        if not group_starts:
            prefix = PrefixSums(0, [0.0] * len(columns))
            group_starts.append(prefix)
        indexes_by_batch.append(set())
        start = 0
        for index in sorted({*candidates, *list_true_indexes(pc.coalesce(*columns).is_null())}):
            prefix, start = _add_rows(prefix, columns, start, index), index
            if index in candidates:
                values = _select_evidence(
                    _get_values(columns, index),
                    _get_values(columns, index - 1) if index else last_values,
                )
                is_mean = "average" in candidates[index].lower()
                if not any(_is_aggregate(values, each, prefix, is_mean) for each in group_starts):
                    continue
                indexes_by_batch[-1].add(index)
            start = index + 1
            group_starts.append(prefix)
        prefix = _add_rows(prefix, columns, start, len(columns[0]))
        if len(columns[0]):
            last_values = _get_values(columns, -1)
    return indexes_by_batch


def _get_values(columns: list[pa.Array], index: int) -> list[float | None]:
    return [numbers[index].as_py() for numbers in columns]


def _select_evidence(
    values: list[float | None], values_above: list[float | None]
) -> list[float | None]:
    """Replaces a year or a serial number, which matches by chance, with None, if others remain."""
    is_continued = [
        value is not None and above is not None and value - above in (0, 1)
        for value, above in itertools.zip_longest(values, values_above)
    ]
    evidence = [None if is_continued[index] else value for index, value in enumerate(values)]
    return evidence if any(evidence) else values


def _add_rows(prefix: PrefixSums, columns: list[pa.Array], start: int, end: int) -> PrefixSums:
    if start == end:
        return prefix
    sums = [
        total + pc.sum(numbers[start:end], min_count=0).as_py()
        for total, numbers in zip(prefix.sums, columns, strict=True)
    ]
    return PrefixSums(prefix.row_count + end - start, sums)


def _is_aggregate(
    values: list[float | None], start: PrefixSums, end: PrefixSums, is_mean: bool
) -> bool:
    """One column suffices for a sum, since others may have ratios. A mean needs most columns.

    The total of one row must repeat it.
    """
    if (row_count := end.row_count - start.row_count) == 0:
        return False
    matches: dict[int, bool] = {}  # By the file's column, which has two readings in `values`.
    for index, value in enumerate(values):
        if value is not None and (value or not any(values)):
            total = end.sums[index] - start.sums[index]
            is_match = _is_rounded_total(value, total, row_count, is_mean)
            matches[index // 2] = matches.get(index // 2, False) or is_match
    match_count = sum(matches.values())
    if row_count == 1:
        return 0 < match_count == len(matches)
    return 2 * match_count > len(matches) if is_mean else match_count > 0


def _is_rounded_total(value: float, total: float, row_count: int, is_mean: bool) -> bool:
    """`value` and each of the rows that add up to `total` may be off by half of its last digit."""
    unit = 10.0 ** -len(f"{value:f}".rstrip("0").partition(".")[2])
    actual = value * row_count if is_mean else value
    max_error = unit * (row_count if is_mean else (row_count + 1) / 2)
    return math.isclose(actual, total, rel_tol=RELATIVE_TOLERANCE) and math.isclose(
        actual, total, abs_tol=max_error
    )


def _parse_numbers(batch: pa.RecordBatch) -> list[pa.Array]:
    """Returns each column as float64 values twice, once for each decimal separator."""
    columns = []
    for texts in batch.columns:
        texts = pc.if_else(match_texts(texts, NUMERIC_CELL.pattern), texts, None)
        texts = pc.replace_substring_regex(texts, f"[({MINUS_SIGN}]", "-")
        for separator in ".,":
            digits = pc.replace_substring_regex(texts, rf"[^-\d{separator}]", "")
            digits = pc.replace_substring(digits, ",", ".")
            is_number = match_texts(digits, r"-?\d*\.?\d+")
            columns.append(pc.if_else(is_number, digits, None).cast(pa.float64()))
    return columns


def _select_first_cells(batch: pa.RecordBatch) -> pa.Array:
    """Returns the first cell of each row that is not blank."""
    cells = batch.column(0)
    for texts in batch.columns[1:]:
        is_cell_blank = is_blank(cells)
        if is_cell_blank.true_count == 0:
            break
        cells = pc.if_else(is_cell_blank, texts, cells)
    return cells


def _get_cells(batch: pa.RecordBatch | None, index: int) -> list[str]:
    """Returns an empty list if there is no such row."""
    if batch is None or not -len(batch) <= index < len(batch):
        return []
    return [(texts[index].as_py() or "").strip() for texts in batch.columns]
