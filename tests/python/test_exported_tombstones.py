"""A copy of a table with a version column ignores the same replayed writes as its source."""

import json
from datetime import datetime

import duckdb
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from nyala.files import exporting
from support.tables import SIMPLE_SCHEMA, list_rows

ROWS = [{"id": key, "name": "a", "count": 1} for key in range(4)]
LIVE_ROWS = [ROWS[0], ROWS[3] | {"count": 3}]


def create_versioned_table(client, name):
    return client.create_table(name, SIMPLE_SCHEMA, ["id"], hash_buckets=2, version_column="count")


@pytest.fixture
def source(client, table_name):
    table = create_versioned_table(client, table_name)
    table.insert(ROWS)
    table.delete([{"id": key, "count": 2} for key in (1, 2, 3)])
    table.insert(LIVE_ROWS[1:])
    return table


@pytest.fixture
def copy(client, table_name):
    return create_versioned_table(client, f"{table_name}_copy")


@pytest.mark.parametrize("file_name", ["rows.parquet", "rows.csv", "rows.jsonl.gz"])
def test_replay_revives_no_row_of_a_copy(run_nyala, client, source, copy, tmp_path, file_name):
    run_nyala("table", "export", source.name, tmp_path / file_name)
    run_nyala("table", "import", copy.name, tmp_path)
    run_nyala("table", "import", f"{source.name}_new", tmp_path / file_name, "--create")
    for table in (copy, client.open_table(f"{source.name}_new")):
        table.upsert(ROWS)
        assert list_rows(table) == LIVE_ROWS
        table.upsert([{"id": 1, "count": 3}])
        assert table.get({"id": 1}) is not None


@pytest.mark.parametrize("suffix", [".csv", ".tsv.gz", ".jsonl"])
def test_export_without_its_sidecar_is_refused(run_nyala, source, copy, tmp_path, suffix):
    run_nyala("table", "export", source.name, tmp_path / f"rows{suffix}")
    path = (tmp_path / f"rows{suffix}").rename(tmp_path / f"moved{suffix}")
    assert "has no tombstones" in run_nyala("table", "import", copy.name, path, exit_code=1).stderr
    assert list_rows(copy) == []
    message = run_nyala("table", "import", copy.name, path, "--tombstones", "none").stderr
    assert "tombstones" not in message
    assert list_rows(copy) == LIVE_ROWS


@pytest.mark.parametrize(
    ("name", "text"), [("new.csv", "id,count,name\n1,2,a\n"), ("new.jsonl", '{"id":1,"count":2}\n')]
)
def test_import_without_tombstones_says_so(run_nyala, copy, tmp_path, name, text):
    (tmp_path / name).write_text(text)
    assert "has no tombstones" in run_nyala("table", "import", copy.name, tmp_path / name).stderr


def test_created_copy_of_an_empty_table_converts_tombstones(
    run_nyala, client, table_name, tmp_path
):
    schema = pa.schema({"id": pa.int64(), "time": pa.timestamp("us")})
    row = {"id": 1, "time": datetime(2027, 1, 1)}
    client.create_table(table_name, schema, ["id"], version_column="time").delete([row])
    path, copy_name = tmp_path / "rows.parquet", f"{table_name}_copy"
    run_nyala("table", "export", table_name, path)
    run_nyala("table", "import", copy_name, path, "--create", "--column", "id:string")
    copy = client.open_table(copy_name)
    copy.upsert([row | {"id": "1"}])
    assert list_rows(copy) == []


def test_other_readers_see_only_live_rows(run_nyala, source, copy, tmp_path, monkeypatch):
    monkeypatch.setattr(exporting, "ROW_GROUP_BYTES", 1)
    source.delete([{"id": key, "count": 1} for key in range(10, 20_000)])
    path, scan, description = tmp_path / "rows.parquet", source.scan(), source.description
    tombstones = exporting.read_tombstones(source, description, scan.timestamp, "leader")
    exporting.export_scan(scan, description, path, "parquet", True, lambda _: None, tombstones)
    for rows in (
        pq.read_table(path, page_checksum_verification=True),
        polars.read_parquet(path).to_arrow(),
        pa.table(duckdb.read_parquet(str(path))),
    ):
        assert rows.sort_by("id").to_pylist() == LIVE_ROWS
    run_nyala("table", "import", copy.name, path)
    copy.upsert([{"id": key, "count": 1} for key in range(10, 20_000)])
    assert list_rows(copy) == LIVE_ROWS


def test_export_of_a_snapshot_has_no_later_tombstones(run_nyala, source, copy, tmp_path):
    timestamp = source.get_snapshot_timestamp()
    source.delete([{"id": 9, "count": 1}])
    run_nyala("table", "export", source.name, tmp_path / "rows.parquet", "--timestamp", timestamp)
    run_nyala("table", "import", copy.name, tmp_path)
    copy.insert([{"id": 9, "count": 1}])
    assert copy.get({"id": 9}) is not None


def test_import_deletes_existing_rows_only_on_request(run_nyala, source, copy, tmp_path):
    copy.insert(ROWS[1:2])
    run_nyala("table", "export", source.name, tmp_path / "rows.parquet")
    assert "keeps 1 row " in run_nyala("table", "import", copy.name, tmp_path, "--upsert").stderr
    copy.upsert(ROWS)
    assert [row["id"] for row in list_rows(copy)] == [0, 1, 3]
    run_nyala("table", "import", copy.name, tmp_path, "--upsert", "--tombstones", "all")
    assert list_rows(copy) == LIVE_ROWS


