"""Translates a pyarrow filter expression into the predicates that it implies.

pyarrow has no accessors for an expression's tree, so the tree is read from its pickled form: an
Arrow IPC file whose schema metadata lists the nodes in prefix order, and whose columns hold the
literals and options.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

import pyarrow as pa

from nyala import _native
from nyala.predicates import MIRRORED_KINDS, Predicate, PredicateKind, create_predicate
from nyala.values import ColumnCodec

COMPARISON_KINDS = {
    "equal": PredicateKind.EQUAL,
    "not_equal": PredicateKind.NOT_EQUAL,
    "less": PredicateKind.LESS,
    "less_equal": PredicateKind.LESS_OR_EQUAL,
    "greater": PredicateKind.GREATER,
    "greater_equal": PredicateKind.GREATER_OR_EQUAL,
}
NULL_MATCHES_NULL = 0  # arrow::compute::SetLookupOptions::MATCH


@dataclass
class Field:
    name: str


@dataclass
class Literal:
    array: pa.Array  # Of one element.


@dataclass
class Call:
    function: str
    arguments: list["Field | Literal | Call"] = field(default_factory=list)
    options: Any = None


Node = Field | Literal | Call


@dataclass(frozen=True)
class FilterPlan:
    """Every row that the filter keeps satisfies `predicates`; if `is_exact`, no other row does."""

    predicates: list[Predicate]
    is_exact: bool
    column_names: list[str]  # Those that the filter reads.


def serialize_expression(expression: Any) -> pa.Buffer:
    return expression.__reduce__()[1][0]


def plan_filter(expression: Any, codecs: Mapping[str, ColumnCodec]) -> FilterPlan:
    try:
        root, column_names = _parse_expression(expression)
    except NotImplementedError:
        return FilterPlan([], is_exact=False, column_names=list(codecs))
    translations = [_translate_condition(node, codecs) for node in _split_conjunction(root)]
    predicates = [predicate for predicate in translations if predicate is not None]
    return FilterPlan(predicates, len(predicates) == len(translations), column_names)


def _parse_expression(expression: Any) -> tuple[Node, list[str]]:
    batch = pa.ipc.open_file(serialize_expression(expression)).get_batch(0)
    stack = [Call("")]
    column_names = []
    for key, value in _native.list_schema_metadata(batch.schema):
        if key == b"call":
            stack.append(Call(value.decode()))
        elif key == b"end":
            call = stack.pop()
            stack[-1].arguments.append(call)
        elif key == b"field_ref":
            column_names.append(value.decode())
            stack[-1].arguments.append(Field(value.decode()))
        elif key == b"literal":
            stack[-1].arguments.append(Literal(batch.column(int(value))))
        elif key == b"options":
            stack[-1].options = batch.column(int(value))[0]
        else:
            raise NotImplementedError(key)
    return stack[0].arguments[0], column_names


def _split_conjunction(root: Node) -> Iterator[Node]:
    stack = [root]
    while stack:
        match stack.pop():
            case Call("and" | "and_kleene", arguments):
                stack += arguments
            # DuckDB writes IN as if_else(is_valid(column), is_in(column), null).
            case Call("if_else", [condition, branch, Literal(array)]) if array.null_count:
                stack += [condition, branch]
            case node:
                yield node


def _translate_condition(node: Node, codecs: Mapping[str, ColumnCodec]) -> Predicate | None:
    match node:
        case Field(name):
            return create_predicate(codecs, name, PredicateKind.EQUAL, pa.array([True]))
        case Call("invert", [Field(name)]):
            return create_predicate(codecs, name, PredicateKind.EQUAL, pa.array([False]))
        case Call(function, [Field(name), Literal(array)]) if function in COMPARISON_KINDS:
            return create_predicate(codecs, name, COMPARISON_KINDS[function], array)
        case Call(function, [Literal(array), Field(name)]) if function in COMPARISON_KINDS:
            kind = COMPARISON_KINDS[function]
            return create_predicate(codecs, name, MIRRORED_KINDS.get(kind, kind), array)
        case Call("is_in", [Field(name)], options):
            values = options["value_set"].values
            if options["null_matching_behavior"].as_py() != NULL_MATCHES_NULL:
                values = values.drop_null()
            return create_predicate(codecs, name, PredicateKind.IN, values)
        case Call("is_null", [Field(name)], options) if not _is_nan_null(options):
            return create_predicate(codecs, name, PredicateKind.IS_NULL)
        case Call("invert", [Call("is_null", [Field(name)], options)]) if not _is_nan_null(options):
            return create_predicate(codecs, name, PredicateKind.IS_NOT_NULL)
        case Call("is_valid", [Field(name)]):
            return create_predicate(codecs, name, PredicateKind.IS_NOT_NULL)
        case Call("or_kleene"):
            return _translate_equalities(node, codecs)
    return None


def _translate_equalities(root: Call, codecs: Mapping[str, ColumnCodec]) -> Predicate | None:
    """Turns `a == 1 or a == 2` into `a IN (1, 2)`."""
    predicates = []
    stack: list[Node] = [root]
    while stack:
        match stack.pop():
            case Call("or_kleene", arguments):
                stack += arguments
            case Call("equal", [Field(name), Literal(array)]):
                predicate = create_predicate(codecs, name, PredicateKind.IN, array.drop_null())
                if predicate is None:
                    return None
                predicates.append(predicate)
            case _:
                return None
    if len({predicate.column for predicate in predicates}) > 1:
        return None
    return predicates[0]._replace(values=[value for each in predicates for value in each.values])


def _is_nan_null(options: Any) -> bool:
    return options is not None and options["nan_is_null"].as_py()
