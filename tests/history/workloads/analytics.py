"""Reads snapshots through SQL, DuckDB, Polars, and a backup with its restore.

Each result is recorded as a scan with a "reader", and an ordinary scan then repeats it.
"""

import itertools
import json
import re
import subprocess
import sys
import tempfile
from contextlib import contextmanager, suppress
from pathlib import Path

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

import nyala
from history.checkers.aggregates import KEY_GROUP_COUNT
from history.recording import read_clock
from history.row_model import COLUMN_NAMES
from history.workloads.context import (
    Context,
    RecordedTable,
    build_key_filter,
    repeat_while_unavailable,
)
from history.workloads.ddl import LOST_OUTCOME_MESSAGE
from history.workloads.rows import TABLE_NAMES, choose_generation, choose_shared_keys, get_key_range
from nyala.sql import run_query

SELECTED_COLUMNS = ["key", *COLUMN_NAMES]
# The libraries and the command line pass on only the text of an error.
EXPECTED_FAILURE_PATTERN = re.compile("timed out|answered in time|live tablet servers")
# Each selects the rows of {keys}, which include {first_key}.
KEY_STATEMENTS = [
    "FROM {table} WHERE key IN ({keys})",
    "FROM {table} WHERE key = {first_key} UNION FROM {table} WHERE key IN ({keys})",
    "SELECT b.* FROM {table} a RIGHT JOIN {table} b ON a.key = b.key AND a.key = {first_key} "
    "WHERE b.key IN ({keys})",
    "FROM {table} WHERE key IN ({keys}) "
    "AND key >= (SELECT -count(*) FROM {table} WHERE key = {first_key})",
    # The repeated rows exceed the limit of the first execution, so this one is executed twice.
    "SELECT *, unnest(range(IF(key = {first_key}, 310000, 1))) AS copy_index FROM {table} "
    "WHERE key IN ({keys})",
]


@contextmanager
def _ignore_expected_failures():
    try:
        yield
    except nyala.Unavailable:
        pass
    except (nyala.Error, duckdb.Error, pl.exceptions.PolarsError) as error:
        if not EXPECTED_FAILURE_PATTERN.search(str(error)):
            raise


