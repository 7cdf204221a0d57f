"""Keeps temporary directories usable in a process that outlives the system's cleanup of them."""

import os
import re
import stat
import tempfile
from pathlib import Path

from nyala.errors import Error

PURPOSES = ("serve", "sql", "worker")
NAME_PATTERN = re.compile(rf"nyala-({'|'.join(PURPOSES)})-\w{{8}}")


def create_temporary_directory(purpose: str) -> Path:
    """`purpose` is one of PURPOSES. The parent is `tempfile.gettempdir()`."""
    restore_directory(Path(tempfile.gettempdir()))
    return Path(tempfile.mkdtemp(prefix=f"nyala-{purpose}-"))


def restore_directory(path: Path) -> None:
    """Creates `path` and its parents again, as far as `create_temporary_directory()` made them."""
    if not NAME_PATTERN.fullmatch(path.name):
        return
    restore_directory(path.parent)
    path.mkdir(mode=0o700, exist_ok=True)
    status = path.lstat()
    if status.st_uid != os.geteuid() or not stat.S_ISDIR(status.st_mode):
        raise Error(f"another user has replaced the temporary directory {path}; remove it")
