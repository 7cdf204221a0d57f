"""A SQL statement changes nothing, opens no file, and cannot end the statement of another user."""

import contextlib
import importlib
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from pyarrow import flight

import nyala
from nyala.flight import worker_pool
from nyala.flight.messages import create_message, pack_message
from nyala.sql import arrow_export, serial_attempt
from nyala.sql.preparation import describe_statement

TARGET = "(current_setting('temp_directory') || '/client_file.csv')"
EXPORT = f"'EXPORT DATABASE ''' || {TARGET} || ''''"
PIVOT = "PIVOT (SELECT 1 AS bucket) ON bucket"
DEEP_JSON = "(repeat('[', 200000) || repeat(']', 200000))"
DEEP_VARIANT_QUERY = f"SELECT {DEEP_JSON}::JSON::VARIANT"
INTERNAL_ERROR_QUERY = """
SELECT count_if(a.value NOT IN (
           SELECT value FROM {0} WHERE id IN (SELECT value::DOUBLE FROM {0} WHERE id IN (-1, 1)))),
       count(DISTINCT c.value = 3)
FROM (FROM {0} ORDER BY value, id LIMIT 6) a
ANTI JOIN {0}_empty b ON a.id >= b.id AND a.value IN (SELECT value FROM {0} WHERE id >= 2)
RIGHT JOIN {0} c ON a.id >= c.id
"""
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
        f"SELECT json_serialize_plan({EXPORT})",
        f"SELECT ({EXPORT}).JSON_SERIALIZE_PLAN()",
        f"FROM range(len(system.main.json_serialize_plan({EXPORT})))",
        f'PIVOT (SELECT "json_serialize_plan"({EXPORT}) AS plan) ON plan',
        """PIVOT (FROM "GLOB" /**/ (current_setting('temp_directory') || '/*')) ON file""",
        """PIVOT (FROM `glob`(current_setting('temp_directory') || '/*')) ON file""",
        f"PIVOT (SELECT main.`json_serialize_plan` /**/ ({EXPORT}) AS plan) ON plan",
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
        "PIVOT (SELECT -(1) * (2) AS `a b`, [(1)] || ([2]) AS list, 1 <= (2) AS flag) ON flag",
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


@pytest.mark.parametrize(
    "template",
    [
        "{}; -- comment",
        "{} -- comment",
        "{};; /* ; */ ;",
        "/* é */ ; {}",
        "\u00a0;{}\u00a0;\u00a0\n",
    ],
)
@pytest.mark.parametrize("query", ["SELECT to_days(2), ';' AS \";\"", PIVOT])
def test_semicolons_and_comments_do_not_change_result(client, template, query):
    expected = client.sql(query).read_all()
    assert client.sql(template.format(query)).read_all() == expected
    assert describe_statement(client, template.format(query))[0] == expected.schema


def test_deeply_nested_value_does_not_crash_caller(shared_cluster):
    statements = [DEEP_VARIANT_QUERY, f"SELECT JSON_CONTAINS ({DEEP_JSON}, {DEEP_JSON})"]
    program = f"""
import contextlib, resource, sys, nyala
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with nyala.connect(sys.argv[1]) as client:
    for statement in {statements!r}:
        with contextlib.suppress(nyala.Error):
            client.sql(statement).read_all()
    print(client.sql("SELECT '[7]'::JSON::VARIANT").read_all()[0][0])
"""
    command = [sys.executable, "-c", program, shared_cluster.masters]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert (process.returncode, process.stdout, process.stderr) == (0, "[7]\n", "")


def test_statement_in_worker_reads_the_given_snapshot(run_nyala, client, table_name):
    table = client.create_table(table_name, pa.schema([("id", pa.int64())]), ["id"])
    timestamp = table.insert([{"id": 1}]).timestamp
    table.insert([{"id": 2}])
    statement = f"SELECT json_array(sum(id)) FROM {table_name}"
    assert client.sql(statement, timestamp).read_all()[0].to_pylist() == ["[1]"]
    assert "[3]" in run_nyala("sql", statement).stdout
    with pytest.raises(nyala.InvalidArgument, match="missing"):
        client.sql(f"SELECT json_array(missing) FROM {table_name}")


