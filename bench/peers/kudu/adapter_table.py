"""Writes and scans Arrow rows through an adapter process. See docs/formats/bench-adapter.md."""

import io
import json
import struct
import subprocess
from typing import Any

import pyarrow as pa

FRAME_SIZES = struct.Struct("<II")
TYPE_NAMES = {
    pa.int64(): "int64",
    pa.float64(): "float64",
    pa.timestamp("us"): "timestamp",
    pa.string(): "string",
    pa.binary(): "binary",
}


def encode_rows(batch: pa.RecordBatch) -> bytes:
    """`batch` has no nulls, and is not a slice."""
    pieces = []
    for column in batch.columns:
        if pa.types.is_primitive(column.type):
            size = len(column) * column.type.byte_width
        else:
            pieces.append(column.buffers()[1][: 4 * (len(column) + 1)])
            size = int.from_bytes(pieces[-1][-4:], "little")
        pieces += [column.buffers()[-1][:size], bytes(-size % 4)]
    return b"".join(pieces)


def decode_rows(schema: pa.Schema, row_count: int, body: bytes) -> pa.RecordBatch:
    stream = io.BytesIO(body)
    columns = []
    for column_type in schema.types:
        if pa.types.is_primitive(column_type):
            pieces = [stream.read(row_count * column_type.byte_width)]
        else:
            offsets = stream.read(4 * (row_count + 1))
            size = int.from_bytes(offsets[-4:], "little")
            pieces = [offsets, stream.read(size + -size % 4)]
        buffers = [None, *map(pa.py_buffer, pieces)]
        columns.append(pa.Array.from_buffers(column_type, row_count, buffers))
    return pa.record_batch(columns, schema=schema)


class AdapterTable:
    """Creates a table, and then sends one request at a time."""

    def __init__(
        self,
        adapter: subprocess.Popen[bytes],
        name: str,
        schema: pa.Schema,
        key_column_count: int,
        hash_buckets: int,
    ) -> None:
        self._adapter = adapter
        self._schema = schema
        self._send_request(
            "create_table",
            table=name,
            columns=[{"name": field.name, "type": TYPE_NAMES[field.type]} for field in schema],
            key_column_count=key_column_count,
            hash_buckets=hash_buckets,
            range_splits=[],
            history_retention=3600,
        )
        self._read_response()
        self._send_request("open_table", table=name, is_ordered=True, request_timeout=600)
        self._client_id = self._read_response()[0]["client_id"]

    def upsert_rows(self, batch: pa.RecordBatch) -> None:
        self._send_request(
            "upsert",
            encode_rows(batch),
            client_id=self._client_id,
            row_count=batch.num_rows,
            column_count=batch.num_columns,
        )
        self._read_response()

    def scan_rows(self, column_names: list[str], max_value: float) -> pa.Table:
        self._send_request(
            "scan",
            client_id=self._client_id,
            column_count=len(column_names),
            column_indexes=[self._schema.get_field_index(name) for name in column_names],
            max_value=max_value,
        )
        schema = pa.schema(self._schema.field(name) for name in column_names)
        batches = []
        while True:
            header, body = self._read_response()
            if not header.get("is_partial"):
                return pa.Table.from_batches(batches, schema)
            batches.append(decode_rows(schema, header["row_count"], body))

    def _send_request(self, method: str, body: bytes = b"", **fields: Any) -> None:
        header = json.dumps({"id": 1, "protocol_version": 1, "method": method} | fields).encode()
        self._adapter.stdin.writelines([FRAME_SIZES.pack(len(header), len(body)), header, body])
        self._adapter.stdin.flush()

    def _read_response(self) -> tuple[dict[str, Any], bytes]:
        read = self._adapter.stdout.read
        header_size, body_size = FRAME_SIZES.unpack(read(FRAME_SIZES.size))
        header = json.loads(read(header_size))
        if "error" in header:
            raise RuntimeError(f"the adapter's request failed: {header['error']}")
        return header, read(body_size)
