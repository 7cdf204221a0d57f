"""Single gets from idle clients, whose caches still name a leader that was replaced."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from history.workloads.availability import KEYS_PER_TABLET, TIMEOUT_SECONDS
from history.workloads.context import Context, RecordedTable, repeat_while_unavailable
from history.workloads.rows import LARGE_ROW_GENERATION, get_key_range

# No other workload uses the keys of this generation.
KEY_RANGE = get_key_range(LARGE_ROW_GENERATION + 2)
MAX_KEY_COUNT = 60
CLIENT_COUNT = 4


class DeposedLeaderProbe:
    """The first context writes. The others read, and confirm the leader's term themselves."""

    def __init__(self, contexts: list[Context], random, tablet_count: int):
        self._random = random
        self._writer, *self._readers = (RecordedTable(each, "registers") for each in contexts)
        self._keys = range(*KEY_RANGE)[: min(KEYS_PER_TABLET * tablet_count, MAX_KEY_COUNT)]

    def list_leader_addresses(self) -> list[str]:
        return [
            each["leader"] for each in repeat_while_unavailable(self._writer.table.list_tablets)
        ]

    def write_keys(self) -> None:
        rows = [{"key": key, "number": self._random.getrandbits(40)} for key in self._keys]
        self._writer.write_rows("upsert", rows, TIMEOUT_SECONDS)

    @contextmanager
    def read_keys(self):
        """The body runs during the first gets."""

        def read_in_order(reader: RecordedTable, keys: list[int]) -> None:
            for key in keys:
                reader.get_rows([key], 1)

        orders = [self._random.sample(self._keys, len(self._keys)) for _ in self._readers]
        with ThreadPoolExecutor(len(self._readers)) as executor:
            results = executor.map(read_in_order, self._readers, orders)
            yield
            list(results)
