"""A table of 15 columns whose rows are functions of an index and a version."""

import threading
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

import nyala
from harness.report import check_equal

ACCOUNT_COUNT = 6000
# A row has 256 bytes, and takes about this many in a segment.
STORED_ROW_BYTES = 220
ROW_COUNT_HELP = f"Each takes about {STORED_ROW_BYTES} bytes on each replica."
WRITE_TIMEOUT_SECONDS = 300
LOAD_BATCH_ROW_COUNT = 5000
HEX_DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)
PAYLOAD_WORD_COUNT = 22
ATTRIBUTE_COUNT = 10
SCHEMA = pa.schema(
    [("account_id", pa.int64()), ("shipment_id", pa.string()), ("row_index", pa.int64())]
    + [pa.field("version", pa.int64(), nullable=False), ("payload", pa.binary())]
    + [(f"attribute_{index}", pa.int32()) for index in range(ATTRIBUTE_COUNT)]
)

Integers = NDArray[np.int64]


def hash_integers(values: NDArray[Any]) -> NDArray[np.uint64]:
    """Returns the SplitMix64 finalizer of each value."""
    hashes = values.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    hashes = (hashes ^ (hashes >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    hashes = (hashes ^ (hashes >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return hashes ^ (hashes >> np.uint64(31))


def _convert_to_array(byte_matrix: NDArray[np.uint8], data_type: pa.DataType) -> pa.Array:
    row_count, width = byte_matrix.shape
    offsets = np.arange(row_count + 1, dtype=np.int32) * width
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(np.ascontiguousarray(byte_matrix))]
    return pa.Array.from_buffers(data_type, row_count, buffers)


def generate_keys(indexes: Integers) -> pa.RecordBatch:
    digits = (hash_integers(indexes)[:, None] >> np.arange(60, -4, -4).astype(np.uint64)) & 15
    shipment_ids = _convert_to_array(HEX_DIGITS[digits], pa.string())
    return pa.record_batch({"account_id": indexes % ACCOUNT_COUNT, "shipment_id": shipment_ids})


def generate_rows(indexes: Integers, versions: Integers) -> pa.RecordBatch:
    seeds = hash_integers(indexes * 1_000_003 + versions)
    words = hash_integers(seeds[:, None] + np.arange(PAYLOAD_WORD_COUNT, dtype=np.uint64))
    attributes = np.ascontiguousarray((words[:, :ATTRIBUTE_COUNT] & 1023).astype(np.int32).T)
    payloads = _convert_to_array(words.view(np.uint8), pa.binary())
    columns = [*generate_keys(indexes).columns, indexes, versions, payloads, *attributes]
    return pa.record_batch(columns, schema=SCHEMA)


class Shipments:
    """A new table, and the expected version of each of its rows.

    The caller must write the rows that a `prepare_` method returns. Threads use disjoint indexes.
    """

    def __init__(
        self, client: nyala.Client, name: str, tablet_count: int, max_row_count: int, **options: Any
    ) -> None:
        if tablet_count > 1:
            options |= {"hash_columns": ["account_id"], "hash_buckets": tablet_count}
        options.setdefault("auto_split", False)
        self.table = client.create_table(name, SCHEMA, ["account_id", "shipment_id"], **options)
        self.versions = np.zeros(max_row_count, np.int64)
        self.row_count = 0
        self._lock = threading.Lock()

    def allocate_indexes(self, row_count: int) -> Integers:
        with self._lock:
            self.row_count += row_count
            return np.arange(self.row_count - row_count, self.row_count)

    def draw_indexes(
        self, draw_count: int, thread_index: int, thread_count: int, is_skewed: bool = False
    ) -> Integers:
        """Returns distinct rows of one thread: uniform, or Zipf-distributed with exponent 1."""
        generator, slot_count = np.random.default_rng(), self.row_count // thread_count
        if is_skewed:
            slots = hash_integers(slot_count ** generator.random(draw_count)) % slot_count
        else:
            slots = generator.integers(slot_count, size=draw_count)
        return np.unique(slots).astype(np.int64) * thread_count + thread_index

    def prepare_upsert(self, indexes: Integers) -> pa.RecordBatch:
        self.versions[indexes] += 1
        return generate_rows(indexes, self.versions[indexes])

    def prepare_update(self, indexes: Integers) -> pa.RecordBatch:
        """The update sets only `version`."""
        self.versions[indexes] += 1
        return generate_keys(indexes).append_column("version", pa.array(self.versions[indexes]))

    def upsert_rows(self, indexes: Integers) -> int:
        """Returns the row count, like update_rows()."""
        self.table.upsert(self.prepare_upsert(indexes), timeout=WRITE_TIMEOUT_SECONDS)
        return len(indexes)

    def update_rows(self, indexes: Integers) -> int:
        self.table.update(self.prepare_update(indexes), timeout=WRITE_TIMEOUT_SECONDS)
        return len(indexes)

    def upsert_in_bulk(self, indexes: Integers) -> None:
        with self.table.writer() as writer:
            for start in range(0, len(indexes), LOAD_BATCH_ROW_COUNT):
                rows = self.prepare_upsert(indexes[start : start + LOAD_BATCH_ROW_COUNT])
                writer.upsert(rows, timeout=WRITE_TIMEOUT_SECONDS)

    def load_all_rows(self) -> None:
        self.upsert_in_bulk(self.allocate_indexes(len(self.versions)))

    def verify_totals(self) -> None:
        """Makes the servers count the rows, and add one column."""
        aggregates = {"row_count": "count", "version_sum": ("sum", "version")}
        [actual] = self.table.scan(aggregates=aggregates).to_arrow().to_pylist()
        expected = {"row_count": self.row_count, "version_sum": int(self.versions.sum())}
        check_equal("the aggregate", actual, expected)

    def read_versions(self) -> Integers:
        """Returns the stored versions by index. Checks that each row exists once."""
        rows = self.table.scan(["row_index", "version"]).to_arrow().sort_by("row_index")
        check_equal("row_index", rows["row_index"].to_numpy(), np.arange(self.row_count))
        return rows["version"].to_numpy()

    def verify_versions(self) -> None:
        check_equal("version", self.read_versions(), self.versions[: self.row_count])
