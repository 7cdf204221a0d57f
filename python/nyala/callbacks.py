"""Runs the callbacks of one writer's futures."""

import logging
import threading
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

POLL_INTERVAL_SECONDS = 0.002


class PendingCallback(NamedTuple):
    wait_until_ready: Callable[[float], bool]  # Returns False after that many seconds.
    function: Callable[[], object]


def run_callback(function: Callable[[], object]) -> None:
    """Logs an exception, as concurrent.futures does."""
    try:
        function()
    except BaseException as error:
        is_main_thread = threading.current_thread() is threading.main_thread()
        if isinstance(error, KeyboardInterrupt) and is_main_thread:
            raise
        logging.getLogger("nyala").exception("the callback of a write future raised an exception")


class CallbackDispatcher:
    """Runs callbacks one at a time, on a thread that exists only while some are pending.

    The thread blocks on the oldest write and polls the others, since writes to different tablets
    finish in any order. Callers take no lock, so that a signal handler can call again.
    """

    def __init__(self) -> None:
        self._dispatch_lock = threading.Lock()
        self._new_callbacks: deque[PendingCallback] = deque()
        self._pending_callbacks: list[PendingCallback] = []
        self._thread: threading.Thread | None = None  # The holder of the lock, while it dispatches.

    def add_callback(self, callback: PendingCallback) -> None:
        self._new_callbacks.append(callback)
        if self._thread is None:
            threading.Thread(target=self._run_thread, name="nyala-callbacks").start()

    def wait_for_ready_callbacks(self) -> None:
        """Returns at once if a callback calls it."""
        has_callbacks = self._new_callbacks or self._pending_callbacks
        if has_callbacks and self._thread is not threading.current_thread():
            barrier = threading.Event()
            self.add_callback(PendingCallback(lambda _: True, barrier.set))
            barrier.wait()

    def _run_thread(self) -> None:
        with self._dispatch_lock:
            # This is checked after `_thread` is cleared, so no call of add_callback is missed.
            while self._new_callbacks:
                self._thread = threading.current_thread()
                while self._new_callbacks or self._pending_callbacks:
                    self._dispatch_ready_callbacks()
                self._thread = None

    def _dispatch_ready_callbacks(self) -> None:
        while self._new_callbacks:
            self._pending_callbacks.append(self._new_callbacks[0])
            self._new_callbacks.popleft()
        self._pending_callbacks[0].wait_until_ready(POLL_INTERVAL_SECONDS)
        remaining_callbacks = []
        for callback in self._pending_callbacks:
            if callback.wait_until_ready(0):
                run_callback(callback.function)
            else:
                remaining_callbacks.append(callback)
        self._pending_callbacks = remaining_callbacks
