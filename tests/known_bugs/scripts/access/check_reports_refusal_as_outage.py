"""`cluster check` reports a refused certificate or role as a fault of a healthy cluster.

Trigger 1: a client whose own certificate has expired calls check_cluster().
Trigger 2: a client with the role reader calls check_cluster(checksum=True), which needs the role
admin.
Expected: nyala.PermissionDenied, as from every other call.
Observed 1: the verdict "unavailable" with the finding no_leader_master, whose next step points to
`nyala master recover`. Observed 2: the verdict "degraded" with unverified_checksum, whose next step
is to repeat the command.
With --control, both calls use a valid certificate with the role admin.
"""

import time

import access_cluster
from access_cluster import IS_CONTROL
from local_cluster import create_table, insert_rows, run_reproduction

import nyala


def has_false_verdict(cluster, certificate_name, checksum):
    try:
        health = cluster.connect_client(certificate_name).check_cluster(checksum=checksum)
    except nyala.Error as error:
        print(f"{certificate_name}: {type(error).__name__}: {error}")
        return False
    print(f"{certificate_name}, checksum={checksum}: {health['state']}, {health['findings']}")
    return not health["healthy"]


def detect_violation(directory):
    cluster = access_cluster.Cluster(directory, uses_tls=True)
    cluster.issue_certificate("expired", "admin", valid_days=2 / 86400)
    insert_rows(create_table(cluster.initialize_cluster(), bucket_count=6), 0, 1000)
    time.sleep(3)
    assert cluster.wait_until_healthy(30)
    results = [
        has_false_verdict(cluster, "admin" if IS_CONTROL else "expired", checksum=False),
        has_false_verdict(cluster, "admin" if IS_CONTROL else "reader", checksum=True),
    ]
    assert cluster.wait_until_healthy(30)
    return any(results)


run_reproduction(detect_violation)
