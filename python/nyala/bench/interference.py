"""Faults that leave a server running. They act only on that process, which must be a child of
this one, and change no setting of the machine."""

import contextlib
import ctypes
import errno
import os
import signal
import socket
import threading
from pathlib import Path

from nyala.errors import Error

LOG_THREAD_NAME = "nyala-log"
POLL_SECONDS = 0.01

# From Linux's headers; the values are the same on x86-64 and AArch64.
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
WAIT_ALL_THREADS = 0x40000000
SYS_PIDFD_GETFD = 438
SO_ATTACH_FILTER = 26
SO_DETACH_FILTER = 27
BPF_RETURN_CONSTANT = 0x06

_libc = ctypes.CDLL(None, use_errno=True)


class FilterInstruction(ctypes.Structure):
    _fields_ = (
        ("code", ctypes.c_uint16),
        ("jump_offsets", ctypes.c_uint16),
        ("constant", ctypes.c_uint32),
    )


class FilterProgram(ctypes.Structure):
    _fields_ = (("length", ctypes.c_uint16), ("instructions", ctypes.POINTER(FilterInstruction)))


class DiskHang:
    """Stops the thread that writes and syncs a server's log, until release() or the server's exit.

    To the rest of the server, that is a write that does not return.
    """

    def __init__(self, pid: int) -> None:
        thread_ids = [
            int(task.name)
            for task in Path(f"/proc/{pid}/task").iterdir()
            if _read_thread_name(task) == LOG_THREAD_NAME
        ]
        if not thread_ids:
            raise Error(f"process {pid} has no thread {LOG_THREAD_NAME}; hang_disk needs writes")
        self._is_released = threading.Event()
        self._is_attached = threading.Event()
        self._error_number = 0
        self._tracer = threading.Thread(target=self._trace_thread, args=thread_ids, daemon=True)
        self._tracer.start()
        self._is_attached.wait()
        if self._error_number:
            raise Error(f"hang_disk cannot trace process {pid}: {os.strerror(self._error_number)}")

    def release(self) -> None:
        self._is_released.set()
        self._tracer.join()

    def _trace_thread(self, thread_id: int) -> None:
        """The traced thread continues when this one ends."""
        for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
            if _libc.ptrace(request, thread_id, None, None) != 0:
                self._error_number = ctypes.get_errno()
                break
        self._is_attached.set()
        while not self._error_number and not self._is_released.wait(POLL_SECONDS):
            # A killed process is not gone until its tracer has collected the thread's status.
            changed_id, status = os.waitpid(thread_id, os.WNOHANG | WAIT_ALL_THREADS)
            if changed_id and not os.WIFSTOPPED(status):
                return


class InboundBlock:
    """Drops every packet for a server's port, as a firewall would, until release().

    The connections that the server opens itself still work.
    """

    def __init__(self, pid: int, port: int) -> None:
        self._pid = pid
        self._port = port
        drop_packet = FilterInstruction(BPF_RETURN_CONSTANT, 0, 0)
        self._set_socket_option(
            SO_ATTACH_FILTER, bytes(FilterProgram(1, ctypes.pointer(drop_packet)))
        )

    def release(self) -> None:
        self._set_socket_option(SO_DETACH_FILTER, bytes(ctypes.c_int(0)))

    def _set_socket_option(self, option: int, value: bytes) -> None:
        # The listening socket has a low descriptor, so no connection is accepted during the loop.
        descriptors = sorted(map(int, os.listdir(f"/proc/{self._pid}/fd")))
        pidfd = os.pidfd_open(self._pid)
        try:
            for descriptor in descriptors:
                # A descriptor may have been closed, and a new socket may have no filter to detach.
                with contextlib.suppress(FileNotFoundError):
                    if os.readlink(f"/proc/{self._pid}/fd/{descriptor}").startswith("socket:"):
                        self._set_option_if_on_port(pidfd, descriptor, option, value)
        finally:
            os.close(pidfd)

    def _set_option_if_on_port(
        self, pidfd: int, descriptor: int, option: int, value: bytes
    ) -> None:
        duplicate = _libc.syscall(SYS_PIDFD_GETFD, pidfd, descriptor, 0)
        if duplicate < 0:
            if (error_number := ctypes.get_errno()) == errno.EBADF:
                return
            raise Error(
                f"block_inbound cannot reach process {self._pid}: {os.strerror(error_number)}"
            )
        with socket.socket(fileno=duplicate) as connection:
            if connection.family != socket.AF_UNIX and connection.getsockname()[1] == self._port:
                connection.setsockopt(socket.SOL_SOCKET, option, value)


class Stutter:
    """Stops and continues a process in turn, until release() or its exit."""

    def __init__(self, pid: int, pause_seconds: float, run_seconds: float) -> None:
        self._is_released = threading.Event()
        self._thread = threading.Thread(
            target=self._send_signals,
            args=(os.pidfd_open(pid), pause_seconds, run_seconds),
            daemon=True,
        )
        self._thread.start()

    def release(self) -> None:
        self._is_released.set()
        self._thread.join()

    def _send_signals(self, pidfd: int, pause_seconds: float, run_seconds: float) -> None:
        with contextlib.suppress(ProcessLookupError):
            while not self._is_released.is_set():
                signal.pidfd_send_signal(pidfd, signal.SIGSTOP)
                self._is_released.wait(pause_seconds)
                signal.pidfd_send_signal(pidfd, signal.SIGCONT)
                self._is_released.wait(run_seconds)
        os.close(pidfd)


def _read_thread_name(task: Path) -> str:
    try:
        return (task / "comm").read_text().strip()
    except OSError:
        return ""  # The thread has ended.
