"""Parquet's timestamps with nanoseconds, as microseconds and a remainder."""

import pyarrow as pa
import pyarrow.compute as pc

from nyala.files.formatting import format_as_text

DAY_SECONDS = 86_400
EPOCH_JULIAN_DAY = 2_440_588
MAX_SECONDS = 2**63 // 10**6
SECOND_NANOSECONDS = 10**9


def split_nanoseconds(values: pa.Array, has_infinity: bool) -> pa.StructArray:
    """Returns "time", which is rounded down to a microsecond, and the remaining "nanoseconds".

    With `has_infinity`, the highest value and its negation become those of "time".
    """
    numbers = values.cast(pa.int64())
    split_times = _split_time(pa.scalar(0), numbers, values.type.tz)
    if not has_infinity:
        return split_times
    is_infinite = pc.equal(pc.abs(numbers), 2**63 - 1)
    times, nanoseconds = split_times.flatten()
    return pc.make_struct(
        pc.if_else(is_infinite, numbers.cast(times.type), times),
        pc.if_else(is_infinite, 0, nanoseconds),
        field_names=split_times.type.names,
    )


def split_int96(seconds: pa.Array, nanoseconds: pa.Array) -> pa.StructArray:
    """Like `split_nanoseconds()`, from pyarrow's readings of one INT96 column in two units.

    Its nanoseconds wrap outside the years 1677 to 2262, but are exact modulo 2^64. "time" is null
    for a value that no timestamp holds.
    """
    time_zone = seconds.type.tz
    seconds = seconds.cast(pa.int64())
    fractions = pc.subtract(nanoseconds.cast(pa.int64()), pc.multiply(seconds, SECOND_NANOSECONDS))
    # pyarrow takes the day and the time of day as unsigned. Spark writes both negative before 4713
    # BC, and after the year 287564, where its count of microseconds wraps as ours does below.
    has_negative_day = pc.greater_equal(seconds, (2**31 - EPOCH_JULIAN_DAY) * DAY_SECONDS)
    remainders = _split_time(seconds, fractions, None).field("nanoseconds")
    has_negative_time = pc.and_(has_negative_day, pc.equal(remainders, 2**64 % 1000))
    excess_seconds, excess_fraction = divmod(2**64, SECOND_NANOSECONDS)
    seconds = pc.subtract(seconds, pc.if_else(has_negative_day, 2**32 * DAY_SECONDS, 0))
    seconds = pc.subtract(seconds, pc.if_else(has_negative_time, excess_seconds, 0))
    fractions = pc.subtract(fractions, pc.if_else(has_negative_time, excess_fraction, 0))
    is_in_range = pc.and_(
        pc.greater_equal(seconds, -MAX_SECONDS - 1 - EPOCH_JULIAN_DAY * DAY_SECONDS),
        pc.less(seconds, MAX_SECONDS),
    )
    return _split_time(pc.if_else(is_in_range, seconds, None), fractions, time_zone)


def format_split_times(values: pa.StructArray) -> pa.Array:
    """Returns ISO 8601 texts with nine fractional digits."""
    times = values.field("time")
    texts = format_as_text(times.cast(pa.timestamp("us")))
    texts = pc.replace_substring_regex(texts, r":\d\d$", r"\0.000000")
    digits = pc.utf8_lpad(values.field("nanoseconds").cast(pa.string()), 3, "0")
    full_texts = pc.binary_join_element_wise(texts, digits, "Z" if times.type.tz else "", "")
    return pc.if_else(pc.ends_with(texts, "infinity"), texts, full_texts)


def format_nested_times(values: pa.StructArray) -> pa.Array:
    """Returns ISO 8601 texts that have nine fractional digits only where they need them."""
    times, nanoseconds = values.flatten()
    return pc.if_else(pc.equal(nanoseconds, 0), format_as_text(times), format_split_times(values))


def _split_time(seconds: pa.Array, nanoseconds: pa.Array, time_zone: str | None) -> pa.StructArray:
    quotients = pc.divide(nanoseconds, 1000)  # Rounds toward 0.
    was_rounded_up = pc.greater(pc.multiply(quotients, 1000), nanoseconds)
    microseconds = pc.subtract(quotients, was_rounded_up.cast(pa.int64()))
    remainders = pc.subtract(nanoseconds, pc.multiply(microseconds, 1000))
    times = pc.add(pc.multiply(seconds, 10**6), microseconds).cast(pa.timestamp("us", time_zone))
    return pc.make_struct(times, remainders, field_names=["time", "nanoseconds"])
