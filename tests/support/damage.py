"""Damages the log of a stopped server. docs/formats/wal.md describes the files."""

import re
import subprocess
from pathlib import Path
from random import Random
from uuid import uuid4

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


def list_used_log_files(data_directory: Path) -> list[Path]:
    """Leaves out the spare files, whose first batch does not repeat the salt of their header."""
    paths = []
    for path in list_log_files(data_directory):
        with path.open("rb") as file:
            contents = file.read(FILE_HEADER_BYTES + 8)
        if contents[FILE_HEADER_BYTES:] == contents[24:32]:
            paths.append(path)
    return paths


def quarantine_data_directory(data_directory: Path) -> Path:
    return (data_directory / "current").rename(data_directory / f"discarded-{uuid4().hex}")


def build_read_error_library(output_directory: Path) -> Path:
    """Returns the path of read_errors.cc as a library for LD_PRELOAD."""
    library_path = output_directory / "read_errors.so"
    source_path = Path(__file__).with_name("read_errors.cc")
    if not library_path.exists():
        subprocess.run(["c++", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    return library_path
