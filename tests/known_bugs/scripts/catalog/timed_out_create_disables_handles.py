"""A creation that times out creates no table, but still makes the writes of another table's handles
fail.

Trigger: table "orders" is renamed to "orders_old" while a client has a handle that it opened as
"orders". Two of the table's three servers are paused. create_table("orders") raises Unavailable.
The servers resume.
Expected: the creation takes effect entirely (a table "orders" exists) or not at all (the handle
still follows its table, and its writes succeed).
Observed: no table "orders" exists, and every write of the handle fails with "another table has
taken the name 'orders'".
--control leaves out the create_table call.
"""

import signal
import sys
import time

from catalog_cluster import Cluster, call_or_describe_error
from local_cluster import SCHEMA, insert_rows, run_reproduction


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=5)
    operator_client = cluster.initialize_cluster()
    table = operator_client.create_table("orders", SCHEMA, ["key"])
    handle = cluster.connect_client().open_table("orders")
    table.alter(new_name="orders_old")
    insert_rows(handle, 0, 1)

    voters = table.list_tablets()[0]["voters"]
    paused_servers = [server for server in cluster.tservers if server.address in voters[:2]]
    for server in paused_servers:
        server.process.send_signal(signal.SIGSTOP)
    if "--control" not in sys.argv:
        print(
            "create_table:",
            call_or_describe_error(
                lambda: operator_client.create_table("orders", SCHEMA, ["key"], timeout=3)
            ),
        )
    time.sleep(2)
    for server in paused_servers:
        server.process.send_signal(signal.SIGCONT)
    assert cluster.wait_until_healthy()
    time.sleep(5)

    names = operator_client.list_tables()
    result = call_or_describe_error(lambda: insert_rows(handle, 1, 1))
    print(f"Tables: {names}\nWrite through the handle: {result}")
    return "orders" not in names and isinstance(result, str)


run_reproduction(detect_violation)
