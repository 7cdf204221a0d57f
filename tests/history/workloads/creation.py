"""At the start of each generation, all client processes try to create a table of the same name."""

import pyarrow as pa

import nyala
from history.recording import read_clock
from history.workloads.context import Context, choose_timeout
from history.workloads.ddl import call_ddl

# Created after the faults have ended and the cluster is healthy.
FINAL_TABLE_NAME = "creation_final"


def run_creation_workload(context: Context, random) -> None:
    generation = context.get_generation()
    while not context.stop_event.wait(0.005):
        if generation != (generation := context.get_generation()):
            record_creation(context, f"creation_{generation}", choose_timeout(random))


def record_creation(context: Context, name: str, timeout: float) -> None:
    """The key column is named after the process, so the schema shows whose call took effect."""
    start, process_name = read_clock(), context.recorder.process_name
    _, fields = call_ddl(
        context.client.create_table,
        context.table_prefix + name,
        pa.schema([(process_name, pa.int64())]),
        [process_name],
        timeout=timeout,
        refusals=nyala.AlreadyExists,
    )
    try:
        [creator] = context.open_table(name).schema.names
    except nyala.NotFound:
        creator = None
    context.recorder.record_event("creation", start, name=name, creator=creator, **fields)
