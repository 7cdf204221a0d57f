"""After the upgrade, a scan at a timestamp from the previous release returns other rows without an
error.

Trigger: under the release in NYALA_PREVIOUS_VENV, a column is dropped and added again, two tables
exchange their names, and a table is created and altered. The cluster is upgraded as documented.
Expected: the new release fails the scans at earlier timestamps, as the changelog and
docs/guarantees.md say, or gives the rows of that time.
Observed: the scans give the new column's default, the other table's rows, and an empty table.
With --control, the same DDL runs after the upgrade, and the three scans fail.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import local_cluster
from local_cluster import Cluster, run_reproduction, start_servers, stop_servers

import nyala

DDL_PROGRAM = """
import json, sys, nyala, pyarrow as pa
client = nyala.connect(sys.argv[1])
schema = pa.schema([("key", pa.int64()), ("value", pa.int64())])
tables = {name: client.create_table(name, schema, ["key"]) for name in ("columns", "live", "next")}
timestamp = max(table.insert([{"key": 1, "value": len(name) + (name == "next")}]).timestamp
                for name, table in tables.items())
tables["columns"].alter(drop_columns=["value"])
tables["columns"].alter(add_columns=[pa.field("value", pa.int64())], defaults={"value": -1})
tables["live"].alter(new_name="former")
tables["next"].alter(new_name="live")
client.create_table("later", schema, ["key"]).alter(add_columns=[pa.field("note", pa.string())])
print(json.dumps(timestamp))
"""
ROWS_AT_TIMESTAMP = {
    "columns": [{"key": 1, "value": 7}],
    "live": [{"key": 1, "value": 4}],
    "later": None,
}


def detect_violation(directory):
    current_directory = local_cluster.BIN_DIRECTORY
    local_cluster.BIN_DIRECTORY = Path(os.environ["NYALA_PREVIOUS_VENV"]) / "bin"
    cluster = Cluster(directory)
    cluster.initialize_cluster().close()

    def run_ddl():
        command = [
            local_cluster.BIN_DIRECTORY / "python",
            "-c",
            DDL_PROGRAM,
            cluster.get_master_addresses(),
        ]
        return json.loads(subprocess.check_output(command, timeout=100))

    timestamp = None if "--control" in sys.argv else run_ddl()
    stop_servers(cluster.servers)
    local_cluster.BIN_DIRECTORY = current_directory
    start_servers(cluster.servers)
    assert cluster.wait_until_healthy(60)
    timestamp = timestamp or run_ddl()

    client, has_violation = cluster.connect_client(), False
    for name, expected_rows in ROWS_AT_TIMESTAMP.items():
        try:
            rows = client.open_table(name).scan(timestamp=timestamp).to_arrow().to_pylist()
        except nyala.Error as error:
            print(f"table {name}: {error}")
            continue
        print(f"table {name}: the scan gives {rows}; at that timestamp it had {expected_rows}")
        has_violation |= rows != expected_rows
    return has_violation


run_reproduction(detect_violation)
