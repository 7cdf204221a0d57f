"""`nyala serve`, through Apache Arrow's ADBC driver."""

import contextlib
import datetime
import os
import subprocess
import sys
from decimal import Decimal
from random import Random

import pyarrow as pa
import pytest
from adbc_driver_flightsql import DatabaseOptions, dbapi
from pyarrow import flight

from nyala import certificates
from nyala.executables import get_version
from nyala.flight.messages import create_message, pack_message
from nyala.sql.preparation import bind_parameters
from support.examples import read_examples
from support.flight import run_server
from support.tables import assert_same_rows, create_all_types_table

TABLE_NAME = "flight_values"
ENDLESS_QUERY = "SELECT * FROM range(1000000000000000)"


@pytest.fixture(scope="module")
def uri(shared_cluster, client):
    create_all_types_table(client, TABLE_NAME, Random(1))
    with run_server(shared_cluster.masters) as uri:
        yield uri
    client.drop_table(TABLE_NAME)


@pytest.fixture
def connection(uri):
    with dbapi.connect(uri, autocommit=True) as connection:
        yield connection


def run_query(connection, statement, parameters=None):
    with connection.cursor() as cursor:
        cursor.execute(statement, parameters)
        return cursor.fetch_arrow_table()


def run_command(uri, message_name, **fields):
    command = pack_message(create_message(message_name, **fields))
    with flight.connect(uri) as client:
        info = client.get_flight_info(flight.FlightDescriptor.for_command(command))
        result = client.do_get(info.endpoints[0].ticket).read_all()
    assert result.schema == info.schema
    return result.to_pydict()


def test_all_types_match_client_sql(connection, client):
    statement = f"SELECT * FROM {TABLE_NAME}"
    assert_same_rows(run_query(connection, statement), client.sql(statement).read_all())


@pytest.mark.parametrize(
    "statement",
    [
        f'SELECT id % 3, count(*), sum(id) FROM "main"."{TABLE_NAME}" GROUP BY 1 ORDER BY 1;',
        f"SELECT id, id FROM {TABLE_NAME} ORDER BY 1 LIMIT 3",
        f"SELECT * FROM {TABLE_NAME} WHERE 1 = 0",
        "SELECT NULL, [1, 2], {'a': 1}, MAP {1: 2}, [1]::INT[1], INTERVAL 1 DAY",
        f"DESCRIBE {TABLE_NAME}",
        f"PIVOT (SELECT id % 2 AS parity FROM {TABLE_NAME}) ON parity",
        "EXPLAIN SELECT 1",
    ],
)
def test_statement_matches_client_sql(connection, client, statement):
    assert run_query(connection, statement) == client.sql(statement).read_all()


def test_enum_values_are_strings(connection):
    statement = "SELECT 'b'::{} AS e, [e] AS list, {{'a': e}} AS struct, MAP {{e: e}} AS map"
    expected = run_query(connection, statement.format("VARCHAR"))
    assert run_query(connection, statement.format("ENUM('a', 'b')")) == expected


def test_time_parameters_have_unit_of_jdbc_driver(connection):
    with connection.cursor() as cursor:
        schema = cursor.adbc_prepare("SELECT ?::TIMESTAMP, ?::TIMESTAMPTZ, ?::TIME")
    assert schema.types == [pa.timestamp("ms"), pa.timestamp("ms", "UTC"), pa.time32("ms")]


def test_parameter_values_round_trip(connection):
    time = datetime.datetime(2027, 1, 2, 3, 4, 5, 678901)
    values = [
        *(None, True, -(2**63), 0.1, -float("inf"), Decimal("-12.340"), b"\0'\xff"),
        *("'; DROP TABLE t; -- ? $1 \\", "é\u00a0\n", "a\0b", ""),
        *(time, time.date(), time.time(), time.replace(tzinfo=datetime.UTC)),
    ]
    result = run_query(connection, f"SELECT '?', {', '.join('?' * len(values))}", values)
    assert [column[0].as_py() for column in result.columns] == ["?", *values]


