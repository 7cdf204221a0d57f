"""Finds the total and subtotal rows that a spreadsheet adds to its data."""

import re
from collections.abc import Callable

import pyarrow as pa
import pyarrow.compute as pc

from nyala.files.source import list_true_indexes
from nyala.files.text_columns import is_blank, match_texts

TOTAL_WORDS = (
    "(?:sub|sous)?-?tota(?:l|ls|le|al|les|ux)|total g[eé]n[eé]ral|sum|suma|summa|somme|razem"
    "|(?:gesamt|zwischen)?(?:summe|ergebnis)|gesamt|insgesamt|average|итого|合計|合计|总计"
)
# Also "Grand Total", "Oslo Total", "Total:" and "Total (3 rows)".
TOTAL_LABEL = rf"(?:.* )?(?:{TOTAL_WORDS})(?: ?\(.*\))? ?:?"
# With any currency, sign and separators. A date matches too.
NUMERIC_CELL = re.compile(r"(?:[A-Z]{3}|kr)?\W*\d[\W\d]*(?:E[+-]\d+|[A-Z]{3}|kr)?")


def find_total_rows(
    batch: pa.RecordBatch, read_previous_batch: Callable[[], pa.RecordBatch | None], ends_file: bool
) -> dict[int, str]:
    """Returns the label of each total row of `batch`.

    Such a row has a label followed only by numbers. A word list can have that row too, so it must
    also differ from data: by a blank cell, by a number above its label, or by ending the file.
    """
    labels = batch.column(0)
    for texts in batch.columns[1:]:
        is_label_blank = is_blank(labels)
        if is_label_blank.true_count == 0:
            break
        labels = pc.if_else(is_label_blank, texts, labels)

    def get_cells(row_index: int) -> list[str]:
        """A negative `row_index` counts from the end of the previous batch."""
        rows = batch if row_index >= 0 else read_previous_batch()
        if rows is None or len(rows) == 0:
            return [""] * batch.num_columns
        return [(texts[row_index].as_py() or "").strip() for texts in rows.columns]

    nonblank_indexes = pc.indices_nonzero(pc.invert(is_blank(labels)))
    labels_by_index = {}
    for index in list_true_indexes(match_texts(labels, TOTAL_LABEL)):
        cells = get_cells(index)
        label, *values = filter(None, cells)
        differs_from_data = (
            "" in cells
            or NUMERIC_CELL.fullmatch(get_cells(index - 1)[cells.index(label)])
            or (ends_file and index == nonblank_indexes[-1].as_py())
        )
        if differs_from_data and values and all(map(NUMERIC_CELL.fullmatch, values)):
            labels_by_index[index] = label
    return labels_by_index
