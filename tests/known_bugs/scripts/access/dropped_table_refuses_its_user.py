"""A user with a grant gets PermissionDenied instead of NotFound for a table that was dropped.

Trigger: the table is dropped and created again, while the user has a handle of the old one.
Expected: NotFound, so that the program opens the table that now has the name.
Observed: "user 'alice' lacks the privilege read on the table with ID ...".
With --control, the client is no such user.
"""

import local_cluster
from local_cluster import IS_CONTROL

import nyala


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory)
    admin = cluster.initialize_cluster()
    admin.grant("alice", "rows", "write")
    user_name = None if IS_CONTROL else "alice"
    error_names = []
    local_cluster.create_table(admin, bucket_count=3)
    for _ in range(5):
        table = nyala.connect(cluster.get_master_addresses(), as_user=user_name).open_table("rows")
        table.upsert([{"key": 1}])
        admin.drop_table("rows")
        local_cluster.create_table(admin, bucket_count=3)
        try:
            table.upsert([{"key": 1}])
        except nyala.Error as error:
            error_names.append(type(error).__name__)
    print(error_names)
    return "PermissionDenied" in error_names


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
