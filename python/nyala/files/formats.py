"""The file formats, and how a file's name selects one."""

from pathlib import Path

from nyala.errors import InvalidArgument
from nyala.files.source import COMPRESSIONS_BY_SUFFIX

FORMATS = ["csv", "parquet", "jsonl"]
FORMATS_BY_SUFFIX = {
    **dict.fromkeys([".csv", ".tsv", ".txt"], "csv"),
    **dict.fromkeys([".parquet", ".pq"], "parquet"),
    **dict.fromkeys([".jsonl", ".ndjson", ".json"], "jsonl"),
}


def get_format_suffix(path: Path) -> str:
    """Returns ".csv" for both a.csv and a.CSV.gz."""
    is_compressed = path.suffix.lower() in COMPRESSIONS_BY_SUFFIX
    return (path.with_suffix("") if is_compressed else path).suffix.lower()


def select_format(path: Path, requested_format: str | None) -> str:
    file_format = requested_format or FORMATS_BY_SUFFIX.get(get_format_suffix(path))
    if file_format is None:
        raise InvalidArgument(
            f"the name of {path} does not tell its format; pass --format {'|'.join(FORMATS)}"
        )
    return file_format
