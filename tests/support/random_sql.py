"""Generates SELECT statements over the tables `facts` and `labels`, which have ALL_TYPES_SCHEMA."""

import functools
import random

import duckdb
import pyarrow as pa

from support.tables import VALUES_BY_FIELD

FIELDS = {field.name: field for field in VALUES_BY_FIELD}
INTEGERS = ["tiny", "small", "medium", "large", "id"]
NUMBERS = [*INTEGERS, "single", "wide", "price", "exact"]
TIMES = ["local_time", "instant"]
OPERATORS = ["=", "<>", "<", "<=", ">", ">="]
# Many are not values of the column that they are compared with.
NUMBER_LITERALS = [
    *("0", "1", "-129", "1000", "9007199254740993", "9223372036854775808", "0.1", "1.5", "-0.005"),
    *(
        "19.99",
        "19.995",
        "1e0",
        "1.5e0",
        "0.1::FLOAT",
        "'nan'::DOUBLE",
        "-0.0::DOUBLE",
        "'1'",
        "2 + 5",
    ),
]
TIME_LITERALS = [
    *("DATE '2024-02-29'", "TIMESTAMP '2024-02-29 12:00:00'", "'2024-03-31 02:30:00'"),
    *("TIMESTAMPTZ '2024-10-27 02:30:00+02'", "now() - INTERVAL 200 YEAR", "'infinity'"),
]
PATTERNS = ["a%", "%b", "%a%", "_", "__", "%_ü%h", "a_b", "%", "", "東_", "%\\%", "%i%i%", "_%_"]
TIME_KEYS = [
    *(f"date_trunc('{unit}', {{}})" for unit in ("second", "minute", "hour", "day", "month")),
    *(
        f"time_bucket(INTERVAL '{width}', {{}})"
        for width in ("7 minutes", "5 hours", "1 week", "3 months")
    ),
    *("{}::DATE", "hour({})", "extract(dow FROM {})", "time_bucket('1500 milliseconds', {})"),
    "strftime({}, '%Y-%m-%d %H:%M')",
    "date_trunc('day', {} AT TIME ZONE 'Asia/Kathmandu')",
]
# None of them overflows in DuckDB. Their floats have few bits, so that no sum depends on the order.
SUMMANDS = [
    *(*INTEGERS, "price", "tiny::INT * small", "medium::BIGINT + large // 2", "price * 2.5 - tiny"),
    *("tiny / 4", "small * 0.5e0", "coalesce(tiny, small, 3)", "id % 7", "flag::INT"),
    *("CASE WHEN flag THEN price WHEN tiny > 0 THEN 1 END", "CASE WHEN wide > 1 THEN 1 ELSE 0 END"),
    *(
        f"CASE WHEN {name} IN (1.5, -2.25, 0) OR isnan({name}) THEN {name}::DOUBLE END"
        for name in ("single", "wide")
    ),
]


@functools.cache
def get_sql_type(data_type):
    return duckdb.from_arrow(pa.table({"value": pa.array([], data_type)})).types[0]


def format_sql_literal(scalar):
    value = scalar.as_py()
    if value is None:
        return "NULL"
    if isinstance(value, str | bytes):
        text = f"unhex('{scalar.cast(pa.binary()).as_py().hex()}')"
        return f"decode({text})" if isinstance(value, str) else text
    return f"'{value}'::{get_sql_type(scalar.type)}"


