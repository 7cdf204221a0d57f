"""Gives each request a process of its own, so that a crash of DuckDB ends only that request."""

import contextlib
import multiprocessing
import os
import shutil
import subprocess
import sys
import threading
import time
import weakref
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any, TypeVar

import pyarrow as pa

from nyala.errors import Error, Unavailable
from nyala.sql.catalog_client import CatalogClient
from nyala.sql.statement import open_result
from nyala.temporary_directories import create_temporary_directory

MAX_BUSY_WORKER_COUNT = 64  # Each takes about 100 MiB.
BUSY_WORKER_TIMEOUT_SECONDS = 10
# At MAX_BUSY_WORKER_COUNT, a result that was not read for this long is ended for a new request.
UNREAD_RESULT_TIMEOUT_SECONDS = 60
CANCELLATION_POLL_INTERVAL_SECONDS = 0.5
MAX_IDLE_WORKER_COUNT = 16
# A burst of short requests then reuses workers, instead of starting one for each.
MAX_STARTING_WORKER_COUNT = 4
WORKER_PROGRAM = (
    "import sys; from nyala.flight.worker import run_worker; "
    "run_worker(int(sys.argv[1]), *sys.argv[2:])"
)

Result = TypeVar("Result")


def _stream_result(
    client: CatalogClient, statement: str, timestamp: int | None
) -> Generator[Any, None, None]:
    """Runs in a worker. Yields the result's schema, and then each batch as an Arrow IPC stream."""
    schema, batches = open_result(client, statement, timestamp)
    yield schema
    for batch in batches:
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, batch.schema) as writer:
            writer.write_batch(batch)
        yield sink.getvalue()


def _stop_process(process: subprocess.Popen[bytes], directory: Path, owner_id: int) -> None:
    if os.getpid() == owner_id:  # A forked child leaves its parent's workers alone.
        with process:
            process.kill()
        shutil.rmtree(directory, ignore_errors=True)


def _list_module_paths() -> list[str]:
    """The program may have extended sys.path to find this package. A relative entry no longer
    leads there after os.chdir()."""
    paths = list(map(str, sys.path))
    package_parent = str(Path(__file__).parents[2])
    return paths if package_parent in paths else [package_parent, *paths]


class Worker:
    """Unless `user_name` is None, it has only that user's grants, for its whole lifetime."""

    def __init__(self, masters: str, certs_dir: str, user_name: str | None) -> None:
        self.user_name = user_name
        directory = create_temporary_directory("worker")
        self._connection, worker_end = multiprocessing.Pipe()
        with worker_end:
            arguments = [
                str(worker_end.fileno()),
                masters,
                certs_dir,
                user_name or "",
                str(directory),
            ]
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", WORKER_PROGRAM, *arguments],
                env=os.environ | {"PYTHONPATH": os.pathsep.join(_list_module_paths())},
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                pass_fds=[worker_end.fileno()],
                process_group=0,  # The terminal's Ctrl-C is for the server.
            )
        self._finalizer = weakref.finalize(
            self, _stop_process, self._process, directory, owner_id=os.getpid()
        )
        self._is_busy = True
        self.receive_reply()

    def is_reusable(self) -> bool:
        return not self._is_busy and self._process.poll() is None

    def send_request(self, function: Callable[..., object], *arguments: object) -> None:
        self._is_busy = True
        with self._report_exit():
            self._connection.send((function, arguments))

    def receive_reply(self, is_cancelled: Callable[[], bool] = lambda: False) -> Any:
        """Returns the next element or the result, or raises the function's error.

        Raises Error if `is_cancelled()` becomes true first. The worker is then not reusable.
        """
        with self._report_exit():
            while not self._connection.poll(CANCELLATION_POLL_INTERVAL_SECONDS):
                if is_cancelled():
                    raise Error("the client cancelled the statement")
            kind, value = self._connection.recv()
        self._is_busy = kind == "element"
        if kind == "error":
            raise value
        return value

    def stop(self) -> None:
        self._finalizer()
        self._connection.close()

    @contextlib.contextmanager
    def _report_exit(self) -> Iterator[None]:
        try:
            yield
        except (EOFError, OSError):
            self.stop()
            status = self._process.wait()
            cause = f"signal {-status}" if status < 0 else f"exit status {status}"
            raise Error(f"the process that ran the statement ended with {cause}") from None


