"""Conversions between Python objects and the physical values that the binding takes and gives.

A date is physically its days and a timestamp its microseconds since 1970, and a decimal is the high
and low 64 bits of its unscaled integer. No conversion here changes a value: pyarrow's own would
store 1.5 as 1 in an integer column.
"""

import math
import numbers
import re
import reprlib
import struct
from collections.abc import Callable
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from decimal import Decimal
from fractions import Fraction
from functools import cached_property, partial
from typing import Any, NamedTuple
from uuid import UUID

import pyarrow as pa

from nyala.errors import InvalidArgument
from nyala.type_names import format_type

Physical = None | bool | int | float | str | bytes | tuple[int, int]

EPOCH = datetime(1970, 1, 1)
UTC_EPOCH = EPOCH.replace(tzinfo=UTC)
MICROSECOND = timedelta(microseconds=1)
UTC_ZONE_NAMES = ("UTC", "Etc/UTC", "+00:00")
MICROSECONDS_PER_DAY = timedelta(days=1) // MICROSECOND
NUMPY_TIME_PATTERN = re.compile(r"datetime64(?:\[\d*(?:(\ws)|\w)\])?")
MAX_DECIMAL_EXPONENT = 400
FLOAT32_DIGIT_COUNT = 9


class ColumnCodec:
    """Converts the values of one column."""

    def __init__(self, field: pa.Field) -> None:
        self.name: str = field.name
        self.type: pa.DataType = field.type
        self._encode = _select_encoder(field.type)
        self._is_date = pa.types.is_date(field.type)
        self.needs_decoding = pa.types.is_temporal(field.type) or pa.types.is_decimal(field.type)

    def encode(self, value: Any) -> Physical:
        """Raises InvalidArgument if the column's type cannot hold exactly `value`."""
        if value is None:
            return None
        try:
            try:
                return self._encode(value)
            except TypeError:
                unwrapped_value = _unwrap_scalar(value)
                return None if unwrapped_value is None else self._encode(unwrapped_value)
        except (TypeError, ValueError, ArithmeticError, NotImplementedError) as error:
            reason = f": {error}" if type(error) is ValueError and error.args else ""
            raise InvalidArgument(
                f"column {self.name!r} ({format_type(self.type)}) cannot hold "
                f"{_format_value(value)}{reason}"
            ) from None

    def decode(self, value: Physical) -> Any:
        """A date or timestamp outside Python's years 1 to 9999 stays a pyarrow scalar."""
        if isinstance(value, tuple):
            return Decimal(f"{value[0] << 64 | value[1]}E{-self.type.scale}")
        if not self.needs_decoding or not isinstance(value, int):
            return value
        try:
            if self._is_date:
                return EPOCH.date() + timedelta(days=value)
            if self._time_zone is None:
                return EPOCH + value * MICROSECOND
            return (UTC_EPOCH + value * MICROSECOND).astimezone(self._time_zone)
        except OverflowError:
            return pa.scalar(value, self.type)

    @cached_property
    def _time_zone(self) -> tzinfo | None:
        return load_time_zone(self.type.tz) if self.type.tz else None


def load_time_zone(name: str) -> tzinfo:
    try:
        time_zone: tzinfo = pa.lib.string_to_tzinfo(name)
    except (ValueError, KeyError):
        raise InvalidArgument(
            f"{name!r} is not a time zone on this machine; use one such as UTC or Europe/Berlin"
        ) from None
    return time_zone


def _format_value(value: Any) -> str:
    if isinstance(value, int) and value.bit_length() > 256:
        return f"an integer of {value.bit_length()} bits"
    return str(value) if isinstance(value, date | Decimal) else reprlib.repr(value)


class DistantTime(NamedTuple):
    """A date or timestamp outside Python's years 1 to 9999."""

    microseconds: int
    time_zone: str | None


def _unwrap_scalar(value: Any) -> Any:
    """Returns the Python object of a pyarrow, NumPy or pandas scalar."""
    module = type(value).__module__.partition(".")[0]
    type_name = str(getattr(value, "dtype", "")) if module == "numpy" else ""
    if match := NUMPY_TIME_PATTERN.fullmatch(type_name):
        # pyarrow lacks the units above a second, and ignores a multiplier as in "10s".
        converted = value.astype(f"datetime64[{match[1] or 's'}]")
        if str(converted.astype(value.dtype)) != str(value):
            raise ValueError("it is out of range")
        value = pa.scalar(converted, from_pandas=True)
    elif module in ("numpy", "pandas"):
        value = pa.scalar(value, from_pandas=module == "pandas")
    if not isinstance(value, pa.Scalar):
        raise TypeError
    if isinstance(value, pa.ExtensionScalar) and value.is_valid and value.type != pa.uuid():
        if not isinstance(value.value.as_py(), str | bytes):
            raise TypeError  # The storage is a code, such as the number of a period.
        value = value.value
    if pa.types.is_timestamp(value.type) or value.type == pa.date64():
        value = value.cast(
            pa.timestamp("us", getattr(value.type, "tz", None))
        )  # Refuses nanoseconds.
    try:
        return value.as_py()
    except OverflowError:
        if value.type == pa.date32():
            return DistantTime(value.value * MICROSECONDS_PER_DAY, None)
        if pa.types.is_timestamp(value.type):
            return DistantTime(value.value, value.type.tz)
        raise


