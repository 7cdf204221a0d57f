"""Finds the statements in which DuckDB recurses as deeply as a value is nested.

Only JSON and VARIANT values have a depth that their type does not limit. DuckDB then overflows its
stack, which ends the process.
"""

import re

# DuckDB's JSON parser does not recurse, and these only follow a path in its result.
FLAT_FUNCTIONS = frozenset(
    [
        *("json_array_length", "json_exists", "json_extract", "json_extract_path"),
        *("json_extract_path_text", "json_extract_string", "json_keys", "json_type", "json_valid"),
        "json_value",
    ]
)
# A name that a parenthesis or a comment follows.
CALLED_NAME = re.compile(r"""\b(\w+)["`]?\s*(?:\(|/\*|--)""")


def may_overflow_stack(statement: str) -> bool:
    text = statement.lower()
    if "json" not in text and "variant" not in text:
        return False
    if re.search(r"\bvariant\b", text) and re.search("json|->", text):
        return True
    return any(
        ("json" in name or "variant" in name) and name not in FLAT_FUNCTIONS
        for name in CALLED_NAME.findall(text)
    )
