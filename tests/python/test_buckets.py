"""Buckets at the ends of a type's range."""

from collections import Counter
from datetime import timedelta

import pyarrow as pa
import pytest

import nyala


def count_by_bucket(client, table_name, data_type, values, width):
    """`values` and the result's keys are integers in the units of `data_type`."""
    integer_type = pa.int32() if data_type == pa.date32() else pa.int64()
    rows = pa.table({"key": pa.array(values, integer_type).view(data_type)})
    table = client.create_table(table_name, rows.schema, ["key"], hash_buckets=2)
    table.insert(rows)
    groups = table.scan(
        group_by=nyala.Bucket("key", width), aggregates={"rows": "count"}
    ).to_arrow()
    keys = groups["key"].combine_chunks().view(integer_type).to_pylist()
    return sorted(zip(keys, groups["rows"].to_pylist(), strict=True))


@pytest.mark.parametrize("width", [3, 1024, 2**62, 2**63 - 1])
def test_lowest_integer_bucket_is_one_group(client, table_name, width):
    minimum = -(2**63)
    values = [*range(minimum, minimum + 2000), -(2**62) - 1, -2, -1, 0, 2**63 - 1]
    expected = Counter(max(value // width * width, minimum) for value in values)
    assert count_by_bucket(client, table_name, pa.int64(), values, width) == sorted(
        expected.items()
    )


def test_infinite_dates_stay_apart_from_the_lowest_bucket(client, table_name):
    minimum = -(2**31)
    infinities = [minimum, minimum + 1]
    values = range(minimum + 2, minimum + 300, 7)
    expected = Counter(infinities + [max(value // 10 * 10, minimum + 2) for value in values])
    groups = count_by_bucket(
        client, table_name, pa.date32(), [*infinities, *values], timedelta(days=10)
    )
    assert groups == sorted(expected.items())
