"""Locates the native programs that are installed with the package."""

import functools
import importlib.metadata
import subprocess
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


@functools.cache
def get_version() -> str:
    """Asks the package's `nyalad`, since a build tree has no package metadata."""
    result = subprocess.run(
        [find_executable("nyalad"), "--version"], capture_output=True, text=True
    )
    if result.returncode != 0:
        raise Error(f"nyalad --version exited with code {result.returncode}: {result.stderr}")
    return result.stdout.strip().removeprefix("nyalad ")
