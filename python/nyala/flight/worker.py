"""The process in which `nyala serve` or a client calls DuckDB, for one request at a time.

The server sends a function and its arguments. The reply is ("result", value) or ("error", error).
"""

import os
import sys
import tempfile
import threading
from collections.abc import Generator
from multiprocessing.connection import Connection

import pyarrow as pa

from nyala.client import Client, connect
from nyala.errors import Error
from nyala.flight.jdbc_driver import list_truncated_timestamps
from nyala.sql.preparation import bind_parameters


def bind_parameter_columns(
    client: Client, statement: str, columns: list[pa.Array], truncates_timestamps: bool
) -> str:
    """Each column has one value. A scalar would be pickled as a Python value, which may differ."""
    values = [column[0] for column in columns]
    truncated_values = list_truncated_timestamps(values) if truncates_timestamps else {}
    return bind_parameters(client, statement, values, truncated_values)


def _exit_with_server() -> None:
    """The server holds the other end of standard input, and writes nothing to it."""
    os.read(sys.stdin.fileno(), 1)
    os._exit(0)


def _answer_request(client: Client, connection: Connection) -> None:
    """A generator's values precede the reply, each as ("element", value)."""
    function, arguments = connection.recv()
    try:
        result = function(client, *arguments)
        if isinstance(result, Generator):
            for element in result:
                connection.send(("element", element))
            result = None
    except Exception as error:
        connection.send(("error", error if isinstance(error, Error) else Error(repr(error))))
    else:
        connection.send(("result", result))


def run_worker(
    descriptor: int, masters: str, certs_dir: str, user_name: str, directory: str
) -> None:
    threading.Thread(target=_exit_with_server, daemon=True).start()
    tempfile.tempdir = directory
    connection = Connection(descriptor)
    client = connect(masters, certs_dir, as_user=user_name or None)
    connection.send(("result", None))
    try:
        while True:
            _answer_request(client, connection)
    except (EOFError, ConnectionError):
        os._exit(0)
