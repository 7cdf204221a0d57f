"""Matches column names that differ in case or spacing."""

import re
from collections.abc import Iterable


def normalize_name(name: str) -> str:
    return re.sub(r"[\s_-]+", "", name.casefold())


def find_matching_name(name: str, candidates: Iterable[str]) -> str | None:
    """Returns the candidate that equals `name`, or the only one that differs in case or spacing."""
    if name in candidates:
        return name
    matches = [each for each in candidates if normalize_name(each) == normalize_name(name)]
    return matches[0] if len(matches) == 1 else None
