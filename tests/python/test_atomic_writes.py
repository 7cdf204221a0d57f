"""Tables with atomic key columns, and `write_atomically`."""

import json
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import nyala
from nyala import RowErrorCode
from support.tables import list_error_codes

SCHEMA = pa.schema(
    [("shipment", pa.string()), ("leg", pa.int32()), ("status", pa.string()), ("count", pa.int64())]
)
KEY = ["shipment", "leg"]
NOT_WRITTEN = RowErrorCode.NOT_WRITTEN


@pytest.fixture
def table(client, table_name):
    return client.create_table(
        table_name, SCHEMA, KEY, hash_buckets=3, atomic_key_columns=["shipment"]
    )


def make_legs(*legs, shipment="a", **values):
    return [{"shipment": shipment, "leg": leg} | values for leg in legs]


def read_legs(table):
    rows = table.scan(ordered=True).to_arrow().to_pylist()
    return {row["leg"]: row["count"] for row in rows}


def list_key_starts(table):
    return [tablet["key_start"] for tablet in table.list_tablets() if tablet["key_start"]]


def test_operations_apply_in_order_at_one_timestamp(table):
    table.insert(make_legs(0, 1, count=0))
    result = table.write_atomically(
        [
            ("insert", pa.Table.from_pylist(make_legs(2, 3, count=10))),
            ("delete", make_legs(0, 3)),
            (nyala.Operation.INCREMENT, make_legs(1, 2, count=1)),
            ("update", make_legs(2, count=20), {"count": 11}),
            ("upsert", make_legs(0, status="new", count=7)),
            ("update", []),
        ]
    )
    assert read_legs(table) == {0: 7, 1: 1, 2: 20}
    assert table.scan(timestamp=result.timestamp - 1).to_arrow()["count"].to_pylist() == [0, 0]
    assert table.scan(timestamp=result.timestamp).to_arrow().num_rows == 3
    table.write_atomically([])


@pytest.mark.parametrize(
    ("operation", "code"),
    [
        (("insert", make_legs(2)), RowErrorCode.KEY_EXISTS),
        (("update", make_legs(0, count=1)), RowErrorCode.KEY_NOT_FOUND),
        (("update", make_legs(1, count=1), {"count": 5}), RowErrorCode.CONDITION_FAILED),
        (("increment", make_legs(2, count=1)), RowErrorCode.INVALID_VALUE),
        (("upsert", make_legs(1, count="one")), RowErrorCode.INVALID_VALUE),
    ],
)
def test_one_rejected_row_rejects_all(table, operation, code):
    table.insert(make_legs(0, 1, count=0))
    operations = [("insert", make_legs(2)), ("delete", make_legs(0)), operation]
    with table.writer() as writer:
        rejected = writer.write_atomically([*operations, ("delete", make_legs(1))])
        # This shares the batch, and must not see the effects of the rejected rows.
        writer.write_atomically([("increment", make_legs(0, 1, count=3)), ("insert", make_legs(2))])
        codes = list_error_codes(rejected.result)
    assert codes == {0: NOT_WRITTEN, 1: NOT_WRITTEN, 2: code, 3: NOT_WRITTEN}
    assert "rejected row 2: " in str(rejected.exception())
    assert read_legs(table) == {0: 3, 1: 3, 2: None}


def test_version_column_ignores_rows_without_rejecting_the_others(client, table_name):
    table = client.create_table(
        table_name, SCHEMA, KEY, atomic_key_columns=["shipment"], version_column="count"
    )
    table.insert(make_legs(1, count=5))
    operations = [("upsert", make_legs(0, 1, 2, count=4))]
    with pytest.raises(nyala.RowErrors) as raised:
        table.write_atomically([*operations, ("update", make_legs(3, count=4))])
    assert (len(raised.value.errors), raised.value.ignored_rows) == (4, [])
    assert table.write_atomically(operations).ignored_rows == [1]
    assert read_legs(table) == {0: 4, 1: 5, 2: 4}


@pytest.mark.parametrize(
    ("operations", "message"),
    [
        (
            [("insert", make_legs(0)), ("insert", make_legs(0, shipment="ab"))],
            r'row 0 has \(shipment="a"\) and row 1 has \(shipment="ab"\)',
        ),
        ([("insert", make_legs(0)), ("insert", make_legs(1, colour=1))], "no column 'colour'"),
        ([("insert", make_legs(0), {"count": 1})], "an insert cannot have expected values"),
        ([("insert", make_legs(0)), ("merge", make_legs(1))], r"operations\[1\] starts with"),
        (("insert", make_legs(0)), r"operations\[0\] must be \(operation, rows\)"),
        (None, "operations must be a list"),
        ([("insert", make_legs(0, 1, 2, status="x" * (12 << 20)))], "limit of 33554432"),
    ],
    ids=range(7),
)
def test_bad_operations_change_nothing(table, operations, message):
    with pytest.raises(nyala.InvalidArgument, match=message):
        table.write_atomically(operations)
    assert read_legs(table) == {}


