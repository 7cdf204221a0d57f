"""Writes with `expected` values, and the rows that a version column ignores."""

import math
import pickle
import random
from concurrent.futures import ThreadPoolExecutor

import pandas as pd
import pyarrow as pa
import pytest

import nyala
from nyala import RowErrorCode
from support.tables import ALL_TYPES_SCHEMA, generate_all_types_rows, list_error_codes

SCHEMA = pa.schema(
    [
        ("id", pa.int64()),
        pa.field("status", pa.string(), nullable=False),
        ("owner", pa.string()),
        ("weight", pa.float64()),
        ("count", pa.int64()),
    ]
)
FAILED = RowErrorCode.CONDITION_FAILED


@pytest.fixture
def table(client, table_name):
    table = client.create_table(table_name, SCHEMA, ["id"], hash_buckets=3)
    table.insert([{"id": key, "status": "open", "count": 0} for key in range(4)])
    return table


def read_column(table, name):
    return table.scan(ordered=True).to_arrow()[name].to_pylist()


def test_exactly_one_client_claims_each_row(shared_cluster, table):
    row_count = 1000
    table.upsert([{"id": key, "status": "open"} for key in range(row_count)])

    def claim_rows(owner):
        with shared_cluster.connect() as client, client.open_table(table.name).writer() as writer:
            claims = [{"id": key, "status": "claimed", "owner": owner} for key in range(row_count)]
            futures = [writer.update([each], expected={"status": "open"}) for each in claims]
            errors = [future.exception() for future in futures]
        assert all(error.errors[0].code == FAILED for error in errors if error)
        return [(key, owner) for key, error in enumerate(errors) if error is None]

    with ThreadPoolExecutor() as pool:
        claims = sorted(claim for each in pool.map(claim_rows, "abc") for claim in each)
    assert claims == list(enumerate(read_column(table, "owner")))


@pytest.mark.parametrize("convert", [list, iter, pa.Table.from_pylist, pd.DataFrame])
def test_each_row_has_its_own_expected_values(table, convert):
    rows = [{"id": key, "count": 1} for key in range(4)]
    expected = [{"status": "open", "count": count} for count in (0, 7, 0, 7)]
    assert list_error_codes(table.update, rows, expected=convert(expected)) == {
        1: FAILED,
        3: FAILED,
    }
    assert read_column(table, "count") == [1, 0, 1, 0]


@pytest.mark.parametrize(
    ("method", "row", "counts"),
    [
        ("upsert", {"id": 0, "count": 5}, [5, 0, 0, 0]),
        ("upsert", {"id": 0, "status": "", "owner": "", "weight": 0.0, "count": 5}, [5, 0, 0, 0]),
        ("increment", {"id": 1, "count": 5}, [0, 5, 0, 0]),
        ("delete", {"id": 0}, [0, 0, 0]),
    ],
)
def test_operation_applies_only_with_the_expected_values(table, method, row, counts):
    write = getattr(table, method)
    with pytest.raises(nyala.RowErrors, match=r"\(id=\d\) does not have the expected values"):
        write([row], expected={"status": "open", "count": 1})
    assert read_column(table, "count") == [0, 0, 0, 0]
    write([row], expected={"status": "open", "count": 0})
    assert read_column(table, "count") == counts


def test_every_row_that_was_read_matches_itself_only(client, table_name):
    table = client.create_table(table_name, ALL_TYPES_SCHEMA, ["id"], hash_buckets=2)
    table.insert(generate_all_types_rows(random.Random(1), 100))
    stored = table.scan(ordered=True).to_arrow()
    keys = stored.select(["id"])
    table.update(keys, expected=stored)
    table.update(keys, expected=table.get_many(keys))
    shifted = stored.drop_columns("id").slice(1)
    codes = list_error_codes(table.delete, keys.slice(0, 99), expected=shifted)
    assert codes == dict.fromkeys(range(99), FAILED)


@pytest.mark.parametrize(
    ("stored", "expected", "matches"),
    [
        (None, None, True),
        (None, 0.0, False),
        (0.0, None, False),
        (math.nan, -math.nan, True),
        (math.nan, None, False),
        (None, math.nan, False),
        (math.nan, 1.0, False),
        (-0.0, 0.0, True),
    ],
)
def test_null_and_nan_equal_only_themselves(table, stored, expected, matches):
    table.update([{"id": 0, "weight": stored}])
    codes = list_error_codes(table.delete, [{"id": 0}], expected={"weight": expected})
    assert codes == ({} if matches else {0: FAILED})


def test_absent_row_is_null_in_every_column(table):
    new_row = [{"id": 9, "status": "open"}]
    for write in (table.upsert, table.update, table.delete):
        assert list_error_codes(write, new_row, expected={"status": "open"}) == {0: FAILED}
        assert list_error_codes(write, new_row, expected={"id": 9, "owner": None}) == {0: FAILED}
    codes = list_error_codes(table.update, new_row, expected={"owner": None})
    assert codes == {0: RowErrorCode.KEY_NOT_FOUND}
    table.upsert(new_row, expected=table.get({"id": 9}))
    assert list_error_codes(table.upsert, new_row, expected=[None]) == {0: FAILED}
    assert list_error_codes(table.upsert, new_row, expected=None) == {0: FAILED}
    assert list_error_codes(table.upsert, new_row, expected={"status": None}) == {0: FAILED}
    table.upsert([{"id": 9, "owner": "a"}, {"id": 10, "status": "open"}], expected={"owner": None})
    assert read_column(table, "id") == [0, 1, 2, 3, 9, 10]


