"""One client process. It runs a group of workloads until its standard input is closed."""

import functools
import json
import sys
import threading
import traceback
from pathlib import Path
from random import Random

import nyala
from history.recording import Recorder
from history.workloads import bulk, creation, groups, names, ranges, rows, splits
from history.workloads.context import Context
from history.workloads.ddl import DdlWorkload
from history.workloads.typed import TypedWorkload

REGISTER_THREAD_COUNT = 3
SEQUENCE_THREAD_COUNT = 2
# The typed and large-row workloads have their own process, because they hold the GIL for long.
TYPED_PROCESS_NAME = "typed-client"
ANALYTICS_PROCESS_NAME = "analyst"


def run_workload(context: Context, workload, random: Random) -> None:
    try:
        workload(random)
    except Exception:
        context.recorder.record_error(traceback.format_exc())


def list_small_call_workloads(context: Context) -> list:
    functions = [rows.run_register_workload] * REGISTER_THREAD_COUNT
    functions += [rows.run_read_probe, rows.run_write_probe, rows.run_scan_workload]
    functions += [rows.run_serial_read_workload, groups.run_group_workload]
    functions += [bulk.run_bulk_workload, creation.run_creation_workload, names.run_names_workload]
    for index in range(SEQUENCE_THREAD_COUNT):
        writer_index = context.process_index * SEQUENCE_THREAD_COUNT + index
        functions.append(functools.partial(rows.run_sequence_workload, writer_index=writer_index))
    if context.process_index == 0:
        functions += [ranges.run_layout_workload, ranges.run_rolling_workload]
    if context.process_index <= 1:
        functions.append(splits.run_split_workload)
    ddl_workload = DdlWorkload(context)
    workloads = [functools.partial(function, context) for function in functions]
    return [*workloads, ddl_workload.run_changes, ddl_workload.run_observer]


def list_typed_workloads(context: Context, output_directory: Path) -> list:
    workload = TypedWorkload(context)
    run_changes = functools.partial(workload.run_changes, output_directory=output_directory)
    return [
        run_changes,
        workload.run_scans,
        functools.partial(rows.run_large_row_workload, context),
    ]


def list_analytics_workloads(context: Context) -> list:
    # Imported here, so that the other processes load neither DuckDB nor Polars.
    from history.workloads.analytics import AnalyticsWorkload

    workload = AnalyticsWorkload(context)
    return [
        workload.run_queries,
        workload.run_key_queries,
        workload.run_row_counts,
        workload.run_backups,
    ]


def run_client_process(name: str, output_directory: str, seed: int, **settings) -> None:
    process_index = settings["process_index"]
    recorder = Recorder(Path(output_directory), name)
    context = Context(recorder=recorder, client=nyala.connect(settings["masters"]), **settings)
    if name == TYPED_PROCESS_NAME:
        workloads = list_typed_workloads(context, Path(output_directory))
    elif name == ANALYTICS_PROCESS_NAME:
        workloads = list_analytics_workloads(context)
    else:
        workloads = list_small_call_workloads(context)
    threads = [
        threading.Thread(
            target=run_workload, args=(context, workload, Random(f"{seed}/{process_index}/{index}"))
        )
        for index, workload in enumerate(workloads)
    ]
    for thread in threads:
        thread.start()
    sys.stdin.read()
    context.stop_event.set()
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    run_client_process(**json.loads(sys.argv[1]))
