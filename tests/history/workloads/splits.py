"""Splits the tablets of the other workloads' tables, whose checkers must notice no difference."""

import nyala
from history.recording import read_clock
from history.workloads import groups, rows, typed
from history.workloads.context import Context, build_key_filter, choose_timeout

PERMANENT_TABLE_NAMES = (*rows.TABLE_NAMES, "bulk", groups.TABLE_NAME, typed.TABLE_NAME)
# Of the tables that may lose a range or a column name, or be dropped, at any time.
CHANGING_TABLE_PREFIXES = ("layouts", "rolling", "ddl_")


def run_split_workload(context: Context, random) -> None:
    changing_prefixes = tuple(context.table_prefix + each for each in CHANGING_TABLE_PREFIXES)
    while context.wait_for_next_call(random, 15):
        start, is_permanent = read_clock(), random.random() < 0.7
        try:
            if is_permanent:
                names = [context.table_prefix + each for each in PERMANENT_TABLE_NAMES]
            else:
                names = context.client.list_tables(timeout=3)
                names = [each for each in names if each.startswith(changing_prefixes)]
            if not names or not split_at_existing_key(context, random, random.choice(names)):
                continue
            outcome = "ok"
        except (nyala.Unavailable, nyala.OutcomeUnknown):
            outcome = "unknown"
        except nyala.Error as error:
            is_refusal = isinstance(error, (nyala.NotFound, nyala.InvalidArgument))
            if is_permanent or not (is_refusal or "needs was dropped" in str(error)):
                raise
            outcome = "refused"
        context.recorder.record_event("split", start, outcome=outcome)


def split_at_existing_key(context: Context, random, name: str) -> bool:
    """Prefers the keys that are being written. Returns False if it has found no key."""
    table = context.client.open_table(name, timeout=3)
    key_filter = None
    if name.removeprefix(context.table_prefix) in rows.TABLE_NAMES:
        key_filter = build_key_filter(rows.get_key_range(rows.choose_generation(context, random)))
    scan = table.scan(table.description.primary_key, key_filter, timeout=3)
    keys = scan.to_arrow()
    if keys.num_rows == 0:
        return False
    [key] = keys.slice(random.randrange(keys.num_rows), 1).to_pylist()
    table.split_tablet(key, choose_timeout(random))
    return True