def test_prepared_statement_reads_new_parameters_and_rows(connection, client, table_name):
    table = client.create_table(table_name, pa.schema([("id", pa.int64())]), ["id"])
    with connection.cursor() as cursor:
        for key in range(3):
            table.insert([{"id": key}])
            cursor.execute(f"SELECT id FROM {table_name} WHERE id >= ? LIMIT ?", [key, 5])
            assert cursor.fetchall() == [(key,)]


@pytest.mark.parametrize("table_reference", [TABLE_NAME, f"main.{TABLE_NAME}"])
def test_servers_evaluate_bound_parameters(uri, client, table_reference):
    statement = f"SELECT count(*) FROM {table_reference} WHERE id > ?"
    plan = client.sql(f"EXPLAIN {bind_parameters(client, statement, [pa.scalar(123)])}").read_all()
    server_plan = plan[1][0].as_py()
    assert "123" in server_plan and "count" in server_plan


def test_schema_name_selects_stored_table(connection):
    expected = run_query(connection, f"SELECT count(id) AS n FROM {TABLE_NAME}")
    for statement in (
        "SELECT count(main.{0}.id) AS n FROM main.{0}",
        "WITH {0} AS (SELECT 1 AS id) SELECT count(id) AS n FROM main.{0}",
    ):
        assert run_query(connection, statement.format(TABLE_NAME)) == expected


def test_parameter_types(connection, client, table_name):
    client.create_table(table_name, pa.schema([("id", pa.int16()), ("day", pa.date32())]), ["id"])
    with connection.cursor() as cursor:
        schema = cursor.adbc_prepare(
            f"SELECT ?, ?::DOUBLE FROM {table_name} t "
            "WHERE ? < t.id AND day BETWEEN ? AND ? AND id IN (1, ?) AND id % ? = 0 LIMIT ?"
        )
    expected_types = ["string", "double", "int16", "date32", "date32", "int16", "string", "int64"]
    assert schema.types == list(map(pa.type_for_alias, expected_types))


@pytest.mark.parametrize(
    ("statement", "parameters", "message"),
    [
        (f"DELETE FROM {TABLE_NAME}", None, "read-only"),
        ("SELECT 1; SELECT 2", None, "expected one SQL statement"),
        ("SELECT * FROM missing_table", None, "missing_table"),
        pytest.param(f"SELECT {'é' * 20000}", None, "not found|éé", id="long-message"),
        pytest.param(f"FROM read_text('{__file__}')", None, "disabled", id="file"),
        ("SELECT ?, ?", [1], "expected 2 parameters, but got 1"),
        ("SELECT ?", None, "arameter"),
        ("SELECT ?", [[1]], "cannot have the type list"),
        ("SELECT $name", [1], r"parameter \$name"),
        ("SELECT if(range < 3e6, 1, error('late error')) FROM range(4000000)", None, "late error"),
    ],
)
def test_error_names_cause(connection, statement, parameters, message):
    with pytest.raises((dbapi.Error, pa.ArrowException, OSError), match=message) as error:
        run_query(connection, statement, parameters)
    assert "Traceback" not in str(error.value)
    assert run_query(connection, "SELECT 1").num_rows == 1


def test_update_command_is_refused(connection):
    with connection.cursor() as cursor, pytest.raises(dbapi.Error, match="read-only"):
        cursor.adbc_statement.set_sql_query(f"DELETE FROM {TABLE_NAME}")
        cursor.adbc_statement.execute_update()


def test_statement_cannot_affect_later_statements(connection):
    with contextlib.suppress(dbapi.Error):
        run_query(connection, "EXPLAIN ANALYZE CREATE MACRO abs(x) AS 7")
    assert run_query(connection, "SELECT abs(-1)")[0].to_pylist() == [1]


def test_malformed_requests_are_refused(uri):
    with flight.connect(uri) as client, pytest.raises(flight.FlightError, match="not a Flight SQL"):
        client.do_get(flight.Ticket(b"\xff")).read_all()
    with pytest.raises(flight.FlightError, match="prepared_statement_handle"):
        run_command(uri, "CommandPreparedStatementQuery", prepared_statement_handle=b"1")


