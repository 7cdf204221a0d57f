"""The connection to a cluster: DDL and administration."""

import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

import pyarrow as pa

from nyala import _native
from nyala.access import PRIVILEGES, AccessPolicy, Grant
from nyala.description import (
    Range,
    RollingRanges,
    TableDescription,
    create_codecs,
    encode_bound,
    encode_columns,
    encode_range,
    encode_rolling_ranges,
    list_names,
)
from nyala.errors import DEFAULT_TIMEOUT, InvalidArgument
from nyala.final_errors import FinalErrorIterator
from nyala.scan import Scan
from nyala.table import Table

if TYPE_CHECKING:
    from nyala.flight.worker_pool import WorkerPool
    from nyala.sql.database import Databases


def connect(
    masters: str | Sequence[str] | None = None,
    certs_dir: str | os.PathLike[str] | None = None,
    *,
    as_user: str | None = None,
) -> "Client":
    """Returns a client of the masters at "HOST:PORT,...". The default is $NYALA_MASTERS.

    `certs_dir` is a directory from `nyala cert issue`, for mutual TLS. The default is
    $NYALA_CERTS_DIR, and "" means no TLS. Connections are opened by the first call that needs them.
    With `as_user`, a client with the role `admin` or `node` has only that user's grants.
    """
    masters = masters or os.environ.get("NYALA_MASTERS")
    if not masters:
        raise InvalidArgument("pass the masters' addresses, or set NYALA_MASTERS")
    if certs_dir is None:
        certs_dir = os.environ.get("NYALA_CERTS_DIR", "")
    if as_user == "":
        raise InvalidArgument("as_user must not be empty")
    addresses = ",".join(list_names(masters))
    native = _native.Client.connect(addresses, os.fspath(certs_dir), as_user or "")
    return Client(
        native, (addresses, str(Path(certs_dir).absolute()) if certs_dir else "", as_user)
    )


def _encode_privilege(privilege: str) -> int:
    if privilege not in PRIVILEGES:
        raise InvalidArgument(f"privilege {privilege!r} is not one of {', '.join(PRIVILEGES)}")
    return PRIVILEGES.index(privilege) + 1


