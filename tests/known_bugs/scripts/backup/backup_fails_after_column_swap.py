"""An unfinished backup can never finish after a column takes another column's name, although none
was dropped.

Trigger: after `backup create --plan-only`, two columns exchange their names.
Expected: the backup completes, as after any other rename.
Observed: this and every later `backup create` fails, for all tables, until someone passes
--restart.
With --control, the columns get unused names.
"""

import pyarrow as pa
from backup_commands import IS_CONTROL, run_backup
from local_cluster import Cluster, run_reproduction


def detect_violation(directory):
    cluster = Cluster(directory)
    schema = pa.schema([("key", pa.int64()), ("origin", pa.string()), ("destination", pa.string())])
    table = cluster.initialize_cluster().create_table("rows", schema, ["key"])
    table.insert([{"key": 1, "origin": "Oslo", "destination": "Rome"}])
    uri = directory / "backups"
    run_backup(cluster, "create", uri, "--plan-only").check_returncode()
    new_names = ["source", "target"] if IS_CONTROL else ["destination", "origin"]
    table.alter(rename_columns=dict(zip(["origin", "destination"], new_names, strict=False)))
    return run_backup(cluster, "create", uri).returncode != 0


run_reproduction(detect_violation)
