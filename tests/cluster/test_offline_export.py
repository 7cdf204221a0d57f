"""`nyala replica list` and `nyala replica export`, on copies of a killed server's directory."""

import functools
import json
import shutil
from dataclasses import dataclass
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.parquet
import pytest

from nyala.files.replica_export import RECOVERY_GAP, list_replicas
from nyala.local.cluster import LocalCluster, LocalClusterOptions
from support.damage import overwrite_bytes, quarantine_data_directory
from support.load import wait_until
from support.tables import (
    ALL_TYPES_SCHEMA,
    VALUES_BY_FIELD,
    assert_same_rows,
    generate_all_types_rows,
    list_rows,
)

PAYLOAD_SCHEMA = pa.schema([("id", pa.int64()), ("blob", pa.binary())])
VERSIONED_SCHEMA = pa.schema(
    [("name", pa.string()), ("version", pa.int64()), ("padding", pa.binary())]
)
PAYLOAD_BYTES = 20_000
FLUSHED_ROW_COUNT = 100


@dataclass
class Source:
    directory: Path
    lagging_directory: Path  # An earlier copy, without the last writes of `payloads`.
    typed_rows: pa.Table
    defaults: dict
    payloads: dict[int, bytes]
    logged_payloads: list[bytes]  # Of the last writes, which have the IDs from 1000.
    later_no_op_count: int  # Each restart after those writes has logged one.


def find_stored_bytes(directory, pattern, contents):
    """Returns the path and the offset of each occurrence in the files that match `pattern`."""
    occurrences = []
    for path in directory.glob(pattern):
        try:
            offset = path.read_bytes().find(contents[100:132])
        except FileNotFoundError:  # A running server deletes files.
            continue
        if offset >= 0:
            occurrences.append((path, offset))
    return occurrences


def damage_extents(directory, contents):
    occurrences = find_stored_bytes(directory, "*/extents/*", contents)
    assert occurrences
    for path, offset in occurrences:
        overwrite_bytes(path, offset, bytes(16))


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    root = tmp_path_factory.mktemp("offline-export")
    options = LocalClusterOptions(master_count=1, tserver_count=1, memory_limit="64MiB")
    random = Random(1)
    with LocalCluster(root / "cluster").start(options) as cluster:
        client = cluster.connect()
        (process,) = cluster.list_processes("tserver")

        def create_table(name, schema, **table_options):
            return client.create_table(
                name, schema, schema.names[:1], replication_factor=1, **table_options
            )

        def flush_table(table, make_row):
            """Overwrites one row until a memtable with it, and a later one, are in extents."""

            def write_large_row(contents):
                table.upsert([make_row(random.randbytes(1_000_000)) for _ in range(3)])
                return find_stored_bytes(process.data_directory, "current/extents/*", contents)

            for _ in range(2):
                table.upsert([make_row(contents := random.randbytes(PAYLOAD_BYTES))])
                wait_until(functools.partial(write_large_row, contents))
            table.upsert([make_row(b"")])

        def kill_between_syncs():
            """A kill in a sync can leave the log's end unknown. Returns the retry count."""
            cluster.kill(process.name)
            retry_count = 0
            while list_replicas(process.data_directory)["problems"]:
                cluster.restart(process.name)
                typed.scan().count_rows()
                cluster.kill(process.name)
                retry_count += 1
            return retry_count

        defaults = {field.name: values[1] for field, values in VALUES_BY_FIELD.items()}
        typed = create_table("typed", ALL_TYPES_SCHEMA, defaults=defaults)
        rows = generate_all_types_rows(random, 400)
        typed.insert(rows[:300])
        flush_table(typed, lambda contents: {"id": -1, "payload": contents})
        typed.insert(rows[300:])
        typed.delete([{"id": index} for index in range(0, 400, 7)])
        typed.alter(
            drop_columns=["small"], add_columns=[("added", pa.int8())], defaults={"added": 5}
        )
        typed.update([{"id": index, "added": None} for index in (1, 302)])

        versioned = create_table("versioned", VERSIONED_SCHEMA, version_column="version")
        versioned.upsert([{"name": name, "version": 1} for name in "abc"])
        versioned.delete([{"name": "a", "version": 5}])
        flush_table(versioned, lambda contents: {"name": "c", "version": 1, "padding": contents})
        versioned.delete([{"name": "b", "version": 5}])

        table = create_table("payloads", PAYLOAD_SCHEMA)
        payloads = {-1: b""}
        for ids in (range(FLUSHED_ROW_COUNT), range(0, FLUSHED_ROW_COUNT, 10)):
            payloads |= {index: random.randbytes(PAYLOAD_BYTES) for index in ids}
            table.upsert([{"id": index, "blob": payloads[index]} for index in ids])
            flush_table(table, lambda contents: {"id": -1, "blob": contents})
        typed_rows, defaults = typed.scan().to_arrow(), typed.description.defaults

        kill_between_syncs()
        shutil.copytree(process.data_directory / "current", root / "lagging" / "current")
        cluster.restart(process.name)
        table.delete([{"id": 31}])
        del payloads[31]
        logged_payloads = [random.randbytes(PAYLOAD_BYTES) for _ in range(3)]
        for index, contents in enumerate(logged_payloads, 1000):
            table.insert([{"id": index, "blob": contents}])
            payloads[index] = contents
        later_no_op_count = kill_between_syncs()
    yield Source(
        process.data_directory,
        root / "lagging",
        typed_rows,
        defaults,
        payloads,
        logged_payloads,
        later_no_op_count,
    )
    shutil.rmtree(root)


