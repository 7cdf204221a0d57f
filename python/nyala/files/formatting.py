"""Values as text and as JSON, in the forms that an import reads back exactly."""

import base64
import json
import math
from datetime import timedelta

import pyarrow as pa
import pyarrow.compute as pc

# A spreadsheet runs a cell that starts like this as a formula. An apostrophe in front keeps it
# text. Text that already has apostrophes there gets one more, so that the escape can be undone.
FORMULA_START = r"'*[=+\-@\t\r]"
SIGNED_NUMBER = r"^[+-]\d+(\.\d+)?$"

UNQUOTED_CSV_TYPE_TESTS = (
    pa.types.is_integer,
    pa.types.is_floating,
    pa.types.is_decimal,
    pa.types.is_boolean,
    pa.types.is_date,
)
UNQUOTED_JSON_TYPE_TESTS = (
    pa.types.is_integer,
    pa.types.is_decimal,
    pa.types.is_boolean,
    pa.types.is_nested,
)


def is_text_type(data_type: pa.DataType) -> bool:
    return data_type in (pa.string(), pa.large_string(), pa.string_view())


def is_unquoted_in_csv(data_type: pa.DataType) -> bool:
    return any(is_type(data_type) for is_type in UNQUOTED_CSV_TYPE_TESTS)


def format_as_text(values: pa.Array) -> pa.Array:
    """Binary becomes Base64, and a timestamp ISO 8601, in UTC if it has a time zone."""
    data_type = values.type
    if data_type in (pa.binary(), pa.large_binary(), pa.binary_view()):
        texts = [each and base64.b64encode(each) for each in values.to_pylist()]
        return pa.array(texts, pa.string())
    if pa.types.is_timestamp(data_type):
        texts = values.cast(pa.timestamp(data_type.unit)).cast(pa.string())
        texts = pc.replace_substring(
            pc.replace_substring(
                texts, ".000000", "", max_replacements=int(data_type.unit == "us")
            ),
            " ",
            "T",
        )
        return pc.binary_join_element_wise(texts, "Z", "") if data_type.tz else texts
    try:
        return values.cast(pa.string())
    except pa.ArrowNotImplementedError:  # A list, struct or interval from a SQL query.
        return pa.array(map(_format_object, values.to_pylist()), pa.string())


def _format_object(value: object) -> str | None:
    if isinstance(value, pa.MonthDayNano):
        duration = timedelta(days=value.days, microseconds=value.nanoseconds // 1000)
        sign = "-" if duration < timedelta() else ""
        return f"{f'{value.months} months, ' if value.months else ''}{sign}{abs(duration)}"
    if value is None:
        return None
    return json.dumps(_convert_to_json(value), default=str, ensure_ascii=False)


def _convert_to_json(value: object) -> object:
    """Spells the values that JSON lacks as they are spelled outside a list or struct."""
    if isinstance(value, dict):
        return {key: _convert_to_json(each) for key, each in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_convert_to_json, value))
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    return str(value) if isinstance(value, float) and not math.isfinite(value) else value


def escape_formulas(texts: pa.Array) -> pa.Array:
    is_formula = pc.match_substring_regex(texts, f"^{FORMULA_START}")
    if not pc.any(is_formula).as_py():
        return texts
    is_formula = pc.and_not(is_formula, pc.match_substring_regex(texts, SIGNED_NUMBER))
    return pc.if_else(is_formula, pc.binary_join_element_wise("'", texts, ""), texts)


def unescape_formulas(texts: pa.Array) -> pa.Array:
    if not pc.any(pc.starts_with(texts, "'")).as_py():
        return texts
    return pc.replace_substring_regex(texts, f"^'({FORMULA_START})", r"\1")


def format_json_objects(batch: pa.RecordBatch) -> pa.Array:
    """Returns the text of one JSON object per row. A decimal is a number with all its digits."""
    if batch.num_columns == 0:
        return pa.array(["{}"] * batch.num_rows, pa.string())
    parts = []
    for index, (name, values) in enumerate(zip(batch.schema.names, batch.columns, strict=True)):
        parts.append(f"{', ' if index else '{'}{json.dumps(name, ensure_ascii=False)}: ")
        parts.append(format_as_json(values))
    return pc.binary_join_element_wise(*parts, "}", "")


def format_as_json(values: pa.Array) -> pa.Array:
    data_type = values.type
    texts = format_as_text(values)
    if pa.types.is_floating(data_type):
        # Readers that see an integer lose the sign of -0, and JSON has no NaN or infinity.
        texts = pc.replace_substring_regex(texts, r"^-?\d+$", r"\0.0")
        texts = pc.if_else(pc.is_finite(values), texts, _quote_texts(texts))
    elif not (any(is_type(data_type) for is_type in UNQUOTED_JSON_TYPE_TESTS)):
        texts = _quote_texts(texts)
    return texts.fill_null("null")


def _quote_texts(texts: pa.Array) -> pa.Array:
    quoted_texts = pc.binary_join_element_wise('"', texts, '"', "")
    needs_escapes = pc.match_substring_regex(texts, r'["\\\x00-\x1f\x7f-\x9f]').fill_null(False)
    escaped_texts = [json.dumps(text) for text in texts.filter(needs_escapes).to_pylist()]
    return pc.replace_with_mask(quoted_texts, needs_escapes, pa.array(escaped_texts, pa.string()))
