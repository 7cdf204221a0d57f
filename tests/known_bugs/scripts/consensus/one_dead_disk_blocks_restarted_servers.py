"""After a restart of three machines, one dead disk of twelve keeps intact servers from starting.

Trigger: each machine has a master and four tablet servers. All stop, and one does not return.
Expected: every tablet has a majority, and serves.
Observed: intact servers wait for that witness, and tablets stay unavailable.
With --control, that server stops 10 s before the others.
"""

import signal
import time

import local_cluster
import machine_cluster
from local_cluster import IS_CONTROL

import nyala


def list_witnesses(server):
    lines = server.log_path.read_text().split("Changing witnesses to ")
    return lines[-1].splitlines()[0].split(", ")


def detect_violation(directory):
    cluster = machine_cluster.Cluster(
        directory, tserver_count=12, tserver_flags=["--memory-limit=128MiB"], shares_machines=True
    )
    for index, server in enumerate(cluster.tservers):
        server.host = cluster.masters[index % 3].host
    table = local_cluster.create_table(cluster.initialize_cluster(), bucket_count=48)
    local_cluster.insert_rows(table, 0, 1000)
    time.sleep(3)
    cluster.run_command("cluster", "check", "--wait", "60").check_returncode()
    witnesses = [address for server in cluster.tservers for address in list_witnesses(server)]
    failed_server = max(cluster.tservers, key=lambda server: witnesses.count(server.address))
    if IS_CONTROL:
        failed_server.stop_process()
        time.sleep(10)
    local_cluster.stop_servers(cluster.servers, signal.SIGKILL)
    local_cluster.start_servers([each for each in cluster.servers if each is not failed_server])
    try:
        table.upsert([{"key": key} for key in range(1000)], timeout=40)
    except nyala.Error as error:
        print(f"a write after the restart gives {error}")
        return True
    return False


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
