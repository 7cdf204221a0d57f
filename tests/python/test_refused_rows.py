"""An import must not count the valid rows that a tablet refused among its rejected rows."""

from types import SimpleNamespace

import pytest

import nyala
from nyala.errors import RowError
from nyala.files.importing import PendingChunk, _wait_for_chunk


def test_import_stops_at_a_row_that_was_not_written():
    errors = [
        RowError(0, "the value does not fit", nyala.RowErrorCode.INVALID_VALUE),
        RowError(1, "certificate expired", nyala.RowErrorCode.NOT_WRITTEN),
    ]
    future = SimpleNamespace(exception=lambda: nyala.RowErrors("events", 1, errors))
    source = SimpleNamespace(path="events.csv", position_name="line")
    with pytest.raises(nyala.Error, match="stopped at line 2: certificate expired"):
        _wait_for_chunk(source, PendingChunk(future, [2, 3, 4], [], 1.0))
