"""`nyala table` and `nyala sql`, as a user runs them."""

import json
import os
import pty
import random
import signal
import subprocess
import sys
import time
from datetime import date, datetime

import pyarrow as pa
import pytest

from support.tables import (
    ALL_TYPES_SCHEMA,
    SIMPLE_SCHEMA,
    assert_same_rows,
    create_all_types_table,
    list_rows,
)


@pytest.fixture
def table(client, table_name):
    table = client.create_table(table_name, SIMPLE_SCHEMA, ["id"], hash_buckets=2)
    table.insert([{"id": 1, "name": "[red]\x1b[2J", "count": 5}, {"id": 2, "count": 7}])
    return table


def test_create_alter_and_drop(run_nyala, client, table_name):
    run_nyala(
        *("table", "create", table_name, "--column", "day:date", "--column", "id:int32"),
        *("--column", "price:decimal(8, 2):not-null", "--default", "price=1.5"),
        *("--primary-key", "day,id", "--hash-columns", "id", "--hash-buckets", "2"),
        *("--range-columns", "day", "--range-bounds", "unbounded", "2024-02-01"),
        *("--range-split", "2024-01-01"),
    )
    change = ["table", "alter", table_name, "--drop-range", "unbounded", "2024-01-01"]
    change += ["--add-column", "note:string", "--rename-column", "price=cost"]
    assert "--yes" in run_nyala(*change, exit_code=1).stderr
    run_nyala(*change, input="y\n")
    description = json.loads(run_nyala("table", "describe", table_name, "--json").stdout)
    assert description["ranges"] == [[["2024-01-01"], ["2024-02-01"]]]
    assert description["columns"][2:] == [
        {"name": "cost", "type": "decimal128(8,2)", "nullable": False, "default": "1.50"},
        {"name": "note", "type": "string", "nullable": True, "default": None},
    ]
    assert description in json.loads(run_nyala("table", "list", "--json").stdout)
    run_nyala("table", "drop", table_name, input="n\n", exit_code=1)
    assert table_name in run_nyala("table", "list").stdout
    run_nyala("table", "drop", table_name, "--yes")
    assert table_name not in client.list_tables()


def test_get_and_scan(run_nyala, table):
    result = run_nyala("table", "get", table.name, "id=2", "--json")
    assert json.loads(result.stdout) == {"id": 2, "name": None, "count": 7}
    result = run_nyala(
        "table", "scan", table.name, "--where", "count > 5", "--columns", "id", "--json"
    )
    assert json.loads(result.stdout) == [{"id": 2}]
    follower_result = run_nyala("table", "scan", table.name, "--replicas", "follower")
    assert follower_result.stdout == run_nyala("table", "scan", table.name).stdout
    assert r"[red]\x1b[2J" in run_nyala("table", "scan", table.name).stdout
    assert r"[red]\x1b[2J" in run_nyala("table", "get", table.name, "id=1").stdout


@pytest.mark.parametrize("condition", ["rate > 0.075", "id >= 1.5"])
def test_scan_compares_with_a_number_that_the_column_cannot_hold(
    run_nyala, client, table_name, condition
):
    schema = pa.schema([("id", pa.int8()), ("rate", pa.decimal128(6, 2))])
    client.create_table(table_name, schema, ["id"]).insert(
        [{"id": 1, "rate": 0.07}, {"id": 2, "rate": 0.08}]
    )
    conditions = ["--where", condition, "--where", "rate < 1e9"]
    result = run_nyala("table", "scan", table_name, *conditions, "--columns", "id", "--json")
    assert json.loads(result.stdout) == [{"id": 2}]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["table", "describe", "absent"], "absent"),
        (["table", "get", "{}", "id=3"], "no row"),
        (["table", "get", "{}", "id=x"], "'x'"),
        (["table", "get", "{}", "name=x"], "id"),
        (["table", "scan", "{}", "--where", "colour = 1"], "colour"),
        (["table", "create", "new", "--column", "id:money", "--primary-key", "id"], "money"),
        (["table", "export", "{}", "rows.xlsx"], "--format"),
        (["sql", "SELECT * FROM absent"], "absent"),
        (["sql", "SELEC 1"], "syntax"),
        (["sql", "DELETE FROM {}"], "read-only"),
        (["sql", "SELECT 1; SELECT 2"], "one SQL statement"),
        (["sql", "SELECT * FROM {}", "--timestamp", str(2**63)], "ahead of the server's clock"),
        (["table", "scan", "{}", "--where", "name = a and id = 1"], "repeat --where"),
        (["table", "scan", "{}", "--where", "name = 'a' or name = 'b'"], "repeat --where"),
        (["table", "scan", "{}", "--where", "count = null"], "is [not] null"),
        (["table", "get", "{}", "id=1", "id=2"], "'id' is named 2 times"),
        (["table", "alter", "{}", *["--add-column", "a:int8"] * 2], "'a' is named 2 times"),
        (["table", "describe", "\udcff"], "not UTF-8"),
        (["table", "export", "{}", "rows.parquet.gz"], "leave .gz out"),
    ],
)
def test_failure_has_a_message(run_nyala, table, arguments, message):
    result = run_nyala(*(each.format(table.name) for each in arguments), exit_code=1)
    assert message in result.stderr


