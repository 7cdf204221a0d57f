"""Computes the same checksum of a tablet's rows on the servers, or from a backup's files."""

from typing import NamedTuple

import pyarrow as pa

from nyala import _native
from nyala.backup.reading import TableReader
from nyala.client import Client
from nyala.errors import Error, Unavailable
from nyala.files.definitions import import_columns

HASH_SUM_MODULUS = 2**63
HASHED_BATCH_ROW_COUNT = 256  # Bounds the memory of repeated defaults.


class Checksum(NamedTuple):
    row_count: int
    hash_sum: int


def fetch_checksum(client: Client, token: bytes) -> Checksum:
    counts, sums = client.open_scan_token(token).to_arrow().to_pydict().values()
    return Checksum(sum(counts), sum(int(each or 0) for each in sums) % HASH_SUM_MODULUS)


def fetch_checksum_if_readable(client: Client, token: bytes) -> Checksum | None:
    """Returns None if the snapshot of `token` has expired, or its column or range was dropped."""
    try:
        return fetch_checksum(client, token)
    except Unavailable:
        raise
    except Error:
        return None


def compute_stored_checksum(reader: TableReader, tablet_id: int) -> Checksum:
    """Covers the rows as a restore gives them, with the defaults of the columns that they lack."""
    schema, defaults = import_columns(reader.table.definition)
    row_count = hash_sum = 0
    for rows in reader.read_rows(tablet_id):
        row_count += rows.num_rows
        stored_names = set(rows.column_names)
        for batch in rows.to_batches(HASHED_BATCH_ROW_COUNT):
            columns = [
                batch[field.name]
                if field.name in stored_names
                else pa.repeat(defaults.get(field.name, pa.scalar(None, field.type)), len(batch))
                for field in schema
            ]
            hash_sum += _native.sum_row_hashes(pa.record_batch(columns, names=schema.names))
    return Checksum(row_count, hash_sum % HASH_SUM_MODULUS)