class StatementGenerator:
    """Each statement has one right result, as a multiset of rows."""

    def __init__(self, seed):
        self.random = random.Random(seed)

    def generate_literal(self, name):
        if name in NUMBERS and (name == "id" or self.random.random() < 0.5):
            return self.random.choice(NUMBER_LITERALS)
        if name in (*TIMES, "day") and self.random.random() < 0.5:
            return self.random.choice(TIME_LITERALS)
        field = FIELDS[name]
        return format_sql_literal(
            pa.scalar(self.random.choice([*VALUES_BY_FIELD[field], None]), field.type)
        )

    def generate_condition(self, depth=0, prefix=""):
        choose = self.random.choice
        if depth < 3 and self.random.random() < 0.45:
            left, right = (self.generate_condition(depth + 1, prefix) for _ in range(2))
            return choose([f"({left} AND {right})", f"({left} OR {right})", f"(NOT ({left}))"])
        name = choose(list(FIELDS))
        column = prefix + name
        first, second, third = (self.generate_literal(name) for _ in range(3))
        other = prefix + choose(NUMBERS if name in NUMBERS else TIMES if name in TIMES else [name])
        labels = f"labels WHERE id < {choose([0, 2, 9])}"
        negation = choose(["", "NOT "])
        return choose(
            [
                f"{column} {choose(OPERATORS)} {first}",
                f"{first} {choose(OPERATORS)} {column}",
                f"{column} {choose(OPERATORS)} {other}",
                f"{column} {negation}IN ({first}, {second}, {third})",
                f"{column} {negation}BETWEEN {first} AND {second}",
                f"{column} IS {negation}NULL",
                f"{prefix}label {negation}LIKE '{choose(PATTERNS)}'",
                choose(
                    [
                        f"{column} {negation}IN (SELECT {name} FROM {labels})",
                        f"{column} {choose(OPERATORS)} (SELECT min({name}) FROM {labels})",
                        f"{prefix}label LIKE '%!_%' ESCAPE '!'",
                        f"contains({prefix}label, '\\')",
                        f"length({prefix}label) > 1",
                        f"{prefix}id % 3 = 1",
                        f"{prefix}flag",
                    ]
                ),
            ]
        )

    def generate_source(self):
        condition = self.generate_condition()
        return self.random.choice(
            ["facts", *[f"facts WHERE {condition}"] * 3, f"(SELECT * FROM facts WHERE {condition})"]
        )

    def generate_key(self):
        choose = self.random.choice
        computed_keys = [
            "id % 5",
            "medium // 1000",
            "lower(label)",
            "wide > 1",
            *("floor(wide / 2)", "ceil(wide)", "round(abs(wide))", "-(id // 100)"),
            "coalesce(label, 'none')",
        ]
        return choose(
            [
                choose(list(FIELDS)),
                choose(list(FIELDS)),
                choose(TIME_KEYS).format(choose(TIMES)),
                choose(computed_keys),
            ]
        )

    def generate_aggregate(self):
        choose = self.random.choice
        name = choose(list(FIELDS))
        call = choose(
            [
                choose(
                    [
                        "count(*)",
                        f"count({name})",
                        f"count(DISTINCT {choose(['tiny', 'label', 'day'])})",
                        f"count_if({self.generate_condition(2)})",
                    ]
                ),
                f"{choose(['sum', 'avg'])}({choose(SUMMANDS)})",
                f"{choose(['min', 'max'])}({choose([name, choose(SUMMANDS)])})",
                f"{choose(['arg_min', 'arg_max'])}({name}, {choose(['id', name])})",
            ]
        )
        return (
            f"{call} FILTER ({self.generate_condition(2)})" if self.random.random() < 0.15 else call
        )

    def generate_order(self):
        choose = self.random.choice
        keys = [
            f"{choose(list(FIELDS))} {choose(['', 'DESC'])} {choose(['', 'NULLS FIRST'])}"
            for _ in range(self.random.randint(0, 2))
        ]
        return ", ".join([*keys, f"id {choose(['ASC', 'DESC'])}"])

    def generate_filter(self):
        return (
            f"SELECT id, {self.random.choice(list(FIELDS))} FROM facts WHERE "
            f"{self.generate_condition()}"
        )

    def generate_aggregation(self):
        keys = ", ".join(self.generate_key() for _ in range(self.random.randint(0, 3)))
        aggregates = ", ".join(self.generate_aggregate() for _ in range(self.random.randint(1, 3)))
        if not keys:
            return f"SELECT {aggregates} FROM {self.generate_source()}"
        if self.random.random() < 0.1:
            return f"SELECT DISTINCT {keys} FROM {self.generate_source()}"
        grouping = self.random.choice(
            [keys, "ALL ORDER BY ALL", f"ROLLUP ({keys})", f"{keys} HAVING count(*) > 2"]
        )
        return f"SELECT {keys}, {aggregates} FROM {self.generate_source()} GROUP BY {grouping}"

    def generate_top_rows(self):
        source, order, count = (
            self.generate_source(),
            self.generate_order(),
            self.random.choice([1, 3, 50]),
        )
        key, output = self.random.choices(list(FIELDS), k=2)
        window = f"row_number() OVER (PARTITION BY {key} ORDER BY {order})"
        return self.random.choice(
            [
                f"SELECT * FROM {source} ORDER BY {order} LIMIT {count}",
                f"SELECT id, {output} FROM {source} ORDER BY {order} LIMIT {count} OFFSET 2",
                f"SELECT DISTINCT ON ({key}) id, {output} FROM {source} ORDER BY {key}, {order}",
                f"SELECT id, {output} FROM {source} QUALIFY {window} <= {count}",
                f"WITH ranked AS (SELECT *, {window} AS rank FROM {source}) FROM ranked WHERE "
                f"rank = {count}",
            ]
        )

    def generate_join(self):
        choose = self.random.choice
        key = choose(["id", "tiny", "label", "wide", "price", "instant"])
        labels = choose(
            ["labels", "(FROM labels WHERE id < 4)", "(FROM labels ORDER BY id LIMIT 3)"]
        )
        join = f"facts f {choose(['', '', 'LEFT', 'RIGHT', 'FULL'])} JOIN {labels} l " + choose(
            [f"USING ({key})", f"ON f.{key} = l.{key}", "ON f.tiny = l.large AND l.flag"]
        )
        condition = " AND ".join(
            self.generate_condition(2, choose(["f.", "l."]))
            for _ in range(self.random.randint(1, 2))
        )
        return choose(
            [
                f"SELECT f.id, l.id FROM {join} WHERE {condition}",
                f"SELECT l.small, count(*), sum(f.price), max(l.day) FROM {join} WHERE "
                f"{condition} GROUP BY 1",
                f"SELECT sum(l.tiny), avg(f.small) FROM {join} WHERE {condition}",
                f"SELECT count(*) FROM facts f {choose(['SEMI', 'ANTI'])} JOIN {labels} l USING "
                f"({key})",
                f"SELECT count(*) FROM facts f, {labels} l WHERE f.{key} = l.{key} AND {condition}",
            ]
        )
