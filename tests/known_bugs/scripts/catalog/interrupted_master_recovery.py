"""An interrupted `nyala master recover` cannot be repeated, and leaves a smaller group.

Trigger: Ctrl-C ends the command just after it has rebuilt the group on one master.
Expected: its repetition completes the group of three.
Observed: the repetition fails, or the group stays smaller.
With --control, the command is not interrupted.
"""

import signal
import subprocess

import local_cluster
from local_cluster import IS_CONTROL


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, tserver_count=4)
    client = cluster.initialize_cluster()
    table = client.create_table(
        "rows", local_cluster.SCHEMA, ["key"], hash_buckets=4, replication_factor=1
    )
    local_cluster.insert_rows(table, 0, 1000)
    assert cluster.wait_until_healthy(60)
    cluster.tservers[0].destroy_disk()
    for master in cluster.masters[1:]:
        master.destroy_disk()
        master.start_process()
    arguments = ["master", "recover", "--yes", "--lost", cluster.tservers[0].address]
    process = subprocess.Popen(
        [
            local_cluster.BIN_DIRECTORY / "nyala",
            *arguments,
            "--masters",
            cluster.get_master_addresses(),
        ]
    )
    log_path = cluster.masters[0].log_path
    assert local_cluster.wait_until(lambda: "rebuilt the master group" in log_path.read_text(), 60)
    if not IS_CONTROL:
        process.send_signal(signal.SIGINT)
    exit_status = process.wait() and cluster.run_command(*arguments).returncode
    is_complete = local_cluster.wait_until(
        lambda: len(client.get_cluster_status()["masters"]) == 3, 20
    )
    print(f"the last command exited with {exit_status}; the group is complete: {is_complete}")
    return exit_status != 0 or not is_complete


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