@pytest.mark.parametrize(
    "expression",
    [
        "text",
        "text::BLOB",
        "if(number = 1, NULL, [{'name': text}, NULL])",
        "if(number = 1, NULL, MAP {text: array_value(text, NULL)})",
        "[union_value(name := text)::UNION(number INT, name VARCHAR)]",
        "{'kind': 'a'::ENUM('a', 'b'), 'name': text}",
    ],
)
def test_batch_above_the_size_of_offsets_is_split(client, monkeypatch, expression):
    statement = (
        f"SELECT {expression} FROM (SELECT range AS number, range::TEXT AS text FROM range(5))"
    )
    expected = duckdb.sql(statement).to_arrow_table()
    assert client.sql(statement).read_all() == expected
    monkeypatch.setattr(arrow_export, "MAX_BATCH_BYTES", 0)
    monkeypatch.setattr(arrow_export, "SPLIT_BATCH_BYTES", 0)
    result = client.sql(statement).read_all()
    assert result == expected
    assert result[0].num_chunks == 5


@pytest.mark.parametrize("max_serial_row_count", [0, 1000])
def test_internal_error_does_not_fail_later_statements(
    shared_cluster, table_name, monkeypatch, max_serial_row_count
):
    """DuckDB 2.0.1 invalidates its database on this join."""
    monkeypatch.setattr(serial_attempt, "MAX_ROW_COUNT", max_serial_row_count)
    rows = pa.table({"id": range(25), "value": range(25)})
    with shared_cluster.connect() as client:
        client.create_table(table_name, rows.schema, ["id"]).insert(rows)
        client.create_table(f"{table_name}_empty", rows.schema, ["id"])
        with contextlib.suppress(nyala.Error):
            client.sql(INTERNAL_ERROR_QUERY.format(table_name)).read_all()
        assert client.sql(f"SELECT median(id) FROM {table_name}").read_all()[0].to_pylist() == [12]


def test_result_that_arrow_cannot_hold_is_refused(client):
    with pytest.raises(nyala.Error, match="DECIMAL"):
        client.sql(f"SELECT {2**127}::UHUGEINT").read_all()


