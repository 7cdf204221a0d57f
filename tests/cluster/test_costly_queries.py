"""A query that cannot end a page in time does not take the workers from other scans."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import nyala
from support.load import wait_until
from support.pages import read_metrics

SCHEMA = pa.schema([("key", pa.int64()), ("text", pa.string())])


def test_costly_like_leaves_the_workers_to_other_scans(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=1, tserver_arguments=["--threads", "1"])
    client = cluster.connect()
    dumps = client.create_table("dumps", SCHEMA, ["key"], hash_buckets=4, replication_factor=1)
    notes = client.create_table("notes", SCHEMA, ["key"], replication_factor=1)
    for key in range(8):
        dumps.insert([{"key": key, "text": "0" * 4_000_000}])
    notes.insert([{"key": 1, "text": "note"}])
    http_address = cluster.find_process("tserver-0").http_address

    def count_interrupted_pages():
        return read_metrics(http_address).get("query_pages_interrupted_total", 0)

    # The pattern nearly matches at every offset, so one cell would take hours.
    condition = pc.match_like(pc.field("text"), "%" + "0_" * 100_000 + "X%")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(lambda: dumps.scan(filter=condition, timeout=3600).count_rows())
        try:
            wait_until(count_interrupted_pages)
            assert notes.scan().count_rows() == 1
        finally:
            for scan in client.get_activity()["scans"]:
                client.cancel_scan(scan["scan_id"])
        with pytest.raises(nyala.Error, match="cancelled"):
            result.result()
