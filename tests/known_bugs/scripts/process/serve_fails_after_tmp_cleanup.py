"""`nyala serve` fails every statement after the system has cleaned its temporary directory.

Trigger: its empty directories are removed, as by systemd-tmpfiles, and a timeout ends a worker.
Expected: later statements succeed.
Observed: no new worker starts.
With --control, nothing is removed.
"""

import os
import subprocess
import time

import local_cluster
from adbc_driver_flightsql import dbapi
from local_cluster import IS_CONTROL

ADDRESS = "127.0.0.1:7060"
QUERY = "SELECT count(*) FROM rows"


def run_statement(statement, timeout=30):
    """Returns the rows, or the text of the error."""
    options = {
        f"adbc.flight.sql.rpc.timeout_seconds.{call}": str(timeout)
        for call in ("query", "fetch", "update")
    }
    try:
        with (
            dbapi.connect(f"grpc://{ADDRESS}", db_kwargs=options, autocommit=True) as connection,
            connection.cursor() as cursor,
        ):
            cursor.execute(statement)
            return cursor.fetchall()
    except (dbapi.Error, OSError) as error:
        return str(error)


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory)
    local_cluster.insert_rows(local_cluster.create_table(cluster.initialize_cluster()), 0, 5)
    arguments = ["serve", "--listen", ADDRESS, "--masters", cluster.get_master_addresses()]
    process = subprocess.Popen(
        [local_cluster.BIN_DIRECTORY / "nyala", *arguments],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        env=os.environ | {"TMPDIR": str(directory)},
    )
    assert process.stdout.readline().startswith(b"grpc")
    assert run_statement(QUERY) == [(5,)]
    if not IS_CONTROL:
        (serve_directory,) = directory.glob("nyala-serve-*")
        local_cluster.run_program("find", serve_directory, "-type", "d", "-empty", "-delete")
    assert "TIMEOUT" in run_statement("SELECT sleep_ms(20000)", timeout=1)
    time.sleep(2)
    errors = [result for _ in range(10) if (result := run_statement(QUERY)) != [(5,)]]
    print(f"{len(errors)} of 10 statements failed: {errors[:1]}")
    return bool(errors)


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