@pytest.mark.parametrize("date_format", ["%d%d", "%Q", "%d/%m"])
def test_incomplete_date_format_is_refused(run_nyala, table, date_format):
    arguments = ["table", "import", table.name, __file__, "--date-format", date_format]
    assert "a day, a month and a year" in run_nyala(*arguments, exit_code=2).stderr


@pytest.mark.parametrize(
    "date_format", ["%Y%m%d%H%M%S", "%d/%b/%Y:%X", "%c", "%Y-%m-%d%z", "%Y%m%d %p", "%Y%m%d.%f"]
)
def test_date_format_with_a_time_is_refused(run_nyala, table, date_format):
    arguments = ["table", "import", table.name, __file__, "--date-format", date_format]
    assert "has a time of day or a zone" in run_nyala(*arguments, exit_code=2).stderr


@pytest.mark.parametrize("date_format", ["%Y-%m-%d %H:%M:%S", "%m/%d/%YT%I:%M:%S.%f %p"])
def test_date_format_may_end_with_a_usual_time(
    run_nyala, client, table_name, tmp_path, date_format
):
    moment = datetime(2027, 1, 2, 20, 30, 15)
    schema = pa.schema({"id": pa.int64(), "moment": pa.timestamp("us")})
    table = client.create_table(table_name, schema, ["id"])
    (tmp_path / "a.csv").write_text(f"id,moment\n1,{moment.strftime(date_format)}\n")
    run_nyala("table", "import", table_name, tmp_path / "a.csv", "--date-format", date_format)
    assert table.get({"id": 1})["moment"] == moment


def test_nested_values_are_valid_json(run_nyala):
    result = run_nyala("sql", "SELECT ['nan'::double] AS a, {'b': 'b'::blob} AS b", "--json")
    assert json.loads(result.stdout) == [{"a": ["nan"], "b": {"b": "Yg=="}}]


def test_sql_writes_no_file(run_nyala, table, tmp_path):
    statement = f"COPY {table.name} TO '{tmp_path}/rows.csv'"
    run_nyala("sql", statement, exit_code=1)
    run_nyala("sql", f"EXPLAIN ANALYZE {statement}", exit_code=1)
    assert list(tmp_path.iterdir()) == []


def test_sql_reads_a_snapshot(run_nyala, table):
    timestamp = table.get_snapshot_timestamp()
    table.increment([{"id": 1, "count": 100}])
    statement = (
        f"SELECT sum(a.count) AS total FROM {table.name.upper()} a JOIN {table.name} USING (id)"
    )
    assert json.loads(run_nyala("sql", statement, "--json").stdout) == [{"total": 112}]
    assert run_nyala("sql", statement, "--csv", "--timestamp", timestamp).stdout == '"total"\n12\n'


def test_sql_prints_types_that_no_column_has(run_nyala):
    statement = "SELECT []::int[] AS a, {'b': [1]} AS b, INTERVAL 25 HOURS AS c, NULL AS d"
    expected = [{"a": [], "b": {"b": [1]}, "c": "1 day, 1:00:00", "d": None}]
    assert json.loads(run_nyala("sql", statement, "--json").stdout) == expected
    for options in ([], ["--csv"]):
        assert "1 day, 1:00:00" in run_nyala("sql", statement, *options).stdout


def test_sql_reads_statements_from_standard_input(run_nyala, table):
    script = f"SELECT 'é;' AS a; -- comment;\nSELECT count(*) AS b\nFROM {table.name};\nSHOW TABLES"
    first, second, third = run_nyala("sql", "--json", input=script).stdout.split("]\n")[:3]
    assert (first, second) == ('[{"a": "é;"}', '[{"b": 2}')
    assert table.name in third


