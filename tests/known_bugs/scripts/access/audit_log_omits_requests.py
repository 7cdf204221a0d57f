"""The audit log omits requests that are refused for their role, and an accepted request that
repeats a refused one.

Trigger 1: under TLS, a client with the role writer calls drop_table() and set_server_mode().
Trigger 2: an admin's client calls set_server_mode(ADDRESS, "draining"), which is refused since only
three tablet servers exist. A fourth is started. The client repeats the call, and the server is
drained.
Expected: a master logs each DDL and admin request before it acts, and again if it refuses it.
Observed 1: no master has a line about the writer. Observed 2: the last audit line says that the
drain was refused, and the drain that took effect has no line.
With --control, the admin drops a missing table (refused and logged), and a new client repeats the
drain.
"""

import time

import access_cluster
from access_cluster import IS_CONTROL
from local_cluster import create_table, run_reproduction, wait_until

import nyala


def read_audit_lines(cluster, text):
    return sorted(
        line
        for master in cluster.masters
        for line in master.log_path.read_text().splitlines()
        if "Audit:" in line and text in line
    )


def expect_refusal(function):
    try:
        function()
    except nyala.Error as error:
        print(f"refused: {type(error).__name__}: {error}")
    else:
        raise AssertionError("the request was not refused")


def detect_violation(directory):
    cluster = access_cluster.Cluster(directory, uses_tls=True)
    admin_client = cluster.initialize_cluster()
    create_table(admin_client, bucket_count=3)
    address = cluster.tservers[0].address

    if IS_CONTROL:
        expect_refusal(lambda: admin_client.drop_table("missing"))
    else:
        writer_client = cluster.connect_client("writer")
        expect_refusal(lambda: writer_client.drop_table("rows"))
        expect_refusal(lambda: writer_client.set_server_mode(address, "draining"))
    time.sleep(1)
    refusal_lines = read_audit_lines(cluster, "'missing'" if IS_CONTROL else '(writer "writer")')
    print(f"audit lines about that caller: {len(refusal_lines)}")

    expect_refusal(lambda: admin_client.set_server_mode(address, "draining"))
    cluster.start_server(cluster.add_tserver())
    assert wait_until(
        lambda: sum(each["live"] for each in admin_client.get_cluster_status()["tservers"]) == 4, 30
    )
    time.sleep(3)
    (cluster.connect_client() if IS_CONTROL else admin_client).set_server_mode(address, "draining")
    modes = {
        each["address"]: each["mode"] for each in admin_client.get_cluster_status()["tservers"]
    }
    assert modes[address] == "draining", modes
    time.sleep(1)
    drain_lines = read_audit_lines(cluster, f"set tablet server '{address}'")
    print(f"{address} is draining. Its audit lines:", *drain_lines, sep="\n  ")
    return not refusal_lines or "refused" in drain_lines[-1]


run_reproduction(detect_violation)
