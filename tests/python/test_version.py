"""`nyala --version`."""

import tomllib
from pathlib import Path


def test_version_matches_pyproject(run_nyala):
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    assert run_nyala("--version", masters="").stdout == f"nyala {project['version']}\n"


def test_maven_projects_have_the_same_version(run_nyala):
    version = run_nyala("--version", masters="").stdout.split()[1]
    assert (
        f"<version>{version}</version>" in (Path(__file__).parents[2] / "java/pom.xml").read_text()
    )
