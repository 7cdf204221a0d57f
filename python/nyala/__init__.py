"""The Python client of Nyala, a replicated table store. Start with `connect()`."""

from nyala.access import AccessPolicy, Grant
from nyala.change_stream import ChangeBatch, ChangeStream, DroppedRange
from nyala.client import Client, connect
from nyala.description import RollingRanges, TableDescription
from nyala.errors import (
    AlreadyExists,
    Error,
    InvalidArgument,
    NotFound,
    OutcomeUnknown,
    PermissionDenied,
    RowError,
    RowErrorCode,
    RowErrors,
    SnapshotExpired,
    Unavailable,
)
from nyala.query_arguments import Bucket
from nyala.scan import Scan
from nyala.table import Table
from nyala.write_result import WriteResult
from nyala.writing import Operation, WriteFuture, Writer

__all__ = [
    "AccessPolicy",
    "AlreadyExists",
    "Bucket",
    "ChangeBatch",
    "ChangeStream",
    "Client",
    "DroppedRange",
    "Error",
    "Grant",
    "InvalidArgument",
    "NotFound",
    "Operation",
    "OutcomeUnknown",
    "PermissionDenied",
    "RollingRanges",
    "RowError",
    "RowErrorCode",
    "RowErrors",
    "Scan",
    "SnapshotExpired",
    "Table",
    "TableDescription",
    "Unavailable",
    "WriteFuture",
    "WriteResult",
    "Writer",
    "connect",
]
