"""An export replaces its file safely, and `import --create` restores its definition."""

import json
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import nyala
from nyala.cli.table_arguments import parse_conditions
from nyala.durable_files import create_replacement
from nyala.files.definitions import (
    create_table_from_definition,
    export_definition,
    override_definition,
)
from nyala.files.importing import create_table_for_files
from nyala.files.parquet_source import DEFINITION_METADATA_KEY
from nyala.files.source import ReadOptions
from support.tables import list_rows

DAY = timedelta(days=1)


def test_overlapping_replacements_with_one_process_id_do_not_mix(tmp_path):
    path = tmp_path / "rows.csv"
    with create_replacement(path) as first_path, first_path.open("w") as first_file:
        with create_replacement(path) as second_path:
            second_path.write_text("second")
        print("first", file=first_file, flush=True)
        assert path.read_text() == "second"
    assert path.read_text() == "first\n" and list(tmp_path.iterdir()) == [path]


def test_definition_of_earlier_release_keeps_large_float_default(client, table_name):
    schema = pa.schema({"id": pa.int64(), "quota": pa.float32()})
    definition = export_definition(client.create_table(table_name, schema, ["id"]).description)
    definition["columns"][1]["default"] = "2147483600"  # 0.3.0 printed 2**31 so.
    copy = create_table_from_definition(client, f"{table_name}_copy", definition)
    assert copy.description.defaults == {"quota": 2**31}
    override_definition(definition, {"quota": pa.float32()}, None)

    definition["columns"][1]["type"] = "int64"
    with pytest.raises(nyala.InvalidArgument, match="rounded to 2147483648"):
        override_definition(definition, {"quota": pa.float32()}, None)


def test_export_keeps_the_mode_and_a_link(run_nyala, client, table_name, tmp_path):
    client.create_table(table_name, pa.schema({"id": pa.int64()}), ["id"]).insert([{"id": 1}])
    target_path, link_path = tmp_path / "target.csv", tmp_path / "link.csv"
    target_path.touch(0o640)
    link_path.symlink_to(target_path)
    run_nyala("table", "export", table_name, link_path)
    assert target_path.read_text() == '"id"\n1\n'
    assert target_path.stat().st_mode & 0o777 == 0o640


def test_options_change_only_their_part_of_a_definition(run_nyala, client, table_name, tmp_path):
    schema = pa.schema({"id": pa.int32(), "version": pa.int64(), "__index_level_0__": pa.int8()})
    schema = schema.set(1, schema.field(1).with_nullable(False))
    table = client.create_table(
        table_name, schema, ["id"], version_column="version", defaults={"__index_level_0__": 3}
    )
    table.insert([{"id": 1, "version": 9, "__index_level_0__": 4}])
    path, copy_name = tmp_path / "rows.parquet", f"{table_name}_copy"
    run_nyala("table", "export", table_name, path)
    options = ["--create", "--hash-buckets", "2", "--column", "id:int64"]
    run_nyala("table", "import", copy_name, path, *options)
    copy = client.open_table(copy_name)
    assert (copy.description.hash_buckets, copy.schema.field("id").type) == (2, pa.int64())
    copy.upsert([{"id": 1, "version": 2}, {"id": 2, "version": 1}])
    assert list_rows(copy) == [*list_rows(table), {"id": 2, "version": 1, "__index_level_0__": 3}]
    client.drop_table(copy_name)


@pytest.mark.parametrize(
    ("end_days", "expected_policy", "expected_notice"),
    [
        ([-1, 2], nyala.RollingRanges(DAY, 3 * DAY, 1), None),
        ([-5, 2], nyala.RollingRanges(DAY, None, 1), "without their retention"),
        ([-5, -4], None, "do not roll"),
    ],
)
def test_rolling_resumes_unless_it_drops_rows_or_fills_a_gap(
    client, table_name, tmp_path, end_days, expected_policy, expected_notice
):
    schema = pa.schema({"day": pa.date32()})
    bounds = [datetime.now(UTC).date() + count * DAY for count in (-9, *end_days)]
    table = client.create_table(
        table_name, schema, ["day"], range_columns=["day"], ranges=[bounds[:2], bounds[1:]]
    )
    policy = {"interval_seconds": 86400, "retention_seconds": 3 * 86400, "ahead_count": 1}
    definition = export_definition(table.description) | {"rolling_ranges": policy}
    client.drop_table(table_name)
    path, notices = tmp_path / "rows.parquet", []
    schema = schema.with_metadata({DEFINITION_METADATA_KEY: json.dumps(definition)})
    pq.write_table(schema.empty_table(), path)
    copy = create_table_for_files(
        client, table_name, [path], ReadOptions(), [], {}, None, notices.append
    )
    assert copy.refresh().rolling_ranges == expected_policy
    assert expected_notice in notices[0] if expected_notice else not notices


def test_condition_selects_its_rows_or_is_refused(client, table_name):
    schema = pa.schema(
        {
            "id": pa.int8(),
            "amount": pa.decimal128(38, 18),
            "weight": pa.float32(),
            "name": pa.string(),
        }
    )
    table = client.create_table(table_name, schema, ["id"])
    rows = [(1, Decimal(1), 0.1, "O'Neil"), (2, Decimal("7e19"), 16777216.0, "a or b")]
    table.insert([dict(zip(schema.names, row, strict=True)) for row in rows])
    for text, expected_ids in {
        "amount < 400000000000000000000": [1, 2],
        "weight < 16777217": [1, 2],
        "weight = 0.1": [1],
        "name = 'O''Neil'": [1],
        "name = O'Neil": [1],
        "name='a or b'": [2],
    }.items():
        scan = table.scan(["id"], parse_conditions([text], schema), ordered=True)
        assert scan.to_arrow()["id"].to_pylist() == expected_ids, text
    for text in (
        *("name = 'a' or name like 'O%'", "name = a or b", 'name = "a"', "name => P"),
        *("id = 0xFF", "amount > 1e-99999999"),
    ):
        with pytest.raises(nyala.InvalidArgument):
            parse_conditions([text], schema)
