"""After a purge, no byte of any server's files has a deleted or overwritten value."""

import itertools
import secrets
from concurrent.futures import ThreadPoolExecutor, wait

import pyarrow as pa
import pytest

import nyala
from support.load import TIMEOUT, wait_until, wait_until_healthy

SCHEMA = pa.schema([("key", pa.binary()), ("version", pa.int64()), ("value", pa.binary())])
ROW_COUNT = 300


def generate_markers(count=ROW_COUNT):
    """Returns incompressible values without a zero byte, which the key encoding escapes."""
    return [secrets.token_bytes(32).replace(b"\0", b"\1") for _ in range(count)]


def write_markers(table, keys, version):
    values = generate_markers(len(keys))
    rows = [{"key": k, "version": version, "value": v} for k, v in zip(keys, values, strict=True)]
    table.upsert(rows)
    return values


def find_markers(directory, markers):
    """Returns the files with the middle of a marker. Key pages store its ends elsewhere."""
    paths = []
    for path in directory.rglob("*"):
        try:
            contents = path.read_bytes() if path.is_file() and "reserve" not in path.name else b""
        except FileNotFoundError:
            continue
        contents = contents.rstrip(b"\0")
        if any(marker[10:18] in contents for marker in markers):
            paths.append(path)
    return paths


def read_values(table):
    return sorted(table.scan().to_arrow()["value"].to_pylist())


def test_command_erases_values_and_forgets_keys(start_cluster, run_nyala, tmp_path):
    cluster = start_cluster(master_count=1, tserver_count=3)
    with cluster.connect() as client:
        table = client.create_table("people", SCHEMA, ["key"], version_column="version")
        keys = generate_markers()
        old_values = write_markers(table, keys, 1)
        values = write_markers(table, keys, 2)
        table.delete([{"key": key, "version": 3} for key in keys[:100]])
        wait_until(lambda: len(find_markers(tmp_path, old_values)) >= 3)

        refused = run_nyala("table", "purge", "people", masters=cluster.masters, exit_code=1)
        assert "nothing was changed" in refused.stderr
        arguments = ("table", "purge", "people", "--yes")
        assert "--forget-deleted-keys" in run_nyala(*arguments, masters=cluster.masters).stdout
        assert find_markers(tmp_path, old_values + values[:100]) == []
        wait_until(lambda: len(find_markers(tmp_path, keys[:100])) >= 3)

        run_nyala(*arguments, "--forget-deleted-keys", masters=cluster.masters)
        assert find_markers(tmp_path, keys[:100]) == []
        assert read_values(table) == sorted(values[100:])


def test_purge_outlasts_a_split_a_restart_and_a_repair(start_cluster, tmp_path):
    cluster = start_cluster(tserver_count=4, repair_delay="3s")
    with cluster.connect() as client, ThreadPoolExecutor() as executor:
        table = client.create_table("people", SCHEMA, ["key"], hash_buckets=8)
        keys = generate_markers()
        old_values = write_markers(table, keys, 1)
        old_timestamp = table.upsert([{"key": keys[0], "version": 1}]).timestamp
        victim = cluster.list_processes("tserver")[0].name
        cluster.kill(victim)
        values = write_markers(table, keys, 2)
        table.delete([{"key": key} for key in keys[:100]])

        purge = executor.submit(table.purge, timeout=180)
        table.split_tablet({"key": b"\x80"}, TIMEOUT)
        wait_until_healthy(client)  # The victim's replicas are repaired. It keeps its old files.
        assert not wait([purge], timeout=3).done
        cluster.restart(victim)
        purge.result()
        assert find_markers(tmp_path, old_values + values[:100] + keys[:100]) == []
        assert read_values(table) == sorted(values[100:])
        with pytest.raises(nyala.SnapshotExpired):
            table.scan(timestamp=old_timestamp).to_arrow()
        with pytest.raises(nyala.SnapshotExpired), table.stream_changes(old_timestamp) as stream:
            list(itertools.islice(stream, 2))  # The first batch has only the cursor.
        wait_until_healthy(client)


def test_error_names_a_quarantined_directory(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=3)
    with cluster.connect() as client:
        table = client.create_table("people", SCHEMA, ["key"])
        process = cluster.list_processes("tserver")[0]
        (process.data_directory / "discarded-1").mkdir()
        with pytest.raises(nyala.Error, match=f"{process.address} keeps .*/discarded-1"):
            table.purge()
