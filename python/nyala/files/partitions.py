"""Directories of files, and the columns that Hive-style directory names (region=north) hold."""

import hashlib
import json
import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from urllib.parse import unquote

from nyala.errors import InvalidArgument

NULL_PARTITION_TEXT = "__HIVE_DEFAULT_PARTITION__"
# Of Delta Lake, Hudi and Iceberg.
TRANSACTION_LOG_PATTERNS = ("_delta_log", ".hoodie", "metadata/*.metadata.json")
STREAMING_LOG_NAME = "_spark_metadata"


def parse_partition_texts(path: Path) -> dict[str, str | None]:
    """Returns the value of each column that a directory of `path` names, however it is spelled.

    The name of a symbolic link takes precedence over those in its target.
    """
    return parse_directory_names(
        [*path.resolve().parent.parts, *Path(os.path.abspath(path)).parent.parts]
    )


def parse_directory_names(parts: Sequence[str]) -> dict[str, str | None]:
    pairs = (part.partition("=") for part in parts)
    return {
        unquote(name): None if text == NULL_PARTITION_TEXT else unquote(text)
        for name, separator, text in pairs
        if name and separator
    }


def get_sidecar_path(path: Path) -> Path:
    """Spark, pyarrow and the import skip a name that starts with "_" when they read a directory."""
    path = path.resolve()
    name = path.name.encode(errors="surrogateescape")
    return path.with_name(
        f"_{path.name if len(name) <= 200 else hashlib.sha256(name).hexdigest()}.tombstones"
    )


def list_data_files(path: Path) -> list[Path]:
    """Returns `path` if it is a file, and otherwise the data files below it."""
    if path.is_file():
        return [path]
    if not path.is_dir():
        raise InvalidArgument(
            f"{path} is not a regular file; an import can read a file more than once"
        )
    for directory in path.resolve().parents:
        _check_no_transaction_log(directory)
    stream_directory = path.resolve()
    while "=" in stream_directory.name and not (stream_directory / STREAMING_LOG_NAME).is_dir():
        stream_directory = stream_directory.parent
    if paths := list(_select_committed_files(_list_visible_files(path), stream_directory)):
        return paths
    raise InvalidArgument(f"the directory {path} has no data files")


def _check_no_transaction_log(directory: Path) -> None:
    for pattern in TRANSACTION_LOG_PATTERNS:
        if log_path := next(directory.glob(pattern), None):
            raise InvalidArgument(
                f"{directory} has the transaction log {log_path.relative_to(directory)}, so its "
                "files may hold deleted rows; export that table as plain Parquet first"
            )


def _read_committed_names(log_directory: Path) -> set[str]:
    """Each batch of a Spark stream has a version line, and then one JSON object for each file."""
    log_paths = (each for each in log_directory.iterdir() if each.stem.isdigit())
    try:
        return {
            unquote(json.loads(line)["path"].rpartition("/")[2])
            for path in log_paths
            for line in path.read_text().splitlines()[1:]
        }
    except (ValueError, KeyError) as error:
        raise InvalidArgument(f"{log_directory} has a malformed entry: {error}") from None


def _select_committed_files(paths: Iterator[Path], directory: Path) -> Iterator[Path]:
    """Omits the files that a failed batch has left, if a Spark stream writes to `directory`."""
    if not (directory / STREAMING_LOG_NAME).is_dir():
        return paths
    committed_names = _read_committed_names(directory / STREAMING_LOG_NAME)
    return (path for path in paths if path.name in committed_names)


def _list_visible_files(directory: Path) -> Iterator[Path]:
    _check_no_transaction_log(directory)
    for path in sorted(directory.iterdir()):
        is_partition = "=" in path.name and path.is_dir()
        if path.name.startswith(("_", ".")) and not is_partition:  # _SUCCESS, .part-0.crc
            continue
        if path.is_dir():
            yield from _select_committed_files(_list_visible_files(path), path)
        elif path.stat().st_size > 0 or get_sidecar_path(path).exists():
            yield path
