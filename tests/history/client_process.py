"""One client process. It runs every workload until its standard input is closed."""

import functools
import json
import sys
import threading
import traceback
from pathlib import Path
from random import Random

import nyala
from history.recording import Recorder
from history.workloads import bulk, rows
from history.workloads.context import Context
from history.workloads.ddl import DdlWorkload

REGISTER_THREAD_COUNT = 3
SEQUENCE_THREAD_COUNT = 2


def run_workload(context: Context, workload, random: Random) -> None:
    try:
        workload(random)
    except Exception:
        context.recorder.record_error(traceback.format_exc())


def run_client_process(output_directory: str, seed: int, **settings) -> None:
    process_index = settings["process_index"]
    recorder = Recorder(Path(output_directory), f"client-{process_index}")
    context = Context(recorder=recorder, client=nyala.connect(settings["masters"]), **settings)
    functions = [rows.run_register_workload] * REGISTER_THREAD_COUNT
    functions += [rows.run_read_probe, rows.run_write_probe, rows.run_scan_workload]
    functions.append(bulk.run_bulk_workload)
    for index in range(SEQUENCE_THREAD_COUNT):
        writer_index = process_index * SEQUENCE_THREAD_COUNT + index
        functions.append(functools.partial(rows.run_sequence_workload, writer_index=writer_index))
    ddl_workload = DdlWorkload(context)
    workloads = [functools.partial(function, context) for function in functions]
    workloads += [ddl_workload.run_changes, ddl_workload.run_observer]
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
