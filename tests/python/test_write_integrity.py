"""A write stores exactly what was passed or fails, and a writer's block waits for all of it."""

import asyncio
import contextlib
import gc
import signal
import sys
import threading
import uuid
import weakref
from datetime import date, datetime
from decimal import Decimal
from zoneinfo import ZoneInfo

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import nyala
from nyala.data_frames import list_arrow_rows
from support.tables import SIMPLE_SCHEMA, list_rows

BERLIN = ZoneInfo("Europe/Berlin")
NOON = datetime(2027, 1, 1, 12)
LARGE_BATCH = pa.table({"id": range(200_000)})


@pytest.fixture
def table(client, table_name):
    return client.create_table(table_name, SIMPLE_SCHEMA, ["id"], hash_buckets=2)


@pytest.fixture
def other_client(shared_cluster):
    with shared_cluster.connect() as client:
        yield client


def create_value_table(client, name, data_type):
    return client.create_table(name, pa.schema([("id", pa.int64()), ("value", data_type)]), ["id"])


@contextlib.contextmanager
def pause_servers(cluster, role):
    for process in cluster.list_processes(role):
        process.send_signal(signal.SIGSTOP)
    yield
    for process in cluster.list_processes(role):
        process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("exception", [SystemExit(0), SystemExit(3), asyncio.CancelledError()])
def test_block_that_is_left_by_a_base_exception_waits(table, exception):
    with pytest.raises(type(exception)), table.writer() as writer:
        future = writer.upsert(LARGE_BATCH)
        raise exception
    assert future.done()


@pytest.mark.parametrize("exception", [SystemExit(0), GeneratorExit()])
def test_block_that_is_left_without_a_failure_raises_row_errors(table, exception):
    with pytest.raises(nyala.RowErrors), table.writer() as writer:
        writer.delete([{"id": 1}])
        raise exception


def test_block_waits_for_the_writes_of_callbacks(table):
    futures = []

    def write_again(_):
        if len(futures) < 3:
            futures.append(writer.upsert(LARGE_BATCH))
            futures[-1].add_done_callback(write_again)

    with table.writer() as writer:
        write_again(None)
    assert [future.done() for future in futures] == [True] * 3


def test_base_exception_of_a_callback_is_logged(table, caplog):
    def cancel(_):
        raise asyncio.CancelledError

    calls = []
    with table.writer() as writer:
        future = writer.upsert(LARGE_BATCH)
        future.add_done_callback(cancel)
        future.add_done_callback(calls.append)
    assert calls == [future] and "CancelledError" in caplog.text


def test_writer_can_be_flushed_between_any_two_of_its_steps(table):
    """A tracer stands for a signal handler at every line."""
    calls = []

    def flush_at_each_line(frame, event, argument):
        if frame.f_globals["__name__"] not in ("nyala.writing", "nyala.callbacks"):
            return None
        writer.flush()
        return flush_at_each_line

    def write_rows():
        sys.settrace(flush_at_each_line)
        for key in range(3):
            writer.upsert([{"id": key}]).add_done_callback(calls.append)

    with table.writer() as writer:
        thread = threading.Thread(target=write_rows, daemon=True)
        thread.start()
        thread.join(60)
        assert not thread.is_alive()
    assert len(calls) == len(list_rows(table)) == 3


def test_retry_applies_the_original_rows_after_an_alteration(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=3)
    with cluster.connect() as client, cluster.connect() as other_client:
        table = client.create_table("rows", SIMPLE_SCHEMA, ["id"])
        table.upsert([{"id": 0}])
        other_client.open_table("rows").alter(add_columns=[pa.field("note", pa.string())])
        keys = np.array([1, 2, 3])
        with pause_servers(cluster, "tserver"):
            with pytest.raises(nyala.OutcomeUnknown) as outcome:
                table.upsert(pa.table({"id": keys}), timeout=0.5)
            keys += 3
        outcome.value.retry()
        assert [row["id"] for row in list_rows(table)] == [0, 1, 2, 3]


def test_pending_write_holds_no_buffer_of_the_caller(start_cluster):
    """Otherwise the client's thread would need the GIL, also while the interpreter exits."""
    cluster = start_cluster(master_count=1, tserver_count=1)
    with cluster.connect() as client:
        table = client.create_table("rows", SIMPLE_SCHEMA, ["id"], replication_factor=1)
        keys = np.arange(3)
        reference_count = sys.getrefcount(keys)
        with table.writer() as writer, pause_servers(cluster, "tserver"):
            writer.upsert(pa.table({"id": keys}))
            gc.collect()
            final_count = sys.getrefcount(keys)
        assert final_count == reference_count


