"""A statement's snapshot, and its move from DuckDB with one thread to DuckDB with all."""

import contextlib

import pyarrow as pa
import pytest

import nyala
from nyala.local import LocalCluster, LocalClusterOptions
from nyala.scan import Scan
from nyala.sql import serial_attempt
from nyala.sql.statement import Statement
from nyala.sql.statement_context import StatementContext

ROWS = pa.table({"id": range(1000), "amount": [1] * 1000})


@pytest.fixture
def table(client, table_name):
    table = client.create_table(table_name, ROWS.schema, ["id"], hash_buckets=4)
    table.insert(ROWS)
    return table


@pytest.mark.parametrize(
    ("statement", "expected_scan_count"),
    [
        ("SELECT id, sum(amount) AS amount FROM {0} GROUP BY id ORDER BY id", 1),
        ("SELECT id, b.amount FROM {0} a NATURAL JOIN {0} b ORDER BY id", 2),
    ],
)
def test_second_execution_keeps_the_snapshot_and_the_scans(
    client, table, monkeypatch, statement, expected_scan_count
):
    scans = []
    read_batches, execute_in_parallel = Scan.to_batches, Statement._execute_in_parallel

    def record_scan(scan):
        scans.append(scan)
        return read_batches(scan)

    def write_and_execute(running_statement):
        table.increment(ROWS)
        return execute_in_parallel(running_statement)

    monkeypatch.setattr(serial_attempt, "MAX_ROW_COUNT", 100)
    monkeypatch.setattr(Scan, "to_batches", record_scan)
    monkeypatch.setattr(Statement, "_execute_in_parallel", write_and_execute)
    assert client.sql(statement.format(table.name)).read_all().to_pylist() == ROWS.to_pylist()
    assert len(scans) == expected_scan_count
    assert table.get({"id": 0})["amount"] == 2


def test_long_computation_moves_to_all_threads(client, monkeypatch):
    monkeypatch.setattr(serial_attempt, "MAX_CPU_SECONDS", 0.001)
    statement = Statement(client, "SELECT sum(range % 7) FROM range(700_000_000)", None)
    _, batches = statement.start_execution()
    assert next(batches)[0].to_pylist() == [2_100_000_000]
    assert statement.session.database is statement.session.databases.parallel


def test_statement_leaves_no_object_for_later_ones(client):
    with contextlib.suppress(nyala.Error):
        client.sql("EXPLAIN ANALYZE CREATE MACRO abs(x) AS 7").read_all()
    for row_count in (1, 2 * serial_attempt.MAX_ROW_COUNT):
        assert client.sql(f"SELECT abs(-1) FROM range({row_count})").read_all()[0][0].as_py() == 1


def test_statement_needs_only_the_tablets_that_it_can_match(tmp_path):
    options = LocalClusterOptions(master_count=1, tserver_count=6)
    with LocalCluster(tmp_path).start(options) as cluster, cluster.connect() as client:
        table = client.create_table(
            "rows",
            ROWS.schema,
            ["id"],
            range_columns=["id"],
            range_splits=[500],
            replication_factor=1,
        )
        table.insert(ROWS)
        old_address, new_address = (each["leader"] for each in table.list_tablets())
        assert old_address != new_address
        cluster.kill(
            next(each.name for each in cluster.list_processes() if each.address == old_address)
        )
        for statement in (
            "SELECT count(*) FROM rows WHERE id >= 900",
            "SELECT count(*) FROM rows a JOIN rows b ON a.id = b.id "
            "WHERE a.id >= 900 AND b.id > 500",
        ):
            assert client.sql(statement).read_all()[0].to_pylist() == [100]


@pytest.mark.parametrize("exception_type", [KeyboardInterrupt, SystemExit])
@pytest.mark.parametrize("condition", ["true", "id > (SELECT avg(id) FROM {})"])
def test_exception_of_a_signal_handler_ends_the_statement(
    client, table, monkeypatch, condition, exception_type
):
    read_scan = StatementContext.read_scan

    def interrupt_first_scan(*arguments):
        monkeypatch.setattr(StatementContext, "read_scan", read_scan)
        raise exception_type

    monkeypatch.setattr(StatementContext, "read_scan", interrupt_first_scan)
    with pytest.raises(exception_type):
        client.sql(f"SELECT count(*) FROM {table.name} WHERE {condition.format(table.name)}")


@pytest.mark.parametrize(
    "template",
    [
        "SELECT id FROM {0} WHERE id = ({1}) ORDER BY id",
        "SELECT nearest.id FROM {0}, LATERAL ({1}) AS nearest WHERE nearest.id = {0}.id ORDER BY 1",
    ],
)
def test_outer_column_hides_alias_in_qualify(client, table, template):
    subquery = (
        "SELECT range AS id FROM range(3) QUALIFY rank() OVER (ORDER BY abs(range - id), range) = 1"
    )
    result = client.sql(template.format(table.name, subquery)).read_all()
    assert result[0].to_pylist() == [0, 1, 2]
