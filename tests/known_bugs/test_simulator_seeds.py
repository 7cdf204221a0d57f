"""The simulator's seeds that are known to fail. See journal/failing-simulator-seeds.md."""

import os
import subprocess
from pathlib import Path

import pytest


class KnownFailure(AssertionError):
    """The seed has failed with its recorded message."""


# Not strict, because any change of timing gives a seed another run.
@pytest.mark.xfail(raises=KnownFailure, strict=False, reason="README.md, known issues")
@pytest.mark.parametrize(
    ("seed", "message"),
    [
        (7703886, "terminated without a disk fault: RESOURCE_EXHAUSTED"),
        (7707901, "waiting for tserver2 to rejoin"),
        (7718721, "a valid write to rows1 was refused"),
        (7719782, "has a pending change"),
        (7800903, "h in the future"),
        (7801164, "has no active replica"),
        (7811723, "has no active replica"),
    ],
)
def test_seed_passes(seed, message):
    simulator_path = Path(os.environ["NYALA_BUILD"]) / "bin" / "nyala-simulate"
    result = subprocess.run(
        [simulator_path, "--seed", str(seed)], capture_output=True, text=True, check=False
    )
    output = result.stdout + result.stderr
    if message in output:
        raise KnownFailure(output)
    assert result.returncode == 0, output
