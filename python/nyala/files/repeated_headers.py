"""Finds the rows of a CSV file that repeat its header, or are the header of other columns."""

import functools
import re
from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc

from nyala.files.batches import list_true_indexes
from nyala.files.column_names import normalize_name
from nyala.files.spellings import NULL_TEXTS
from nyala.files.text_columns import is_blank, match_texts
from nyala.files.total_rows import NUMERIC_CELL, ReadBatch, get_cells

# The byte order mark of a later file precedes its first cell, whose quotes are then text.
IGNORED_CHARACTERS = '\ufeff" \t'
NON_FINITE_NUMBER = re.compile(r"(?i)[-+]?(?:nan|inf|infinity)|#.*")  # Also #DIV/0! and #VALUE!.


def find_header_rows(batch: pa.RecordBatch, number_names: Sequence[str]) -> dict[int, bool]:
    """Returns, by the index of each row that is a header, whether it has the columns of `batch`.

    A header has all names in any order and spelling. It may instead have half of them, if it has a
    word in each column of `number_names`, which are columns of numbers. Without such a column, it
    needs most of them, or all but those that are numbers.
    """
    names = [_normalize_cell(name) for name in batch.schema.names]
    if number_names:  # A name that is a number may have moved into any one of these columns.
        selected_names = (
            number_names if any(map(NUMERIC_CELL.fullmatch, names)) else number_names[:1]
        )
        masks = (pc.match_substring_regex(batch[name], "[^ -@]") for name in selected_names)
        indexes = list_true_indexes(functools.reduce(pc.or_kleene, masks))
    else:
        masks = (_match_names(texts, names) for texts in batch.columns[:2])
        indexes = list_true_indexes(functools.reduce(pc.or_, masks))
    if not indexes:
        return {}
    words = {name for name in names if not NUMERIC_CELL.fullmatch(name)} or set(names)
    rows = batch.take(indexes)
    name_masks = (_match_names(texts, list(words)).cast(pa.int32()) for texts in rows.columns)
    name_counts = functools.reduce(pc.add, name_masks)
    headers = {}
    for index in list_true_indexes(pc.greater_equal(name_counts, len(words) / 2)):
        texts = {name: rows[name][index].as_py() or "" for name in rows.schema.names}
        cells = list(map(_normalize_cell, texts.values()))
        has_words = bool(number_names) and all(_is_word(texts[name]) for name in number_names)
        has_most_names = not number_names and 2 * len(words.intersection(cells)) > len(words)
        if has_words or has_most_names or sorted(cells) == sorted(names):
            headers[indexes[index]] = cells == names
    return headers


def find_foreign_headers(
    batch: pa.RecordBatch,
    number_names: Sequence[str],
    read_previous_batch: ReadBatch,
    row_distance: int,
) -> list[int]:
    """Returns the indexes of the rows that may be the header of another table, by their layout.

    Such a row has only distinct words, also in the columns of `number_names`. If there is just one
    of those, its word may be a remark such as "unknown", so the row above must be blank. The same
    holds if the first of them has a word with a digit, which may be a code.
    `row_distance` is 2 if a blank row follows every row of the file, and otherwise 1.
    """
    if not number_names:
        return []
    indexes, texts = [], batch[number_names[0]]
    is_word = pc.match_substring_regex(texts, r"^\PN+$|^\s*\pL")
    if is_word.true_count:  # A number may begin with its currency.
        is_word = pc.and_not(is_word, match_texts(texts, NUMERIC_CELL.pattern))
    for index in list_true_indexes(is_word):
        cells = get_cells(batch, index)
        if len(set(cells)) < len(cells) or not all(map(_is_name, cells)):
            continue
        cells_above = get_cells(
            batch if index >= row_distance else read_previous_batch(), index - row_distance
        )
        may_be_code = any(map(str.isnumeric, texts[index].as_py()))
        if (len(number_names) > 1 and not may_be_code) or (cells_above and not any(cells_above)):
            indexes.append(index)
    return indexes


def get_row_distance(first_batch: pa.RecordBatch) -> int:
    """Returns 2 if a blank row follows the header and every other row, and otherwise 1."""
    if len(first_batch) < 3 or any(get_cells(first_batch, 0)):
        return 1
    indexes = pa.array(range(0, len(first_batch), 2), pa.int64())
    return 1 if any(is_blank(each).false_count for each in first_batch.take(indexes).columns) else 2


def is_number_column(texts: pa.Array) -> bool:
    """Returns whether most nonblank `texts` are numbers or dates."""
    number_count: int = match_texts(texts, NUMERIC_CELL.pattern).true_count
    text_count: int = is_blank(texts).false_count
    return 2 * number_count > text_count


def _normalize_cell(text: str) -> str:
    return normalize_name(text.strip(IGNORED_CHARACTERS))


def _match_names(texts: pa.Array, names: Sequence[str]) -> pa.Array:
    """Returns whether `_normalize_cell()` of each text is among `names`."""
    distinct_texts = texts.unique()
    is_name = pc.is_in(_reduce_texts(distinct_texts), _reduce_texts(pa.array(names)))
    return pc.is_in(texts, distinct_texts.filter(is_name))


def _reduce_texts(texts: pa.Array) -> pa.Array:
    """A vectorized `_normalize_cell()`. Unlike casefold(), utf8_upper() has no "ss" for "ß"."""
    texts = pc.replace_substring_regex(texts, r'[\s\pZ"_\x{feff}-]+', "")
    return pc.utf8_upper(pc.replace_substring(texts, "ß", "ss"))


def _is_word(text: str) -> bool:
    return text.strip().lower() not in NULL_TEXTS and not NUMERIC_CELL.fullmatch(text.strip())


def _is_name(text: str) -> bool:
    return _is_word(text) and any(map(str.isalpha, text)) and not NON_FINITE_NUMBER.fullmatch(text)
