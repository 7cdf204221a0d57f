"""The result of a successful write."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class WriteResult:
    """Every row is on the disks of a majority. A scan at `timestamp` includes the write."""

    timestamp: int
    # The indexes of the rows that the version column has ignored.
    ignored_rows: list[int] = field(default_factory=list, hash=False)
