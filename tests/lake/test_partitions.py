"""Partition folders as real writers make them, globs, and columns that come later."""

import datetime
import shutil

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from faults.fleet import Fleet, kill, start

from .conftest import Lake, rows

OFFICES = ["a b+c/ü=%41", "NULL", "", None, "x:y*#?"]
CLAIMS = pa.table(
    {
        "id": range(60),
        "day": [None if n % 4 == 0 else datetime.date(2026, 3, n % 2 + 1) for n in range(60)],
        "office": [OFFICES[n % 5] for n in range(60)],
    }
)


def with_duckdb(table, folder, kind="parquet"):
    folder.parent.mkdir(parents=True, exist_ok=True)
    with duckdb.connect() as db:
        db.register("claims", table)
        db.execute(f"COPY claims TO '{folder}' (FORMAT {kind}, PARTITION_BY (day, office))")


WRITERS = {
    "duckdb": with_duckdb,
    "duckdb_csv": lambda table, folder: with_duckdb(table, folder, "csv"),
    "pyarrow": lambda table, folder: pq.write_to_dataset(table, folder, ["day", "office"]),
    "polars": lambda table, folder: pl.from_arrow(table).write_parquet(folder, partition_by=["day", "office"]),
}


def test_each_writers_partitions_give_back_its_rows(lake, tmp_path):
    for name, write in WRITERS.items():
        write(CLAIMS, tmp_path / "made" / name)
        lake.put(tmp_path / "made" / name, name)
    inputs = {name: f"{name}/" for name in WRITERS} | {"globbed": "pyarrow/**/*.parquet"}
    for name, got in lake.read(inputs).items():
        assert rows(got) == rows(CLAIMS), name
    steps = {"counts": "SELECT office, count(*) AS n FROM t WHERE day = DATE '2026-03-02' GROUP BY office"}
    counts = pa.table({"office": OFFICES, "n": [6] * 5})
    assert rows(lake.read({"t": "duckdb/day=2026-*/"}, steps)["counts"]) == rows(counts)


def test_a_day_in_a_folders_name_replaces_no_timestamps_unasked(folder_lake, tmp_path):
    when = pa.table({"id": [1], "date": [datetime.datetime(2024, 1, 1, 10, 30)]})
    (folder := tmp_path / "data/t/date=2024-01-01").mkdir(parents=True)
    pq.write_table(when, folder / "a.parquet")
    assert "declare `date` under `columns`" in folder_lake.refusal("t/")
    pl.from_arrow(when).write_parquet(tmp_path / "data/exact", partition_by="date")
    got = folder_lake.read({"t": {"path": "t/", "columns": {"date": "DATE"}}, "exact": "exact/"})
    assert got["t"]["date"].to_pylist() == [datetime.date(2024, 1, 1)] and rows(got["exact"]) == rows(when)


def test_timestamps_that_differ_from_their_folder_stop_only_a_run_that_reads_them(folder_lake, tmp_path):
    (folder := tmp_path / "data/t/day=2024-01-01").mkdir(parents=True)
    pq.write_table(pa.table({"id": [1], "day": [datetime.datetime(2024, 1, 1, 10, 30)]}), folder / "a.parquet")
    assert folder_lake.read({"t": "t/"}, {"s": "SELECT id FROM t"})["s"].to_pydict() == {"id": [1]}
    for condition in ("day > TIMESTAMP '2024-01-01 05:00:00'", "day < TIMESTAMP '2024-01-01 05:00:00'"):
        with pytest.raises(AssertionError, match="declare `day` under `columns`"):
            folder_lake.read({"t": "t/"}, {"s": f"SELECT id FROM t WHERE {condition}"})
    pq.write_table(pa.table({"day": [datetime.datetime(2024, 1, 1, 10, tzinfo=datetime.UTC)]}), folder / "a.parquet")
    assert "declare `day` under `columns`" in folder_lake.refusal("t/")


