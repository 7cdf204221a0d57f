"""Evaluates the constant parts of SQL expressions, with the casts that DuckDB would apply."""

from collections.abc import Sequence

import pyarrow as pa

from nyala.conditions import Untranslatable, is_exact_number
from nyala.expressions import Expression, Kind
from nyala.sql.keywords import CLOCK_KEYWORDS
from nyala.sql.session import Session
from nyala.sql.syntax import (
    Node,
    find_expressions,
    get_bare_name,
    get_integer_literal,
    get_literal_text,
)

NUMBER_TYPE_IDS = (
    *("tinyint", "smallint", "integer", "bigint", "hugeint", "decimal", "float", "double"),
    *("utinyint", "usmallint", "uinteger", "ubigint"),
)
MAX_DECIMAL_PRECISION = 38
SQL_TYPES = {
    pa.bool_(): "BOOLEAN",
    pa.int8(): "TINYINT",
    pa.int16(): "SMALLINT",
    pa.int32(): "INTEGER",
    pa.int64(): "BIGINT",
    pa.float32(): "FLOAT",
    pa.float64(): "DOUBLE",
    pa.string(): "VARCHAR",
    pa.binary(): "BLOB",
    pa.date32(): "DATE",
    pa.timestamp("us"): "TIMESTAMP",
}


def format_sql_type(data_type: pa.DataType) -> str:
    if pa.types.is_decimal(data_type):
        return f"DECIMAL({data_type.precision}, {data_type.scale})"
    return SQL_TYPES.get(data_type, "TIMESTAMPTZ")


def is_null_literal(node: Node) -> bool:
    return bool(node.get("literal", {}).get("kind") == "NULL_LITERAL")


def check_comparable(column_type: pa.DataType, values: pa.Array) -> None:
    """Raises Untranslatable unless DuckDB compares the two types without rounding either."""
    are_exact_numbers = is_exact_number(column_type) and is_exact_number(values.type)
    if not (are_exact_numbers or column_type.id == values.type.id):
        raise Untranslatable


def check_common_type(left_type: pa.DataType, right_type: pa.DataType) -> None:
    """Raises Untranslatable if the common type gives up fractional digits of either type.

    DuckDB converts to it for `IN (subquery)`, and in the comparison of two rows.
    """
    if not (is_exact_number(left_type) and is_exact_number(right_type)):
        return
    whole_digit_counts, scales = zip(*map(_count_digits, (left_type, right_type)), strict=True)
    if max(whole_digit_counts) + max(scales) > MAX_DECIMAL_PRECISION:
        raise Untranslatable


def _count_digits(data_type: pa.DataType) -> tuple[int, int]:
    """Returns the digits before and after the decimal point."""
    if pa.types.is_decimal(data_type):
        return data_type.precision - data_type.scale, data_type.scale
    return len(str(1 << data_type.bit_width)), 0


class Constants:
    def __init__(self, session: Session) -> None:
        self._session = session

    def is_constant(self, node: Node) -> bool:
        """A subquery counts as constant, and fails to evaluate if it is correlated."""
        for reference in find_expressions(
            node, "COLUMN_REF", "STAR", "POSITIONAL_REFERENCE", "WINDOW", "PARAMETER"
        ):
            if get_bare_name(reference) not in CLOCK_KEYWORDS - self._session.shadowed_keywords:
                return False
        return self._session.has_only_stable_functions(node)

    def evaluate_nodes(
        self, nodes: Sequence[Node], cast_type: pa.DataType | None = None
    ) -> pa.Array:
        """Returns the values in `cast_type`, or else in their common type."""
        return self._session.evaluate_query(self._create_query(nodes, cast_type))

    def _create_query(self, nodes: Sequence[Node], cast_type: pa.DataType | None = None) -> Node:
        if not all(map(self.is_constant, nodes)):
            raise Untranslatable
        syntax = self._session.syntax
        if cast_type is not None:
            cast = syntax.create_expression(f"CAST(NULL AS {format_sql_type(cast_type)})")
            nodes = [cast | {"child": node} for node in nodes]
        arguments = [{"name": "", "expression": node | {"alias": ""}} for node in nodes]
        values = syntax.create_expression("list_value()") | {"arguments": arguments}
        return syntax.create_select([syntax.create_expression("unnest(a)", a=values)])

    def evaluate_text(self, node: Node) -> str:
        text = get_literal_text(node, "STRING")
        if text is None and (values := self.evaluate_nodes([node])).type == pa.string():
            text = values[0].as_py()
        if text is None:
            raise Untranslatable
        return text

    def evaluate_operands(self, operand: Expression, nodes: Sequence[Node]) -> pa.Array:
        """Returns `nodes`, in a type that compares with `operand` as in DuckDB."""
        own_type = operand.type
        null_count = sum(map(is_null_literal, nodes))
        if null_count == len(nodes):
            return pa.nulls(null_count)
        texts = [get_literal_text(node, "STRING") for node in nodes]
        if texts.count(None) == null_count and own_type == pa.string():
            return pa.array(texts)
        if texts.count(None) < len(nodes) and own_type != pa.string():
            # A string literal takes the type of the others, which is known only for a column.
            if texts.count(None) > null_count or operand.kind != Kind.COLUMN:
                raise Untranslatable
            return self.evaluate_nodes(nodes, own_type)
        integers = list(map(get_integer_literal, nodes))
        if integers.count(None) == null_count and (
            is_exact_number(own_type) or own_type == pa.float64()
        ):
            values = pa.array(integers, pa.int64())
            return values if is_exact_number(own_type) else values.cast(own_type, safe=False)
        if own_type == pa.float64():
            # For another type, such as VARIANT, DuckDB may convert the operand instead.
            common_type = self._session.bind_query(self._create_query(nodes)).types[0]
            if common_type.id not in NUMBER_TYPE_IDS:
                raise Untranslatable
            return self.evaluate_nodes(nodes, own_type)
        return self._apply_implicit_cast(own_type, nodes, self.evaluate_nodes(nodes))

    def _apply_implicit_cast(
        self, own_type: pa.DataType, nodes: Sequence[Node], values: pa.Array
    ) -> pa.Array:
        if values.type == pa.float64() or (
            own_type == pa.date32() and pa.types.is_timestamp(values.type)
        ):
            return values
        if (own_type == pa.float32() and is_exact_number(values.type)) or (
            pa.types.is_timestamp(own_type) and values.type == pa.date32()
        ):
            return self.evaluate_nodes(nodes, own_type)
        # The common type of a list gives up fractional digits to stay within 38.
        if (
            len(nodes) > 1
            and getattr(values.type, "precision", 0) == MAX_DECIMAL_PRECISION
            and values.type != own_type
        ):
            raise Untranslatable
        check_comparable(own_type, values)
        return values
