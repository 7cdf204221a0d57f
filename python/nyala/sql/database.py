"""The DuckDB databases that the statements of one client share, since opening one takes 70 ms."""

import ctypes
import os
import shutil
import threading
import weakref
from dataclasses import dataclass
from functools import cached_property

import duckdb

from nyala.temporary_directories import create_temporary_directory, restore_directory

# DuckDB's catalog does not tell which macros expand to aggregates or to volatile functions.
STABLE_MACROS = frozenset(["ago", "date_add", "fdiv", "fmod", "nullif", "round_even", "split_part"])


@dataclass(frozen=True)
class FunctionNames:
    stable: frozenset[str]  # Scalar functions whose result is fixed within a statement.
    aggregate: frozenset[str]
    table: frozenset[str]


class Database:
    """Its statements can reach neither files, the network, extensions nor Python variables."""

    def __init__(self, is_serial: bool = False) -> None:
        self._spill_directory = spill_directory = create_temporary_directory("sql")
        self._finalizer = weakref.finalize(self, shutil.rmtree, spill_directory, ignore_errors=True)
        self._lock = threading.Lock()
        thread_settings = {"threads": "1"} if is_serial else {}
        self._settings = {"temp_directory": str(spill_directory), **thread_settings}
        self._connection = self._open_database()
        _open_databases.add(self)

    def abandon_after_fork(self) -> None:
        """The spill directory is the parent's, and DuckDB's destructor would join its threads."""
        self._finalizer.detach()
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._connection))

    def _open_database(self) -> duckdb.DuckDBPyConnection:
        connection = duckdb.connect(config={**self._settings})
        connection.execute(
            "SET GLOBAL TimeZone = 'UTC'; SET GLOBAL Calendar = 'gregorian'; "
            "SET GLOBAL python_enable_replacements = false; "
            "SET GLOBAL arrow_large_buffer_size = true; "  # See arrow_export.py.
            "SET autoinstall_known_extensions = false; SET autoload_known_extensions = false; "
            "SET enable_external_access = false; SET lock_configuration = true"
        )
        return connection

    def create_connection(self) -> duckdb.DuckDBPyConnection:
        """The tables that a connection registers or creates as TEMP are its own."""
        restore_directory(self._spill_directory)
        with self._lock:
            try:
                self._connection.execute("SELECT 1").fetchall()
            except duckdb.Error:  # An internal error invalidates the whole database.
                self._connection = self._open_database()
            return self._connection.cursor()


_open_databases: weakref.WeakSet[Database] = weakref.WeakSet()


def _abandon_inherited_databases() -> None:
    for database in _open_databases:
        database.abandon_after_fork()


os.register_at_fork(after_in_child=_abandon_inherited_databases)


class Databases:
    def __init__(self) -> None:
        self.serial = Database(is_serial=True)

    @cached_property
    def parallel(self) -> Database:
        return Database()

    @cached_property
    def function_names(self) -> FunctionNames:
        with self.serial.create_connection() as connection:
            rows = connection.sql(
                "SELECT function_name, "
                "bool_and(function_type = 'scalar' AND stability != 'VOLATILE'), "
                "bool_or(function_type = 'aggregate') FROM duckdb_functions() "
                "WHERE function_type IN ('scalar', 'aggregate', 'macro') GROUP BY ALL"
            ).fetchall()
            table_rows = connection.sql(
                "SELECT function_name FROM duckdb_functions() WHERE function_type LIKE 'table%'"
            ).fetchall()
        return FunctionNames(
            stable=STABLE_MACROS | {name for name, is_stable, _ in rows if is_stable},
            aggregate=frozenset(name for name, _, is_aggregate in rows if is_aggregate),
            table=frozenset(name for (name,) in table_rows),
        )