@pytest.fixture
def copy_directory(tmp_path):
    """Returns a new data directory with the `current` directory of its argument."""
    copies = []

    def create_copy(directory):
        copies.append(tmp_path / f"copy-{len(copies)}")
        shutil.copytree(directory / "current", copies[-1] / "current")
        return copies[-1]

    yield create_copy
    for copy in copies:
        shutil.rmtree(copy)


@pytest.fixture
def export_replica(run_nyala, tmp_path):
    """Exports the replica with the column `column_name`. Returns its output and its file."""

    def run_export(directory, column_name, *arguments, exit_code=0):
        listing = json.loads(run_nyala("replica", "list", directory, "--json", masters="").stdout)
        (replica,) = (each for each in listing["replicas"] if column_name in each["column_names"])
        path = tmp_path / "rows.parquet"
        command = ["replica", "export", replica["directory"], replica["tablet_id"], path]
        return run_nyala(*command, *arguments, masters="", exit_code=exit_code).stdout, path

    return run_export


def read_payloads(path):
    return {row["id"]: row["blob"] for row in pyarrow.parquet.read_table(path).to_pylist()}


def omit_keys(payloads, *ids):
    return {index: contents for index, contents in payloads.items() if index not in ids}


def list_file_states(directory):
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in directory.rglob("*")}


def test_import_restores_every_type_from_segments_and_the_log(
    source, copy_directory, export_replica, run_nyala, client, table_name
):
    directory = copy_directory(source.directory)
    (quarantine_data_directory(directory) / "log" / "unfinished").touch()
    file_states = list_file_states(directory)
    assert "id, flag, tiny" in run_nyala("replica", "list", directory).stdout
    _, path = export_replica(directory, "added")
    assert list_file_states(directory) == file_states

    run_nyala("table", "import", table_name, path, "--create")
    table = client.open_table(table_name)
    assert_same_rows(table.scan().to_arrow(), source.typed_rows)
    assert table.description.defaults == source.defaults


def test_deleted_keys_keep_their_versions(source, export_replica, run_nyala, client, table_name):
    output, path = export_replica(source.directory, "version")
    assert "the versions of 2 deleted keys" in output
    run_nyala("table", "import", table_name, path, "--create")
    table = client.open_table(table_name)
    table.upsert([{"name": name, "version": 4} for name in "ab"])
    assert list_rows(table) == [{"name": "c", "version": 1, "padding": b""}]


def test_replicas_with_overlapping_damage_complete_each_other(
    source, copy_directory, export_replica, tmp_path
):
    first, second = copy_directory(source.directory), copy_directory(source.directory)
    for directory, ids in ((first, [20, 50]), (second, [50, 77])):
        for index in ids:
            damage_extents(directory, source.payloads[index])
    output, path = export_replica(first, "blob", "--json", exit_code=1)
    assert read_payloads(path) == omit_keys(source.payloads, 20, 50)
    ranges = [
        (each["first_key"], each["last_key"]) for each in json.loads(output)["skipped_ranges"]
    ]
    assert ranges == [("(id=20)", "(id=20)"), ("(id=50)", "(id=50)")]

    # A forced recovery gives the replica that it rebuilds such a term.
    (tmp_path / "report.json").write_text(json.dumps(json.loads(output) | {"last_term": 2**32}))
    output, path = export_replica(second, "blob", "--within", tmp_path / "report.json", exit_code=1)
    assert read_payloads(path) == {20: source.payloads[20]}
    assert "(id=50) to (id=50)" in output and "id=77" not in output


def test_lagging_replica_completes_another_only_on_request(
    source, copy_directory, export_replica, tmp_path
):
    directory = copy_directory(source.directory)
    shutil.rmtree(directory / "current" / "extents")
    output, path = export_replica(directory, "blob", "--json", exit_code=1)
    assert read_payloads(path).keys() - {-1} == {1000, 1001, 1002}
    path.unlink()

    (tmp_path / "report.json").write_text(output)
    arguments = [source.lagging_directory, "blob", "--within", tmp_path / "report.json"]
    export_replica(*arguments, exit_code=1)
    assert not path.exists()
    export_replica(*arguments, "--include-stale")
    assert read_payloads(path).keys() == set(range(-1, FLUSHED_ROW_COUNT))