def test_large_existing_rows_are_read_up_to_the_limit(start_cluster):
    with start_cluster(tserver_count=1, memory_limit="1GiB").connect() as client:
        table = client.create_table(
            "large", SCHEMA, KEY, atomic_key_columns=["shipment"], replication_factor=1
        )
        for leg in range(12):
            table.insert(make_legs(leg, status="x" * (4 << 20), count=0))
        table.write_atomically([("increment", make_legs(*range(7), count=1))])
        with pytest.raises(nyala.RowErrors, match="atomic write writes exceed the limit"):
            table.write_atomically([("increment", make_legs(*[0] * 9, count=1))])
        with pytest.raises(nyala.RowErrors, match="atomic write reads exceed the limit"):
            table.write_atomically([("delete", make_legs(*range(12)), {"leg": None})])
        counts = table.scan(columns=["count"], ordered=True).to_arrow()["count"]
        assert counts.to_pylist() == [1] * 7 + [0] * 5


def test_table_needs_atomic_key_columns(client, table_name):
    table = client.create_table(table_name, SCHEMA, KEY)
    with pytest.raises(nyala.InvalidArgument, match="created with atomic_key_columns"):
        table.write_atomically([("insert", make_legs(0))])


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"atomic_key_columns": ["leg"]}, "must be the first columns of the primary key"),
        ({"atomic_key_columns": ["leg", "shipment"]}, "must be the first columns"),
        ({"atomic_key_columns": [*KEY, "status"]}, "must be the first columns"),
        ({"hash_columns": KEY, "hash_buckets": 2}, "'leg': a hash or range column must be one"),
        ({"range_columns": ["leg"]}, "'leg': a hash or range column must be one"),
    ],
)
def test_definition_cannot_divide_a_prefix(client, table_name, options, message):
    with pytest.raises(nyala.InvalidArgument, match=message):
        client.create_table(table_name, SCHEMA, KEY, **{"atomic_key_columns": KEY[:1]} | options)
    assert table_name not in client.list_tables()


def test_alterations_keep_the_prefix_together(client, table_name):
    table = client.create_table(
        table_name,
        SCHEMA,
        KEY,
        atomic_key_columns=["shipment"],
        range_columns=["shipment"],
        range_bounds=("b", "c"),
    )
    operations = [("insert", make_legs(0, 1))]
    codes = list_error_codes(table.write_atomically, operations)
    assert codes == dict.fromkeys([0, 1], RowErrorCode.NO_RANGE)
    with pytest.raises(nyala.InvalidArgument):
        table.alter(add_ranges=[(("a", 1), "b")])
    table.alter(add_ranges=[("a", "b")])
    table.write_atomically(operations)
    table.alter(rename_columns={"shipment": "parcel"}, drop_columns=["status"])
    assert table.description.atomic_key_columns == ["parcel"]
    table.write_atomically([("delete", [{"parcel": "a", "leg": 0}, {"parcel": "a", "leg": 1}])])
    table.split_tablet({"parcel": "a", "leg": 1})  # The range starts there.
    assert list_key_starts(table) == []


def test_snapshots_have_whole_shipments_across_splits(table):
    has_finished = threading.Event()

    def replace_shipments():
        with table.writer() as writer:
            for round_index in range(10**6):
                for shipment in "abcdefgh":
                    first_leg = round_index % 2 * 5
                    new_legs = make_legs(*range(first_leg, first_leg + 5), shipment=shipment)
                    old_legs = make_legs(*range(5 - first_leg, 10 - first_leg), shipment=shipment)
                    deletes = [("delete", old_legs)] if round_index else []
                    writer.write_atomically([("insert", new_legs), *deletes])
                writer.flush()
                if has_finished.is_set():
                    return

    with ThreadPoolExecutor() as pool:
        writing = pool.submit(replace_shipments)
        try:
            for shipment in "dbf":
                table.split_tablet({"shipment": shipment, "leg": 3})
                for _ in range(30):
                    counts = Counter(table.scan().to_arrow()["shipment"].to_pylist())
                    assert set(counts.values()) <= {5}
        finally:
            has_finished.set()
        writing.result()
    assert sorted(list_key_starts(table), key=str) == [{"shipment": each} for each in "bdf"]


def test_commands_and_backups_carry_the_option(client, table_name, run_nyala, tmp_path):
    columns = ["--column", "shipment:string", "--column", "leg:int32"]
    options = ["--primary-key", "shipment,leg", "--atomic-key-columns", "shipment"]
    output = run_nyala("table", "create", table_name, *columns, *options).stdout
    assert "Atomic key columns: shipment" in output
    assert "shipment=b" in run_nyala("table", "split", table_name, "shipment=b").stdout
    definition = json.loads(run_nyala("table", "describe", table_name, "--json").stdout)
    assert definition["atomic_key_columns"] == ["shipment"]

    table = client.open_table(table_name)
    table.insert(make_legs(0) + make_legs(0, shipment="b"))
    exported_path = tmp_path / "legs.parquet"
    run_nyala("table", "export", table_name, exported_path)
    run_nyala(
        "table", "import", f"{table_name}_copy", exported_path, "--create", "--hash-buckets", 2
    )
    copy = client.open_table(f"{table_name}_copy").description
    assert copy.atomic_key_columns == copy.hash_columns == ["shipment"]

    run_nyala("backup", "create", tmp_path / "backup", "--table", table_name)
    client.drop_table(table_name)
    run_nyala("backup", "restore", tmp_path / "backup")
    restored = client.open_table(table_name)
    assert list_key_starts(restored) == [{"shipment": "b"}]
    restored.write_atomically([("delete", make_legs(0)), ("insert", make_legs(1))])
    assert restored.scan(ordered=True).to_arrow()["leg"].to_pylist() == [1, 0]
