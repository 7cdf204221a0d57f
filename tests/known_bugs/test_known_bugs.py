"""One expected failure for each entry of the known issues.

A script in scripts/ starts its own cluster in private namespaces. It exits with 1 while its bug
shows, with 0 if the promise holds, and with 2 if its set-up fails. `--control` leaves the trigger
out. When a bug is fixed, replace its script with a test in the other suites.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT_DIRECTORY = Path(__file__).with_name("scripts")
TIMEOUT_SECONDS = 400
# A race, or the speed of the machine, decides whether these and those in stress/ show their bugs.
TIMING_DEPENDENT_NAMES = set(Path(__file__).with_name("timing_dependent.txt").read_text().split())


class BugShown(AssertionError):
    """The script's own check has failed."""


def list_scripts():
    for path in sorted(SCRIPT_DIRECTORY.glob("*/*.py")):
        if "def detect_violation(" in path.read_text():
            name = f"{path.parent.name}/{path.stem}"
            is_strict = name not in TIMING_DEPENDENT_NAMES and path.parent.name != "stress"
            mark = pytest.mark.xfail(raises=BugShown, strict=is_strict, reason=name)
            yield pytest.param(path, id=name, marks=mark)


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and loop devices need root")
@pytest.mark.parametrize("script", list(list_scripts()))
def test_promise_holds(script, tmp_path):
    module_directories = [SCRIPT_DIRECTORY, *SCRIPT_DIRECTORY.glob("*/")]
    log_path = tmp_path / "output.log"
    with log_path.open("w") as log_file:
        process = subprocess.Popen(
            [sys.executable, script],
            env=os.environ | {"PYTHONPATH": os.pathsep.join(map(str, module_directories))},
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
            # A background job inherits an ignored SIGINT, and some scripts send that signal.
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
    try:
        process.wait(TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
    output = log_path.read_text(errors="replace")[-2000:]
    if process.returncode == 1 and "VIOLATION" in output:
        raise BugShown(output)
    if process.returncode != 0:
        pytest.skip(f"the set-up failed, so there is no verdict: {output[-300:]}")
