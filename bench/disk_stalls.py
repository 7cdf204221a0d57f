"""Prints the latency of synced 4 KiB writes beside evenly paced bulk writes, without Nyala.

No acknowledged write can be faster than such a sync, so it is a lower bound for a disk's stalls.
"""

import argparse
import mmap
import os
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

WRITER_COUNT = 6
BLOCK_BYTES = 1 << 20
FILE_BLOCK_COUNT = 16
RETAINED_FILE_COUNT = 64
SYNC_INTERVAL_SECONDS = 0.005


def write_files(directory: Path, bytes_per_second: float, duration: float) -> int:
    """Returns the number of bytes written."""
    directory.mkdir()
    block = mmap.mmap(-1, BLOCK_BYTES)  # O_DIRECT needs aligned memory.
    block.write(os.urandom(BLOCK_BYTES))
    start_time = time.monotonic()
    byte_count = file_index = 0
    while time.monotonic() < start_time + duration:
        descriptor = os.open(directory / str(file_index), os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        for _ in range(FILE_BLOCK_COUNT):
            time.sleep(max(start_time + byte_count / bytes_per_second - time.monotonic(), 0))
            byte_count += os.write(descriptor, block)
        os.fdatasync(descriptor)
        os.close(descriptor)
        (directory / str(file_index - RETAINED_FILE_COUNT)).unlink(missing_ok=True)
        file_index += 1
    return byte_count


def measure_syncs(path: Path, duration: float) -> list[float]:
    """Returns the milliseconds of each sync."""
    latencies = []
    end_time = time.monotonic() + duration
    with path.open("wb", buffering=0) as file:
        while (start_time := time.monotonic()) < end_time:
            os.pwrite(file.fileno(), os.urandom(4096), 0)
            os.fdatasync(file.fileno())
            latencies.append(1000 * (time.monotonic() - start_time))
            time.sleep(SYNC_INTERVAL_SECONDS)
    return latencies


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path(), help="needs 7 GB")
    parser.add_argument("--megabytes-per-second", type=float, default=500)
    parser.add_argument("--duration", type=float, default=60, help="in seconds")
    options = parser.parse_args()
    writer_rate = 1e6 * options.megabytes_per_second / WRITER_COUNT
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        ProcessPoolExecutor(WRITER_COUNT) as pool,
    ):
        writers = [
            pool.submit(write_files, Path(directory, str(index)), writer_rate, options.duration)
            for index in range(WRITER_COUNT)
        ]
        latencies = measure_syncs(Path(directory, "log"), options.duration)
        byte_count = sum(writer.result() for writer in writers)
    print(
        f"megabytes_per_second={byte_count / 1e6 / options.duration:.0f}",
        f"sync_p50_ms={statistics.median(latencies):.2f}",
        f"sync_max_ms={max(latencies):.0f}",
        f"syncs_over_100_ms={sum(latency > 100 for latency in latencies)}",
    )


if __name__ == "__main__":
    main()