def test_wide_rows_fit_driver_message_limit(connection):
    assert run_query(connection, "SELECT repeat('x', 10000) FROM range(3000)").num_rows == 3000


def test_result_streams_and_does_not_block_shutdown(shared_cluster):
    ticket = pack_message(create_message("CommandStatementQuery", query=ENDLESS_QUERY))
    with run_server(shared_cluster.masters) as uri:
        client = flight.connect(uri)
        reader = client.do_get(flight.Ticket(ticket))
        assert reader.read_chunk().data[0][0].as_py() == 0
    with client, pytest.raises(flight.FlightError):
        reader.read_all()


def test_driver_metadata(connection, client):
    expected_schema = client.open_table(TABLE_NAME).schema
    assert connection.adbc_get_table_schema(TABLE_NAME) == expected_schema
    assert connection.adbc_get_table_types() == ["TABLE"]
    info = connection.adbc_get_info()
    assert (info["vendor_name"], info["vendor_version"]) == ("Nyala", get_version())
    (catalog,) = connection.adbc_get_objects(table_name_filter="fl_ght%").read_all().to_pylist()
    (schema,) = catalog["catalog_db_schemas"]
    (table,) = schema["db_schema_tables"]
    assert (schema["db_schema_name"], table["table_name"]) == ("main", TABLE_NAME)
    assert [column["column_name"] for column in table["table_columns"]] == expected_schema.names


@pytest.mark.parametrize(
    ("filters", "is_listed"),
    [
        ({"catalog": "", "db_schema_filter_pattern": "m%", "table_types": ["TABLE"]}, True),
        ({"table_name_filter_pattern": r"flight\_values"}, True),
        ({"table_name_filter_pattern": "flight"}, False),
        ({"db_schema_filter_pattern": ""}, False),
        ({"catalog": "other"}, False),
        ({"table_types": ["VIEW"]}, False),
    ],
)
def test_table_filters(uri, filters, is_listed):
    assert (
        TABLE_NAME in run_command(uri, "CommandGetTables", **filters)["table_name"]
    ) == is_listed


def test_primary_key_order(uri, client, table_name):
    client.create_table(table_name, pa.schema([("a", pa.int8()), ("b", pa.int8())]), ["b", "a"])
    result = run_command(uri, "CommandGetPrimaryKeys", table=table_name)
    assert (result["column_name"], result["key_sequence"]) == (["b", "a"], [1, 2])


def test_invalid_listen_address_is_refused(run_nyala, uri):
    for address, message in [
        ("0.0.0.0:0", "pass --certs-dir or --insecure"),
        ("127.0.0.1", "must be HOST:PORT"),
        (uri.removeprefix("grpc://"), "cannot listen on"),
    ]:
        assert message in run_nyala("serve", "--listen", address, exit_code=1).stderr


def test_mutual_tls_and_roles(start_cluster, run_nyala, tmp_path, monkeypatch):
    monkeypatch.setattr(certificates, "ROLES", (*certificates.ROLES, "guest"))
    for name in ("authority", "other_authority"):
        certificates.create_authority(tmp_path / name)
    for role in ("node", "reader", "guest"):
        certificates.issue_certificate(tmp_path / role, tmp_path / "authority", role)
    certificates.issue_certificate(tmp_path / "foreign", tmp_path / "other_authority", "reader")
    authority_path = tmp_path / "authority" / "ca.crt"
    cluster = start_cluster(master_count=1, tserver_count=3, certs_dir=str(tmp_path / "node"))
    with cluster.connect() as client:
        client.create_table("t", pa.schema([("id", pa.int64())]), ["id"]).insert([{"id": 7}])

    def read_keys(directory):
        options = {DatabaseOptions.TLS_ROOT_CERTS.value: authority_path.read_text()}
        if directory:
            options[DatabaseOptions.MTLS_CERT_CHAIN.value] = (directory / "tls.crt").read_text()
            options[DatabaseOptions.MTLS_PRIVATE_KEY.value] = (directory / "tls.key").read_text()
        with dbapi.connect(uri, options, autocommit=True) as connection:
            return run_query(connection, "FROM t")["id"].to_pylist()

    with run_server(cluster.masters, "--certs-dir", tmp_path / "node") as uri:
        for directory in (None, tmp_path / "guest", tmp_path / "foreign"):
            with pytest.raises(dbapi.OperationalError):
                read_keys(directory)
        assert read_keys(tmp_path / "reader") == [7]
    result = run_nyala(
        *("serve", "--listen", "127.0.0.1:0", "--certs-dir", tmp_path / "reader"),
        masters=cluster.masters,
        exit_code=1,
    )
    assert "needs the role 'node'" in result.stderr


