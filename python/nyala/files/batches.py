"""Helpers for processing a file in Arrow batches."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

import pyarrow as pa
import pyarrow.compute as pc

MAX_THREAD_COUNT = 8

Input = TypeVar("Input")
Output = TypeVar("Output")


def combine_batches(table: pa.Table) -> pa.RecordBatch:
    batches = table.combine_chunks().to_batches()
    return batches[0] if batches else pa.RecordBatch.from_pylist([], table.schema)


def list_true_indexes(mask: pa.Array) -> list[int]:
    indexes: list[int] = pc.indices_nonzero(mask).to_pylist()
    return indexes


def map_in_parallel(
    function: Callable[[Input], Output], inputs: Iterable[Input]
) -> Iterator[Output]:
    """Like `map`, with a bounded number of calls running ahead on other threads."""
    thread_count = min(pa.cpu_count(), MAX_THREAD_COUNT)
    futures: deque[Future[Output]] = deque()
    with ThreadPoolExecutor(thread_count) as executor:
        for each in inputs:
            futures.append(executor.submit(function, each))
            if len(futures) > thread_count:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()