class AnalyticsWorkload:
    def __init__(self, context: Context):
        self._context = context
        self._tables = [RecordedTable(context, name) for name in TABLE_NAMES]

    def run_queries(self, random) -> None:
        context = self._context
        readers = [self._read_sql, self._read_duckdb, self._read_polars, self._read_aggregates]
        for read_rows in itertools.cycle(readers):
            if not context.wait_for_next_call(random, 30):
                return
            key_range = get_key_range(choose_generation(context, random))
            with _ignore_expected_failures():
                read_rows(random.choice(self._tables), key_range)

    def run_key_queries(self, random) -> None:
        """Statements without a timestamp, whose snapshots only the matching tablets fix."""
        context, table = self._context, self._tables[0]
        while context.wait_for_next_call(random, 15):
            start, keys = read_clock(), choose_shared_keys(context, random)
            statement = random.choice(KEY_STATEMENTS).format(
                table=table.table.name, keys=", ".join(map(str, keys)), first_key=keys[0]
            )
            with _ignore_expected_failures():
                rows = context.client.sql(statement).read_all()
                if "copy_index" in rows.column_names:
                    rows = rows.filter(pc.field("copy_index") == 0)
                states = {r["key"]: [r[name] for name in COLUMN_NAMES] for r in rows.to_pylist()}
                if len(states) != len(rows):
                    context.recorder.record_error(f"{statement} read two snapshots: {rows}")
                fields = {"keys": keys, "states": list(map(states.get, keys)), "outcome": "ok"}
                context.recorder.record_event(
                    "get", start, table=table.name, reader="sql", **fields
                )

    def run_row_counts(self, random) -> None:
        """Counts whole tables, for which the servers read no pages, at new and recent snapshots."""
        context = self._context
        tables = [*(each.table for each in self._tables), context.open_table("bulk")]
        while context.wait_for_next_call(random, 15):
            start, table = read_clock(), random.choice(tables)
            # A long fault may outlast the history of "bulk".
            with _ignore_expected_failures(), suppress(nyala.SnapshotExpired):
                scan = table.scan(["key"], ordered=random.random() < 0.5, timeout=3)
                keys = scan.to_arrow()["key"]
                context.stop_event.wait(random.choice([0, 0, 1]))
                result = context.client.sql(f"SELECT count(*) FROM {table.name}", scan.timestamp)
                context.recorder.record_event(
                    "row_count",
                    start,
                    table=table.name,
                    timestamp=scan.timestamp,
                    sql_count=result.read_all()[0][0].as_py(),
                    scanned_count=len(keys),
                    distinct_count=len(keys.unique()),
                )

    def run_backups(self, random) -> None:
        context, table = self._context, self._tables[0]
        for index in itertools.count():
            if not context.wait_for_next_call(random, 400):
                return
            key_range = get_key_range(choose_generation(context, random))
            with tempfile.TemporaryDirectory() as directory:
                path, start = Path(directory) / "backup.parquet", read_clock()
                if output := self._run_table_command("export", table.table.name, path):
                    timestamp = json.loads(output)["timestamp"]
                    rows = pyarrow.parquet.read_table(path).filter(build_key_filter(key_range))
                    self._record_scan("export", table, start, key_range, timestamp, rows, True)
                    self._restore_backup(f"restored_{index}", path, key_range, timestamp)

    def _restore_backup(self, name: str, path: Path, key_range, timestamp: int) -> None:
        context, start = self._context, read_clock()
        if not self._run_table_command("import", context.table_prefix + name, path, "--create"):
            return
        table = context.open_table(name)
        rows = repeat_while_unavailable(lambda: table.scan(ordered=True).to_arrow())
        if rows != pyarrow.parquet.read_table(path).sort_by("key"):
            context.recorder.record_error(f"the rows of {table.name} differ from its backup")
        rows = rows.filter(build_key_filter(key_range))
        self._record_scan("import", self._tables[0], start, key_range, timestamp, rows)
        with suppress(nyala.Unavailable):
            context.client.drop_table(table.name)

    def _run_table_command(self, *arguments) -> str | None:
        """Returns the output, or None after a failure that a fault can cause."""
        command = [sys.executable, "-m", "nyala", "table", *arguments, "--json"]
        command += ["--masters", self._context.masters]
        result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if LOST_OUTCOME_MESSAGE in result.stderr:
            self._context.recorder.record_event("lost_outcome", read_clock(), workload="backups")
        elif result.returncode != 0 and not EXPECTED_FAILURE_PATTERN.search(result.stderr):
            self._context.recorder.record_error(f"{command}: {result.stdout} {result.stderr}")
        return result.stdout if result.returncode == 0 else None

    def _read_sql(self, table: RecordedTable, key_range) -> None:
        """One statement reads all tables, at a timestamp that only `table` has fenced."""
        start, timestamp = read_clock(), table.table.get_snapshot_timestamp()
        statement = " UNION ALL ".join(
            f"SELECT '{each.name}' AS source, * FROM {each.table.name} "
            f"WHERE key >= {key_range[0]} AND key < {key_range[1]}"
            for each in self._tables
        )
        with run_query(self._context.client, statement, timestamp) as (schema, batches):
            rows = pa.Table.from_batches(batches, schema)
        for each in self._tables:
            table_rows = rows.filter(pc.field("source") == each.name)
            self._record_scan("sql", each, start, key_range, timestamp, table_rows, each is table)

    def _read_aggregates(self, table: RecordedTable, key_range) -> None:
        """Repeats the statement, so that faults begin in the middle of some."""
        start, timestamp = read_clock(), table.table.get_snapshot_timestamp()
        if table.scan_rows(key_range, timestamp, 3)["outcome"] != "ok":
            return
        statement = (
            f"SELECT key % {KEY_GROUP_COUNT}, count(*), sum(counter)::BIGINT, max(number) FROM "
            f"{table.table.name} WHERE key >= {key_range[0]} AND key < {key_range[1]} "
            "GROUP BY 1 ORDER BY 1"
        )
        snapshot = {"table": table.name, "key_range": key_range, "timestamp": timestamp}
        for _ in range(5):
            result = self._context.client.sql(statement, timestamp).read_all()
            rows = [list(row.values()) for row in result.to_pylist()]
            self._context.recorder.record_event("aggregate", start, rows=rows, **snapshot)

    def _read_duckdb(self, table: RecordedTable, key_range) -> None:
        start, dataset = read_clock(), table.table.to_dataset()
        with duckdb.connect(config={"threads": 2}) as connection:
            condition = f"key >= {key_range[0]} AND key < {key_range[1]}"
            rows = connection.from_arrow(dataset).filter(condition).to_arrow_table()
        self._record_scan("duckdb", table, start, key_range, dataset.timestamp, rows, True)

    def _read_polars(self, table: RecordedTable, key_range) -> None:
        """Reads one frame twice, because its row order must not change."""
        start, timestamp = read_clock(), table.table.get_snapshot_timestamp()
        frame = table.table.to_polars(timestamp)
        frame = frame.filter(pl.col("key").is_between(*key_range, closed="left"))
        for _ in range(2):
            rows = frame.collect().to_arrow()
            self._record_scan("polars", table, start, key_range, timestamp, rows, True)
            self._context.stop_event.wait(0.2)

    def _record_scan(
        self, reader, table, start, key_range, timestamp, rows: pa.Table, is_current=False
    ) -> None:
        """`is_current` means that the snapshot must include all writes acknowledged by `start`."""
        self._context.recorder.record_event(
            "scan",
            start,
            table=table.name,
            reader=reader,
            outcome="ok",
            key_range=key_range,
            requested_timestamp=None if is_current else timestamp,
            timestamp=timestamp,
            ordered=False,
            rows=[[row[name] for name in SELECTED_COLUMNS] for row in rows.to_pylist()],
        )
        table.scan_rows(key_range, timestamp, 3)
