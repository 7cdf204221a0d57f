"""Replaces a source of a grouping SELECT with partial aggregates, which DuckDB merges.

The servers group by whatever the SELECT reads from the source outside the aggregates that they
compute. That may be finer than its GROUP BY, so DuckDB can still evaluate any function of a group
key, the rest of the WHERE clause, joins and count(DISTINCT) on the partial results.
"""

import contextlib

import pyarrow as pa

from nyala.conditions import Untranslatable
from nyala.expressions import Aggregate, AggregateFunction, Expression, Kind, Query
from nyala.sql import syntax
from nyala.sql.constants import format_sql_type
from nyala.sql.from_clause import FromClause, list_column_leaves
from nyala.sql.session import NAME_PREFIX
from nyala.sql.syntax import Node, find_expressions, fold_case, get_function_name
from nyala.sql.time_buckets import find_bucket
from nyala.sql.translator import ARITHMETIC_KINDS, INTEGER_TYPES, Translator, select_by_truth

FUNCTIONS = {
    **dict.fromkeys(["count", "count_star"], AggregateFunction.COUNT),
    **dict.fromkeys(["sum", "count_if", "countif"], AggregateFunction.SUM),
    "min": AggregateFunction.MIN,
    "max": AggregateFunction.MAX,
    **dict.fromkeys(["avg", "mean"], AggregateFunction.AVG),
    **dict.fromkeys(["arg_min", "argmin", "min_by"], AggregateFunction.ARG_MIN),
    **dict.fromkeys(["arg_max", "argmax", "max_by"], AggregateFunction.ARG_MAX),
}
# `a` and `b` are the aggregate's columns of a partial result, and {} is its first argument's type.
MERGE_TEMPLATES = {
    AggregateFunction.COUNT: "CAST(coalesce(sum(a), 0) AS BIGINT)",
    AggregateFunction.SUM: "sum(a)",
    AggregateFunction.MIN: "CAST(min(a) AS {})",
    AggregateFunction.MAX: "CAST(max(a) AS {})",
    AggregateFunction.AVG: "CAST(sum(a) AS DOUBLE) / CAST(sum(b) AS DOUBLE)",
    AggregateFunction.ARG_MIN: "CAST(arg_min(a, b) AS {})",
    AggregateFunction.ARG_MAX: "CAST(arg_max(a, b) AS {})",
}
INTEGER_SUM_TEMPLATE = "sum(CAST(a AS HUGEINT))"
# The aggregates that repeated rows do not change, with their argument counts.
IDEMPOTENT_AGGREGATES = {
    **dict.fromkeys(["min", "max", "any_value", "first", "last", "bool_and", "bool_or"], 1),
    **dict.fromkeys(["arg_min", "arg_max", "min_by", "max_by"], 2),
    "approx_count_distinct": 1,
}
COARSENING_FUNCTIONS = ("//", "%", "floor", "ceil", "round")
# The expressions that depend on nothing but their children.
TRANSPARENT_CLASSES = (
    "BETWEEN",
    "CASE",
    "CAST",
    "COMPARISON",
    "CONJUNCTION",
    "CONSTANT",
    "OPERATOR",
    "TYPE",
    "WINDOW",
)


def push_down_aggregation(translator: Translator, select: Node, from_clause: FromClause) -> None:
    """Raises Untranslatable before it changes anything."""
    _AggregationPlanner(translator, select, from_clause).rewrite_select()


