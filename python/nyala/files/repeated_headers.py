"""Finds the rows of a CSV file that repeat its header."""

import pyarrow as pa
import pyarrow.compute as pc

from nyala.files.batches import list_true_indexes
from nyala.files.text_columns import is_blank, match_texts
from nyala.files.total_rows import NUMERIC_CELL

# The byte order mark of a later file precedes its first cell, whose quotes are then text.
IGNORED_CHARACTERS = '\ufeff" \t'


def find_repeated_headers(batch: pa.RecordBatch) -> list[int]:
    """Returns the indexes of the rows in which each cell is the name of its column."""
    is_header = pa.scalar(True)
    for name, texts in zip(batch.schema.names, batch.columns, strict=True):
        is_name = pc.equal(pc.utf8_trim(texts, IGNORED_CHARACTERS), name.strip(IGNORED_CHARACTERS))
        is_header = pc.and_(is_header, is_name.fill_null(False))
        if is_header.true_count == 0:
            break
    return list_true_indexes(is_header)


def is_number_column(name: str, texts: pa.Array) -> bool:
    """Returns whether most nonblank `texts` are numbers or dates, and `name` is neither."""
    number_count: int = match_texts(texts, NUMERIC_CELL.pattern).true_count
    return not NUMERIC_CELL.fullmatch(name) and 2 * number_count > is_blank(texts).false_count
