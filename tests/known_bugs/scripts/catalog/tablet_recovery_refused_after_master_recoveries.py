"""`nyala cluster recover` never succeeds after repeated recoveries of the masters.

Trigger: the third `nyala master recover` of an hour uses a backup from before the first.
Expected: a later `nyala cluster recover` rebuilds the tablet from its running survivor.
Observed: the survivor refuses it for good.
With --control, the third recovery uses the current catalog.
"""

import shutil
import signal
import time

import local_cluster
from local_cluster import IS_CONTROL


def recover_masters(cluster, backup_directory=None):
    lost_masters = cluster.masters[0 if backup_directory else 1 :]
    for master in lost_masters:
        master.destroy_disk()
    if backup_directory:
        shutil.copytree(backup_directory, cluster.masters[0].data_directory)
    local_cluster.start_servers(lost_masters)
    addresses = ",".join(server.address for server in cluster.tservers)
    result = cluster.run_command("master", "recover", "--yes", "--lost", addresses)
    assert result.returncode == 0, result.stdout
    assert cluster.wait_until_healthy(60)


def try_recover_tablets(cluster):
    lost_servers = cluster.tservers[1:]
    for server in lost_servers:
        server.destroy_disk()
        server.start_process()
    for _ in range(6):
        time.sleep(4)
        result = cluster.run_command(
            "cluster", "recover", "--yes", *(server.address for server in lost_servers)
        )
        if result.returncode == 0:
            assert cluster.wait_until_healthy(60)
            return True
    print(result.stdout)
    return False


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory)
    table = local_cluster.create_table(cluster.initialize_cluster(), bucket_count=1)
    local_cluster.insert_rows(table, 0, 1000)
    assert cluster.wait_until_healthy(60)
    cluster.masters[0].stop_process(signal.SIGTERM)
    shutil.copytree(cluster.masters[0].data_directory, directory / "catalog-backup")
    cluster.masters[0].start_process()
    assert cluster.wait_until_healthy(60)

    recover_masters(cluster)
    recover_masters(cluster)
    assert try_recover_tablets(cluster)
    recover_masters(cluster, None if IS_CONTROL else directory / "catalog-backup")
    return not try_recover_tablets(cluster)


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
