"""The documented meaning of the five write operations, for one row.

A state is None for a missing row, or [number, text, counter]. linearizability/row_model.go is the
same model in Go, with conditions and atomic groups.
"""

COLUMN_NAMES = ("number", "text", "counter")
DEFAULT_STATE = [None, None, 0]


def apply_write(state: list | None, operation: str, row: dict) -> tuple[list | None, str | None]:
    """Returns the next state, and the name of the RowErrorCode if the row is rejected."""
    if operation == "insert" and state is not None:
        return state, "KEY_EXISTS"
    if operation in ("update", "delete", "increment") and state is None:
        return None, "KEY_NOT_FOUND"
    if operation == "delete":
        return None, None
    if operation == "increment":
        return [state[0], state[1], state[2] + row["counter"]], None
    previous_values = zip(COLUMN_NAMES, state or DEFAULT_STATE, strict=True)
    return [row.get(name, value) for name, value in previous_values], None
