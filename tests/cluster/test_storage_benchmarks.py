"""Each script in bench/storage runs to its checked result on a few rows."""

import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT_DIRECTORY = Path(__file__).parents[2] / "bench" / "storage"
COMMANDS = [
    "change_stream.py --row-count=5000 --rows-per-second=20000 --period=0.3 --repeat-count=1",
    "dense_overwrites.py --row-count=5000 --tablet-count=8 --duration=0.5",
    "growth.py --row-count=1000 --row-count=10000 --tablet-count=3 --idle-seconds=0",
    "interference.py --row-count=2000 --duration=0.1 --idle-seconds=0",
    "large_tablet.py --row-count=5000 --paced-rows-per-second=20000 --period=0.2",
    "larger_than_memory.py --multiple=0.02 --tablet-count=3 --duration=0.1",
    "larger_than_memory.py --multiple=0.02 --tablet-count=3 --duration=0.1 --version-column",
    "narrow_space.py --batch-count=3 --idle-seconds=0",
    "narrow_space.py --batch-count=3 --idle-seconds=0 --table=shipments",
    "overload.py --row-count=50000 --factor=2 --period=0.1 --timeout=1 --recovery-timeout=1 --kill",
    "sensor_space.py --sensor-count=100 --round-count=20 --idle-seconds=0",
    "split_pause.py --row-count=20000 --split-count=2 --rows-per-second=5000 --period=0.2",
    "standby.py --row-count=5000 --rows-per-second=20000 --period=0.3 --repeat-count=1",
]


def test_every_script_has_a_command():
    assert {command.split()[0] for command in COMMANDS} == {
        path.name for path in SCRIPT_DIRECTORY.glob("*.py")
    }


@pytest.mark.parametrize("command", COMMANDS, ids=lambda command: command.partition(".")[0])
def test_script_prints_its_result_and_removes_its_data(command, tmp_path):
    name, *arguments = command.split()
    arguments += ["--memory-limit-mib=64", "--memory-cap-mib=0", f"--directory={tmp_path}"]
    # A script confines itself to its first six cores, which concurrent tests would all share.
    cores = sorted(os.sched_getaffinity(0))
    core_list = ",".join(map(str, random.sample(cores, min(len(cores), 6))))
    result = subprocess.run(
        ["taskset", "--cpu-list", core_list, sys.executable, SCRIPT_DIRECTORY / name, *arguments],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    assert result.returncode == 0, result.stdout[-5000:]
    assert result.stdout.splitlines()[-1].startswith("result: ")
    assert not list(tmp_path.iterdir())
