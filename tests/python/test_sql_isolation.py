"""A SQL statement changes nothing, opens no file, and cannot end the statement of another user."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pyarrow as pa
import pytest
from pyarrow import flight

import nyala
from nyala.flight.messages import create_message, pack_message

TARGET = "(current_setting('temp_directory') || '/client_file.csv')"
PIVOT = "PIVOT (SELECT 1 AS bucket) ON bucket"
LONG_QUERY = "SELECT * FROM range(3000000)"
ENDLESS_QUERY = "SELECT * FROM range(1000000000000000)"


@pytest.mark.parametrize("prefix", ["", "EXPLAIN ANALYZE ", "EXPLAIN (ANALYZE, FORMAT json) "])
@pytest.mark.parametrize(
    "statement",
    [
        "CREATE MACRO count_star() AS (SELECT 0::BIGINT)",
        "CREATE TABLE leftover AS SELECT 1",
        f"CREATE TABLE leftover AS {PIVOT}",
        f"COPY (SELECT 1) TO {TARGET}",
        f"COPY ({PIVOT}) TO {TARGET}",
        f"WITH copied AS (COPY (SELECT 1) TO {TARGET}) FROM copied",
        f"WITH copied AS (COPY (SELECT 1) TO {TARGET}) {PIVOT}",
        f"WITH copied AS (\u00a0/* ( */ COPY (SELECT 1) TO {TARGET}) {PIVOT}",
        f"WITH copied AS (COPY ({PIVOT}) TO {TARGET}) FROM copied",
        "FROM glob(current_setting('temp_directory') || '/*')",
        "FROM read_blob(current_setting('temp_directory') || '/*')",
        "FROM query('FROM checkpoint()')",
        "FROM query('FROM ' || 'checkpoint()')",
        "FROM json_execute_serialized_sql(json_serialize_sql('SELECT 1'))",
        """PIVOT (FROM "GLOB" /**/ (current_setting('temp_directory') || '/*')) ON file""",
    ],
)
def test_statement_with_effects_is_refused(client, prefix, statement):
    with pytest.raises(nyala.InvalidArgument, match="read-only"):
        client.sql(prefix + statement).read_all()


@pytest.mark.parametrize("prefix", ["", "explain /* ( */ analyze ", "EXPLAIN (FORMAT json) "])
@pytest.mark.parametrize(
    "statement",
    [
        "(SELECT 1 AS copy) UNION (SELECT 2);",
        f"{PIVOT}; -- comment",
        'PIVOT (SELECT \'é (copy\' AS "update") ON "update"',
        "WITH RECURSIVE t AS (SELECT 1 AS n UNION SELECT n + 1 FROM t WHERE n < 3) FROM t",
        "FROM query('SELECT 1'), range(2), unnest([1])",
        "SUMMARIZE SELECT 1",
    ],
)
def test_query_is_accepted(client, prefix, statement):
    assert client.sql(prefix + statement).read_all().num_rows > 0


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("to_hours(4000001)", pa.MonthDayNano([0, 166666, 17 * 3600 * 10**9])),
        ("to_hours(-2562048)", pa.MonthDayNano([0, -106752, 0])),
        ("to_hours(25) + to_months(1)", pa.MonthDayNano([1, 0, 25 * 3600 * 10**9])),
        ("[[to_hours(2400000 * 2)], NULL]", [[pa.MonthDayNano([0, 200000, 0])], None]),
        ("[{'a': '101'::BIT, 'b': 1}, NULL]", [{"a": "101", "b": 1}, None]),
        ("MAP {1: (10::BIGNUM, 2)}", [(1, {"element1": "10", "element2": 2})]),
        ("'01:00:00+02'::TIMETZ", "01:00:00+02"),
        ("42::VARIANT", "42"),
        ("42::UHUGEINT", 42),
    ],
)
def test_result_keeps_values_that_arrow_export_would_change(client, expression, expected):
    result = client.sql(f"SELECT {expression} AS value, 1 AS value").read_all()
    assert result.column_names == ["value", "value"]
    assert result[0].to_pylist() == [expected]


def test_result_that_arrow_cannot_hold_is_refused(client):
    with pytest.raises(nyala.Error, match="DECIMAL"):
        client.sql(f"SELECT {2**127}::UHUGEINT").read_all()


@pytest.fixture
def server(shared_cluster):
    """The process of `nyala serve`, and a Flight client of it."""
    command = [sys.executable, "-m", "nyala", "serve", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(
        [*command, "--masters", shared_cluster.masters], stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            with flight.connect(process.stdout.readline().strip()) as flight_client:
                yield process, flight_client
        finally:
            process.kill()


def open_stream(flight_client, statement):
    ticket = pack_message(create_message("CommandStatementQuery", query=statement))
    return flight_client.do_get(flight.Ticket(ticket))


def list_worker_ids(process):
    worker_ids = set()
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(path.read_text().rpartition(")")[2].split()[1]) == process.pid:
                worker_ids.add(int(path.parent.name))
    return worker_ids


def wait_until_exit(process_id):
    deadline = time.monotonic() + 60
    with contextlib.suppress(OSError):
        while Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0] != "Z":
            assert time.monotonic() < deadline
            time.sleep(0.05)


def test_deep_variant_does_not_end_other_statements(server):
    _, flight_client = server
    other_stream = open_stream(flight_client, LONG_QUERY)
    statement = "SELECT (repeat('[', 200000) || repeat(']', 200000))::JSON::VARIANT"
    with contextlib.suppress(flight.FlightServerError):
        open_stream(flight_client, statement).read_all()
    assert other_stream.read_all().num_rows == 3_000_000
    assert open_stream(flight_client, "SELECT 1").read_all().num_rows == 1


def test_crash_of_worker_ends_only_its_statement(server):
    process, flight_client = server
    crashing_stream = open_stream(flight_client, ENDLESS_QUERY)
    (worker_id,) = list_worker_ids(process)
    other_stream = open_stream(flight_client, LONG_QUERY)
    os.kill(worker_id, signal.SIGKILL)
    with pytest.raises(flight.FlightServerError, match="signal 9"):
        crashing_stream.read_all()
    assert other_stream.read_all().num_rows == 3_000_000


def test_worker_ends_with_its_stream_and_with_the_server(server):
    process, flight_client = server
    stream = open_stream(flight_client, ENDLESS_QUERY)
    (worker_id,) = list_worker_ids(process)
    stream.cancel()
    wait_until_exit(worker_id)
    stream = open_stream(flight_client, ENDLESS_QUERY)
    (worker_id,) = list_worker_ids(process) - {worker_id}
    process.kill()
    wait_until_exit(worker_id)
