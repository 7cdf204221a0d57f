"""Generates statements whose names can resolve in several scopes.

The tables share column names, and aliases repeat the names of tables and columns. DuckDB refuses
some of the statements. Each of the others has one correct result.
"""

import random

import pyarrow as pa

COLUMNS_BY_TABLE = {
    "orders": ["id", "region", "amount"],
    "claims": ["id", "region", "buyer"],
    "buyers": ["buyer", "amount", "grade"],
}
ALIASES = ["a", "b", "c", *COLUMNS_BY_TABLE]
JOINS = ["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "SEMI JOIN", "ANTI JOIN"]
MAX_DEPTH = 2


def generate_tables():
    """The first column of each is its primary key."""
    generator = random.Random(1)
    values = [None, *range(6)]
    return {
        name: pa.table(
            {key: range(12), **{each: generator.choices(values, k=12) for each in others}}
        )
        for name, (key, *others) in COLUMNS_BY_TABLE.items()
    }


class NestedStatementGenerator:
    """A scope is a list of (alias, column) pairs. It includes those of hidden join sides."""

    def __init__(self, seed):
        self._random = random.Random(seed)

    def generate_statement(self):
        query = self._generate_query([], 0, self._random.choice([0, 1, 2, 2]))
        if self._random.random() < 0.1:
            return f"({query}) {self._choose('OFFSET 2', 'LIMIT 3', 'ORDER BY ALL DESC LIMIT 2')}"
        return query

    def _choose(self, *choices):
        return self._random.choice(choices)

    def _generate_column(self, scope):
        alias, column = self._random.choice(scope)
        return self._choose(column, f"{alias}.{column}", f"{alias}.{column}")

    def _generate_value(self, scope, depth):
        column = self._generate_column(scope)
        if depth < MAX_DEPTH and self._random.random() < 0.15:
            return f"(SELECT max(v) FROM ({self._generate_query(scope, depth + 1, 1)}) t(v))"
        if depth < MAX_DEPTH and self._random.random() < 0.05:
            return f"(SELECT max({column}) FROM buyers other WHERE other.buyer = 1)"
        return self._choose(
            *[column] * 4, f"{column} % 2", f"({column} > 2)::INT", f"(2 < {column})::INT"
        )

    def _generate_condition(self, scope, depth):
        column = self._generate_column(scope)
        match self._random.randrange(7 if depth < MAX_DEPTH else 5):
            case 0 | 1:
                return f"{column} = {self._generate_column(scope)}"
            case 5:
                query = self._generate_query(scope, depth + 1, 1)
                return f"{column} {self._choose('IN', 'NOT IN')} ({query})"
            case 6:
                return f"EXISTS ({self._generate_query(scope, depth + 1, 1)})"
        operator = self._choose("=", ">", "<=", "<>")
        return f"{self._generate_value(scope, depth)} {operator} {self._random.randrange(4)}"

    def _generate_relation(self, outer_scope, depth):
        table, alias = self._choose(*COLUMNS_BY_TABLE), self._choose(*ALIASES)
        columns = COLUMNS_BY_TABLE[table]
        match self._random.randrange(6):
            case 0:
                return table, [(table, each) for each in columns]
            case 1:
                inner_alias = self._choose(*ALIASES)
                qualifier = self._choose("", f"{inner_alias}.", f"{table}.")
                columns = self._random.sample(columns, 2)
                items = ", ".join(qualifier + each for each in columns)
                table = f"(SELECT {items} FROM {table} {inner_alias})"
            case 2 if depth < MAX_DEPTH:
                query = self._generate_query(outer_scope, depth + 1, 2)
                columns = self._random.sample(columns, 2)
                return f"({query}) {alias}({', '.join(columns)})", [(alias, x) for x in columns]
        return f"{table} {alias}", [(alias, each) for each in columns]

    def _generate_from_clause(self, outer_scope, depth, leaf_count):
        if leaf_count == 1:
            return self._generate_relation(outer_scope, depth)
        left_count = self._random.randrange(1, leaf_count)
        left, left_scope = self._generate_from_clause(outer_scope, depth, left_count)
        right, right_scope = self._generate_from_clause(outer_scope, depth, leaf_count - left_count)
        right = f"({right})" if leaf_count - left_count > 1 else right
        scope = left_scope + right_scope
        shared_names = sorted({name for _, name in left_scope} & {name for _, name in right_scope})
        if self._random.random() < 0.15:
            return f"{left} CROSS JOIN {right}", scope
        if shared_names and self._random.random() < 0.5:
            condition = f"USING ({self._choose(*shared_names)})"
        else:
            condition = f"ON {self._generate_column(left_scope)} = "
            condition += self._generate_column(right_scope)
            if self._random.random() < 0.3:
                condition += f" AND {self._generate_condition(scope, MAX_DEPTH)}"
        return f"{left} {self._choose(*JOINS)} {right} {condition}", scope

    def _generate_query(self, outer_scope, depth, column_count):
        """With a `column_count` of 0, the query only counts rows."""
        leaf_count = self._choose(1, 1, 2, 3) if depth == 0 else self._choose(1, 1, 2)
        from_clause, own_scope = self._generate_from_clause(outer_scope, depth, leaf_count)
        scope = own_scope * 3 + outer_scope
        terms = [self._generate_condition(scope, depth) for _ in range(self._choose(0, 1, 1, 2))]
        body = f"FROM {from_clause}" + (f" WHERE {' AND '.join(terms)}" if terms else "")
        if column_count == 0:
            return f"SELECT count(*) {body} ORDER BY ALL"
        items = [self._generate_value(scope, depth) for _ in range(column_count)]
        function = self._choose("sum", "count", "min", "max")
        aggregate = f"{function}({self._generate_column(scope)})"
        grouping = ""
        match self._random.randrange(5):
            case 0:
                items = [aggregate, "count(*)"][:column_count]
            case 1 | 2:
                keys = f"{items[0]}, {self._generate_value(scope, depth)}"
                grouping = "GROUP BY " + self._choose(
                    keys, f"ROLLUP ({keys})", f"CUBE ({keys})", f"GROUPING SETS ({keys})"
                )
                items[1:] = [aggregate] * (column_count - 1)
        if self._random.random() < 0.2:
            items[0] += f" AS {self._random.choice(scope)[1]}"
        distinct = self._choose("", "", "DISTINCT")
        limit = self._choose("", "", "LIMIT 4", "LIMIT 5 OFFSET 1")
        return f"SELECT {distinct} {', '.join(items)} {body} {grouping} ORDER BY ALL {limit}"
