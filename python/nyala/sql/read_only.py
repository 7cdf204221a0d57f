"""Accepts only the statements that are known to change nothing and to open no file.

DuckDB's settings do not suffice: they leave its spill directory open to COPY and to the functions
that read files, and they allow objects that later statements would see.
"""

import contextlib
import itertools
import re
from typing import NamedTuple

import duckdb

from nyala.conditions import Untranslatable
from nyala.errors import InvalidArgument
from nyala.sql.session import Session
from nyala.sql.syntax import Node, get_literal_text, walk_tree

QUERY_NODE_TYPES = ("SELECT_NODE", "SET_OPERATION_NODE", "RECURSIVE_CTE_NODE", "CTE_NODE")
WRITING_KEYWORDS = ("copy", "insert", "update", "delete", "merge", "truncate")
READING_TABLE_FUNCTIONS = frozenset(
    [
        *("range", "generate_series", "unnest", "repeat", "repeat_row", "json_each", "json_tree"),
        *("query_table", "histogram", "histogram_values", "summary", "test_all_types"),
        *("pg_timezone_names", "icu_calendar_names", "pragma_collations", "pragma_platform"),
        *("pragma_show", "pragma_table_info", "pragma_version", "duckdb_columns"),
        *("duckdb_constraints", "duckdb_databases", "duckdb_dependencies", "duckdb_extensions"),
        *("duckdb_functions", "duckdb_indexes", "duckdb_keywords", "duckdb_memory"),
        *("duckdb_optimizers", "duckdb_schemas", "duckdb_sequences", "duckdb_settings"),
        *("duckdb_tables", "duckdb_types", "duckdb_variables", "duckdb_views"),
    ]
)
# These scalar functions bind the statement in their argument, which can create or list files.
BINDING_FUNCTIONS = frozenset(["json_serialize_plan"])
# DuckDB's parser takes these for spaces, and its tokenizer for letters.
UNICODE_SPACES = re.compile("[\u00a0\u2000-\u200f\u202f\u205f\u2060\u3000\ufeff]")
# The tokens that are known to be either no name, or the name that their text shows.
CHECKABLE_TOKEN = re.compile(
    r'(?s)"(?:[^"]|"")*"|[\w\x80-\U0010ffff]+|[-+*/%^<>=!~&|@#?:,.()[\]{}]'
)


class ReadOnlyStatement(NamedTuple):
    explain_prefix: str  # Such as "EXPLAIN ANALYZE ", or empty.
    query: str  # Without semicolons, so that it can be a subquery.
    root: Node | None  # DuckDB gives no tree of a PIVOT without IN, or of a very deep query.


class Token(NamedTuple):
    offset: int  # In bytes.
    text: str  # In lowercase. The quotes of an identifier are kept.


def parse_statement(session: Session, statement: str) -> ReadOnlyStatement:
    """Raises InvalidArgument unless `statement` is one query, or the EXPLAIN of one."""
    _get_statement_type(session, statement)
    prefix, query = _split_explain_prefix(session, _strip_semicolons(statement))
    statement_type = _get_statement_type(session, query)
    # DuckDB expands any statement that contains PIVOT into several, which it calls MULTI.
    if statement_type not in ("SELECT", "MULTI"):
        raise _create_statement_error(statement_type)
    root = None
    with contextlib.suppress(Untranslatable, RecursionError):
        root = session.syntax.parse_query(query)
    if root is None:
        _check_tokens(session, query)
    else:
        _check_tree(session, root)
    return ReadOnlyStatement(prefix, query, root)


def _get_statement_type(session: Session, statement: str) -> str:
    statements = session.connection.extract_statements(statement)
    if len(statements) != 1:
        raise InvalidArgument(f"expected one SQL statement, but got {len(statements)}")
    return str(statements[0].type.name)


def _is_parsable(session: Session, statement: str) -> bool:
    try:
        return len(session.connection.extract_statements(statement)) == 1
    except duckdb.ParserException:
        return False


