"""The workload file. docs/benchmarking.md describes each field; times are in seconds."""

import math
import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Any, Literal, Self

from pydantic import BaseModel, ByteSize, ConfigDict, Field, ValidationError, model_validator

from nyala.errors import Error

LEADER_MASTER = "leader-master"
ALL_PROCESSES = "all"

Count = Annotated[int, Field(ge=0, lt=2**31)]
PositiveCount = Annotated[int, Field(gt=0, lt=2**31)]
NonNegative = Annotated[float, Field(ge=0)]
Positive = Annotated[float, Field(gt=0)]
Fraction = Annotated[float, Field(ge=0, le=1)]


class Section(BaseModel):
    model_config = ConfigDict(extra="forbid", allow_inf_nan=False)


class ClusterSpec(Section):
    master_count: PositiveCount = 3
    tserver_count: PositiveCount = 6
    location_count: PositiveCount | None = None
    memory_limit: str | None = None
    memory_cap: ByteSize = ByteSize(0)
    nyalad: str | None = None
    copy_rate: str | None = None
    repair_delay: NonNegative = 30
    master_arguments: list[str] = []
    tserver_arguments: list[str] = []


class TableSpec(Section):
    kind: Literal["events", "shipments"]
    hash_buckets: PositiveCount = 1
    row_bytes: Annotated[int, Field(ge=64, le=16384)] = 444
    typed_columns: bool = False
    auto_split: bool = False
    history_retention: Positive = 86400
    preload_row_count: Count = 0
    writer_count: Annotated[int, Field(ge=0, le=10000)] = 0
    row_share: Fraction = 1

    time_ranges: Annotated[int, Field(gt=0, le=1000)] = 1
    sensor_count: PositiveCount = 100_000
    sensor_skew: Annotated[int, Field(ge=1, le=8)] = 2
    rows_per_sensor: PositiveCount = 1
    late_fraction: Fraction = 0
    rows_per_range: Count = 0
    range_duration: NonNegative = 0
    future_range_count: Annotated[int, Field(ge=2)] = 2
    retained_range_count: PositiveCount = 1

    key_count: PositiveCount = 1_000_000
    key_ranges: PositiveCount = 1
    zipf_exponent: Annotated[float, Field(ge=0, lt=1)] = 0.99
    update_fraction: Fraction = 0
    delete_fraction: Fraction = 0
    version_column: bool = False
    replay_fraction: Fraction = 0
    hot_fraction: Fraction = 0
    hot_width: Annotated[float, Field(gt=0, le=1)] = 0.01
    hot_duration: Positive = 30

    @property
    def tablet_count(self) -> int:
        return self.hash_buckets * self.time_ranges * self.key_ranges

    @model_validator(mode="after")
    def check_consistency(self) -> Self:
        if self.kind == "shipments" and self.time_ranges != 1:
            raise ValueError("time_ranges applies only to kind 'events'")
        if self.kind == "shipments" and self.preload_row_count > self.key_count:
            raise ValueError(f"preload_row_count exceeds key_count {self.key_count}")
        if self.kind == "events" and (
            self.key_ranges != 1 or self.hot_fraction or self.replay_fraction
        ):
            raise ValueError(
                "key_ranges, hot_fraction and replay_fraction apply only to kind 'shipments'"
            )
        if self.update_fraction + self.delete_fraction + self.replay_fraction > 1:
            raise ValueError(
                "update_fraction, delete_fraction and replay_fraction add up to more than 1"
            )
        if self.replay_fraction and not self.version_column:
            raise ValueError("replay_fraction needs version_column")
        # The other two are the current range, and one that late rows no longer reach.
        min_range_count = self.retained_range_count + self.future_range_count + 2
        if self.range_duration and (self.rows_per_range or self.time_ranges < min_range_count):
            raise ValueError(
                f"range_duration needs time_ranges of at least {min_range_count}, "
                "and no rows_per_range"
            )
        if self.rows_per_range and (
            self.kind != "events"
            or self.preload_row_count
            or not 0 < self.writer_count <= self.rows_per_range
        ):
            raise ValueError(
                "rows_per_range needs kind 'events', no preload, and 1 to rows_per_range writers"
            )
        if self.preload_row_count and not self.writer_count:
            raise ValueError("preload_row_count needs a writer_count above 0")
        return self


