"""After a cluster moves to new addresses, a server that did not return has no address.

Expected: `nyala master remove OLD_ADDRESS` removes it, as in 0.5.0.
Observed: "is not one of the masters A,,B", and the verdict stays degraded.
--control keeps the addresses.
"""

import sys

import local_cluster

# Each server has its own host, which changes with its port.
local_cluster.Server.address = property(
    lambda server: f"127.0.{server.port // 100 % 10}.{server.port % 100 + 2}:{server.port}"
)


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, tserver_count=4)
    with cluster.initialize_cluster() as client:
        local_cluster.insert_rows(local_cluster.create_table(client), 0, 100)
    assert cluster.wait_until_healthy(60)
    local_cluster.stop_servers(cluster.servers)
    lost_server = cluster.masters.pop()
    if "--control" not in sys.argv:
        for server in cluster.servers:
            server.port += 300
    local_cluster.start_servers(cluster.servers)
    assert local_cluster.wait_until(lambda: cluster.count_rows() == 100, 60)
    result = cluster.run_command("master", "remove", lost_server.address)
    print(result.stdout)
    print(cluster.run_command("cluster", "check", "--wait", "15").stdout)
    return result.returncode != 0


local_cluster.run_reproduction(detect_violation)
