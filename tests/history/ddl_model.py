"""The versions through which each table of the DDL workload passes.

Version 0 is before the creation, and DROPPED_VERSION is after the drop. Each alteration renames,
drops and adds a column, drops and adds a range, and may rename the table, so a part of one matches
no version.
"""

DROPPED_VERSION = 6
RANGE_WIDTH = 100


def get_range(index: int) -> list[int]:
    return [index * RANGE_WIDTH, (index + 1) * RANGE_WIDTH]


def get_definition(table_id: str, version: int) -> dict | None:
    if version in (0, DROPPED_VERSION):
        return None
    return {
        "name": f"{table_id}.{version // 2}",
        "columns": ["key", f"renamed_{version}", f"added_{version}"],
        "ranges": [get_range(version), get_range(version + 1)],
    }


def get_row(range_index: int, version: int) -> list[int]:
    """Returns the only row of a range, as `version` shows it. The last value is a default."""
    return [range_index * RANGE_WIDTH, -range_index, version]
