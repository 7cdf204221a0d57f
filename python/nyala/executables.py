"""Locates the native programs that are installed with the package."""

import importlib.metadata
from pathlib import Path

from nyala.errors import Error


def find_executable(name: str) -> Path:
    """Returns the path of `nyalad` or `nyala-bench`, from the same build as this package."""
    build_tree_path = Path(__file__).parent / "bin" / name
    if build_tree_path.exists():
        return build_tree_path.resolve()
    for distribution in importlib.metadata.distributions(name="nyala"):
        for file in distribution.files or []:
            if file.name == name:
                return Path(file.locate()).resolve()
    raise Error(f"the executable {name} is missing; build or install the nyala package again")