class WorkerPool:
    """Thread-safe. The workers end with this process."""

    def __init__(self, masters: str, certs_dir: str, first_user_name: str | None = None) -> None:
        self._worker_arguments = (masters, certs_dir)
        self._idle_workers = [Worker(masters, certs_dir, first_user_name)]
        self._lock = threading.RLock()  # The garbage collector may close a result at any time.
        self._busy_semaphore = threading.Semaphore(MAX_BUSY_WORKER_COUNT)
        # Of the workers that wait for their result's reader, oldest first.
        self._pause_times: dict[Worker, float] = {}
        self._evicted_workers: set[Worker] = set()  # Their permits have gone to other requests.
        self._start_semaphore = threading.Semaphore(MAX_STARTING_WORKER_COUNT)

    def call_function(
        self,
        function: Callable[..., Result],
        *arguments: object,
        user_name: str | None = None,
        is_cancelled: Callable[[], bool] = lambda: False,
    ) -> Result:
        """Returns `function(client, *arguments)`, with the worker's client."""
        with self._borrow_worker(user_name) as worker:
            worker.send_request(function, *arguments)
            result: Result = worker.receive_reply(is_cancelled)
        return result

    def open_result(
        self,
        statement: str,
        is_cancelled: Callable[[], bool] = lambda: False,
        user_name: str | None = None,
        timestamp: int | None = None,
    ) -> tuple[pa.Schema, Iterator[pa.RecordBatch]]:
        """The statement ends when the iterator is dropped, or `is_cancelled()` becomes true."""

        def read_result() -> Generator[Any, None, None]:
            with self._borrow_worker(user_name) as worker:
                worker.send_request(_stream_result, statement, timestamp)
                yield from self._yield_to_reader(worker, worker.receive_reply(is_cancelled))
                while (buffer := worker.receive_reply(is_cancelled)) is not None:
                    batch = pa.ipc.open_stream(buffer).read_next_batch()
                    yield from self._yield_to_reader(worker, batch)

        elements = read_result()
        return next(elements), elements

    def _yield_to_reader(self, worker: Worker, element: object) -> Iterator[object]:
        """The worker can be evicted until the reader asks for the next element."""
        with self._lock:
            self._pause_times[worker] = time.monotonic()
        try:
            yield element
        finally:
            with self._lock:
                is_evicted = self._pause_times.pop(worker, None) is None
        if is_evicted:
            raise Error(
                f"the result was not read for {UNREAD_RESULT_TIMEOUT_SECONDS} s, and was ended "
                f"because {MAX_BUSY_WORKER_COUNT} statements were in progress; run it again"
            )

    @contextlib.contextmanager
    def _borrow_worker(self, user_name: str | None) -> Iterator[Worker]:
        self._acquire_permit()
        worker = None
        try:
            if (worker := self._take_idle_worker(user_name)) is None:
                with self._start_semaphore:
                    worker = self._take_idle_worker(user_name) or Worker(
                        *self._worker_arguments, user_name
                    )
            yield worker
        finally:
            if worker in self._evicted_workers:
                self._evicted_workers.remove(worker)
            else:
                if worker is not None:
                    self._return_worker(worker)
                self._busy_semaphore.release()

    def _return_worker(self, worker: Worker) -> None:
        if worker.is_reusable():
            with self._lock:
                self._idle_workers.append(worker)
                if len(self._idle_workers) <= MAX_IDLE_WORKER_COUNT:
                    return
                worker = self._idle_workers.pop(0)
        worker.stop()

    def _acquire_permit(self) -> None:
        if not (
            self._busy_semaphore.acquire(blocking=False)
            or self._try_evict_worker()
            or self._busy_semaphore.acquire(timeout=BUSY_WORKER_TIMEOUT_SECONDS)
        ):
            raise Unavailable(
                f"nyala serve has reached its limit of {MAX_BUSY_WORKER_COUNT} statements in "
                "progress; close the results that are no longer needed, or try again later"
            )

    def _try_evict_worker(self) -> bool:
        with self._lock:
            worker = next(iter(self._pause_times), None)
            if (
                worker is None
                or time.monotonic() - self._pause_times[worker] < UNREAD_RESULT_TIMEOUT_SECONDS
            ):
                return False
            del self._pause_times[worker]
            self._evicted_workers.add(worker)
        worker.stop()
        return True

    def _take_idle_worker(self, user_name: str | None) -> Worker | None:
        with self._lock:
            for worker in self._idle_workers[::-1]:
                if worker.user_name != user_name:
                    continue
                self._idle_workers.remove(worker)
                if worker.is_reusable():
                    return worker
                worker.stop()
        return None
