"""Replaces a file so that a power loss leaves either the old or the complete new one."""

import errno
import os
import secrets
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


@contextmanager
def create_replacement(path: Path, permissions_path: Path | None = None) -> Iterator[Path]:
    """Yields a new, empty file, which replaces `path` if the block succeeds.

    Follows a symbolic link, and keeps the owner and the mode of `permissions_path` (default:
    `path`) if that file exists.
    """
    path = path.resolve()
    permissions_path = permissions_path or path
    status = permissions_path.stat() if permissions_path.exists() else None
    # Processes in containers and on other hosts may have the same ID.
    temporary_path = path.with_name(f".{path.name[:50]}.{secrets.token_hex(8)}.partial")
    temporary_path.touch(0o666 if status is None else 0o600, exist_ok=False)
    try:
        yield temporary_path
        if status is not None:
            _copy_permissions(status, temporary_path)
        replace_durably(temporary_path, path)
    finally:
        temporary_path.unlink(missing_ok=True)


def _copy_permissions(status: os.stat_result, path: Path) -> None:
    """Only root can give a file away. If the group cannot be kept, the new one gets no access."""
    with suppress(OSError):
        os.chown(path, -1, status.st_gid)
        os.chown(path, status.st_uid, -1)
    new_status = path.stat()
    mode = status.st_mode & (0o777 if new_status.st_gid == status.st_gid else 0o707)
    if mode != stat.S_IMODE(new_status.st_mode):  # Some file systems have one fixed mode.
        path.chmod(mode)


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
