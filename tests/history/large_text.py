"""A history holds a short token for each large string, from which that string is generated."""

from random import Random

TOKEN_END = ";"


def make_token(seed: str, length: int) -> str:
    return f"{seed}*{length}{TOKEN_END}"


def expand_token(token: str) -> str:
    length = int(token.removesuffix(TOKEN_END).partition("*")[2])
    return token + Random(token).randbytes(length // 2).hex()


def expand_rows(rows: list[dict]) -> list[dict]:
    return [
        row | {"text": expand_token(row["text"])} if TOKEN_END in row.get("text", "") else row
        for row in rows
    ]


def collapse_value(value):
    """Returns the token of an intact large string. A damaged one gives an unwritten value."""
    if not isinstance(value, str) or TOKEN_END not in value:
        return value
    token = value[: value.index(TOKEN_END) + 1]
    return token if value == expand_token(token) else f"{token} damaged"
