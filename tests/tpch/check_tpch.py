"""Imports TPC-H files, and compares `nyala sql` with DuckDB on the same files.

    pip install tpchgen-cli
    tpchgen-cli parquet -s 1 --tables=lineitem,orders --output-dir=DIRECTORY    # Or: csv
    python tests/tpch/check_tpch.py DIRECTORY parquet

It starts its own cluster, prints the times, and fails if an answer differs.
"""

import json
import math
import subprocess
import sys
import tempfile
import time
from decimal import Decimal
from pathlib import Path

import duckdb

from nyala.local import LocalCluster
from nyala.sql import run_query

PRIMARY_KEYS = {"lineitem": "l_orderkey,l_linenumber", "orders": "o_orderkey"}
REPEAT_COUNT = 3
# Queries 1, 6 and 12, with the specification's validation parameters.
QUERIES = {
    1: """
        SELECT l_returnflag, l_linestatus, sum(l_quantity) AS quantity,
          sum(l_extendedprice) AS base_price,
          sum(l_extendedprice * (1 - l_discount)) AS discounted_price,
          sum(l_extendedprice * (1 - l_discount) * (1 + l_tax)) AS charge,
          avg(l_quantity) AS mean_quantity, avg(l_extendedprice) AS mean_price,
          avg(l_discount) AS mean_discount, count(*) AS row_count
        FROM lineitem WHERE l_shipdate <= DATE '1998-12-01' - 90 GROUP BY ALL ORDER BY ALL""",
    6: """
        SELECT sum(l_extendedprice * l_discount) AS revenue FROM lineitem
        WHERE l_shipdate >= DATE '1994-01-01' AND l_shipdate < DATE '1995-01-01'
          AND l_discount BETWEEN 0.05 AND 0.07 AND l_quantity < 24""",
    12: """
        SELECT l_shipmode,
          count(*) FILTER (o_orderpriority IN ('1-URGENT', '2-HIGH')) AS high_count,
          count(*) FILTER (o_orderpriority NOT IN ('1-URGENT', '2-HIGH')) AS low_count
        FROM orders JOIN lineitem ON o_orderkey = l_orderkey
        WHERE l_shipmode IN ('MAIL', 'SHIP') AND l_shipdate < l_commitdate
          AND l_commitdate < l_receiptdate
          AND l_receiptdate >= DATE '1994-01-01' AND l_receiptdate < DATE '1995-01-01'
        GROUP BY ALL ORDER BY ALL""",
}


def run_nyala(masters, *arguments):
    command = [sys.executable, "-m", "nyala", *arguments, "--masters", masters, "--json"]
    return json.loads(subprocess.check_output(command), parse_float=Decimal)


def query_in_process(client, statement):
    with run_query(client, statement) as (_, batches):
        return list(batches)


def measure_call(label, function, *arguments):
    start_time = time.monotonic()
    result = function(*arguments)
    print(f"  {label} {time.monotonic() - start_time:.2f} s", end="", flush=True)
    return result


def compare_rows(actual_rows, expected_rows):
    """Decimals and counts are exact. A sum of floats depends on the order of the rows."""
    for actual_row, expected_row in zip(actual_rows, expected_rows, strict=True):
        for actual, expected in zip(actual_row.values(), expected_row, strict=True):
            is_close = isinstance(expected, float) and math.isclose(actual, expected, rel_tol=1e-9)
            if actual != expected and not is_close:
                sys.exit(f"\nnyala sql gave {actual_row}, and DuckDB {expected_row}")


def check_tpch(data_directory, suffix):
    connection = duckdb.connect()
    with tempfile.TemporaryDirectory() as directory, LocalCluster(directory).start() as cluster:
        for name, primary_key in PRIMARY_KEYS.items():
            path = str(Path(data_directory) / f"{name}.{suffix}")
            getattr(connection, f"read_{suffix}")(path).create_view(name)
            command = ["table", "import", name, path, "--create", "--primary-key", primary_key]
            report = measure_call(f"import {name}", run_nyala, cluster.masters, *command)
            print(f", {report['imported_count']:,} rows")
        client = cluster.connect()
        for number, statement in list(QUERIES.items()) * REPEAT_COUNT:
            print(f"Q{number}:", end="")
            actual = measure_call("nyala sql", run_nyala, cluster.masters, "sql", statement)
            measure_call("without process start", query_in_process, client, statement)
            expected = measure_call(
                "DuckDB", lambda text: connection.sql(text).fetchall(), statement
            )
            compare_rows(actual, expected)
            print("  same answer")


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[2] not in ("csv", "parquet"):
        sys.exit(__doc__)
    check_tpch(*sys.argv[1:])