@pytest.fixture
def server(shared_cluster, tmp_path):
    """The process of `nyala serve`, and a Flight client of it."""
    command = [sys.executable, "-m", "nyala", "serve", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(
        [*command, "--masters", shared_cluster.masters],
        stdout=subprocess.PIPE,
        text=True,
        env=os.environ | {"TMPDIR": str(tmp_path)},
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
    with contextlib.suppress(flight.FlightServerError):
        open_stream(flight_client, DEEP_VARIANT_QUERY).read_all()
    assert other_stream.read_all().num_rows == 3_000_000
    assert open_stream(flight_client, "SELECT 1").read_all().num_rows == 1


def test_statements_succeed_after_temporary_directories_are_removed(server, tmp_path):
    _, flight_client = server
    (directory,) = tmp_path.glob("nyala-serve-*")
    shutil.rmtree(directory)
    first_stream = open_stream(flight_client, LONG_QUERY)  # Of the worker that was idle.
    shutil.rmtree(directory)
    assert open_stream(flight_client, "SELECT 1").read_all().num_rows == 1
    assert first_stream.read_all().num_rows == 3_000_000


def test_crash_of_worker_ends_only_its_statement(server):
    process, flight_client = server
    crashing_stream = open_stream(flight_client, ENDLESS_QUERY)
    (worker_id,) = list_worker_ids(process)
    other_stream = open_stream(flight_client, LONG_QUERY)
    os.kill(worker_id, signal.SIGKILL)
    with pytest.raises(flight.FlightServerError, match="signal 9"):
        crashing_stream.read_all()
    assert other_stream.read_all().num_rows == 3_000_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each open result holds a process")
def test_known_issue_open_result_takes_little_memory(server):
    process, flight_client = server

    def measure_memory_kib():
        process_ids = {process.pid, *list_worker_ids(process)}
        texts = (Path(f"/proc/{each}/status").read_text() for each in process_ids)
        return sum(int(text.partition("RssAnon:")[2].split()[0]) for text in texts)

    streams = [open_stream(flight_client, LONG_QUERY)]
    initial_kib = measure_memory_kib()
    streams += [open_stream(flight_client, LONG_QUERY) for _ in range(2)]
    assert measure_memory_kib() - initial_kib < 2 * 40 * 1024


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


def test_worker_ends_if_call_is_cancelled_before_first_batch(server):
    process, flight_client = server
    (worker_id,) = list_worker_ids(process)
    query = "SELECT count(sleep_ms(600000 + range::INT)) FROM range(1)"
    ticket = flight.Ticket(pack_message(create_message("CommandStatementQuery", query=query)))
    with pytest.raises(flight.FlightTimedOutError):
        flight_client.do_get(ticket, flight.FlightCallOptions(timeout=2)).read_all()
    wait_until_exit(worker_id)
    assert open_stream(flight_client, "SELECT 1").read_all().num_rows == 1


@pytest.fixture
def small_pool(shared_cluster, monkeypatch):
    """A pool of at most 2 busy workers."""
    monkeypatch.setattr(worker_pool, "MAX_BUSY_WORKER_COUNT", 2)
    monkeypatch.setattr(worker_pool, "BUSY_WORKER_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(worker_pool, "UNREAD_RESULT_TIMEOUT_SECONDS", 3600)
    pool = worker_pool.WorkerPool(shared_cluster.masters, "")
    yield pool
    while worker := pool._take_idle_worker(None):
        worker.stop()


def test_request_past_worker_limit_is_refused(small_pool):
    for _ in range(3):
        with pytest.raises(nyala.InvalidArgument):
            small_pool.open_result("SELECT missing")
    first_batches, second_batches = (small_pool.open_result(LONG_QUERY)[1] for _ in range(2))
    with pytest.raises(nyala.Unavailable, match="limit of 2 statements"):
        small_pool.open_result(LONG_QUERY)
    first_batches.close()
    assert small_pool.call_function(describe_statement, "SELECT 1 AS id")[0].names == ["id"]
    assert sum(map(len, second_batches)) == 3_000_000


def test_longest_unread_result_is_evicted_at_worker_limit(small_pool, monkeypatch):
    first_batches, second_batches = (small_pool.open_result(LONG_QUERY)[1] for _ in range(2))
    row_count = len(next(first_batches))
    with monkeypatch.context() as patch:
        patch.setattr(worker_pool, "UNREAD_RESULT_TIMEOUT_SECONDS", 0)
        _, third_batches = small_pool.open_result(LONG_QUERY)
    with pytest.raises(nyala.Error, match="was not read"):
        next(second_batches)
    with pytest.raises(nyala.Unavailable, match="limit of 2 statements"):
        small_pool.open_result(LONG_QUERY)
    assert row_count + sum(map(len, first_batches)) == sum(map(len, third_batches)) == 3_000_000


def test_worker_finds_the_modules_of_its_parent(shared_cluster, tmp_path, monkeypatch):
    (tmp_path / "added_module.py").write_text("def get_name(client):\n    return __name__\n")
    monkeypatch.syspath_prepend(tmp_path)
    get_name = importlib.import_module("added_module").get_name
    pool = worker_pool.WorkerPool(shared_cluster.masters, "")
    assert pool.call_function(get_name) == "added_module"


def test_worker_loads_the_package_of_its_parent_after_chdir(shared_cluster, tmp_path, monkeypatch):
    package_parent = str(Path(nyala.__file__).parents[1])
    (tmp_path / "other" / "nyala").mkdir(parents=True)
    (tmp_path / "other" / "nyala" / "__init__.py").write_text("raise ImportError('another copy')")
    other_paths = [each for each in sys.path if each != package_parent]
    monkeypatch.setattr(sys, "path", ["relative/entry", str(tmp_path / "other"), *other_paths])
    monkeypatch.chdir(tmp_path)
    pool = worker_pool.WorkerPool(shared_cluster.masters, "")
    assert pool.call_function(bool) is True
