"""Runs `nyala serve`."""

import contextlib
import subprocess
import sys


@contextlib.contextmanager
def run_server(masters, *arguments):
    command = [sys.executable, "-m", "nyala", "serve", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(
        [*command, "--masters", masters, *arguments], stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.terminate()
    assert process.returncode == 0
