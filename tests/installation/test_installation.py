"""The installed products work outside the checkout. `make test-packaging` runs these tests."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from nyala.local import LocalCluster

REPOSITORY = Path(__file__).parents[2]

pytestmark = pytest.mark.timeout(3600)  # The installation compiles the C++ code.


def run_command(*arguments, cwd=None):
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    command = list(map(str, arguments))
    return subprocess.check_output(command, cwd=cwd, env=environment, text=True)


def test_demo_runs_from_a_clean_environment(tmp_path):
    checkout, scripts = tmp_path / "checkout", tmp_path / "venv" / "bin"
    run_command("git", "clone", "--quiet", REPOSITORY, checkout)
    run_command(sys.executable, "-m", "venv", scripts.parent)
    requirement = f"git+{checkout.as_uri()}"
    run_command(scripts / "pip", "wheel", "--no-deps", "--wheel-dir", tmp_path, requirement)
    [wheel] = tmp_path.glob("nyala-*.whl")
    run_command(scripts / "pip", "install", wheel)
    shutil.rmtree(checkout)

    [extension] = scripts.parent.glob("lib/*/site-packages/nyala/_native.*.so")
    for binary in (extension, scripts / "nyalad", scripts / "nyala-bench"):
        for line in run_command("ldd", binary).splitlines():
            is_from_build_package = any(
                name in line for name in ("absl", "protobuf", "lz4", "zstd")
            )
            assert not is_from_build_package or str(extension.parent) in line

    assert run_command(scripts / "nyala", "--version") == f"nyala {wheel.name.split('-')[1]}\n"
    assert "Flight SQL" in run_command(scripts / "nyala", "serve", "--help")

    cluster = LocalCluster(tmp_path / "demo" / "cluster")
    try:
        run_command(scripts / "nyala", "demo", "--dir", tmp_path / "demo", cwd=tmp_path)
    finally:
        if cluster.exists:
            cluster.stop()
