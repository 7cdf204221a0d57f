"""The expected contents of a table with every column type, and random values and filters for it.

Dates and timestamps are held as their integers. pyarrow's evaluation defines a filter's result.
"""

import functools
import math
import operator
import struct
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc

KEY_FIELDS = [
    pa.field("city", pa.string(), nullable=False),
    pa.field("day", pa.date32(), nullable=False),
    pa.field("serial", pa.int64(), nullable=False),
]
KEY_NAMES = [field.name for field in KEY_FIELDS]
COUNTER_FIELD = pa.field("counter", pa.int32(), nullable=False)
VALUE_TYPES = [
    *(pa.bool_(), pa.int8(), pa.int16(), pa.int32(), pa.int64(), pa.float32(), pa.float64()),
    *(pa.string(), pa.binary(), pa.date32(), pa.timestamp("us", "UTC"), pa.decimal128(38, 4)),
]
CITIES = ["", "O", "O\0", "O\0slo", "Oslo", "Zürich", "東京"]
# The last day is outside every range.
DAYS = range(-5, 6)
KEY_COUNT = 30_000
SPECIAL_FLOATS = [math.nan, math.inf, -math.inf, 0.0, -0.0]
COMPARISONS = [operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge]


def get_key(index: int) -> tuple:
    quotient, city_index = divmod(index, len(CITIES))
    serial, day_index = divmod(quotient, len(DAYS))
    return CITIES[city_index], DAYS[day_index], (serial - 100) * 2**33


def get_integer_bounds(data_type: pa.DataType) -> tuple[int, int]:
    """Dates and timestamps stay within Python's years, so that a get returns Python objects."""
    if pa.types.is_decimal(data_type):
        return 1 - 10**data_type.precision, 10**data_type.precision - 1
    if pa.types.is_date(data_type):
        return -700_000, 2_900_000
    if pa.types.is_timestamp(data_type):
        return -6 * 10**16, 25 * 10**16
    return -(2 ** (data_type.bit_width - 1)), 2 ** (data_type.bit_width - 1) - 1


