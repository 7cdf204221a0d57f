"""Damages the log of a stopped server. docs/formats/wal.md describes the files."""

import re
from pathlib import Path
from random import Random

FILE_HEADER_BYTES = 512
BATCH_HEADER_BYTES = 48


def list_log_files(data_directory: Path) -> list[Path]:
    return sorted(data_directory.glob("current/log/*.wal"))


def list_quarantined_directories(data_directory: Path) -> list[Path]:
    return sorted(data_directory.glob("discarded-*"))


def overwrite_bytes(path: Path, offset: int, contents: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(contents)


def flip_random_bit(path: Path, random: Random) -> None:
    contents = path.read_bytes().rstrip(b"\0")
    offset = random.randrange(len(contents))
    overwrite_bytes(path, offset, bytes([contents[offset] ^ 1 << random.randrange(8)]))


def destroy_parity(path: Path) -> None:
    contents = path.read_bytes()
    salt = contents[24:32]
    if marker := re.search(re.escape(salt) + rb".{8}\xff{8}", contents, re.DOTALL):
        overwrite_bytes(path, marker.start() + BATCH_HEADER_BYTES, Random(0).randbytes(4096))


def destroy_first_batch_header(data_directory: Path) -> None:
    """The server cannot repair this and quarantines its data, although every record is intact."""
    path = list_log_files(data_directory)[0]
    overwrite_bytes(path, FILE_HEADER_BYTES, bytes(BATCH_HEADER_BYTES))
    destroy_parity(path)
