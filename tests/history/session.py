"""The phases of a recording: create the tables, run the clients, and read everything back."""

import json
import subprocess
import sys
import time
import uuid
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from random import Random

import nyala
from history.client_process import ANALYTICS_PROCESS_NAME, TYPED_PROCESS_NAME
from history.recording import Recorder, load_history, read_clock
from history.workloads import bulk, creation, ddl, groups, rows, typed
from history.workloads.context import RESOLUTION_TIMEOUT_SECONDS, Context, RecordedTable

CONVERGENCE_TIMEOUT_SECONDS = 120
FINAL_REPETITION_COUNT = 300


@dataclass
class SessionOptions:
    output_directory: Path
    seconds: float
    seed: int
    client_count: int
    tablet_count: int
    pause_seconds: float
    replication_factor: int = 3

    def list_client_names(self) -> list[str]:
        names = [f"client-{index}" for index in range(self.client_count)]
        return [*names, TYPED_PROCESS_NAME, ANALYTICS_PROCESS_NAME]


def wait_until_healthy(masters: str, recorder: Recorder, reason: str) -> bool:
    """Records whether every tablet gets all of its voters, with equal rows, in time."""
    start = read_clock()
    deadline = time.monotonic() + CONVERGENCE_TIMEOUT_SECONDS
    # Samples of what delayed the cluster, for the reader of a slow run.
    delay_causes = []
    with nyala.connect(masters) as client:
        report = client.check_cluster(checksum=True)
        while not report["healthy"] and not report["checksum_mismatch_count"]:
            if time.monotonic() > deadline:
                break
            delay_causes.append(report["problems"][:1] + report["unhealthy_tablets"][:1])
            time.sleep(0.2)
            # Checksums read every row, which takes the cores from the recovery that is awaited.
            report = client.check_cluster()
            if report["healthy"]:
                report = client.check_cluster(checksum=True)
    recorder.record_event("health", start, reason=reason, report=report, delay_causes=delay_causes)
    return report["healthy"]


class Session:
    def __init__(self, options: SessionOptions, masters: str, recorder: Recorder):
        self.options = options
        self._recorder = recorder
        self._settings = {
            "masters": masters,
            "table_prefix": f"history_{uuid.uuid4().hex[:6]}_",
            "origin_time": read_clock(),
            "pause_seconds": options.pause_seconds,
        }
        self.client_processes: dict[str, subprocess.Popen] = {}

    def start_clients(self, get_command_prefix=lambda name: []) -> None:
        options, table_prefix = self.options, self._settings["table_prefix"]
        with nyala.connect(self._settings["masters"]) as client:
            layout = {
                "hash_buckets": options.tablet_count,
                "replication_factor": options.replication_factor,
            }
            rows.create_tables(client, table_prefix, layout)
            bulk.create_table(client, table_prefix, layout)
            groups.create_table(client, table_prefix, layout)
            typed.create_table(client, table_prefix)
        for index, name in enumerate(options.list_client_names()):
            arguments = self._settings | {
                "name": name,
                "process_index": index,
                "seed": options.seed,
            }
            arguments["output_directory"] = str(options.output_directory)
            command = [sys.executable, "-m", "history.client_process", json.dumps(arguments)]
            self.client_processes[name] = subprocess.Popen(
                get_command_prefix(name) + command, stdin=subprocess.PIPE
            )

    def stop_clients(self) -> None:
        for process in self.client_processes.values():
            process.stdin.close()
        deadline = time.monotonic() + RESOLUTION_TIMEOUT_SECONDS + 30
        for name, process in self.client_processes.items():
            try:
                process.wait(max(0, deadline - time.monotonic()))
            except subprocess.TimeoutExpired:
                process.kill()
            if process.wait() != 0:
                self._recorder.record_error(f"{name} ended with status {process.returncode}")

    @contextmanager
    def open_context(self):
        """Yields a context with a new client, for calls of the controlling process."""
        with nyala.connect(self._settings["masters"]) as client:
            yield Context(
                process_index=-1, recorder=self._recorder, client=client, **self._settings
            )

    def record_final_state(self) -> None:
        """Reads every table with a new client, and repeats a sample of the earlier scans."""
        scans = load_history(self.options.output_directory).select_events("scan", outcome="ok")
        random = Random(self.options.seed)
        with self.open_context() as context:
            start, events = read_clock(), []
            for name in rows.TABLE_NAMES:
                table = RecordedTable(context, name)
                events.append(table.scan_rows([0, 2**62], None, 60))
                candidates = [scan for scan in scans if scan["table"] == name]
                for scan in random.sample(candidates, min(len(candidates), FINAL_REPETITION_COUNT)):
                    events.append(table.scan_rows(scan["key_range"], scan["timestamp"], 60))
            bulk.record_final_blocks(context)
            groups.record_final_groups(context)
            typed.record_final_rows(context, self.options.output_directory)
            creation.record_creation(context, creation.FINAL_TABLE_NAME, 60)
            is_complete = all(event["outcome"] == "ok" for event in events)
            if ddl.record_catalog(context, context.client, 60) and is_complete:
                self._recorder.record_event("final_read", start)


def record_existing_cluster(options: SessionOptions, masters: str) -> None:
    """Injects no faults. Those of the caller must end before `options.seconds` have passed."""
    recorder = Recorder(options.output_directory, "controller")
    recorder.record_event("clock", read_clock(), unix_time=time.time())
    session = Session(options, masters, recorder)
    session.start_clients()
    print("recording", flush=True)
    time.sleep(options.seconds)
    session.stop_clients()
    wait_until_healthy(masters, recorder, "end")
    session.record_final_state()
