"""Runs the callbacks of one writer's futures."""

import logging
import threading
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
    except (Exception, SystemExit):
        logging.getLogger("nyala").exception("the callback of a write future raised an exception")


class CallbackDispatcher:
    """Runs callbacks one at a time, on a thread that exists only while some are pending.

    The thread blocks on the oldest write and polls the others, since writes to different tablets
    finish in any order.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._new_callbacks: list[PendingCallback] = []
        self._thread: threading.Thread | None = None

    def add_callback(self, callback: PendingCallback) -> None:
        with self._lock:
            if self._thread is None:
                thread = threading.Thread(target=self._dispatch_callbacks, name="nyala-callbacks")
                thread.start()
                self._thread = thread
            self._new_callbacks.append(callback)

    def wait_for_ready_callbacks(self) -> None:
        """Returns at once if a callback calls it."""
        if self._thread not in (None, threading.current_thread()):
            barrier = threading.Event()
            self.add_callback(PendingCallback(lambda _: True, barrier.set))
            barrier.wait()

    def _dispatch_callbacks(self) -> None:
        pending_callbacks: list[PendingCallback] = []
        while True:
            with self._lock:
                callbacks = pending_callbacks + self._new_callbacks
                pending_callbacks, self._new_callbacks = [], []
                if not callbacks:
                    self._thread = None
                    return
            callbacks[0].wait_until_ready(POLL_INTERVAL_SECONDS)
            for callback in callbacks:
                if callback.wait_until_ready(0):
                    run_callback(callback.function)
                else:
                    pending_callbacks.append(callback)
