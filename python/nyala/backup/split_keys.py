"""Stores the keys at which a table's tablets are split, and splits the restored table there."""

import contextlib
from collections.abc import Callable
from typing import Any

from nyala.client import Client
from nyala.errors import DEFAULT_TIMEOUT, InvalidArgument
from nyala.table import Table

# Of one request, which must finish within DEFAULT_TIMEOUT.
MAX_SPLIT_KEY_COUNT = 32
SPLIT_FEATURE_LEVEL = 5


def store_split_keys(table: Table, definition: dict[str, Any]) -> None:
    """Adds "split_keys", as lists of physical values, to the `definition` of a split `table`."""
    keys = [
        _convert_binary_values(tablet["key_start"], definition, bytes.hex)
        for tablet in table._native.list_tablets(DEFAULT_TIMEOUT)
        if len(tablet["key_start"])
        == len(definition.get("atomic_key_columns") or definition["primary_key"])
    ]
    if keys:
        definition["split_keys"] = keys


def restore_splits(client: Client, table: Table, definition: dict[str, Any]) -> None:
    """Idempotent. A cluster below SPLIT_FEATURE_LEVEL gets no splits."""
    keys = [
        [
            tuple(value) if isinstance(value, list) else value  # A decimal.
            for value in _convert_binary_values(key, definition, bytes.fromhex)
        ]
        for key in definition.get("split_keys", [])
    ]
    if keys and client.get_cluster_status()["feature_level"] < SPLIT_FEATURE_LEVEL:
        return
    for start in range(0, len(keys), MAX_SPLIT_KEY_COUNT):
        request_keys = keys[start : start + MAX_SPLIT_KEY_COUNT]
        try:
            table._native.split_tablets(request_keys, DEFAULT_TIMEOUT)
        except InvalidArgument:  # The backup may lack the range of one key.
            for key in request_keys:
                with contextlib.suppress(InvalidArgument):
                    table._native.split_tablets([key], DEFAULT_TIMEOUT)


def _convert_binary_values(
    key: list[Any], definition: dict[str, Any], convert: Callable[[Any], Any]
) -> list[Any]:
    types = {column["name"]: column["type"] for column in definition["columns"]}
    cells = zip(definition["primary_key"], key, strict=False)
    return [convert(value) if types[name] == "binary" else value for name, value in cells]