class Client:
    """Thread-safe. Its tables share one set of connections and one location cache.

    Timeouts are in seconds. A DDL call that raises `Unavailable` may still take effect, entirely
    or not at all.
    """

    def __init__(self, native: _native.Client, arguments: tuple[str, str, str | None]) -> None:
        self._native = native
        self._connect_arguments = arguments
        self._is_closed = False
        self._sql_workers: WorkerPool | None = None
        self._sql_databases: Databases | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends every call in progress, and every later one, with an error."""
        self._native.close()
        self._is_closed = True
        self._sql_databases = self._sql_workers = None

    def create_table(
        self,
        name: str,
        schema: pa.Schema,
        primary_key: Sequence[str],
        *,
        hash_columns: Sequence[str] | None = None,
        hash_buckets: int | None = None,
        range_columns: Sequence[str] | None = None,
        range_splits: Iterable[Any] | None = None,
        range_bounds: Range | None = None,
        ranges: Iterable[Range] = (),
        rolling_ranges: RollingRanges | None = None,
        auto_split: bool = True,
        defaults: Mapping[str, Any] | None = None,
        replication_factor: int = 3,
        history_retention: timedelta = timedelta(hours=24),
        version_column: str | None = None,
        atomic_key_columns: Sequence[str] | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Table:
        """Creates a table with one tablet per hash bucket and range.

        Hash and range columns are primary key columns; with `hash_buckets` alone, the whole key is
        hashed. `range_splits` divides `range_bounds`, with a tuple per split for several columns.
        `ranges` lists the ranges instead. `rolling_ranges` divides an unbounded last range.
        With `auto_split`, the masters split large and busy tablets.
        `defaults` maps column names to the values of new rows that leave them out. A write with a
        lower value in `version_column` than the stored row's is ignored.

        `atomic_key_columns` are the first columns of the primary key. Rows that are equal in them
        always share a tablet, for `Table.write_atomically()`. Only they can be hash or range
        columns, and `hash_buckets` alone hashes all of them.
        """
        definition = encode_columns(schema, defaults)
        codecs = create_codecs(definition["schema"])
        range_column_names = list_names(range_columns)
        for column in range_column_names:
            if column not in codecs:
                raise InvalidArgument(f"the range column {column!r} is not in table {name!r}")
        range_codecs = [codecs[column] for column in range_column_names]
        if not hash_columns and hash_buckets is not None and hash_buckets > 1:
            hash_columns = atomic_key_columns or primary_key
        definition |= {
            "name": name,
            "primary_key": list_names(primary_key),
            "version_column": version_column or "",
            "atomic_key_columns": list_names(atomic_key_columns),
            "hash_columns": list_names(hash_columns),
            "hash_buckets": hash_buckets or 0,
            "range_columns": range_column_names,
            "range_splits": [
                encode_bound(split, range_codecs)
                for split in (() if range_splits is None else range_splits)
            ],
            "range_bounds": encode_range(range_bounds or (None, None), range_codecs),
            "replication_factor": replication_factor,
            "history_retention": history_retention,
            "ranges": [encode_range(bounds, range_codecs) for bounds in ranges],
            "rolling_ranges": encode_rolling_ranges(rolling_ranges),
            "auto_split": bool(auto_split),
        }
        return Table(self._native.create_table(definition, timeout))

    def open_table(self, name: str, timeout: float = DEFAULT_TIMEOUT) -> Table:
        """Raises `NotFound` if there is no such table."""
        return Table(self._native.open_table(name, timeout))

    def drop_table(self, name: str, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Deletes the table and all of its rows."""
        self._native.drop_table(name, timeout)

    def list_tables(self, timeout: float = DEFAULT_TIMEOUT) -> list[str]:
        """Returns the names of all tables, sorted."""
        return self._native.list_table_names(timeout)

    def describe_tables(self, timeout: float = DEFAULT_TIMEOUT) -> list[TableDescription]:
        """Returns the definitions of all tables, sorted by name."""
        return list(map(TableDescription.from_native, self._native.list_tables(timeout)))

    def sql(self, statement: str, timestamp: int | None = None) -> pa.RecordBatchReader:
        """Runs one read-only DuckDB statement over the snapshot of all tables at `timestamp`.

        The default covers every write acknowledged before the call. The servers evaluate filters,
        aggregates and top rows where they can, and "EXPLAIN SELECT ..." shows which.
        """
        from nyala.sql import may_overflow_stack, open_result

        if may_overflow_stack(statement):
            schema, batches = self._open_result_in_worker(statement, timestamp)
        else:
            schema, batches = open_result(self, statement, timestamp)
        return pa.RecordBatchReader.from_batches(schema, FinalErrorIterator(iter(batches)))

    def _open_result_in_worker(
        self, statement: str, timestamp: int | None
    ) -> tuple[pa.Schema, Iterator[pa.RecordBatch]]:
        """A crash of DuckDB then fails only the statement."""
        from nyala.flight.worker_pool import WorkerPool

        self.list_tables()  # Fails after close(), and in a forked child.
        workers = self._sql_workers = self._sql_workers or WorkerPool(*self._connect_arguments)
        *_, user_name = self._connect_arguments
        return workers.open_result(statement, lambda: self._is_closed, user_name, timestamp)

    def open_scan_token(self, token: bytes, timeout: float = DEFAULT_TIMEOUT) -> Scan:
        """Opens one part of a scan that `Scan.to_tokens()` split, in this or another process."""
        return Scan._open_token(self._native, token, timeout)

    def initialize_cluster(self, timeout: float = DEFAULT_TIMEOUT) -> str:
        """Makes a cluster of the masters, unless they already form one. Returns the cluster ID."""
        return self._native.initialize_cluster(timeout)

    def get_cluster_status(self, timeout: float = DEFAULT_TIMEOUT) -> dict[str, Any]:
        """Returns the leader master's view: "leader_master", "masters" and "tservers".

        Its "tablet_count", "under_replicated_count" and "unavailable_count" lag behind those of
        `check_cluster`, but cost no request to a tablet server.
        """
        return self._native.get_cluster_status(timeout)

    def set_server_mode(self, address: str, mode: str, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Sets a tablet server's `mode` to "normal", "maintenance" or "draining".

        Its leaderships or replicas move in the background; `get_cluster_status` shows the progress.
        """
        self._native.set_server_mode(address, mode, timeout)

    def add_master(self, address: str, timeout: float = DEFAULT_TIMEOUT) -> bool:
        """Starts to add the running master at `address`. Repeat it until it returns True."""
        return self._native.change_masters(True, address, timeout)

    def remove_master(self, address: str, timeout: float = DEFAULT_TIMEOUT) -> bool:
        """Starts to remove the master at `address`. Repeat it until it returns True."""
        return self._native.change_masters(False, address, timeout)

    def recover_tablets(
        self,
        lost_addresses: Sequence[str],
        dry_run: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
        *,
        accept_loss: bool = False,
    ) -> list[dict[str, Any]]:
        """Declares tablet servers lost for good, and rebuilds the tablets without a majority.

        Acknowledged writes may be lost. Without `accept_loss`, a tablet is refused if its rebuild
        would give up data behind read errors, or drop a column of its table. Returns the "tablets"
        of `nyala cluster recover --json`.
        """
        return self._native.recover_tablets(list(lost_addresses), dry_run, timeout, accept_loss)

    def recover_masters(
        self,
        dry_run: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
        *,
        lost_servers: Sequence[str] = (),
    ) -> dict[str, Any]:
        """Rebuilds a master group without a majority, with the "source" master as its only member.

        It is refused while a tablet server does not answer, unless `lost_servers` has its address
        or ID. Such a server is banned for good. DDL may be lost. Returns what
        `nyala master recover --json` prints.
        """
        return self._native.recover_masters(list(lost_servers), dry_run, timeout)

    def get_activity(self, timeout: float = DEFAULT_TIMEOUT) -> dict[str, Any]:
        """Returns the heaviest running "scans" and "clients" of the whole cluster."""
        return self._native.get_activity(timeout)

    def cancel_scan(self, scan_id: str, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Makes the scan with a "scan_id" from `get_activity` fail, whichever client runs it."""
        self._native.cancel_scan(scan_id, timeout)

    def finalize_upgrade(self, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Turns on the formats of the release that all servers run, which rules out a rollback.

        Returns the cluster's feature level.
        """
        return self._native.finalize_upgrade(timeout)

    def grant(
        self, user: str, table: str, privilege: str, timeout: float = DEFAULT_TIMEOUT
    ) -> None:
        """Lets `user` "read", "write" or "manage" the tables that match a pattern, like "a.*"."""
        self._native.add_grant(user, table, _encode_privilege(privilege), timeout)

    def revoke(
        self,
        user: str,
        table: str | None = None,
        privilege: str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> None:
        """Removes the grants of `user` with exactly this pattern and privilege. None matches all.

        Raises NotFound if no grant matches.
        """
        if table == "":
            raise InvalidArgument("table must not be empty")
        privilege_number = 0 if privilege is None else _encode_privilege(privilege)
        self._native.revoke_grants(user, table or "", privilege_number, timeout)

    def revoke_certificate(self, serial_number: str, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Refuses the certificate with this hexadecimal number for good, unless it is a node's."""
        self._native.revoke_certificate(serial_number, timeout)

    def get_access_policy(self, timeout: float = DEFAULT_TIMEOUT) -> AccessPolicy:
        """Returns the grants and the revoked certificates. A user gets only that user's grants."""
        grants, serial_numbers = self._native.get_access_policy(timeout)
        return AccessPolicy(
            [Grant(user, table, PRIVILEGES[number - 1]) for user, table, number in grants],
            serial_numbers,
        )

    def check_cluster(self, checksum: bool = False, timeout: float = 5.0) -> dict[str, Any]:
        """Asks every server, and returns the document of `nyala cluster check --json`.

        A master group that has no leader for `timeout` seconds is reported as unhealthy.
        """
        return self._native.check_cluster(checksum, timeout)

    def get_metrics(self) -> dict[str, int]:
        """Returns this client's counters, such as "tserver_requests_total"."""
        return self._native.get_metrics()
