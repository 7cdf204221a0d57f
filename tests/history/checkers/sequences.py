"""Replays each key of "sequences" in the order in which its only writer submitted the writes.

A lost, duplicated or reordered write changes a later row error or state. So does a write that
raised Unavailable and was applied.
"""

import bisect
from collections import defaultdict

from history.recording import History
from history.row_model import apply_write


class KeyTimeline:
    """`states[n]` is the state after the first n applied writes."""

    def __init__(self):
        self.states = [None]
        self.writes = []

    def count_writes_started_before(self, time: int) -> int:
        return bisect.bisect_right(self.writes, time, key=lambda write: write["start"])

    def count_writes_acknowledged_before(self, time: int) -> int:
        # The writer collects results in submission order, so "end" rises too.
        return bisect.bisect_left(self.writes, time, key=lambda write: write["end"])

    def count_writes_visible_at(self, timestamp: int) -> int:
        """A batch's timestamp covers all of its tablets, so timestamps of one key may fall."""
        for count in range(len(self.writes), 0, -1):
            if self.writes[count - 1]["timestamp"] <= timestamp:
                return count
        return 0

    def find_state(self, state: list | None, min_count: int, max_count: int) -> int | None:
        counts = range(min_count, max_count + 1)
        return next((count for count in counts if self.states[count] == state), None)


def replay_writes(history: History) -> tuple[dict[int, KeyTimeline], list[str]]:
    """Returns the timelines, and the writes whose results differ from the model's."""
    timelines, violations = defaultdict(KeyTimeline), []
    for write in history.select_events("write", table="sequences"):
        for index, row in enumerate(write["rows"]):
            timeline = timelines[row["key"]]
            if write["outcome"] == "unavailable":
                continue
            state, expected_code = apply_write(timeline.states[-1], write["operation"], row)
            actual_code = dict(write["rejections"]).get(index)
            if actual_code != expected_code:
                violations.append(
                    f"sequences key {row['key']}: expected row error {expected_code}, "
                    f"got {actual_code}: {write}"
                )
            if expected_code is None:
                timeline.states.append(state)
                timeline.writes.append(write)
    return timelines, violations


def check_exactly_once_in_order(history: History):
    timelines, violations = replay_writes(history)
    yield from violations
    for get in history.select_events("get", table="sequences", outcome="ok"):
        for key, state in zip(get["keys"], get["states"], strict=True):
            timeline = timelines[key]
            min_count = timeline.count_writes_acknowledged_before(get["start"])
            max_count = timeline.count_writes_started_before(get["end"])
            if timeline.find_state(state, min_count, max_count) is None:
                yield (
                    f"sequences key {key}: get at {get['start']} returned {state}, "
                    f"expected one of {timeline.states[min_count : max_count + 1]}"
                )