@pytest.mark.parametrize(
    ("write_time_difference", "is_rebuilt", "expected_cause"),
    [(1, False, "has no write after"), (-1, True, "rebuilt by a forced recovery")],
)
def test_replica_with_a_later_entry_may_still_lack_writes(
    source, export_replica, run_nyala, tmp_path, write_time_difference, is_rebuilt, expected_cause
):
    report = json.loads(export_replica(source.directory, "blob", "--json")[0])
    earlier_report = report | {
        "last_term": report["last_term"] - 1,
        # Relative to this index, the replica has passed a forced recovery.
        "last_index": report["last_index"] - is_rebuilt * RECOVERY_GAP,
        "last_write_timestamp": report["last_write_timestamp"] + write_time_difference,
    }
    (tmp_path / "report.json").write_text(json.dumps(earlier_report))
    command = ["replica", "export", report["directory"], report["tablet_id"]]
    command += [tmp_path / "second.parquet", "--within", tmp_path / "report.json"]
    assert expected_cause in run_nyala(*command, exit_code=1).stderr
    run_nyala(*command, "--include-stale")


def test_log_file_that_is_missing_before_a_spare_is_reported(
    source, copy_directory, export_replica
):
    directory = copy_directory(source.directory)
    for path in list(directory.glob("current/log/*.wal")):
        contents = path.read_bytes()
        if contents[24:32] != contents[512:520]:  # A spare has no batch with the file's salt.
            path.unlink()
    last_path = max(directory.glob("current/log/*.wal"))
    last_path.with_stem(f"{int(last_path.stem) + 2:012}").touch()
    output, _ = export_replica(directory, "blob", exit_code=1)
    assert "The end of the log is damaged" in output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An earlier state had the same files")
def test_known_issue_export_of_a_rolled_back_replica_fails(source, export_replica):
    export_replica(source.lagging_directory, "blob", exit_code=1)


@pytest.mark.parametrize("initial_row_count", [0, 2])
def test_export_fails_if_the_cluster_has_later_writes(tmp_path, run_nyala, initial_row_count):
    options = LocalClusterOptions(master_count=1, tserver_count=1, memory_limit="64MiB")
    with LocalCluster(tmp_path / "cluster").start(options) as cluster:
        (process,) = cluster.list_processes("tserver")
        ranges = {"range_columns": ["id"], "range_splits": [100]}
        table = cluster.connect().create_table(
            "rows", PAYLOAD_SCHEMA, ["id"], replication_factor=1, **ranges
        )
        table.upsert([{"id": index} for index in [*range(initial_row_count), 100]])
        cluster.stop()
        shutil.copytree(process.data_directory / "current", tmp_path / "current")
        cluster.start()
        tablet_id = table.list_tablets()[0]["tablet_id"]

        def run_export(*arguments, exit_code=0):
            command = ["replica", "export", tmp_path / "current", tablet_id, tmp_path / "a.parquet"]
            result = run_nyala(
                *command, "--json", *arguments, masters=cluster.masters, exit_code=exit_code
            )
            return json.loads(result.stdout)["has_later_writes"]

        table.upsert([{"id": 101}])  # To the other tablet.
        assert run_export() is False
        if initial_row_count:
            table.delete([{"id": 1}])
        else:
            table.insert([{"id": 1}])
        assert run_export(exit_code=1) is True
        assert run_export("--include-stale") is True


def test_export_is_not_compared_with_another_cluster(source, run_nyala, tmp_path):
    replica = list_replicas(source.directory)["replicas"][0]
    command = [replica["directory"], replica["tablet_id"], tmp_path / "rows.parquet"]
    assert "does not name this cluster" in run_nyala("replica", "export", *command).stdout


def test_export_ends_at_a_lost_log_entry(source, copy_directory, export_replica):
    directory = copy_directory(source.directory)
    for path, offset in find_stored_bytes(directory, "current/log/*", source.logged_payloads[1]):
        overwrite_bytes(path, offset, bytes(PAYLOAD_BYTES // 2))
    output, path = export_replica(directory, "blob", exit_code=1)
    assert f"The log had {2 + source.later_no_op_count} later entries" in output
    assert read_payloads(path) == omit_keys(source.payloads, 1001, 1002)

    export_replica(directory, "blob", "--include-stale", exit_code=1)
    assert read_payloads(path) == omit_keys(source.payloads, 1001)


def test_refusals_name_their_cause(source, shared_cluster, run_nyala, tmp_path):
    def get_refusal(directory, *arguments, name="rows.parquet", exit_code=1):
        command = ["replica", "export", directory, 999_999, tmp_path / name, *arguments]
        return run_nyala(*command, exit_code=exit_code).stderr

    running_directory = shared_cluster.list_processes("tserver")[0].data_directory
    assert "stop its server" in get_refusal(running_directory / "current")
    assert "stop its server" in run_nyala("replica", "list", running_directory).stderr
    assert "such as DATA_DIR/current" in get_refusal(source.directory)
    assert "no replica of tablet 999999" in get_refusal(source.directory / "current")
    assert "does not end in .parquet" in get_refusal(source.directory, name="rows.csv", exit_code=2)
    assert "is not the output of" in get_refusal(
        source.directory, "--within", __file__, exit_code=2
    )
    assert "not the data directory" in run_nyala("replica", "list", tmp_path, exit_code=1).stderr
    assert list(tmp_path.iterdir()) == []
