"""A forced recovery verifies its candidates, and retains those that it does not use."""

import json
from random import Random

import pyarrow as pa
import pyarrow.parquet

from nyala.files.parquet_source import DEFINITION_METADATA_KEY
from support.damage import overwrite_bytes
from support.load import wait_until, wait_until_healthy

ROW_COUNT = 2000


def list_large_extent_files(process):
    directory = process.data_directory / "current" / "extents"
    return [path for path in directory.iterdir() if path.stat().st_size > 1_000_000]


def create_table_with_two_survivors(cluster, client):
    """Return the table, its payloads by ID, and the addresses of its three killed servers."""
    schema = pa.schema([("id", pa.int64()), ("payload", pa.binary())])
    table = client.create_table("rows", schema, ["id"], replication_factor=5)
    random = Random(1)
    payloads = [random.randbytes(10_000) for _ in range(ROW_COUNT)]
    for first_id in range(0, ROW_COUNT, 100):
        table.insert(
            [{"id": id, "payload": payloads[id]} for id in range(first_id, first_id + 100)]
        )
    wait_until_healthy(client)
    processes = cluster.list_processes("tserver")
    wait_until(lambda: all(map(list_large_extent_files, processes)))
    lost_addresses = [process.address for process in processes[:3]]
    for address in lost_addresses:
        cluster.kill(address)

    def check_losses_are_noticed():
        status = client.get_cluster_status()
        live_count = sum(server["live"] for server in status["tservers"])
        return live_count == 2 and status["unavailable_count"] == 1

    wait_until(check_losses_are_noticed)
    wait_until(lambda: client.recover_tablets(lost_addresses, dry_run=True))
    return table, payloads, lost_addresses


def test_survivor_with_undetected_damage_is_not_chosen(start_cluster):
    cluster = start_cluster(tserver_count=5, memory_limit="64MiB")
    client = cluster.connect()
    table, payloads, lost_addresses = create_table_with_two_survivors(cluster, client)
    damaged_address = client.recover_tablets(lost_addresses, dry_run=True)[0]["survivor"]
    for path in list_large_extent_files(cluster.find_process(damaged_address)):
        overwrite_bytes(path, 50_000, bytes(512))

    wait_until(lambda: not any(each["refusal"] for each in client.recover_tablets(lost_addresses)))
    assert table.scan(ordered=True).to_arrow()["payload"].to_pylist() == payloads


def test_tablet_is_rebuilt_if_every_survivor_is_damaged(start_cluster):
    cluster = start_cluster(tserver_count=5, memory_limit="64MiB")
    client = cluster.connect()
    table, payloads, lost_addresses = create_table_with_two_survivors(cluster, client)
    for process in cluster.list_processes("tserver"):
        if process.address not in lost_addresses:
            for path in list_large_extent_files(process):
                overwrite_bytes(path, 50_000, bytes(512))

    def recover_tablet():
        return [each for each in client.recover_tablets(lost_addresses) if not each["refusal"]]

    (tablet,) = wait_until(recover_tablet)
    assert tablet["corrupt"]
    # The damage is in the first rows of each extent.
    assert table.get({"id": ROW_COUNT - 1})["payload"] == payloads[-1]


def test_recovery_joins_survivors_whose_damage_differs(start_cluster):
    cluster = start_cluster(tserver_count=5, memory_limit="64MiB")
    client = cluster.connect()
    table, payloads, lost_addresses = create_table_with_two_survivors(cluster, client)
    survivors = cluster.list_processes("tserver")[3:]
    for process, offset in zip(survivors, [50_000, 900_000], strict=True):
        for path in list_large_extent_files(process):
            overwrite_bytes(path, offset, bytes(512))

    wait_until(lambda: not any(each["refusal"] for each in client.recover_tablets(lost_addresses)))
    assert table.scan(ordered=True).to_arrow()["payload"].to_pylist() == payloads


def rebuild_tablet(cluster, client, lost_addresses):
    """Returns the tablet ID, the source's process, and the other survivor's retained directory."""
    (tablet,) = wait_until(
        lambda: [each for each in client.recover_tablets(lost_addresses) if not each["refusal"]]
    )
    source = cluster.find_process(tablet["survivor"])
    (other,) = [p for p in cluster.list_processes("tserver")[3:] if p.address != source.address]
    (directory,) = wait_until(lambda: list(other.data_directory.glob("retained-*")))
    return tablet["tablet_id"], source, directory


def read_payloads(path):
    return {row["id"]: row["payload"] for row in pyarrow.parquet.read_table(path).to_pylist()}


def test_exports_have_the_rows_of_survivors_whose_damage_partly_overlaps(
    start_cluster, run_nyala, tmp_path
):
    cluster = start_cluster(tserver_count=5, memory_limit="64MiB")
    client = cluster.connect()
    _, payloads, lost_addresses = create_table_with_two_survivors(cluster, client)
    survivors = cluster.list_processes("tserver")[3:]
    for process, offset in zip(survivors, [500_000, 900_000], strict=True):
        for path in list_large_extent_files(process):
            overwrite_bytes(path, 50_000, bytes(512))
            overwrite_bytes(path, offset, bytes(512))

    tablet_id, source, retained_directory = rebuild_tablet(cluster, client, lost_addresses)
    cluster.kill(source.address)
    exported = {}
    output_path = tmp_path / "rows.parquet"
    # The rebuilt replica has fewer voters than its table's replication factor.
    for directory, factor in ((source.data_directory / "current", 3), (retained_directory, 5)):
        arguments = ["replica", "export", directory, tablet_id, output_path, "--json"]
        assert json.loads(run_nyala(*arguments, masters="", exit_code=1).stdout)["skipped_ranges"]
        exported |= read_payloads(output_path)
        metadata = pyarrow.parquet.read_schema(output_path).metadata
        assert json.loads(metadata[DEFINITION_METADATA_KEY])["replication_factor"] == factor
    assert exported.keys() >= set(range(40, 100))
    assert all(payload == payloads[id] for id, payload in exported.items())


def test_retained_replica_has_all_rows_until_the_operator_deletes_it(
    start_cluster, run_nyala, tmp_path
):
    cluster = start_cluster(tserver_count=5, memory_limit="64MiB")
    client = cluster.connect()
    table, payloads, lost_addresses = create_table_with_two_survivors(cluster, client)
    tablet_id, _, directory = rebuild_tablet(cluster, client, lost_addresses)

    def has_warning():
        return "retained_data" in [each["kind"] for each in client.check_cluster()["findings"]]

    wait_until(has_warning)
    current_directory = directory.with_name("current")
    run_nyala("replica", "delete", directory, current_directory, "--yes", masters="", exit_code=1)
    run_nyala("replica", "delete", directory, masters="", input="n\n", exit_code=1)
    run_nyala("replica", "export", directory, tablet_id, tmp_path / "rows.parquet", masters="")
    assert read_payloads(tmp_path / "rows.parquet") == dict(enumerate(payloads))

    run_nyala("replica", "delete", directory, "--yes", masters="")
    assert not list(directory.parent.glob("*retained*"))
    wait_until(lambda: not has_warning())
    assert table.scan(ordered=True).to_arrow()["payload"].to_pylist() == payloads
