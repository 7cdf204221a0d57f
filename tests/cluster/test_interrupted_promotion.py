"""A `nyala replication promote` that a signal has ended promotes no further table."""

import contextlib
import socket
import subprocess
import sys
from threading import Event, Thread, current_thread

import pytest

from nyala.cli.replication import MAX_CONCURRENT_TABLE_COUNT, _run_for_tables
from support.load import TIMEOUT


def test_termination_of_the_command_ends_its_nyalad():
    with socket.create_server(("127.0.0.1", 0)) as master:
        master.settimeout(TIMEOUT)
        address = f"127.0.0.1:{master.getsockname()[1]}"
        arguments = ["replication", "promote", "events", "--masters", address, "--timeout", "3600"]
        with subprocess.Popen([sys.executable, "-m", "nyala", *arguments]) as command:
            try:
                connection, _ = master.accept()
            finally:
                command.terminate()
        with connection, contextlib.suppress(ConnectionResetError):
            connection.settimeout(TIMEOUT)
            while connection.recv(4096):
                pass
        # A running `nyalad` would connect again after it has closed a connection.
        master.settimeout(2)
        with pytest.raises(TimeoutError):
            for _ in range(3):
                master.accept()[0].close()


def test_keyboard_interrupt_cancels_the_tables_that_have_not_started():
    names = [str(index) for index in range(MAX_CONCURRENT_TABLE_COUNT * 2)]
    may_finish = Event()
    threads: list[Thread] = []

    def run_action(name):
        threads.append(current_thread())
        if name == names[0]:
            raise KeyboardInterrupt
        may_finish.wait(TIMEOUT)

    with pytest.raises(KeyboardInterrupt):
        _run_for_tables(run_action, names)
    may_finish.set()
    for thread in list(threads):
        thread.join()
    assert len(threads) <= MAX_CONCURRENT_TABLE_COUNT + 1