def _select_encoder(data_type: pa.DataType) -> Callable[[Any], Physical]:
    if pa.types.is_integer(data_type):
        return partial(_encode_integer, data_type.bit_width)
    if pa.types.is_decimal(data_type):
        return partial(_encode_decimal, data_type.precision, data_type.scale)
    if pa.types.is_timestamp(data_type):
        return partial(_encode_timestamp, data_type.tz)
    encoders: dict[pa.DataType, Callable[[Any], Physical]] = {
        pa.bool_(): _encode_bool,
        pa.float32(): _encode_float32,
        pa.float64(): _encode_float64,
        pa.string(): _encode_string,
        pa.binary(): _encode_binary,
        pa.date32(): _encode_date,
    }
    return encoders[data_type]


def _check_number(value: Any) -> None:
    if isinstance(value, bool) or not isinstance(value, int | float | Decimal):
        raise TypeError
    if isinstance(value, Decimal) and value and abs(value.adjusted()) > MAX_DECIMAL_EXPONENT:
        raise ValueError("it is out of range")


def _encode_bool(value: Any) -> bool:
    if not isinstance(value, bool):
        raise TypeError
    return value


def _encode_integer(bit_width: int, value: Any) -> int:
    _check_number(value)
    integer = int(value)
    if integer != value:
        raise ValueError("it has a fraction")
    if not -(1 << bit_width - 1) <= integer < 1 << bit_width - 1:
        raise ValueError("it is out of range")
    return integer


def _encode_float64(value: Any) -> float:
    _check_number(value)
    number = float(value)
    if number == value or math.isnan(number):
        return number
    if isinstance(value, Decimal) and Decimal(repr(number)) == value:
        return number
    raise ValueError("it would be rounded")


def _encode_float32(value: Any) -> float:
    """Python has no float32 literal, so 0.1 stands for the float32 that prints as 0.1."""
    number = _encode_float64(value)
    narrowed: float = struct.unpack("<f", struct.pack("<f", number))[0]
    if narrowed == number or math.isnan(number):
        return narrowed
    if not isinstance(value, numbers.Integral):
        for digit_count in range(1, FLOAT32_DIGIT_COUNT + 1):
            if float(f"{narrowed:.{digit_count}g}") == number:
                return narrowed
    raise ValueError("it would be rounded")


def _encode_decimal(precision: int, scale: int, value: Any) -> tuple[int, int]:
    _check_number(value)
    exact_value = Fraction(Decimal(repr(float(value))) if isinstance(value, float) else value)
    unscaled, remainder = divmod(exact_value.numerator * 10**scale, exact_value.denominator)
    if remainder:
        raise ValueError(f"it has more than {scale} fractional digits")
    if abs(unscaled) >= 10**precision:
        raise ValueError("it is out of range")
    return split_unscaled_decimal(unscaled)


def split_unscaled_decimal(unscaled: int) -> tuple[int, int]:
    return unscaled >> 64, unscaled & (1 << 64) - 1


def _encode_string(value: Any) -> bytes:
    if isinstance(value, bytes):
        value = value.decode()
    if not isinstance(value, str):
        raise TypeError
    return value.encode()


def _encode_binary(value: Any) -> bytes:
    if isinstance(value, str):
        return value.encode()
    if isinstance(value, UUID):
        return value.bytes
    if not isinstance(value, bytes | bytearray | memoryview):
        raise TypeError
    return bytes(value)


def _check_datetime(value: datetime) -> None:
    if value != value:  # pandas.NaT is a datetime.
        raise TypeError
    if getattr(value, "nanosecond", 0):
        raise ValueError("it has nanoseconds")


def _encode_date(value: Any) -> int:
    if isinstance(value, datetime):
        _check_datetime(value)
        if value.time() != time():
            raise ValueError("it has a time of day")
    if isinstance(value, date):
        return value.toordinal() - EPOCH.toordinal()
    if not isinstance(value, DistantTime):
        raise TypeError
    day_count, remainder = divmod(value.microseconds, MICROSECONDS_PER_DAY)
    if remainder or value.time_zone not in (None, *UTC_ZONE_NAMES):
        raise ValueError("it has a time of day")
    return _encode_integer(32, day_count)


def _encode_timestamp(time_zone: str | None, value: Any) -> int:
    """A time without a zone and a time in UTC are interchangeable, because they read the same."""
    if isinstance(value, DistantTime):
        has_zone, is_utc = value.time_zone is not None, value.time_zone in UTC_ZONE_NAMES
        microseconds = _encode_integer(64, value.microseconds)
    else:
        if not isinstance(value, date):
            raise TypeError
        if not isinstance(value, datetime):
            value = datetime.combine(value, time())
        _check_datetime(value)
        has_zone = value.utcoffset() is not None
        # A zone whose offset varies, such as Europe/London, has none without a date.
        is_utc = has_zone and time_zone is None and value.tzinfo.utcoffset(None) == timedelta()
        microseconds = int((value - (UTC_EPOCH if has_zone else EPOCH)) // MICROSECOND)
    if not has_zone and time_zone is not None and time_zone not in UTC_ZONE_NAMES:
        raise ValueError("it has no time zone")
    if has_zone and time_zone is None and not is_utc:
        raise ValueError("it has a time zone other than UTC")
    return microseconds