def test_manual_example(uri, shared_cluster):
    example = read_examples("flight-sql.md", "python")
    assert "grpc://127.0.0.1:7060" in example
    subprocess.run(
        [sys.executable, "-c", example.replace("grpc://127.0.0.1:7060", uri)],
        env=os.environ | {"NYALA_MASTERS": shared_cluster.masters},
        check=True,
    )


@pytest.mark.parametrize(
    ("statement", "expected_types"),
    [
        ("FROM (SELECT avg(id) AS id FROM {0}) WHERE id > ?", [pa.float64()]),
        ("SELECT id / 2 AS id FROM {0} GROUP BY 1 HAVING id > ?", [pa.float64()]),
        (
            "FROM {0} a, (SELECT 'x' AS id) b WHERE a.id = ? AND b.id IN (?)",
            [pa.int64(), pa.string()],
        ),
        ("SELECT coalesce(id, ?) FROM {0} WHERE id = ifnull(?, id)", [pa.int64(), pa.int64()]),
        ("SELECT CAST(? AS UBIGINT), ?::UTINYINT FROM {0}; -- comment", [pa.uint64(), pa.uint8()]),
        ("SELECT (SELECT 1 WHERE ? < id), id * ? FROM {0}", [pa.int64(), pa.string()]),
    ],
)
def test_parameter_has_type_of_column_in_its_scope(connection, statement, expected_types):
    with connection.cursor() as cursor:
        assert cursor.adbc_prepare(statement.format(TABLE_NAME)).types == expected_types


@pytest.mark.parametrize(
    ("statement", "parameter", "expected"),
    [
        ("SELECT ?", pa.scalar(Decimal("0.0000001")), Decimal("0.0000001")),
        (
            "SELECT day + ? FROM (SELECT DATE '2027-01-01' AS day)",
            pa.scalar(1),
            datetime.date(2027, 1, 2),
        ),
        ("SELECT quantile_cont(range, CAST(? AS DOUBLE)) FROM range(4)", pa.scalar(0.5), 1.5),
        ("SELECT TIMESTAMP '1970-01-01' < ?", pa.scalar(500, pa.timestamp("ns")), True),
        ("SELECT TIMESTAMPTZ '1970-01-01' < ?", pa.scalar(500, pa.timestamp("ns", "UTC")), True),
        ("SELECT ?::VARCHAR", pa.scalar(500, pa.time64("ns")), "00:00:00.0000005"),
    ],
)
def test_parameter_keeps_its_value(connection, statement, parameter, expected):
    parameters = pa.record_batch([pa.array([parameter])], ["1"])
    assert run_query(connection, statement, parameters)[0].to_pylist() == [expected]


def test_statement_that_would_print_differently_takes_no_parameter(connection):
    with pytest.raises(dbapi.Error, match="parenthesized query"):
        run_query(connection, "(FROM range(9) LIMIT ?) OFFSET 3", [5])


def test_unsigned_values_have_signed_types(connection):
    result = run_query(connection, f"SELECT 255::UTINYINT, {2**64 - 1}::UBIGINT")
    assert result.schema.types == [pa.int16(), pa.decimal128(20, 0)]
    assert [column[0].as_py() for column in result.columns] == [255, 2**64 - 1]
