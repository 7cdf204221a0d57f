"""The typed workload's comparison detects each kind of wrong result."""

import math

import pyarrow as pa
import pytest

from history.typed_model import DAYS, TypedModel, describe_difference

COLUMNS = {"key": [1, 2, 3], "number": [math.nan, 0.0, None], "text": ["a", "", None]}


def test_equal_rows_in_other_chunks_have_no_difference():
    rows = pa.table(COLUMNS)
    assert describe_difference(rows, pa.concat_tables([rows[:1], rows[1:]])) is None


@pytest.mark.parametrize(
    "actual",
    [
        pytest.param(pa.table(COLUMNS)[:2], id="missing_row"),
        pytest.param(pa.table(COLUMNS).take([0, 1, 2, 2]), id="duplicate_row"),
        pytest.param(pa.table(COLUMNS).take([1, 0, 2]), id="wrong_order"),
        pytest.param(pa.table(COLUMNS).select(["key", "text"]), id="missing_column"),
        pytest.param(pa.table(COLUMNS | {"key": pa.array([1, 2, 3], pa.int8())}), id="wrong_type"),
        pytest.param(pa.table(COLUMNS | {"number": [None, 0.0, None]}), id="nan_as_null"),
        pytest.param(pa.table(COLUMNS | {"number": [math.nan, -0.0, None]}), id="sign_of_zero"),
        pytest.param(pa.table(COLUMNS | {"text": ["a", None, None]}), id="empty_as_null"),
    ],
)
def test_wrong_rows_have_a_difference(actual):
    assert describe_difference(pa.table(COLUMNS), actual) is not None


def test_model_rejects_rows_and_fills_defaults():
    model, key = TypedModel(), {"city": "Oslo", "day": 0, "serial": 1}
    assert model.apply_write("update", [key]) == [[0, "KEY_NOT_FOUND"]]
    errors = model.apply_write("insert", [key, key, key | {"day": DAYS[-1]}])
    assert errors == [[1, "KEY_EXISTS"], [2, "NO_RANGE"]]
    assert model.apply_write("increment", [key | {"counter": 2**30}] * 2) == [[1, "INVALID_VALUE"]]
    [row] = model.convert_to_arrow(list(model.rows.values())).to_pylist()
    assert (row["counter"], row["value_4"], row["value_5"]) == (2**30, -7, None)