@pytest.mark.parametrize(
    ("kind", "zone"), [("parquet", None), ("parquet", "UTC"), ("parquet", "Europe/Berlin"), ("csv", None)]
)
def test_midnights_in_the_folders_of_their_days_are_read(folder_lake, tmp_path, kind, zone):
    for n in (1, 2):
        (folder := tmp_path / f"data/t/day=2026-01-0{n}").mkdir(parents=True)
        frame = pd.DataFrame({"day": pd.to_datetime([f"2026-01-0{n}"]).tz_localize(zone), "id": [n]})
        if kind == "csv":
            frame.to_csv(folder / "a.csv", index=False, date_format="%F %T")
        else:
            frame.to_parquet(folder / "a.parquet")
            frame[["id"]].to_parquet(folder / "b.parquet")
    got = folder_lake.read({"t": "t/"}, {"s": "SELECT DISTINCT day, id FROM t WHERE day > '2026-01-01'"})
    assert got["s"].to_pylist() == [{"day": (datetime.date if zone else datetime.datetime)(2026, 1, 2), "id": 2}]


def test_a_partition_column_has_the_declared_type(folder_lake, tmp_path):
    pq.write_to_dataset(pa.table({"id": [1, 2], "code": ["7", "10"]}), tmp_path / "data/t", ["code"])
    inputs = {"plain": "t/", "declared": {"path": "t/", "columns": {"code": "VARCHAR"}}}
    got = folder_lake.read(inputs, {f"of_{name}": f"SELECT max(code) AS code FROM {name}" for name in inputs})
    assert [table["code"].to_pylist() for table in got.values()] == [[10], ["7"]]
    assert "has `10` in `code`" in folder_lake.refusal({"path": "t/", "columns": {"code": "DATE"}})


@pytest.mark.parametrize("kind", ["parquet", "csv"])
def test_a_column_that_was_added_is_null_in_older_files_and_does_not_stop_a_stream(kind, lake, tmp_path):
    for day, query in {1: "SELECT 1 AS id", 2: "SELECT 'web' AS channel, 2 AS id"}.items():
        (folder := tmp_path / f"made/day={day}").mkdir(parents=True)
        duckdb.execute(f"COPY ({query}) TO '{folder}/0.{kind}'")
        (folder / "_SUCCESS").touch()
    lake.put(tmp_path / "made", "t")
    whole = pa.table({"id": [1, 2], "channel": [None, "web"], "day": [1, 2]})
    assert "lacks `channel`" in lake.refusal("t/")
    assert rows(lake.read({"t": {"path": "t/", "optional": ["channel"]}})["t"]) == rows(whole)
    stream = {"path": "t/day={iteration}/", "columns": {"id": "INT"}}
    assert lake.read({"t": stream}, iterations=2)["t"].to_pydict() == {"id": [1, 2]}


@pytest.mark.parametrize("change", ["added", "dropped", "replaced"])
def test_a_partition_that_changes_in_mid_run_gives_the_pinned_rows_or_a_stop(change, tmp_path):
    table = tmp_path / "data/t"
    pq.write_to_dataset(pa.table({"id": [1, 2], "year": [2025, 2026]}), table, ["year"])
    with Fleet(tmp_path, 2, members=1, BATON_CACHE_DISK="0", BATON_COPY_BYTES="0") as fleet:
        lake = Lake(fleet, tmp_path)
        run = lake.begin("t/", "SELECT sum(id * year) AS total FROM t")
        kill(fleet.workers)
        if change != "added":
            (table / "year=2026").rename(tmp_path / "removed")
        if change != "dropped":
            pq.write_to_dataset(pa.table({"id": [3], "year": [2026]}), table, ["year"])
        start(fleet.workers)
        lake.tick(2)
        if change == "added":
            assert lake.totals(run) == [2025 + 2 * 2026] * 2
        else:
            status = fleet.wait_for_pause(run, "no worker sees")
            assert "t/year=2026/" in status["reason"]
            assert status["saved_version"] == 1
            shutil.copytree(tmp_path / "removed", table / "year=2026", dirs_exist_ok=True)
            assert lake.totals(run) == [2025 + 2 * 2026] * 2
