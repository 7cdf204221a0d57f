"""Times every operation from C++ and from Python or Java, alternately, on its own cluster.

    make && .venv/bin/python python/timing/compare_clients.py [--rows N ...] [--columns N ...]

By default it times 1 and 10,000,000 rows of 2 and 30 int64 columns.
Python writes one row as a dict, and more as an Arrow table. `get` reads at most 100,000 keys.
With --java, which needs `make java`, `upsert_rows` writes row by row, as the Flink and Spark
connectors do, and is compared with the batch that C++ upserts.
"""

import argparse
import itertools
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import pyarrow as pa

from nyala.executables import find_executable
from nyala.local import LocalCluster, LocalClusterOptions

SINGLE_ROW_REPEAT_COUNT = 300
MAX_GET_KEY_COUNT = 100_000
TIMEOUT = 600


def time_program(program, cluster, table, row_count, repeat_count):
    command = [*program, cluster.masters, table.name]
    output = subprocess.check_output([*command, str(row_count), str(repeat_count)], text=True)
    return {name: float(seconds) for name, seconds in map(str.split, output.splitlines())}


def time_cpp_client(*arguments):
    return time_program([find_executable("time_cpp_client")], *arguments)


def time_java_client(*arguments):
    jar = find_executable("nyalad").parents[1] / "java" / "nyala-client.jar"
    options = ["--add-opens=java.base/java.nio=ALL-UNNAMED", "-Dslf4j.internal.verbosity=ERROR"]
    source = (
        Path(__file__).parents[2] / "java/client/src/test/java/nyala/client/ClientBenchmark.java"
    )
    return time_program(["java", *options, "-cp", jar, source], *arguments)


def time_python_client(cluster, table, row_count, repeat_count):
    rows = pa.table(dict.fromkeys(table.schema.names, pa.arange(0, row_count)))
    key_rows = rows.select([0])
    keys = key_rows.slice(0, MAX_GET_KEY_COUNT).to_pylist()
    if row_count == 1:
        rows, key_rows = rows.to_pylist(), keys
    operations = {
        "insert": lambda: table.insert(rows, TIMEOUT),
        "upsert": lambda: table.upsert(rows, TIMEOUT),
        "update": lambda: table.update(rows, TIMEOUT),
        "increment": lambda: table.increment(rows, TIMEOUT),
        "get": lambda: table.get_many(keys)[-1],
        "scan": lambda: table.scan().count_rows() == row_count,
        "ordered_scan": lambda: table.scan(ordered=True).count_rows() == row_count,
        "count": lambda: table.scan([]).count_rows() == row_count,
        "delete": lambda: table.delete(key_rows, TIMEOUT),
    }
    seconds_by_name = defaultdict(list)
    for name, operation in list(operations.items()) * repeat_count:
        start_time = time.perf_counter()
        if not operation():
            sys.exit(f"{name} gave a wrong result")
        seconds_by_name[name].append(time.perf_counter() - start_time)
    return {name: statistics.median(seconds) for name, seconds in seconds_by_name.items()}


def compare_clients(row_count, column_count, run_count, language):
    time_other_client = time_java_client if language == "Java" else time_python_client
    schema = pa.schema((f"c{index}", pa.int64()) for index in range(column_count))
    repeat_count = SINGLE_ROW_REPEAT_COUNT if row_count == 1 else 1
    runs = {time_cpp_client: [], time_other_client: []}
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(directory).start(LocalClusterOptions(tserver_count=3)) as cluster,
        cluster.connect() as client,
    ):
        # Each client goes first in turn, since the servers still delete the previous run's table.
        orders = itertools.cycle([list(runs), list(reversed(runs))])
        for time_client in itertools.chain(*itertools.islice(orders, run_count)):
            table = client.create_table("timing", schema, ["c0"], hash_buckets=6)
            runs[time_client].append(time_client(cluster, table, row_count, repeat_count))
            client.drop_table("timing")
    print(f"{row_count:,} rows, {column_count} columns; milliseconds in each run")
    for name in runs[time_other_client][0]:
        cpp = [1000 * run[name.removesuffix("_rows")] for run in runs[time_cpp_client]]
        other = [1000 * run[name] for run in runs[time_other_client]]
        cpp_text, other_text = (" ".join(f"{each:9.2f}" for each in run) for run in (cpp, other))
        ratio = statistics.median(cpp) / statistics.median(other)
        print(f"{name:12} C++{cpp_text}  {language}{other_text}  its speed {ratio:.0%}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rows", type=int, nargs="+", default=[1, 10_000_000])
    parser.add_argument("--columns", type=int, nargs="+", default=[2, 30])
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument(
        "--java", dest="language", action="store_const", const="Java", default="Python"
    )
    arguments = parser.parse_args()
    for row_count, column_count in itertools.product(arguments.rows, arguments.columns):
        compare_clients(row_count, column_count, arguments.run_count, arguments.language)