def test_rows_of_one_key_see_the_earlier_ones(table):
    rows = [{"id": 0, "count": count} for count in (1, 2, 3)]
    expected = [{"count": 0}, {"count": 0}, {"count": 1}]
    assert list_error_codes(table.update, rows, expected=expected) == {1: FAILED}
    assert table.get({"id": 0})["count"] == 3


@pytest.mark.parametrize(
    ("expected", "message"),
    [
        ({}, "no column is named"),
        ({"colour": "red"}, "no column 'colour'"),
        (pa.table({"colour": [1, 2]}), "the expected values: there is no column 'colour'"),
        ({"count": "0"}, "the expected values: column 'count'"),
        (pa.table({"count": ["0", "0"]}), "the expected values: column 'count'"),
        ([{"count": 0}], "2 rows, but expected has 1"),
        ([], "2 rows, but expected has 0"),
        ([{"count": 0}, 5], r"expected\[1\] must be a dict or None"),
        ("open", "expected must be a dict"),
        (False, "expected must be a dict"),
    ],
)
def test_bad_expected_values_change_nothing(table, expected, message):
    with pytest.raises(nyala.InvalidArgument, match=message):
        table.delete([{"id": 0}, {"id": 1}], expected=expected)
    assert read_column(table, "id") == [0, 1, 2, 3]


def test_insert_has_no_expected_values(table):
    with pytest.raises(nyala.InvalidArgument, match="an insert cannot have expected values"):
        table.write(nyala.Operation.INSERT, [{"id": 9, "status": ""}], expected={"owner": None})


def test_bad_expected_row_rejects_only_its_row(table):
    expected = [{"count": 0.5}, {}, {"id": 3, "count": 0}, {"id": 3, "count": 0}]
    codes = list_error_codes(table.delete, [{"id": key} for key in range(4)], expected=expected)
    assert codes == dict.fromkeys(range(3), RowErrorCode.INVALID_VALUE)
    assert read_column(table, "id") == [0, 1, 2]


@pytest.mark.parametrize("convert", [list, pa.Table.from_pylist])
def test_condition_follows_the_alterations_of_another_client(shared_cluster, table, convert):
    def delete_row(key, **expected):
        return list_error_codes(table.delete, [{"id": key}], expected=convert([expected]))

    with shared_cluster.connect() as client:
        other = client.open_table(table.name)
        other.alter(drop_columns=["owner"])  # Changes the index of `count`.
        assert delete_row(0, count=0) == {}
        other.alter(add_columns=[pa.field("zone", pa.int8())], defaults={"zone": 4})
        assert delete_row(1, zone=None) == {0: FAILED}
        assert delete_row(1, zone=4) == {}
        other.alter(drop_columns=["count"])
        with pytest.raises(nyala.InvalidArgument, match="no column 'count'"):
            delete_row(2, count=0)
    assert read_column(table, "id") == [2, 3]


@pytest.mark.parametrize("refreshes", [False, True])
@pytest.mark.parametrize("convert", [list, pa.Table.from_pylist])
def test_whole_row_condition_covers_an_added_column(shared_cluster, table, convert, refreshes):
    keys = [{"id": key} for key in range(3)]
    rows = table.get_many(keys)
    with shared_cluster.connect() as client:
        other = client.open_table(table.name)
        other.alter(add_columns=[pa.field("hold", pa.string())])
        other.alter(add_columns=[pa.field("zone", pa.int8())], defaults={"zone": 4})
        other.update([{"id": 0, "hold": "customs"}, {"id": 1, "zone": 5}])
    if refreshes:
        table.refresh()
    assert list_error_codes(table.delete, keys, expected=convert(rows)) == {0: FAILED, 1: FAILED}
    assert read_column(table, "id") == [0, 1, 3]
    table.delete(keys[:1], expected={"id": 0})
    table.upsert([rows[2]], expected=dict.fromkeys(rows[2]))


def test_result_lists_the_rows_that_the_version_column_ignored(client, table_name):
    table = client.create_table(table_name, SCHEMA, ["id"], hash_buckets=3, version_column="count")

    def make_rows(*versions):
        return [{"id": key, "status": "", "count": each} for key, each in enumerate(versions)]

    assert table.upsert(make_rows(5, 5, 5, 5)).ignored_rows == []
    assert table.upsert(make_rows(4, 5, 6, 1)).ignored_rows == [0, 3]
    assert table.delete(make_rows(5, 4)).ignored_rows == [1]
    with table.writer() as writer:
        assert writer.upsert(make_rows(5)).result().ignored_rows == [0]

    # The condition comes first, and a deleted row does not exist.
    expected = [{"count": 5}, {"count": 5}, {"count": 0}, {"count": 5}]
    with pytest.raises(nyala.RowErrors) as raised:
        table.upsert(make_rows(9, 1, 1, 9), expected=expected)
    error = pickle.loads(pickle.dumps(raised.value))
    assert [(each.index, each.code) for each in error.errors] == [(0, FAILED), (2, FAILED)]
    assert error.ignored_rows == [1]
    assert read_column(table, "count") == [5, 6, 9]