def test_write_that_awaits_a_newer_schema_has_copied_the_buffers(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=1)
    texts = pa.array([None if key % 3 == 0 else "text" * (key // 2) for key in range(20)])
    columns = {
        "flag": pa.array([None if key % 5 == 0 else key % 2 == 0 for key in range(20)]),
        "text": texts,
        "large": texts.cast(pa.large_string()),
        "view": texts.cast(pa.string_view()),
        "dictionary": texts.dictionary_encode(),
        "runs": pc.run_end_encode(texts),
        "nulls": pa.nulls(20),
    }
    batch = pa.record_batch({"id": range(20)} | columns)
    output = pa.BufferOutputStream()
    with pa.ipc.new_stream(output, batch.schema) as stream:
        stream.write(batch)
    memory = bytearray(output.getvalue())
    borrowed = pa.ipc.open_stream(memory).read_next_batch()
    with cluster.connect() as client, cluster.connect() as other_client:
        table = client.create_table(
            "rows", pa.schema({"id": "int64"}), ["id"], replication_factor=1
        )
        fields = [pa.field(name, "bool" if name == "flag" else "string") for name in columns]
        other_client.open_table("rows").alter(add_columns=fields)
        with table.writer() as writer, pause_servers(cluster, "master"):
            writer.upsert(pa.Table.from_batches([borrowed[3:11], borrowed[11:11], borrowed[11:]]))
            memory[:] = bytes(len(memory))
        assert list_rows(table) == batch[3:].to_pylist()


@pytest.mark.parametrize(
    "old_type, new_type, value",
    [
        (pa.float32(), pa.float64(), 0.1),
        (pa.float64(), pa.decimal128(30, 2), Decimal("1E+23")),
        (pa.decimal128(30, 2), pa.int64(), 2.0**60),
        (pa.timestamp("us"), pa.timestamp("us", "Europe/Berlin"), NOON),
        (pa.timestamp("us", "Europe/Berlin"), pa.timestamp("us"), NOON.replace(tzinfo=BERLIN)),
        (pa.date32(), pa.timestamp("us", "UTC"), datetime(2027, 1, 1, tzinfo=BERLIN)),
        (pa.binary(), pa.string(), uuid.UUID(int=1)),
    ],
)
def test_stale_client_does_not_convert_a_value_twice(
    client, other_client, table_name, old_type, new_type, value
):
    table = create_value_table(client, table_name, old_type)
    stale_table = other_client.open_table(table_name)
    table.alter(drop_columns=["value"], add_columns=[pa.field("value", new_type)])
    with pytest.raises(nyala.InvalidArgument, match="former type"):
        stale_table.writer().upsert([{"id": 1, "value": value}]).result()
    assert list_rows(table) == []


@pytest.mark.parametrize(
    "old_type, new_type, value",
    [
        (pa.int8(), pa.int64(), 500),
        (pa.float32(), pa.float64(), 0.1),
        (pa.float64(), pa.decimal128(30, 2), Decimal("1E+23")),
        (pa.decimal128(30, 2), pa.float64(), 0.1),
        (pa.date32(), pa.timestamp("us"), datetime(2027, 1, 1)),
    ],
)
def test_stale_blocking_write_follows_a_replaced_column(
    client, other_client, table_name, old_type, new_type, value
):
    table = create_value_table(client, table_name, old_type)
    stale_table = other_client.open_table(table_name)
    table.alter(drop_columns=["value"], add_columns=[pa.field("value", new_type)])
    stale_table.insert(iter([{"id": 1, "value": value}]))
    assert list_rows(table) == [{"id": 1, "value": value}]


@pytest.mark.parametrize("origin", [5, 950], ids=["in the range", "outside the range"])
@pytest.mark.parametrize("convert_rows", [list, pa.Table.from_pylist])
def test_stale_blocking_write_follows_exchanged_key_names(
    client, other_client, table_name, origin, convert_rows
):
    schema = pa.schema([("origin", pa.int64()), ("target", pa.int64())])
    table = client.create_table(
        table_name, schema, schema.names, range_columns=["origin"], ranges=[(0, 100)]
    )
    stale_table = other_client.open_table(table_name)
    table.alter(rename_columns={"origin": "target", "target": "origin"})
    row = {"origin": origin, "target": 7}
    stale_table.insert(convert_rows([row]))
    assert table.get(row) == row


def test_stale_client_converts_arrow_values_to_a_replaced_column(client, other_client, table_name):
    table = create_value_table(client, table_name, pa.float32())
    stale_table = other_client.open_table(table_name)
    table.alter(drop_columns=["value"], add_columns=[pa.field("value", pa.float64())])
    stale_table.upsert(pa.table({"id": [1, 2], "value": [0.5, None]}))
    assert list_rows(table) == [{"id": 1, "value": 0.5}, {"id": 2, "value": None}]


def test_stale_client_follows_an_exchange_of_key_names(client, shared_cluster, table_name):
    schema = pa.schema([("origin", pa.int64()), ("target", pa.int64())])
    table = client.create_table(table_name, schema, schema.names, hash_buckets=8)
    table.insert([{"origin": 1, "target": 2}])
    with shared_cluster.connect() as reader, shared_cluster.connect() as writer:
        stale_tables = [each.open_table(table_name) for each in (reader, writer)]
        table.alter(rename_columns={"origin": "target", "target": "origin"})
        assert stale_tables[0].get({"origin": 1, "target": 2}) is None
        with pytest.raises(nyala.InvalidArgument, match="passed to another column"):
            rows = [{"origin": key, "target": 0} for key in range(20)]
            stale_tables[1].writer().upsert(rows).result()
    assert list_rows(table) == [{"origin": 2, "target": 1}]


@pytest.mark.parametrize(
    "data_type, frame",
    [
        (pa.binary(), pl.DataFrame({"id": [1], "value": [uuid.uuid4()]})),
        (pa.int64(), pd.DataFrame({"id": [1], "value": [pd.Period("2027-01")]})),
        (pa.int8(), pa.table({"id": [1], "value": pa.array([1], pa.int8()).cast(pa.bool8())})),
    ],
)
def test_type_whose_storage_is_a_code_is_refused(client, table_name, data_type, frame):
    with pytest.raises(nyala.InvalidArgument, match=r"extension type|type Object"):
        create_value_table(client, table_name, data_type).upsert(frame)


@pytest.mark.parametrize(
    "data_type, values, rejected_indexes",
    [
        (pa.timestamp("us"), [date(2027, 1, 1), NOON, None], []),
        (pa.date32(), [date(2027, 1, 1), NOON], [1]),
        (pa.timestamp("us", "Europe/Berlin"), [NOON.replace(tzinfo=BERLIN), NOON], [1]),
        (pa.timestamp("us"), [NOON, pd.Timestamp("2027-01-01 00:00:00.000000001")], [1]),
        (pa.float64(), [1.5, True], [1]),
        (pa.float64(), [Decimal("0.1"), Decimal("Infinity")], []),
        (pa.float32(), [0.1, 19.99], []),
        (pa.int64(), [1, 2**70], [1]),
        (pa.int64(), [5, np.datetime64("NaT", "us")], []),
        (pa.string(), [uuid.UUID(int=5), None], [0]),
        (pa.binary(), [uuid.UUID(int=5), None], []),
    ],
)
def test_object_column_is_stored_like_dicts(
    client, table_name, data_type, values, rejected_indexes
):
    table = create_value_table(client, table_name, data_type)
    rows = [{"id": key, "value": value} for key, value in enumerate(values)]
    frame = pd.DataFrame({"value": pd.Series(values, dtype=object)}).rename_axis("id")
    results = []
    for data in (frame, rows):
        indexes = []
        try:
            table.upsert(data)
        except nyala.RowErrors as error:
            indexes = [each.index for each in error.errors]
        assert indexes == rejected_indexes
        results.append(list_rows(table))
    assert results[0] == results[1]
    assert len(table.get_many(frame)) == len(values)


@pytest.mark.parametrize("convert_rows", [pa.table, list_arrow_rows])
def test_arrow_uuid_is_stored_only_as_binary(client, table_name, convert_rows):
    value = uuid.UUID(int=5)  # Its bytes are valid UTF-8.
    schema = pa.schema({"id": pa.int64(), "text": pa.string(), "data": pa.binary()})
    table = client.create_table(table_name, schema, ["id"])
    values = pa.array([value.bytes], pa.uuid())
    table.upsert(convert_rows(pa.table({"id": [1], "data": values})))
    with pytest.raises((nyala.InvalidArgument, nyala.RowErrors), match="'text'"):
        table.upsert(convert_rows(pa.table({"id": [1], "text": values})))
    assert list_rows(table) == [{"id": 1, "text": None, "data": value.bytes}]


@pytest.mark.parametrize("names", [["value"], ["id", "value"]])
@pytest.mark.parametrize("other_value, expected_value", [(2.0, 2), (np.nan, None)])
def test_object_index_keeps_large_integers(client, table_name, names, other_value, expected_value):
    table = create_value_table(client, table_name, pa.int64())
    values = pd.Index([2**53 + 1, other_value], dtype=object, name="value")
    if len(names) > 1:
        codes = [[0, 1], [0, 1 if expected_value else -1]]
        values = pd.MultiIndex([[0, 1], values.dropna()], codes, names=names)
    table.upsert(pd.DataFrame({"id": [0, 1]}, index=values))
    assert [row["value"] for row in list_rows(table)] == [2**53 + 1, expected_value]


def test_series_of_dicts_keeps_the_time_of_day(client, table_name):
    table = create_value_table(client, table_name, pa.timestamp("us"))
    table.upsert(pd.Series([{"id": 1, "value": NOON.date()}, {"id": 2, "value": NOON}]))
    assert table.get({"id": 2})["value"] == NOON


@pytest.mark.parametrize(
    "frame",
    [
        pd.DataFrame({"id": pd.arrays.SparseArray([0, 1])}),
        pl.DataFrame({"id": pl.Series([1], dtype=pl.Int128)}),
    ],
)
def test_frame_without_an_arrow_form_is_refused(table, frame):
    for function in (table.upsert, table.get_many):
        with pytest.raises(nyala.InvalidArgument, match=r"Sparse|Int128"):
            function(frame)


def test_nan_in_an_arrow_backed_column_is_null(client, table_name):
    table = create_value_table(client, table_name, pa.float64())
    table.upsert(pa.table({"id": [1], "value": [np.nan]}).to_pandas(types_mapper=pd.ArrowDtype))
    assert list_rows(table) == [{"id": 1, "value": None}]


@pytest.mark.parametrize(
    "data_type, value",
    [
        (pa.timestamp("us"), 1_800_000_000),
        (pa.date32(), 46388),
        (pa.int64(), np.datetime64("20270-01-01", "us")),
        (pa.timestamp("us"), NOON.replace(tzinfo=ZoneInfo("Europe/London"))),
    ],
)
def test_numbers_and_times_are_not_interchangeable(client, table_name, data_type, value):
    with pytest.raises(nyala.RowErrors):
        create_value_table(client, table_name, data_type).upsert([{"id": 1, "value": value}])


@pytest.mark.parametrize(
    "data_type, text, expected",
    [(pa.timestamp("us"), "2027-01-01T12:00", NOON), (pa.date32(), "2027-01-01", NOON.date())],
)
def test_numpy_times_in_coarse_units_are_accepted(client, table_name, data_type, text, expected):
    table = create_value_table(client, table_name, data_type)
    table.upsert([{"id": 1, "value": np.datetime64(text)}])
    assert table.get({"id": 1})["value"] == expected


@pytest.mark.parametrize("exception", [KeyboardInterrupt(), nyala.Unavailable("timeout")])
def test_exception_of_a_stream_keeps_its_class(table, exception):
    def generate_batches():
        yield pa.record_batch({"id": [1]})
        raise exception

    reader = pa.RecordBatchReader.from_batches(LARGE_BATCH.schema, generate_batches())
    with pytest.raises(type(exception)):
        table.upsert(reader)
    assert list_rows(table) == []


def test_reader_keeps_failing_after_an_error(client, table):
    table.insert([{"id": 1}])
    scan = table.scan()
    scan.to_arrow()
    client.drop_table(table.name)
    reader = scan.to_reader()
    for _ in range(2):
        with pytest.raises(nyala.Error):
            reader.read_next_batch()


@pytest.mark.parametrize("unit", ["15m", "10s", "100ms"])
def test_numpy_time_keeps_the_multiplier_of_its_unit(client, table_name, unit):
    table = create_value_table(client, table_name, pa.timestamp("us"))
    table.upsert([{"id": 1, "value": np.datetime64(NOON).astype(f"datetime64[{unit}]")}])
    assert table.get({"id": 1})["value"] == NOON


def test_numpy_nan_is_not_null(client, table_name):
    table = create_value_table(client, table_name, pa.float32())
    table.upsert([{"id": 1, "value": np.float32("nan")}])
    assert np.isnan(table.get({"id": 1})["value"])


@pytest.mark.parametrize(
    "create_rows",
    [
        lambda: pd.DataFrame(
            {"id": [pd.Period("2027-01")], "value": pd.Series([NOON], dtype=object)}
        ),
        lambda: pl.LazyFrame({"id": [1], "payload": [uuid.uuid4()]}).collect_batches(),
        lambda: pd.DataFrame([[1, NOON, NOON]] * 2, columns=["id", "value", "value"], dtype=object),
        lambda: [{"id": 1, "value": np.datetime64(2**62, "D")}],
    ],
)
def test_unusual_frame_is_refused(client, table_name, create_rows):
    table = create_value_table(client, table_name, pa.timestamp("us"))
    table.alter(add_columns=[pa.field("payload", pa.binary())])
    with pytest.raises((nyala.InvalidArgument, nyala.RowErrors)):
        table.upsert(create_rows())
    assert list_rows(table) == []


def test_buffer_of_a_write_with_an_invalid_row_is_released_by_the_caller(table):
    keys, releasing_threads = np.arange(2), []
    weakref.finalize(keys, lambda: releasing_threads.append(threading.get_ident()))
    with table.writer() as writer:
        rows = pa.table({"id": keys, "count": [0, 2**40]})
        future = writer.upsert(rows)
        del rows, keys
        assert isinstance(future.exception(), nyala.RowErrors)
        writer.upsert([{"id": 0}])
    assert releasing_threads == [threading.get_ident()]
