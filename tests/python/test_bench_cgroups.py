"""Directories stand in for the cgroup file systems. tests/cluster/test_bench.py uses a real one."""

import errno
import os
from pathlib import Path

import pytest

from nyala import Error
from nyala.bench.cgroups import MemoryCgroups, find_own_cgroup

MOUNTS = """\
30 24 0:26 / /sys/fs/cgroup/cpu rw,relatime shared:9 - cgroup cgroup rw,cpu
31 24 0:27 / /sys/fs/cgroup/unified rw,relatime - cgroup2 cgroup2 rw
32 24 0:28 /container /sys/fs/cgroup/memory rw,relatime shared:10 - cgroup cgroup rw,memory
"""


@pytest.mark.parametrize(
    ("memberships", "expected"),
    [
        ("4:memory:/container/job\n1:cpu:/\n0::/other\n", "/sys/fs/cgroup/memory/job"),
        ("0::/user.slice/run.scope\n", "/sys/fs/cgroup/unified/user.slice/run.scope"),
    ],
)
def test_own_cgroup_is_in_the_hierarchy_of_the_memory_controller(tmp_path, memberships, expected):
    (tmp_path / "cgroup").write_text(memberships)
    (tmp_path / "mountinfo").write_text(MOUNTS)
    assert find_own_cgroup(tmp_path) == Path(expected)


def test_version_2_leaves_the_parent_before_it_enables_the_controller(tmp_path):
    (tmp_path / "cgroup.subtree_control").write_text("")
    cgroups = MemoryCgroups(tmp_path, 1 << 30)
    cgroups.add_process("tserver-0", 123)
    own_directory, server_directory = sorted(tmp_path.glob("nyala-*"))
    assert (own_directory / "cgroup.procs").read_text() == str(os.getpid())
    assert (tmp_path / "cgroup.subtree_control").read_text() == "+memory"
    assert (server_directory / "memory.max").read_text() == str(1 << 30)
    assert (server_directory / "cgroup.procs").read_text() == "123"
    (server_directory / "memory.events").write_text("oom 3\noom_kill 1\noom_group_kill 0\n")
    assert cgroups.count_oom_kills() == 1


def test_version_2_without_delegation_is_refused(tmp_path, monkeypatch):
    def refuse_directory(path):
        raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(path))

    (tmp_path / "cgroup.subtree_control").write_text("")
    monkeypatch.setattr(Path, "mkdir", refuse_directory)
    with pytest.raises(Error, match="Delegate=yes"):
        MemoryCgroups(tmp_path, 1 << 30)
