"""`nyala --version`."""

import tomllib
from pathlib import Path


def test_version_matches_pyproject(run_nyala):
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    assert run_nyala("--version", masters="").stdout == f"nyala {project['version']}\n"