def test_sidecar_belongs_to_one_export(run_nyala, client, source, copy, tmp_path):
    path, sidecar_path = tmp_path / "rows.csv", tmp_path / "_rows.csv.tombstones"
    path.touch(0o600)
    assert str(sidecar_path) in run_nyala("table", "export", source.name, path).stderr
    assert sidecar_path.stat().st_mode & 0o777 == 0o600
    path.write_text("id,name,count\n7,b,1\n")
    result = run_nyala("table", "import", copy.name, path, exit_code=1)
    assert "has changed since" in result.stderr and list_rows(copy) == []
    run_nyala("table", "import", copy.name, path, "--tombstones", "none")
    unversioned = client.create_table(f"{source.name}_other", SIMPLE_SCHEMA, ["id"])
    run_nyala("table", "export", unversioned.name, path)
    assert not sidecar_path.exists()


def test_import_reports_tombstones_that_it_cannot_store(run_nyala, source, copy, tmp_path):
    path = tmp_path / "rows.parquet"
    run_nyala("table", "export", source.name, path)
    arguments = (f"{source.name}_other", path, "--create", "--primary-key", "id,name")
    assert "They are not imported" in run_nyala("table", "import", *arguments).stderr

    data = bytearray(path.read_bytes())
    data[data.index(b"PAR1", 4) + 8] ^= 1
    path.write_bytes(data)
    assert "damaged" in run_nyala("table", "import", copy.name, path, exit_code=1).stderr
    assert list_rows(copy) == []

    pq.write_table(pq.read_table(path), path)
    assert "has no tombstones" in run_nyala("table", "import", copy.name, path, exit_code=1).stderr


def test_empty_export_in_a_directory_keeps_its_tombstones(run_nyala, source, copy, tmp_path):
    source.delete([row | {"count": 9} for row in LIVE_ROWS])
    run_nyala("table", "export", source.name, tmp_path / "rows.jsonl")
    assert (tmp_path / "rows.jsonl").stat().st_size == 0
    copy.insert(ROWS)
    run_nyala("table", "import", copy.name, tmp_path, "--tombstones", "all")
    assert list_rows(copy) == []


@pytest.mark.parametrize("pattern", [None, "*"])
def test_sidecar_is_no_data_file(run_nyala, source, copy, tmp_path, pattern):
    run_nyala("table", "export", source.name, tmp_path / "day=2027-01-10.csv")
    run_nyala("table", "import", copy.name, *(tmp_path.glob(pattern) if pattern else [tmp_path]))
    copy.upsert(ROWS)
    assert list_rows(copy) == LIVE_ROWS


def test_import_reports_the_sidecar_of_a_renamed_file(run_nyala, source, copy, tmp_path):
    run_nyala("table", "export", source.name, tmp_path / "rows.csv")
    (tmp_path / "rows.csv").rename(tmp_path / "other.csv")
    message = run_nyala("table", "import", copy.name, tmp_path, exit_code=1).stderr
    assert "_rows.csv.tombstones belongs to no imported file" in message


def test_edited_export_creates_no_table_without_its_definition(run_nyala, client, source, tmp_path):
    path, copy_name = tmp_path / "rows.csv", f"{source.name}_copy"
    run_nyala("table", "export", source.name, path)
    path.write_text(path.read_text().replace('"a"', '"b"'))
    command = ["table", "import", copy_name, path, "--create"]
    assert "has changed since" in run_nyala(*command, exit_code=1).stderr
    assert copy_name not in client.list_tables()
    run_nyala(*command, "--tombstones", "absent-keys")
    copy = client.open_table(copy_name)
    copy.upsert(ROWS[1:])
    assert list_rows(copy) == [row | {"name": "b"} for row in LIVE_ROWS]


@pytest.mark.parametrize(
    ("key_type", "ranges", "exit_code", "expected_text"),
    [(pa.int64(), [(0, 100)], 0, "skipped 1 of"), (pa.int8(), [(None, None)], 1, "rejected 1 of")],
)
def test_unstorable_tombstone_does_not_stop_the_others(
    run_nyala, client, source, copy, tmp_path, key_type, ranges, exit_code, expected_text
):
    copy.delete([{"id": key, "count": 2} for key in (50, 500)])
    run_nyala("table", "export", copy.name, tmp_path / "a.parquet")
    run_nyala("table", "export", source.name, tmp_path / "b.parquet")
    target = client.create_table(
        f"{source.name}_target",
        SIMPLE_SCHEMA.set(0, pa.field("id", key_type)),
        ["id"],
        version_column="count",
        range_columns=["id"],
        ranges=ranges,
    )
    result = run_nyala("table", "import", target.name, tmp_path, exit_code=exit_code)
    assert f"a.parquet: {expected_text}" in result.stderr
    target.upsert([*ROWS, {"id": 50, "count": 1}])
    assert list_rows(target) == LIVE_ROWS


@pytest.mark.parametrize(
    ("options", "exit_code", "expected_counts"), [([], 1, [1, 0, 2]), (["--upsert"], 0, [1, 2, 0])]
)
def test_row_of_an_older_version_does_not_count_as_imported(
    run_nyala, source, tmp_path, options, exit_code, expected_counts
):
    path = tmp_path / "rows.csv"
    path.write_text("id,name,count\n1,deleted,1\n3,older,2\n7,new,1\n")
    result = run_nyala(
        "table", "import", source.name, path, "--json", *options, exit_code=exit_code
    )
    report = json.loads(result.stdout)
    counts = [report[f"{kind}_count"] for kind in ("imported", "ignored", "rejected")]
    assert counts == expected_counts
