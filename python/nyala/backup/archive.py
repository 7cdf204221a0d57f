"""The files of a series of backups, on any pyarrow file system."""

import contextlib
import hashlib
import os
import posixpath
import re
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import TypeVar

import pyarrow as pa
import pyarrow.fs
import pydantic

from nyala.backup.records import Backup, Record
from nyala.durable_files import replace_durably
from nyala.errors import Error, InvalidArgument

PLAN_NAME = "plan.json"
MANIFEST_NAME = "manifest.json"
HASHED_BLOCK_BYTES = 4 << 20
# An object appears whole when its upload ends, and a rename would copy it, up to only 5 GB in S3.
OBJECT_STORE_TYPES = ("s3", "gcs")

RecordType = TypeVar("RecordType", bound=Record)


def _hide_credentials(text: str) -> str:
    return re.sub(r"://[^\s/:]*:\S*@", "://", text)


def _get_manifest_copy_name(backup: Backup) -> str:
    return f"manifest-{backup.plan_id}.json"


class Archive:
    """Backup N is the directory N of `uri`. It is complete once it has a manifest."""

    def __init__(self, uri: str) -> None:
        self.uri = _hide_credentials(uri)  # For messages.
        try:
            location = uri if "://" in uri else os.path.abspath(uri)
            self._file_system, self._root = pyarrow.fs.FileSystem.from_uri(location)
        except pa.ArrowException as error:
            raise InvalidArgument(
                _hide_credentials(f"cannot use {uri} for backups: {error}")
            ) from None

    def list_numbers(self) -> list[int]:
        """Returns the numbers of all backups, complete or not, in ascending order."""
        return sorted(int(name) for name in self._list_directory(self._root) if name.isdecimal())

    def list_files(self, number: int) -> set[str]:
        return self._list_directory(self._get_path(number))

    def read_manifests(self) -> Iterator[Backup]:
        """Yields the complete backups, newest first."""
        for number in reversed(self.list_numbers()):
            if manifest := self.find_manifest(number):
                yield manifest

    def find_manifest(self, number: int) -> Backup | None:
        manifest = self.find_record(number, MANIFEST_NAME, Backup)
        if manifest is None or (plan := self.find_intact_plan(number)) is None:
            return manifest
        if manifest.plan_id is None and not manifest.matches_plan(plan):
            raise Error(
                f"{self._get_path(number, MANIFEST_NAME)} differs from {PLAN_NAME}, so one of them "
                "is damaged"
            )
        if manifest.plan_id not in (None, plan.plan_id):
            # A process of a deleted backup with the same number has written the manifest.
            return self.find_record(number, _get_manifest_copy_name(plan), Backup)
        return manifest

    def read_manifest(self, number: int) -> Backup:
        if manifest := self.find_manifest(number):
            return manifest
        raise Error(f"{self._get_path(number, MANIFEST_NAME)} is missing")

    def write_manifest(self, backup: Backup) -> None:
        self.write_record(backup.number, _get_manifest_copy_name(backup), backup)
        self.write_record(backup.number, MANIFEST_NAME, backup)

    def find_intact_plan(self, number: int) -> Backup | None:
        """A complete backup can be restored without its plan."""
        try:
            return self.find_record(number, PLAN_NAME, Backup)
        except Error:
            return None

    def find_record(self, number: int, name: str, kind: type[RecordType]) -> RecordType | None:
        try:
            with self.open_file(number, name) as file:
                document = file.read()
        except FileNotFoundError:
            return None
        try:
            return kind.decode_json(document)
        except pydantic.ValidationError as error:
            problem = "{msg} at {loc}".format_map(error.errors()[0])
        except ValueError as error:
            problem = str(error)
        raise Error(f"{self._get_path(number, name)} is damaged or from a later version: {problem}")

    def write_record(self, number: int, name: str, record: Record) -> None:
        with self.create_file(number, name) as file:
            file.write(record.encode_json())

    def open_file(self, number: int, name: str) -> pa.NativeFile:
        return self._file_system.open_input_file(self._get_path(number, name))

    @contextlib.contextmanager
    def create_file(self, number: int, name: str) -> Iterator[pa.NativeFile]:
        """The file gets its name only when it is complete and durable."""
        path = self._get_path(number, name)
        temporary_path = self._get_path(number, f".{uuid.uuid4().hex}.partial")
        if self._file_system.type_name in OBJECT_STORE_TYPES:
            temporary_path = path
        else:
            self._file_system.create_dir(self._get_path(number))
        try:
            with self._file_system.open_output_stream(temporary_path, compression=None) as file:
                yield file
        except BaseException:
            with contextlib.suppress(OSError):
                self._file_system.delete_file(temporary_path)
            raise
        if isinstance(self._file_system, pyarrow.fs.LocalFileSystem):
            replace_durably(Path(temporary_path), Path(path))
        elif temporary_path != path:
            self._file_system.move(temporary_path, path)

    def compute_sha256(self, number: int, name: str) -> str:
        digest = hashlib.sha256()
        with self.open_file(number, name) as file:
            while block := file.read_buffer(HASHED_BLOCK_BYTES):
                digest.update(block)
        return digest.hexdigest()

    def check_sha256(self, number: int, name: str, expected: str) -> None:
        if self.compute_sha256(number, name) != expected:
            raise Error(f"{self._get_path(number, name)} is damaged: its SHA-256 has changed")

    def _get_path(self, number: int, *names: str) -> str:
        return posixpath.join(self._root, f"{number:06}", *names)

    def _list_directory(self, path: str) -> set[str]:
        selector = pyarrow.fs.FileSelector(path, allow_not_found=True)
        return {entry.base_name for entry in self._file_system.get_file_info(selector)}
