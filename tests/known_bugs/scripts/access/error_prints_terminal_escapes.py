"""Stored text reaches the terminal unescaped through the error messages of `nyala sql`.

Trigger: a writer stores a string with the escape sequence that clears the screen. An analyst on a
terminal runs `nyala sql` with a cast of that column, which fails and quotes the value.
Expected: control characters are escaped, as they are in the rows that the same command prints.
Observed: the terminal receives the sequence.
With --control, the statement selects the column without a cast.
"""

import os
import subprocess

import access_cluster
import pyarrow as pa
from access_cluster import IS_CONTROL
from local_cluster import BIN_DIRECTORY, run_reproduction

ESCAPE_SEQUENCE = "\x1b[2J"
STATEMENT = "SELECT note FROM notes" if IS_CONTROL else "SELECT note::INTEGER FROM notes"


def detect_violation(directory):
    cluster = access_cluster.Cluster(directory)
    schema = pa.schema([("id", pa.int64()), ("note", pa.string())])
    cluster.initialize_cluster().create_table("notes", schema, ["id"], hash_buckets=2).insert(
        [{"id": 1, "note": f"a{ESCAPE_SEQUENCE}b"}]
    )
    controller_descriptor, terminal_descriptor = os.openpty()
    subprocess.run(
        [BIN_DIRECTORY / "nyala", "sql", STATEMENT, "--masters", cluster.get_master_addresses()],
        stdin=subprocess.DEVNULL,
        stdout=terminal_descriptor,
        stderr=terminal_descriptor,
        timeout=60,
    )
    output = os.read(controller_descriptor, 4096).decode()
    print(repr(output[:200]))
    return ESCAPE_SEQUENCE in output


run_reproduction(detect_violation)
