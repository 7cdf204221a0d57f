"""Gives each request a process of its own, so that a crash of DuckDB ends only that request."""

import contextlib
import multiprocessing
import shutil
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable, Generator, Iterator
from typing import Any, TypeVar

import pyarrow as pa

from nyala.errors import Error
from nyala.flight.worker import stream_result

MAX_IDLE_WORKER_COUNT = 16
# A burst of short requests then reuses workers, instead of starting one for each.
MAX_STARTING_WORKER_COUNT = 4
WORKER_PROGRAM = (
    "import sys; from nyala.flight.worker import run_worker; "
    "run_worker(int(sys.argv[1]), *sys.argv[2:])"
)

Result = TypeVar("Result")


class Worker:
    def __init__(self, masters: str, certs_dir: str) -> None:
        self._directory = tempfile.mkdtemp(prefix="nyala-worker-")
        self._connection, worker_end = multiprocessing.Pipe()
        with worker_end:
            arguments = [str(worker_end.fileno()), masters, certs_dir, self._directory]
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", WORKER_PROGRAM, *arguments],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                pass_fds=[worker_end.fileno()],
                process_group=0,  # The terminal's Ctrl-C is for the server.
            )
        self._is_busy = True
        self.receive_reply()

    def is_reusable(self) -> bool:
        return not self._is_busy and self._process.poll() is None

    def send_request(self, function: Callable[..., object], *arguments: object) -> None:
        self._is_busy = True
        with self._report_exit():
            self._connection.send((function, arguments))

    def receive_reply(self) -> Any:
        """Returns the next element or the result, or raises the function's error."""
        with self._report_exit():
            kind, value = self._connection.recv()
        self._is_busy = kind == "element"
        if kind == "error":
            raise value
        return value

    def stop(self) -> None:
        with self._process:
            self._process.kill()
        self._connection.close()
        shutil.rmtree(self._directory, ignore_errors=True)

    @contextlib.contextmanager
    def _report_exit(self) -> Iterator[None]:
        try:
            yield
        except (EOFError, OSError):
            self.stop()
            status = self._process.returncode
            cause = f"signal {-status}" if status < 0 else f"exit status {status}"
            raise Error(f"the process that ran the statement ended with {cause}") from None


class WorkerPool:
    """Thread-safe. The workers end with this process."""

    def __init__(self, masters: str, certs_dir: str) -> None:
        self._worker_arguments = (masters, certs_dir)
        self._idle_workers = [Worker(masters, certs_dir)]
        self._lock = threading.Lock()
        self._start_semaphore = threading.Semaphore(MAX_STARTING_WORKER_COUNT)

    def call_function(self, function: Callable[..., Result], *arguments: object) -> Result:
        """Returns `function(client, *arguments)`, with the worker's client."""
        with self._borrow_worker() as worker:
            worker.send_request(function, *arguments)
            result: Result = worker.receive_reply()
        return result

    def open_result(self, statement: str) -> tuple[pa.Schema, Iterator[pa.RecordBatch]]:
        """The statement ends when the iterator is dropped."""

        def read_result() -> Generator[Any, None, None]:
            with self._borrow_worker() as worker:
                worker.send_request(stream_result, statement)
                yield worker.receive_reply()
                while (buffer := worker.receive_reply()) is not None:
                    yield pa.ipc.open_stream(buffer).read_next_batch()

        elements = read_result()
        return next(elements), elements

    @contextlib.contextmanager
    def _borrow_worker(self) -> Iterator[Worker]:
        worker = self._take_idle_worker()
        if worker is None:
            with self._start_semaphore:
                worker = self._take_idle_worker() or Worker(*self._worker_arguments)
        try:
            yield worker
        finally:
            if worker.is_reusable() and len(self._idle_workers) < MAX_IDLE_WORKER_COUNT:
                self._idle_workers.append(worker)
            else:
                worker.stop()

    def _take_idle_worker(self) -> Worker | None:
        with self._lock:
            while self._idle_workers:
                worker = self._idle_workers.pop()
                if worker.is_reusable():
                    return worker
                worker.stop()
        return None
