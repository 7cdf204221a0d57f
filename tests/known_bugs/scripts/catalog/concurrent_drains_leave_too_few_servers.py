"""Two concurrent drains are both accepted, although they leave fewer servers than the replication
factor.

Trigger: of four tablet servers with a table of replication factor 3, two are drained at the same
moment.
Expected: one of the two requests is refused.
Observed: both are accepted. Neither drain can finish, and new tables and ranges are refused.
--control sends the requests one after the other.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from catalog_cluster import Cluster, call_or_describe_error
from local_cluster import SCHEMA, create_table, run_reproduction


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=4)
    client = cluster.initialize_cluster()
    create_table(client, bucket_count=24)
    addresses = [server.address for server in cluster.tservers[:2]]

    def start_drain(address):
        return call_or_describe_error(lambda: client.set_server_mode(address, "draining"))

    for attempt_number in range(10):
        with ThreadPoolExecutor(1 if "--control" in sys.argv else 2) as executor:
            results = list(executor.map(start_drain, addresses))
        if results == [None, None]:
            print(f"Both drains were accepted in attempt {attempt_number}")
            print(
                "create_table:",
                call_or_describe_error(lambda: client.create_table("other", SCHEMA, ["key"])),
            )
            return True
        for address in addresses:
            client.set_server_mode(address, "normal")
    return False


run_reproduction(detect_violation)