def test_sql_shell_continues_after_an_error(shared_cluster):
    controller, terminal = pty.openpty()
    os.write(controller, b"SELEC 1;\nSELECT 6 * 7;\nexit\n")
    command = [sys.executable, "-m", "nyala", "sql", "--masters", shared_cluster.masters]
    result = subprocess.run(command, stdin=terminal, capture_output=True, text=True, check=True)
    os.close(controller)
    os.close(terminal)
    assert "syntax" in result.stderr
    assert "42" in result.stdout


def test_ctrl_c_interrupts_a_long_query(shared_cluster):
    script = b"SELECT 1; SELECT max(hash(range)) FROM range(1e15::bigint);"
    command = [
        sys.executable,
        "-u",
        "-m",
        "nyala",
        "sql",
        "--json",
        "--masters",
        shared_cluster.masters,
    ]
    with subprocess.Popen(
        command,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),  # A shell may ignore it.
    ) as process:
        try:
            process.stdin.write(script)
            process.stdin.close()
            process.stdout.readline()
            time.sleep(1)
            process.send_signal(signal.SIGINT)
            assert process.wait(timeout=60) == 1
        finally:
            process.kill()


def test_import_reports_rejected_rows(run_nyala, table, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("id,count\n1,1\n3,many\n4,4\n5\n")
    result = run_nyala("table", "import", table.name, path, "--json", exit_code=1)
    report = json.loads(result.stdout)
    assert [each["position"] for each in report["rejections"]] == [2, 3, 5]
    assert (report["imported_count"], report["rejected_count"]) == (1, 3)
    assert "row 3: column 'count'" in result.stderr
    path.write_text("id,count\n1,1\n")
    run_nyala("table", "import", table.name, path, "--upsert")
    assert [row["count"] for row in list_rows(table)] == [1, 7, 4]


def test_ambiguous_file_creates_no_table(run_nyala, client, table_name, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("id,day\n007,01/02/2024\n")
    command = ["table", "import", table_name, path, "--create", "--primary-key", "id"]
    assert "--date-format" in run_nyala(*command, exit_code=1).stderr
    run_nyala(*command, "--date-format", "%d/%m/%Y")
    assert list_rows(client.open_table(table_name)) == [{"id": "007", "day": date(2024, 2, 1)}]


@pytest.mark.parametrize("suffix", ["csv", "tsv.gz", "jsonl", "parquet"])
@pytest.mark.parametrize("row_count", [0, 300])
def test_export_and_import_keep_all_values(
    run_nyala, client, table_name, tmp_path, suffix, row_count
):
    _, rows = create_all_types_table(client, table_name, random.Random(1), row_count)
    copy = client.create_table(f"{table_name}_copy", ALL_TYPES_SCHEMA, ["id"])
    run_nyala("table", "export", table_name, tmp_path / f"rows.{suffix}")
    run_nyala("table", "import", copy.name, tmp_path / f"rows.{suffix}")
    assert_same_rows(copy.scan().to_arrow(), rows)


def test_csv_export_has_no_formulas(run_nyala, table, tmp_path):
    table.upsert([{"id": 1, "name": "=1+1", "count": -5}])
    run_nyala("table", "export", table.name, tmp_path / "rows.csv", "--ordered")
    assert (tmp_path / "rows.csv").read_text().splitlines()[1] == '1,"\'=1+1",-5'


def test_backup_restores_into_a_new_cluster(run_nyala, client, table_name, tmp_path, start_cluster):
    table = client.create_table(
        table_name,
        SIMPLE_SCHEMA,
        ["id", "name"],
        hash_columns=["name"],
        hash_buckets=2,
        range_columns=["id"],
        range_bounds=(None, 30),
        range_splits=[10, 20],
        defaults={"count": 4},
    )
    table.alter(drop_ranges=[(10, 20)], add_columns=[pa.field("note", pa.binary())])
    timestamp = table.insert([{"id": key, "name": "a"} for key in (1, 2, 25)]).timestamp
    expected = list_rows(table)
    table.delete([{"id": 1, "name": "a"}])
    path = tmp_path / "backup.parquet"
    run_nyala("table", "export", table_name, path, "--timestamp", timestamp)
    new_cluster = start_cluster(master_count=1, tserver_count=3)
    run_nyala("table", "import", table_name, path, "--create", masters=new_cluster.masters)
    with new_cluster.connect() as new_client:
        restored_table = new_client.open_table(table_name)
        assert restored_table.description == table.description
        assert list_rows(restored_table) == expected


def test_json_is_utf8_in_an_ascii_locale(run_nyala, table, monkeypatch):
    table.upsert([{"id": 1, "name": "Zürich"}])
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    result = run_nyala("table", "scan", table.name, "--json")
    assert json.loads(result.stdout)[0]["name"] == "Zürich"