class _AggregationPlanner:
    def __init__(self, translator: Translator, select: Node, from_clause: FromClause) -> None:
        self._translator = translator
        self._session = translator.session
        self._source = translator.source
        self._select = select
        self._from_clause = from_clause
        self._aliases = {fold_case(item["alias"]) for item in select["select_list"]}
        self._aggregate_names: dict[Aggregate, str] = {}
        self._column_keys: dict[str, Expression] = {}
        # Each has a node, the key that replaces it, and a template that restores its SQL type.
        self._computed_keys: list[tuple[Node, Expression, str]] = []
        self._replacements: list[tuple[Node, Node]] = []

    def rewrite_select(self) -> None:
        select = self._select
        outputs = [select["select_list"], select["having"], select["qualify"], select["modifiers"]]
        is_grouping = (
            bool(select["group_sets"])
            or select["aggregate_handling"] != "STANDARD_HANDLING"
            or any(map(self._is_own_aggregate, find_expressions(outputs, "FUNCTION")))
        )
        distinct = syntax.get_modifier(select, "DISTINCT")
        is_distinct = (
            distinct is not None
            and not distinct["distinct_on_targets"]
            and not find_expressions(outputs, "WINDOW")
        )
        if not is_grouping and not is_distinct:
            raise Untranslatable
        self._visit_clauses()
        self._check_key_cardinality()
        if len(select["group_sets"]) > 1:
            self._check_keys_stay_distinct()
        group_by = self._column_keys | self._name_computed_keys()
        aggregates = {name: aggregate for aggregate, name in self._aggregate_names.items()}
        if not group_by and not aggregates:
            raise Untranslatable
        self._source.set_reduction(
            Query(group_by=group_by, aggregates=aggregates, returns_partial_results=True)
        )
        for node, replacement in self._replacements:
            syntax.replace_node(node, replacement)

    def _is_aggregate(self, node: Node) -> bool:
        name = get_function_name(node)
        return name in FUNCTIONS or name in self._session.databases.function_names.aggregate

    def _is_own_aggregate(self, call: Node) -> bool:
        """One whose columns are all of an enclosing SELECT groups that SELECT instead."""
        if not self._is_aggregate(call) or find_expressions(call, "LAMBDA"):
            return False
        references = find_expressions(call, "COLUMN_REF")
        return not (references or find_expressions(call, "SUBQUERY")) or any(
            list_column_leaves(self._session, reference, self._from_clause.visible_leaves)
            for reference in references
        )

    def _visit_clauses(self) -> None:
        select = self._select
        for leaf in self._from_clause.leaves:
            if leaf.source is None:
                leaf.get_column_names(self._session)  # Fails for a lateral reference.
        for name in self._from_clause.using_names:
            self._add_column_key(name)
        self._visit_tree(
            [
                select["select_list"],
                select["group_expressions"],
                select["where_clause"],
                select["qualify"],
            ]
        )
        for join in self._from_clause.joins:
            key_count = len(self._computed_keys)
            self._visit_tree(join.node["condition"])
            sources = [leaf.source for leaf in join.left_leaves + join.right_leaves]
            # In a join of other relations, a name that the source has may be one of theirs.
            if self._source not in sources and len(self._computed_keys) > key_count:
                raise Untranslatable
        self._visit_tree(select["having"], prefers_aliases=True)
        modifiers = [each for each in select["modifiers"] if each["type"] != "ORDER_MODIFIER"]
        for node in syntax.list_outermost_expressions([modifiers, syntax.list_orders(select)]):
            if not any(node is item for item in select["select_list"]):
                self._visit_expression(node, prefers_aliases=node["class"] == "COLUMN_REF")

    def _visit_tree(self, tree: object, prefers_aliases: bool = False) -> None:
        for node in syntax.list_outermost_expressions(tree):
            self._visit_expression(node, prefers_aliases)

    def _visit_expression(self, node: Node, prefers_aliases: bool) -> None:
        """With `prefers_aliases`, the name of a select item means that item, or a group key."""
        if node["class"] == "COLUMN_REF":
            return self._visit_column_reference(node, prefers_aliases)
        if node["class"] == "SUBQUERY":
            self._session.bind_query(node["subquery"]["node"])  # Fails if it is correlated.
            return self._visit_tree(node["child"], prefers_aliases)
        if node["class"] == "FUNCTION" and self._is_aggregate(node):
            return self._visit_aggregate(node)
        # TRY catches the overflows of its operand, which the servers do not have.
        if node["type"] == "OPERATOR_TRY" or (
            node["class"] not in TRANSPARENT_CLASSES
            and get_function_name(node) not in self._session.databases.function_names.stable
        ):
            raise Untranslatable
        with contextlib.suppress(Untranslatable):
            return self._add_computed_key(node, prefers_aliases)
        self._visit_tree(list(node.values()), prefers_aliases)

    def _visit_column_reference(self, node: Node, prefers_aliases: bool) -> None:
        """A needless key is harmless, so a name that may be the source's counts as that."""
        name = syntax.get_bare_name(node)
        is_own_column = self._source.resolve_column(node) is not None
        if prefers_aliases and name in self._aliases:
            return
        if name == fold_case(self._source.alias) and not is_own_column:
            raise Untranslatable  # The whole row.
        if is_own_column or len(node["column_names"]) != 2:
            self._add_column_key(node["column_names"][-1])

    def _visit_aggregate(self, call: Node) -> None:
        try:
            self._add_aggregate(call)
        except Untranslatable:
            if not call["distinct"] and IDEMPOTENT_AGGREGATES.get(get_function_name(call)) != len(
                call["arguments"]
            ):
                raise
            self._visit_tree(list(call.values()))

    def _add_aggregate(self, call: Node) -> None:
        translator = self._translator
        name = get_function_name(call)
        function = FUNCTIONS.get(name)
        nodes = syntax.get_arguments(call)
        if (
            function is None
            or call["distinct"]
            or call["order_bys"]["orders"]
            or call["export_state"]
        ):
            raise Untranslatable
        template = MERGE_TEMPLATES[function]
        if name in ("count_if", "countif"):
            arguments = [
                select_by_truth(translator.translate_condition(nodes[0]), pa.array([1, 0, None]))
            ]
            template = INTEGER_SUM_TEMPLATE
        elif function == AggregateFunction.COUNT:
            arguments = [
                translator.translate_value(node)
                for node in nodes
                if syntax.get_integer_literal(node) is None
            ]
        else:
            arguments = list(map(translator.translate_value, nodes))
            is_column = nodes[0]["class"] == "COLUMN_REF"
            sql_type = (
                format_sql_type(arguments[0].type)
                if is_column
                else translator.get_sql_type(nodes[0])
            )
            is_integer_sum = function == AggregateFunction.SUM and sql_type in INTEGER_TYPES
            template = (
                INTEGER_SUM_TEMPLATE
                if is_integer_sum or (name, sql_type) == ("sum", "BOOLEAN")
                else template.format(sql_type)
            )
        condition = call["filter"] and translator.translate_condition(call["filter"])
        aggregate = Aggregate(function, tuple(arguments), condition)
        self._source.describe_result(Query(aggregates={name: aggregate}))
        column = self._aggregate_names.setdefault(
            aggregate, f"{NAME_PREFIX}aggregate{len(self._aggregate_names) + 1}"
        )
        self._add_replacement(call, template, a=column, b=f"{column}:2")

    def _add_column_key(self, name: str) -> None:
        if (field := self._source.find_field(name)) is not None:
            self._column_keys[field.name] = Expression.from_field(field)

    def _add_computed_key(self, node: Node, prefers_aliases: bool) -> None:
        references = find_expressions(node, "COLUMN_REF")
        if (
            not references
            or not all(map(self._source.resolve_column, references))
            or (
                prefers_aliases
                and any(syntax.get_bare_name(each) in self._aliases for each in references)
            )
            or not self._session.has_only_stable_functions(node)
            or find_expressions(node, "WINDOW", "SUBQUERY")
        ):
            raise Untranslatable
        if len(references) == 1:
            with contextlib.suppress(Untranslatable):
                reference, width = find_bucket(self._translator, node)
                column = self._translator.translate_value(reference)
                bucket = Expression(Kind.BUCKET, (column,), (width,), column.type)
                return self._computed_keys.append((reference, bucket, "a"))
        # Of `id % 3 > 0`, GROUP BY may have only the remainder. DuckDB keeps other arithmetic,
        # which can overflow its type.
        descendants = syntax.walk_tree(
            node,
            is_leaf=lambda each: (
                each is not node and get_function_name(each) in COARSENING_FUNCTIONS
            ),
        )
        if get_function_name(node) in ARITHMETIC_KINDS or not any(
            "column_names" in each for each in descendants
        ):
            raise Untranslatable
        key = self._translator.translate_value(node)
        self._computed_keys.append((node, key, f"CAST(a AS {self._translator.get_sql_type(node)})"))

    def _name_computed_keys(self) -> dict[str, Expression]:
        names: dict[Expression, str] = {}
        for node, key, template in self._computed_keys:
            if not all(each.column in self._column_keys for each in key.list_columns()):
                name = names.setdefault(key, f"{NAME_PREFIX}key{len(names) + 1}")
                self._add_replacement(node, template, a=name)
        return {name: key for key, name in names.items()}

    def _add_replacement(self, node: Node, template: str, **column_names: str) -> None:
        references = {
            parameter: syntax.create_column_reference(name)
            for parameter, name in column_names.items()
        }
        self._replacements.append(
            (node, self._session.syntax.create_expression(template, **references))
        )

    def _check_keys_stay_distinct(self) -> None:
        """A grouping set may have `a > 1` without `1 < a`, so the two may not become one key."""
        trees: dict[Expression, object] = {}
        for node, key, _ in self._computed_keys:
            tree = syntax.normalize_tree(node)
            if trees.setdefault(key, tree) != tree:
                raise Untranslatable

    def _check_key_cardinality(self) -> None:
        """Grouping by nearly unique values costs more than sending the rows."""
        items = self._select["select_list"] + self._select["group_expressions"]
        keys = {*self._column_keys.values()} - {*map(self._source.resolve_column, items)}
        keys |= {
            key
            for node, key, _ in self._computed_keys
            if key.kind not in (Kind.BUCKET, Kind.FLOOR, Kind.ROUND) and node not in items
        }
        has_continuous_key = any(
            pa.types.is_floating(key.type) or pa.types.is_timestamp(key.type) for key in keys
        )
        if has_continuous_key or self._column_keys.keys() >= set(
            self._source.table.description.primary_key
        ):
            raise Untranslatable
