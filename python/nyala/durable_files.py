"""Replaces a file so that a power loss leaves either the old or the complete new one."""

import errno
import os
from pathlib import Path


def replace_durably(temporary_path: Path, path: Path) -> None:
    """Renames the closed file `temporary_path`, which is in the same directory, to `path`."""
    _sync_path(temporary_path)
    temporary_path.replace(path)
    try:
        _sync_path(path.parent)
    except OSError as error:
        # A directory may be writable but not readable, and some file systems cannot sync one.
        if error.errno not in (errno.EACCES, errno.EINVAL):
            raise


def _sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
