"""Ordered scans with a small limit, which fetch only the rows that they return."""

from random import Random

import pyarrow.compute as pc
import pytest

from support.tables import SIMPLE_SCHEMA


@pytest.mark.parametrize(
    "partitioning",
    [
        {},
        {"range_columns": ["id"], "range_splits": [*range(-20, 0), 100, 3000, 3001]},
        {"range_columns": ["count"], "range_splits": [1, 2]},
        {
            "range_columns": ["id"],
            "hash_columns": ["id"],
            "hash_buckets": 1,
            "ranges": [(None, 3000), (3000, None, 3)],
        },
    ],
)
def test_result_is_the_first_matching_rows(client, table_name, partitioning):
    random = Random(1)
    table = client.create_table(table_name, SIMPLE_SCHEMA, ["id", "count"], **partitioning)
    names = 50 * ["common"] + ["rare", "x" * 50_000]
    rows = [{"id": key, "name": random.choice(names), "count": key % 3} for key in range(9000)]
    table.insert(random.sample(rows, len(rows)))
    table.delete(rows[::5])
    del rows[::5]
    for _ in range(40):
        start, limit = random.randrange(-500, 9000), random.choice([1, 7, 100, 512, 513])
        selected_names = random.choice([["rare"], names[-3:]])
        condition = (pc.field("id") >= start) & pc.field("name").isin(selected_names)
        expected = [row for row in rows if row["id"] >= start and row["name"] in selected_names]
        scan = table.scan(filter=condition, limit=limit, ordered=True)
        assert scan.to_arrow().to_pylist() == expected[:limit]
