"""Analysts who run SQL over the newest rows of an events table, each in a process of its own."""

import itertools
import math
import multiprocessing
import time
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

import nyala
from nyala.bench.workload import Workload

# Each has one right result. {rows} is the table, restricted to its latest time range.
STATEMENTS = [
    "SELECT count(*) FROM {rows}",
    "SELECT depot, status, count(*), avg(value) FROM {rows} GROUP BY ALL",
    "SELECT time_bucket(INTERVAL 10 SECOND, event_time), count(*), max(value) FROM "
    "{rows} GROUP BY ALL",
    "SELECT * FROM {rows} ORDER BY value DESC, sensor_id, event_time LIMIT 10",
    "SELECT sensor_id, event_time FROM {rows} WHERE value > 999.9 OR (depot LIKE "
    "'%017%' AND value < 1)",
    "SELECT DISTINCT ON (sensor_id) sensor_id, event_time, value FROM {rows} WHERE "
    "sensor_id < 5000000 ORDER BY sensor_id, event_time DESC",
    "SELECT status, arg_max(sensor_id, sensor_id), sum(value) FROM {rows} JOIN "
    "(VALUES ('depot-0007'), ('depot-0042')) chosen(depot) USING (depot) GROUP BY ALL",
]
RELATIVE_TOLERANCE = 1e-9  # A floating-point sum depends on the order of its terms.


def are_results_equal(actual: pa.Table, expected: pa.Table) -> bool:
    """The rows may be in any order. No float is NaN or null, and sums follow their group keys."""
    if (actual.schema.types, actual.num_rows) != (expected.schema.types, expected.num_rows):
        return False
    order = [(name, "ascending") for name in expected.schema.names]
    for left, right in zip(
        actual.sort_by(order).columns, expected.sort_by(order).columns, strict=True
    ):
        if pa.types.is_floating(right.type):
            tolerances = pc.multiply(pc.abs(right), RELATIVE_TOLERANCE)
            if not pc.all(
                pc.less_equal(pc.abs(pc.subtract(left, right)), tolerances),
                skip_nulls=False,
                min_count=0,
            ).as_py():
                return False
        elif left != right:
            return False
    return True


@dataclass
class _Call:
    statement: str
    start_time: float  # The intended one.
    seconds: float = math.inf
    timestamp: int = 0
    result: pa.Table | None = None
    error: str = ""


class SqlAnalysts:
    """The constructor returns once all analysts are connected."""

    def __init__(self, workload: Workload, masters: str, count: int) -> None:
        context = multiprocessing.get_context("spawn")
        self._pipes: list[Connection] = []
        self._processes = []
        for index in range(count):
            pipe, child_pipe = context.Pipe()
            self._pipes.append(pipe)
            self._processes.append(
                context.Process(
                    target=_run_analyst, args=(workload, masters, index, child_pipe), daemon=True
                )
            )
            self._processes[-1].start()
            child_pipe.close()
        self._receive_all()

    def start(self, origin: float) -> None:
        """`origin` is the time.monotonic() at which the run's time is 0."""
        for pipe in self._pipes:
            pipe.send(origin)

    def stop(self) -> None:
        for pipe in self._pipes:
            pipe.send(time.monotonic())

    def verify_results(self) -> list[dict[str, Any]]:
        """Returns reports like those of the generator processes."""
        for pipe in self._pipes:
            pipe.send(None)
        return self._receive_all()

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.join()

    def _receive_all(self) -> list[Any]:
        try:
            return [pipe.recv() for pipe in self._pipes]
        except EOFError:
            raise nyala.Error("the process of an SQL analyst has failed") from None


def _run_analyst(workload: Workload, masters: str, index: int, pipe: Connection) -> None:
    spec = workload.sql_analysts
    with nyala.connect(masters) as client:
        table = client.open_table(spec.table)
        lower_bound = table.description.ranges[-1][0]
        rows = f"(FROM \"{spec.table}\" WHERE event_time >= '{lower_bound or '-infinity'}')"
        statements = [each.format(rows=rows) for each in STATEMENTS]
        client.sql(statements[0]).read_all()  # Opens DuckDB, and caches the tablets' locations.
        pipe.send(None)
        origin = pipe.recv()
        first_time = max(0.0, time.monotonic() - origin) + spec.interval * index / spec.count
        calls = []
        stop_time = math.inf
        for number in itertools.count():
            call = _Call(
                statements[(index + number) % len(statements)], first_time + number * spec.interval
            )
            due_time = origin + call.start_time
            if stop_time == math.inf and pipe.poll(max(0.0, due_time - time.monotonic())):
                stop_time = pipe.recv()
            if due_time > stop_time:
                break
            _run_call(client, table, call, due_time, workload.request_timeout)
            calls.append(call)
        pipe.recv()
        pipe.send(
            _build_report(
                workload, calls, [each for each in calls if not _verify_call(table, each)]
            )
        )


def _run_call(
    client: nyala.Client, table: nyala.Table, call: _Call, due_time: float, timeout: float
) -> None:
    try:
        if time.monotonic() > due_time + timeout:
            raise nyala.Unavailable("the statement was due longer ago than request_timeout")
        call.timestamp = table.get_snapshot_timestamp(timeout)
        call.result = client.sql(call.statement, call.timestamp).read_all()
        call.seconds = time.monotonic() - due_time
    except nyala.Error as error:
        call.error = str(error)


def _verify_call(table: nyala.Table, call: _Call) -> bool:
    """DuckDB evaluates the statement over the rows of the call's snapshot."""
    if call.result is None:
        return True
    with duckdb.cursor() as connection:
        connection.register(table.name, table.to_dataset(call.timestamp))
        return are_results_equal(call.result, connection.sql(call.statement).to_arrow_table())


def _build_report(
    workload: Workload, calls: list[_Call], wrong_calls: list[_Call]
) -> dict[str, Any]:
    errors = [each.error for each in calls if each.error]
    examples = [f"at timestamp {each.timestamp}: {each.statement}" for each in wrong_calls]
    timeline = [
        {
            "operation": "query",
            "interval_index": int(each.start_time / workload.timeline_interval),
            "histogram": [] if each.error else [(round(each.seconds * 1e6), 1)],
            "failure_count": int(bool(each.error)),
            "completed_row_count": 0,
        }
        for each in calls
    ]
    return {
        "operations": {
            "query": {
                "request_count": len(calls),
                "failure_count": len(errors),
                "first_errors": errors[:1],
            }
        },
        "violations": {"wrong_query_result": {"count": len(examples), "examples": examples[:1]}}
        if examples
        else {},
        "timeline": timeline,
    }