class WriterSpec(Section):
    rows_per_second: NonNegative = 0
    closed_loop: bool = False
    min_batch_rows: PositiveCount = 1
    max_batch_rows: Annotated[int, Field(gt=0, le=100_000)] = 5000
    max_pending_batches: PositiveCount = 2

    @model_validator(mode="after")
    def check_consistency(self) -> Self:
        if self.min_batch_rows > self.max_batch_rows:
            raise ValueError(f"min_batch_rows exceeds max_batch_rows {self.max_batch_rows}")
        return self


class SmallClientSpec(Section):
    table: str = ""
    count: Count = 0
    reads_per_second: NonNegative = 0
    writes_per_second: NonNegative = 0
    idle_count: Count = 0
    idle_interval: Positive = 30
    new_per_second: NonNegative = 0


class AnalystSpec(Section):
    table: str = ""
    count: Count = 0
    interval: NonNegative = 1
    selectivity: Annotated[float, Field(ge=0.00001, le=1)] = 0.1
    all_columns: bool = False
    replicas: Literal["leader", "follower", "any"] = "leader"


class SqlAnalystSpec(Section):
    table: str = ""
    count: Annotated[int, Field(ge=0, le=256)] = 0
    interval: Positive = 1


class ProbeSpec(Section):
    target: str | None = None
    interval: Positive = 0.1
    rounds_per_cycle: PositiveCount = 1
    unaffected_writes_per_second: NonNegative = 200
    ddl_interval: Positive | None = None


class FaultSpec(Section):
    action: Literal["kill", "pause", "restart", "hang_disk", "block_inbound", "stutter", "observe"]
    target: str
    name: str = ""
    after: Literal["warmup", "previous_fault", "repair_halfway"] = "warmup"
    delay: NonNegative = 0
    duration: Positive | None = None
    pause_duration: Positive = 0.3
    run_duration: Positive = 0.05


