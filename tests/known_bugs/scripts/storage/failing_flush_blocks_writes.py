"""One server whose flushes fail blocks the writes of the tablets that it leads, for as long as they
fail.

Trigger: on one tablet server of four, the creation of extent files fails while the log keeps
working. By default the extent directory gives EIO. With --inodes, another program uses the last
inode of the file system (ENOSPC). A client writes to a table with 12 tablets.
Expected: the server gives up its leaderships, or exits, and its tablets continue on their other
replicas.
Observed: it remains the leader, and refuses every write with "the memtables are full".
With --control, another program uses the last block of the file system.
"""

import os
import sys
import time
from types import SimpleNamespace

import local_cluster
import pyarrow as pa
import storage_cluster

import nyala

ROW_COUNT = 200_000
BATCH_ROW_COUNT = 2000
WRITE_TIMEOUT = 75


def exhaust_file_system(directory, file_bytes):
    try:
        for index in range(1_000_000):
            (directory / f"other-{index}").write_bytes(bytes(file_bytes))
    except OSError as error:
        print("other program:", error)


def inject_fault(victim):
    if "--control" in sys.argv:
        exhaust_file_system(victim.data_directory, 4 << 20)
    elif "--inodes" in sys.argv:
        exhaust_file_system(victim.data_directory, 0)
    else:
        extents = SimpleNamespace(
            cluster=victim.cluster,
            name="extents",
            data_directory=victim.data_directory / "current" / "extents",
        )
        assert not storage_cluster.list_extent_files(victim)
        storage_cluster.create_ext4_disk(extents, 16)
        storage_cluster.drop_unsynced_writes(extents)


def detect_violation(directory):
    storage_cluster.set_memory_limit("256MiB")
    cluster = local_cluster.Cluster(directory, tserver_count=4)
    victim = cluster.tservers[0]
    victim.data_directory.mkdir()
    local_cluster.run_program(
        "mount", "-t", "tmpfs", "-o", "size=1g,nr_inodes=2000", "tmpfs", victim.data_directory
    )
    client = cluster.initialize_cluster()
    schema = pa.schema([("key", pa.int64()), ("value", pa.binary())])
    table = client.create_table("rows", schema, ["key"], hash_buckets=12)
    time.sleep(2)
    inject_fault(victim)

    for first_key in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        rows = [
            {"key": key, "value": os.urandom(1000)}
            for key in range(first_key, first_key + BATCH_ROW_COUNT)
        ]
        try:
            table.upsert(rows, timeout=WRITE_TIMEOUT)
        except (nyala.Unavailable, nyala.OutcomeUnknown) as error:
            print(f"after {first_key} rows and {WRITE_TIMEOUT} s: {type(error).__name__}: {error}")
            metrics = storage_cluster.get_metrics(victim)
            print({name: metrics[name] for name in ("disk_is_low", "storage_flush_failures_total")})
            print(
                "its leaderships:",
                sum(tablet["leader"] == victim.address for tablet in table.list_tablets()),
            )
            check = cluster.run_command("cluster", "check")
            print(
                "cluster check exits with", check.returncode, check.stdout.strip().splitlines()[-1]
            )
            return True
    return False


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
