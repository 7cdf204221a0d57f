"""Runs a test in its own mount and network namespaces, which reach no other host."""

import functools
import os
import subprocess
import sys

import pytest

NAMESPACE_VARIABLE = "NYALA_TEST_HAS_NAMESPACES"
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--mount", "--net", "--propagation", "private"]


def run_in_namespaces(test):
    """Makes `test` start itself again in new namespaces. Its fixtures also run outside them."""

    @functools.wraps(test)
    def run_test(**fixtures):
        if os.environ.get(NAMESPACE_VARIABLE):
            run_ip("link set lo up")
            return test(**fixtures)
        if subprocess.run([*UNSHARE_COMMAND, "true"]).returncode != 0:
            pytest.skip("the system refuses the namespaces")
        test_id = os.environ["PYTEST_CURRENT_TEST"].rpartition(" ")[0]
        arguments = [test_id, "--basetemp", fixtures["tmp_path"] / "inner"]
        result = subprocess.run(
            [*UNSHARE_COMMAND, sys.executable, "-m", "pytest", *arguments],
            cwd=os.path.join(os.path.dirname(__file__), "..", ".."),
            env=os.environ | {NAMESPACE_VARIABLE: "1", "PATH": os.environ["PATH"] + ":/usr/sbin"},
        )
        assert result.returncode == 0

    return run_test


def run_ip(*commands):
    assert os.environ.get(NAMESPACE_VARIABLE)
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def replace_system_file(path, text, directory):
    """Mounts a new file with `text` over `path`, in this mount namespace only."""
    assert os.environ.get(NAMESPACE_VARIABLE)
    replacement = directory / os.path.basename(path)
    replacement.write_text(text)
    subprocess.run(["mount", "--no-mtab", "--bind", replacement, path], check=True)