def _list_tokens(text: str) -> list[Token]:
    """Omits comments. The text of an operator or a string literal ends after one symbol."""
    text = UNICODE_SPACES.sub(lambda match: " " * len(match[0].encode()), text)
    data = text.encode()
    pattern = re.compile(rb'(?i)u&|"(?:[^"]|"")*"|[bnex]\'|[\w\x80-\xff]+|(?s:.)')
    return [
        Token(offset, match[0].lower().decode(errors="replace"))
        for offset, kind in duckdb.tokenize(text)
        if kind.name != "comment" and (match := pattern.match(data, offset))
    ]


def _strip_semicolons(statement: str) -> str:
    """Also removes the comments that a semicolon separates from the only statement."""
    if ";" not in statement:
        return statement
    data = statement.encode()
    tokens = _list_tokens(statement)
    first_offset = next((token.offset for token in tokens if token.text != ";"), 0)
    offsets = [token.offset for token in tokens if token.text == ";"]
    start_offset = max((offset + 1 for offset in offsets if offset < first_offset), default=0)
    end_offset = min((offset for offset in offsets if offset > first_offset), default=len(data))
    # DuckDB does not recognize a Unicode space at the very end of a text.
    return data[start_offset:end_offset].decode() + "\n"


def _split_explain_prefix(session: Session, statement: str) -> tuple[str, str]:
    tokens = _list_tokens(statement)
    texts = [token.text for token in tokens]
    if texts[:1] != ["explain"] or len(tokens) < 2:
        return "", statement
    data = statement.encode()
    index = 2 if texts[1] in ("analyze", "analyse") and len(tokens) > 2 else 1
    if (
        texts[index] == "("
        and ")" in texts[index:-1]
        and not _is_parsable(session, data[tokens[index].offset :].decode())
    ):
        index = texts.index(")", index) + 1  # The parentheses hold the options of EXPLAIN.
    offset = tokens[index].offset
    return data[:offset].decode(), data[offset:].decode()


def _check_tree(session: Session, root: Node) -> None:
    for node in walk_tree(root):
        if "cte_map" in node and node["type"] not in QUERY_NODE_TYPES:
            raise _create_statement_error(node["type"].removesuffix("_QUERY_NODE"))
        if (name := node.get("function_name", "").lower()) in BINDING_FUNCTIONS:
            raise _create_function_error(name)
        if node.get("type") != "TABLE_FUNCTION":
            continue
        name = node["function"]["function_name"].lower()
        texts = [
            get_literal_text(argument["expression"], "STRING")
            for argument in node["function"]["arguments"]
        ]
        match name, texts:
            case "query", [str(text)]:
                parse_statement(session, text)
            case _ if name not in READING_TABLE_FUNCTIONS:
                raise _create_function_error(name)


def _check_tokens(session: Session, query: str) -> None:
    """Is stricter than `_check_tree()`, since a keyword may also be the name of a column."""
    tokens = _list_tokens(query)
    # Of all statements, only a query can be a subquery.
    if not _is_parsable(session, f"FROM ({query}\n)"):
        raise _create_statement_error(tokens[0].text.upper())
    other_functions = session.databases.function_names.table - READING_TABLE_FUNCTIONS
    other_functions |= BINDING_FUNCTIONS
    for (_, text), (_, next_text) in itertools.pairwise(tokens):
        if text in ("(", ")") and next_text in WRITING_KEYWORDS:
            raise InvalidArgument(
                f"{_create_statement_error(next_text.upper())}. "
                f"If {next_text} is a column, write it in double quotes"
            )
        if text == "u&":
            raise InvalidArgument("a statement with PIVOT cannot have a Unicode escape (U&)")
        if next_text != "(":
            continue
        if not CHECKABLE_TOKEN.fullmatch(text):
            raise InvalidArgument(
                "nyala sql is read-only, so a statement with PIVOT must write the name of a "
                f"function without quotes or in double quotes, but it has {text} before '('"
            )
        if (name := text.strip('"')) in other_functions:
            raise _create_function_error(name)


def _create_statement_error(statement_type: str) -> InvalidArgument:
    return InvalidArgument(
        f"nyala sql is read-only, and does not run {statement_type} statements; "
        "`nyala table` and the clients change data"
    )


def _create_function_error(name: str) -> InvalidArgument:
    return InvalidArgument(
        f"nyala sql is read-only and opens no files, so the function {name}() is disabled"
    )