class Workload(Section):
    name: str = ""
    description: str = ""
    seed: Count = 1
    idle_duration: NonNegative = 0
    warmup: NonNegative = 3
    duration: Positive = 30
    cooldown: NonNegative = 5
    row_limit: Annotated[int, Field(gt=0)] | None = None
    request_timeout: Positive = 30
    recovery_timeout: Positive = 300
    timeline_interval: Annotated[float, Field(ge=0.01)] = 0.1
    process_count: Annotated[int, Field(gt=0, le=10000)] = 1
    core_count: PositiveCount | None = None
    sample_interval: Annotated[float, Field(ge=1)] | None = None
    verify_after_restart: bool = False
    allow_failed_requests: bool = False
    cluster: ClusterSpec = ClusterSpec()
    tables: Annotated[dict[str, TableSpec], Field(min_length=1)]
    writers: WriterSpec = WriterSpec()
    small_clients: SmallClientSpec = SmallClientSpec()
    analysts: AnalystSpec = AnalystSpec()
    sql_analysts: SqlAnalystSpec = SqlAnalystSpec()
    probe: ProbeSpec = ProbeSpec()
    faults: list[FaultSpec] = []

    @model_validator(mode="after")
    def check_consistency(self) -> Self:
        for name, count, table_name, kind in [
            ("small_clients", self.small_clients.count, self.small_clients.table, "shipments"),
            ("analysts", self.analysts.count, self.analysts.table, "events"),
            ("sql_analysts", self.sql_analysts.count, self.sql_analysts.table, "events"),
        ]:
            table = self.tables.get(table_name)
            if count and (table is None or table.kind != kind):
                raise ValueError(f"{name}.table {table_name!r} is not a table of kind {kind!r}")
        for name, table in self.tables.items():
            is_scanned = any(
                each.count and each.table == name for each in (self.analysts, self.sql_analysts)
            )
            if table.rows_per_range and (is_scanned or self.faults or self.process_count > 1):
                raise ValueError(
                    f"tables.{name}.rows_per_range excludes analysts on that table, faults, "
                    "and a process_count above 1; use range_duration"
                )
            has_sql_analysts = self.sql_analysts.count and self.sql_analysts.table == name
            if table.range_duration and (self.writers.closed_loop or has_sql_analysts):
                raise ValueError(
                    f"tables.{name}.range_duration excludes writers.closed_loop, "
                    "and sql_analysts on that table"
                )
        if self.faults and self.faults[0].after != "warmup":
            raise ValueError("faults.0.after must be 'warmup', since no fault precedes it")
        return self

    def build_generator_input(self, shard_count: int) -> dict[str, Any]:
        """Returns the document that `nyala-bench --workload` reads."""
        if shard_count > 1 and any(table.rows_per_range for table in self.tables.values()):
            raise Error("a workload with rows_per_range cannot run as several shards")
        document = self.model_dump()
        document["tables"] = [{"name": name} | spec for name, spec in document["tables"].items()]
        max_seconds = (
            self.warmup
            + self.duration
            + self.cooldown
            + sum(
                fault.delay + (fault.duration or 0) + self.recovery_timeout for fault in self.faults
            )
        )
        for table in document["tables"]:
            table["max_roll_count"] = math.ceil(max_seconds / (table["range_duration"] or math.inf))
        document["process_count"] *= shard_count
        return document


def load_workload(path: Path, overrides: Iterable[str] = ()) -> Workload:
    """Reads `path` and the files that it extends. Each override is `section.field=value`."""
    document = _read_with_bases(path, ()) | {"name": path.stem}
    for override in overrides:
        _apply_override(document, override)
    try:
        return Workload.model_validate(document)
    except ValidationError as error:
        problems = [
            f"{'.'.join(map(str, problem['loc'])) or 'workload'}: {problem['msg']}"
            for problem in error.errors()
        ]
        raise Error(f"{path}: " + "; ".join(problems)) from None


def _read_with_bases(path: Path, including_paths: tuple[Path, ...]) -> dict[str, Any]:
    if path.resolve() in including_paths:
        raise Error(f"{path} extends itself")
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (tomllib.TOMLDecodeError, UnicodeDecodeError) as error:
        raise Error(f"{path} is not valid TOML: {error}") from None
    base_names = document.pop("extends", [])
    merged: dict[str, Any] = {}
    for name in base_names if isinstance(base_names, list) else [base_names]:
        base = _read_with_bases(path.parent / str(name), (*including_paths, path.resolve()))
        merged = _merge_sections(merged, base)
    return dict(_merge_sections(merged, document))


def _merge_sections(base: Any, changes: Any) -> Any:
    if not (isinstance(base, dict) and isinstance(changes, dict)):
        return changes
    return base | {key: _merge_sections(base.get(key), value) for key, value in changes.items()}


def _apply_override(document: dict[str, Any], override: str) -> None:
    name, separator, text = override.partition("=")
    if not separator:
        raise Error(f"the override {override!r} is not of the form section.field=value")
    try:
        value = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        value = text  # A string needs no quotes.
    *section_names, field_name = name.strip().split(".")
    section: Any = document
    try:
        for key in section_names:
            section = (
                section[int(key)] if isinstance(section, list) else section.setdefault(key, {})
            )
        section[field_name] = value
    except (AttributeError, IndexError, TypeError, ValueError):
        raise Error(f"the override {override!r} names no field of the workload") from None
