"""Splits the histories of "registers" and "groups" by key, and has Porcupine check each part."""

import bisect
import json
import os
import subprocess
from collections import defaultdict
from pathlib import Path

from history.recording import History

GO_MODULE_DIRECTORY = Path(__file__).parent.parent / "linearizability"
# An abandoned write may take effect at any later time. After all reads, that equals never.
END_OF_TIME = 2**62


def list_scanned_states(scan: dict, sorted_keys: list[int]) -> dict[int, list | None]:
    """Returns the state that `scan` saw of each of its rows, and of `sorted_keys` in its range."""
    lower_index, upper_index = (bisect.bisect_left(sorted_keys, key) for key in scan["key_range"])
    states = dict.fromkeys(sorted_keys[lower_index:upper_index])
    return states | {row[0]: list(row[1:]) for row in scan["rows"]}


def split_by_key(history: History) -> dict[int, list[dict]]:
    operations = defaultdict(list)
    for write in history.select_events("write", table="registers"):
        rejections = dict(write.get("rejections", []))
        for index, row in enumerate(write["rows"]):
            key_operations = operations[row["key"]]
            operation = {"kind": write["operation"], "start": write["start"], "values": row}
            operation["expected"] = write.get("expected")
            if write["outcome"] == "ok":
                result = rejections.get(index, "applied")
                key_operations.append(operation | {"end": write["end"], "result": result})
            elif write["outcome"] == "unknown":
                key_operations.append(operation | {"end": END_OF_TIME, "result": "unknown"})

    def add_reads(event: dict, states) -> None:
        for key, state in states:
            interval = {"start": event["start"], "end": event["end"]}
            operations[key].append({"kind": "read", "state": state} | interval)

    written_keys = sorted(operations)
    for get in history.select_events("get", table="registers", outcome="ok"):
        add_reads(get, zip(get["keys"], get["states"], strict=True))
    for scan in history.select_events(
        "scan", table="registers", outcome="ok", requested_timestamp=None
    ):
        add_reads(scan, list_scanned_states(scan, written_keys).items())
    return operations


def split_by_group(history: History) -> dict[int, list[dict]]:
    operations = defaultdict(list)
    for event in history.select_events("group_write") + history.select_events("group_read"):
        if event["outcome"] == "unavailable":
            continue
        is_unknown = event["outcome"] == "unknown"
        rejections = dict(event.get("rejections", []))
        steps = [
            step | {"result": "unknown" if is_unknown else rejections.get(index, "applied")}
            for index, step in enumerate(event["steps"])
        ]
        interval = {"start": event["start"], "end": END_OF_TIME if is_unknown else event["end"]}
        operations[event["key"]].append({"kind": "group", "steps": steps} | interval)
    return operations


def check_linearizability(history: History, timeout: str = "120s"):
    """A key whose search exceeds `timeout` is a violation."""
    yield from search_orders("registers", split_by_key(history), timeout)
    yield from search_orders("groups", split_by_group(history), timeout)


def search_orders(table_name: str, operations: dict[int, list[dict]], timeout: str):
    lines = [json.dumps({"key": key, "operations": each}) for key, each in operations.items()]
    executable = os.environ.get("NYALA_LINEARIZABILITY_CHECKER")
    output = subprocess.run(
        [*([executable] if executable else ["go", "run", "."]), "-timeout", timeout],
        cwd=GO_MODULE_DIRECTORY,
        input="\n".join(lines),
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    ).stdout
    results = {each["key"]: each for each in map(json.loads, output.splitlines())}
    for key in operations:
        if results[key]["result"] != "Ok":
            yield f"{table_name} key {key}: {results[key]['message']}"
