"""Calls that must succeed during a fault, because every tablet still has a majority."""

from history.recording import read_clock
from history.workloads.context import Context, RecordedTable
from history.workloads.rows import LARGE_ROW_GENERATION, get_key_range

# No other workload uses the keys of this generation.
KEY_RANGE = get_key_range(LARGE_ROW_GENERATION + 1)
KEYS_PER_TABLET = 5
# Far longer than a failover, so that a busy machine is no cause of a violation.
TIMEOUT_SECONDS = 20


class AvailabilityProbe:
    """Opens its table at once, so it must be created before the fault."""

    def __init__(self, context: Context, random, tablet_count: int):
        self._recorder = context.recorder
        self._random = random
        self._table = RecordedTable(context, "registers")
        self._keys = list(range(*KEY_RANGE)[: KEYS_PER_TABLET * tablet_count])

    def record_availability(self, reason: str) -> None:
        """The write and the get reach almost every tablet, and the scan reaches all."""
        start, table = read_clock(), self._table
        rows = [{"key": key, "number": self._random.getrandbits(40)} for key in self._keys]
        events = [
            table.write_rows("upsert", rows, TIMEOUT_SECONDS, should_retry=False),
            table.get_rows(self._keys, TIMEOUT_SECONDS),
            table.scan_rows(KEY_RANGE, None, TIMEOUT_SECONDS),
        ]
        failed_calls = [event["type"] for event in events if event["outcome"] != "ok"]
        self._recorder.record_event("availability", start, reason=reason, failed_calls=failed_calls)
