"""The result of a successful write."""

from dataclasses import dataclass


@dataclass(frozen=True)
class WriteResult:
    """Every row is on the disks of a majority. A scan at `timestamp` includes the write."""

    timestamp: int
