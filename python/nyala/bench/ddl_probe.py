"""Creates small tables during a run, to show for how long DDL is unavailable."""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa

import nyala
from nyala.bench.workload import Workload

TABLE_NAME_PREFIX = "ddl_probe_"
SCHEMA = pa.schema([pa.field("key", pa.int64(), nullable=False)])


class DdlProbe:
    """Has one call in progress. A drop would look like an unavailable tablet to the cluster check,
    so the tables remain until stop()."""

    def __init__(self, workload: Workload, masters: str, get_time: Callable[[], float]) -> None:
        self._workload = workload
        self._get_time = get_time
        self._client = nyala.connect(masters)
        self._is_stopped = threading.Event()
        self._executor = ThreadPoolExecutor(1)
        self._creation = self._executor.submit(self._create_tables)

    def stop(self) -> list[float]:
        """Returns the time at which each creation ended, or raises the error of a failed one."""
        self._is_stopped.set()
        return self._creation.result()

    def drop_tables(self) -> None:
        for index in range(len(self.stop())):
            self._client.drop_table(f"{TABLE_NAME_PREFIX}{index}")

    def close(self) -> None:
        self._is_stopped.set()
        self._client.close()
        self._executor.shutdown()

    def _create_tables(self) -> list[float]:
        end_times: list[float] = []
        while not self._is_stopped.wait(self._workload.probe.ddl_interval):
            self._client.create_table(
                f"{TABLE_NAME_PREFIX}{len(end_times)}",
                SCHEMA,
                ["key"],
                timeout=self._workload.request_timeout,
            )
            end_times.append(self._get_time())
        return end_times
