"""Aliases that an enclosing query can hide: in QUALIFY, DuckDB prefers an outer column."""

import re
from collections import Counter
from collections.abc import Iterable, Iterator

from nyala.sql.syntax import Node, fold_case, get_bare_name, walk_tree

# DuckDB gives these to the columns of VALUES and of table functions.
IMPLICIT_NAME = re.compile(
    r"col\d+|range|generate_series|unnest|key|value|type|atom|id|parent|fullkey|path|rowid"
)


def list_qualify_aliases(tree: Node) -> Iterator[str]:
    """Yields each name that a QUALIFY clause shares with an alias of its own SELECT."""
    for node in walk_tree(tree):
        if node.get("qualify"):
            names = set(map(get_bare_name, walk_tree(node["qualify"])))
            aliases = (fold_case(item["alias"]) for item in node["select_list"])
            yield from filter(names.__contains__, aliases)


def find_shadowed_aliases(root: Node, column_names: Iterable[str]) -> frozenset[str]:
    """Returns those of `list_qualify_aliases()` that something else in `root` may define too."""
    aliases = frozenset(list_qualify_aliases(root))
    if not aliases:
        return aliases
    counts = Counter(map(fold_case, column_names))
    for node in walk_tree(root):
        for field, value in node.items():
            if field != "column_names":
                values = value if isinstance(value, list) else [value]
                counts.update(fold_case(each) for each in values if isinstance(each, str))
    return frozenset(name for name in aliases if counts[name] > 1 or IMPLICIT_NAME.fullmatch(name))
