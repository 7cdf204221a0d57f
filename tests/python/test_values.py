"""Python values are stored only if they do not change."""

import math
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import nyala
from nyala.values import ColumnCodec

BERLIN = pa.timestamp("us", "Europe/Berlin")
PLUS_TWO = timezone(timedelta(hours=2))


@pytest.mark.parametrize(
    ("data_type", "value", "expected"),
    [
        (pa.int8(), 127.0, 127),
        (pa.int64(), Decimal("12.00"), 12),
        (pa.int64(), np.int32(5), 5),
        (pa.int64(), pa.scalar(5), 5),
        (pa.int64(), pd.NA, None),
        (pa.bool_(), np.True_, True),
        (pa.float64(), 2**60, float(2**60)),
        (pa.float64(), Decimal("0.1"), 0.1),
        (pa.float32(), 0.1, float(np.float32(0.1))),
        (pa.float32(), math.inf, math.inf),
        (pa.string(), "é".encode(), "é"),
        (pa.binary(), bytearray(b"a"), b"a"),
        (pa.decimal128(5, 2), 19.99, Decimal("19.99")),
        (pa.decimal128(5, 2), -3, Decimal("-3.00")),
        (pa.decimal128(38, 0), 10**38 - 1, Decimal(10**38 - 1)),
        (pa.date32(), datetime(2024, 1, 2), date(2024, 1, 2)),
        (pa.timestamp("us"), date(2024, 1, 2), datetime(2024, 1, 2)),
        (pa.timestamp("us"), np.datetime64("2024-01-02T03:04:05"), datetime(2024, 1, 2, 3, 4, 5)),
        (pa.timestamp("us"), pd.Timestamp("2024-01-02"), datetime(2024, 1, 2)),
        (pa.timestamp("us"), pd.NaT, None),
        (pa.timestamp("us", "UTC"), datetime(2024, 1, 2), datetime(2024, 1, 2, tzinfo=UTC)),
        (BERLIN, datetime(2024, 1, 2, 2, tzinfo=PLUS_TWO), datetime(2024, 1, 2, tzinfo=UTC)),
    ],
)
def test_exact_conversion_is_accepted(data_type, value, expected):
    codec = ColumnCodec(pa.field("value", data_type))
    physical_value = codec.encode(value)
    if data_type == pa.string():
        physical_value = physical_value.decode()
    assert codec.decode(physical_value) == expected


@pytest.mark.parametrize(
    ("data_type", "value"),
    [
        (pa.int8(), 128),
        (pa.int64(), 2**63),
        pytest.param(pa.int64(), 10**5000, id="huge-integer"),
        (pa.int64(), 1.5),
        (pa.int64(), math.nan),
        (pa.int64(), math.inf),
        (pa.int64(), True),
        (pa.int64(), "1"),
        (pa.int64(), [1]),
        (pa.int64(), Decimal("1E+999999999")),
        (pa.bool_(), 1),
        (pa.float64(), 2**53 + 1),
        (pa.float64(), 10**400),
        (pa.float32(), 1 / 3),
        (pa.float32(), 1e39),
        (pa.float32(), 2**24 + 1),
        (pa.string(), 5),
        (pa.string(), b"\xff"),
        (pa.string(), "\ud800"),
        (pa.decimal128(5, 2), Decimal("1.005")),
        (pa.decimal128(5, 2), 1000),
        (pa.decimal128(5, 2), Decimal("NaN")),
        (pa.date32(), datetime(2024, 1, 2, 3)),
        (pa.timestamp("us"), pd.Timestamp("2024-01-02 00:00:00.000000001")),
        (pa.timestamp("us"), datetime(2024, 1, 2, tzinfo=PLUS_TWO)),
        (BERLIN, datetime(2024, 1, 2)),
    ],
)
def test_inexact_conversion_names_the_column(data_type, value):
    with pytest.raises(nyala.InvalidArgument, match="column 'weight'"):
        ColumnCodec(pa.field("weight", data_type)).encode(value)