def generate_value(random, data_type: pa.DataType, bit_count: int):
    """`bit_count` bounds the magnitude or the length, so that columns differ in their encodings."""
    if pa.types.is_boolean(data_type):
        return random.random() < 0.5
    if pa.types.is_binary(data_type):
        return random.randbytes(random.randrange(bit_count * 4))
    if pa.types.is_string(data_type):
        return random.choice(CITIES) * (bit_count // 8) + f"{random.getrandbits(bit_count):x}"
    number = random.getrandbits(bit_count) - 2 ** (bit_count - 2)
    if pa.types.is_floating(data_type):
        value = random.choice(SPECIAL_FLOATS) if random.random() < 0.02 else number / 100
        code = "f" if data_type == pa.float32() else "d"
        return struct.unpack(code, struct.pack(code, value))[0]
    lower, upper = get_integer_bounds(data_type)
    if not lower <= number <= upper:
        number = random.choice([lower, upper, random.randint(lower, upper)])
    return Decimal(f"{number}e-{data_type.scale}") if pa.types.is_decimal(data_type) else number


def generate_column(random, field: pa.Field, row_count: int) -> list:
    """Returns constant, few or many distinct values, with no, some or only nulls."""
    bit_count = random.choice([2, 7, 13, 31, 63, 127])
    distinct_count = min(row_count, random.choice([1, 3, 40, 400]))
    values = [generate_value(random, field.type, bit_count) for _ in range(distinct_count)]
    if field.nullable:
        values += [None] * int(distinct_count * random.choice([0, 0, 0.1, 1, 50]))
    return random.choices(values, k=row_count)


def generate_predicate(random, rows: pa.Table) -> pc.Expression:
    """The constants are values of `rows`, so that they hit the bounds of blocks."""
    name = random.choice(rows.column_names + KEY_NAMES)
    column, values = pc.field(name), rows[name].drop_null()
    kind = random.choices(["compare", "isin", "is_null", "is_valid"], [8, 2, 1, 1])[0]
    if kind == "is_valid":
        return column.is_valid()
    if kind == "is_null" or len(values) == 0:
        return column.is_null()
    constants = values.take([random.randrange(len(values)) for _ in range(random.randint(1, 5))])
    if kind == "isin":
        return column.isin(constants.combine_chunks())
    return random.choice(COMPARISONS)(column, constants[0])


def generate_filter(random, rows: pa.Table) -> pc.Expression | None:
    predicates = [generate_predicate(random, rows) for _ in range(random.randint(0, 3))]
    combine = operator.or_ if random.random() < 0.1 else operator.and_
    return functools.reduce(combine, predicates) if predicates else None


def sort_by_key(rows: pa.Table) -> pa.Table:
    return rows.sort_by([(name, "ascending") for name in KEY_NAMES])


def sort_by_all_columns(rows: pa.Table) -> pa.Table:
    """Gives rows without their keys one order."""
    rows = view_floats_as_bits(rows)
    return rows.sort_by([(name, "ascending") for name in rows.column_names])


def view_floats_as_bits(rows: pa.Table) -> pa.Table:
    """Makes NaN equal to itself, and -0.0 different from 0.0."""
    bit_types = {pa.float32(): pa.int32(), pa.float64(): pa.int64()}
    columns = [each.combine_chunks().view(bit_types.get(each.type, each.type)) for each in rows]
    return pa.table(columns, names=rows.column_names)


def describe_difference(expected: pa.Table, actual: pa.Table) -> str | None:
    """Returns None if both have the same columns, and the same rows in the same order."""
    if (expected.column_names, expected.schema.types) != (actual.column_names, actual.schema.types):
        return f"expected the columns {expected.schema}, got {actual.schema}"
    expected, actual = view_floats_as_bits(expected), view_floats_as_bits(actual)
    if expected.equals(actual):
        return None
    pairs = enumerate(zip([*expected.to_pylist(), None], [*actual.to_pylist(), None], strict=False))
    index, (expected_row, actual_row) = next(each for each in pairs if each[1][0] != each[1][1])
    return (
        f"expected {len(expected)} rows, got {len(actual)}; "
        f"row {index}: expected {expected_row}, got {actual_row}"
    )


class TypedModel:
    """`rows` maps each key to the cells that were written. Those dicts are never modified."""

    def __init__(self):
        self.value_fields = [
            pa.field(f"value_{index}", data_type) for index, data_type in enumerate(VALUE_TYPES)
        ]
        self.defaults = {"counter": 0, "value_4": -7, "value_7": "none"}
        self.rows: dict[tuple, dict] = {}

    def get_schema(self) -> pa.Schema:
        return pa.schema([*KEY_FIELDS, COUNTER_FIELD, *self.value_fields])

    def apply_write(self, operation: str, rows: list[dict]) -> list[list]:
        """Returns [index, name of the RowErrorCode] for each rejected row."""
        codes = [self._apply_row(operation, row) for row in rows]
        return [[index, code] for index, code in enumerate(codes) if code]

    def convert_to_arrow(self, rows: list[dict]) -> pa.Table:
        """Converts rows of any earlier moment to the current columns."""
        schema = self.get_schema()
        defaults = [(name, self.defaults.get(name)) for name in schema.names]
        columns = [[row.get(name, default) for row in rows] for name, default in defaults]
        return pa.table(columns, schema=schema)

    def _apply_row(self, operation: str, row: dict) -> str | None:
        key = row["city"], row["day"], row["serial"]
        previous_row = self.rows.get(key)
        if row["day"] == DAYS[-1]:
            return "NO_RANGE"
        if operation == "insert" and previous_row is not None:
            return "KEY_EXISTS"
        if operation in ("update", "delete", "increment") and previous_row is None:
            return "KEY_NOT_FOUND"
        if operation == "delete":
            del self.rows[key]
            return None
        if operation == "increment":
            row = {"counter": previous_row.get("counter", 0) + row["counter"]}
            lower, upper = get_integer_bounds(COUNTER_FIELD.type)
            if not lower <= row["counter"] <= upper:
                return "INVALID_VALUE"
        self.rows[key] = (previous_row or {}) | row
        return None
