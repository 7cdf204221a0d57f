"""Reads change streams."""

import time

from support.load import TIMEOUT


def read_until_resolved(stream, timestamp):
    deadline = time.monotonic() + TIMEOUT
    rows = []
    while (resolved_timestamp := stream.resolved_timestamp) < timestamp:
        assert time.monotonic() < deadline
        new_rows = stream.read_batch().rows.to_pylist()
        assert all(row["_timestamp"] > resolved_timestamp for row in new_rows)
        rows += new_rows
    return rows
