"""A column that is both in a partition's folder and in its files is read only if the two agree."""

from datetime import UTC, date, datetime, time
from decimal import Decimal
from zoneinfo import ZoneInfo

import duckdb
import polars as pl
import pyarrow as pa
import pytest

from harness.queries import refusal, rows, rows_of, write

FOLDER = {"path": "t/"}
MORNING = datetime(2024, 1, 15, 10, 30)
REFUSAL = "has other values in `x` than its folder's name"


def partition(name, value, top="t"):
    if isinstance(value, str):
        return {f"{top}/x={name}/a.csv": f"id,x\n1,{value}\n"}
    return {f"{top}/x={name}/a.parquet": pa.table({"id": [1], "x": [value]})}


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("2024-01", MORNING),
        ("2024-01", "2024-01-15"),
        ("2024", MORNING.date()),
        ("2024-01-14", MORNING),
        ("2024-01-15", MORNING.replace(tzinfo=UTC)),
        ("1234", "01234"),
        ("100", 149.5),
        ("__HIVE_DEFAULT_PARTITION__", 7),
        ("7", [7, 8]),
    ],
    ids=str,
)
def test_a_column_that_differs_from_its_folder_is_neither_read_nor_filtered(name, value, readers, tmp_path):
    for sql in ("SELECT x FROM t", "SELECT id FROM t WHERE x IS NULL", "SELECT id FROM t WHERE x IS NOT NULL"):
        assert REFUSAL in refusal(*write(tmp_path, partition(name, value), sql, FOLDER))
    assert rows(readers, *write(tmp_path, {}, "SELECT id FROM t", FOLDER)) == [(1,)]


@pytest.mark.parametrize(
    ("name", "value", "kind"),
    [("2024-01-15", MORNING, "TIMESTAMP"), ("2024-01-01", "2024-01-15", "DATE"), ("100", "149", "BIGINT")],
    ids=str,
)
def test_only_a_declared_varchar_chooses_the_folder(name, value, kind, readers, tmp_path):
    def declaring(kind):
        return write(tmp_path, partition(name, value), "SELECT x FROM t", FOLDER | {"columns": {"x": kind}})

    assert REFUSAL in refusal(*declaring(kind))
    assert rows(readers, *declaring("VARCHAR")) == [(name,)]


def test_a_stored_text_is_no_fraction(tmp_path):
    found = {"t/x=250.1/a.parquet": pa.table({"x": ["250.1", "250.10"]})}
    assert REFUSAL in refusal(*write(tmp_path, found, "SELECT x FROM t", FOLDER))


@pytest.mark.parametrize(
    ("value", "text", "declared"), [(7, "007", {"x": "INTEGER"}), (1.5, "1,5", {}), (0.0, "-0.0", {})]
)
def test_a_number_agrees_as_it_would_be_read(value, text, declared, readers, tmp_path):
    found = {f"t/x={value}/a.csv": f"id;x\n1;{text}\n"}
    assert rows(readers, *write(tmp_path, found, "SELECT x FROM t", FOLDER | {"columns": declared})) == [(value,)]


@pytest.mark.parametrize(
    ("name", "value", "want"),
    [
        ("01", 1, "01"),
        ("01", "1", "01"),
        ("20240115", MORNING.date(), 20240115),
        ("2024", "2024.0", 2024),
        ("True", True, True),
        ("north", "", "north"),
        ("2024-01-15", "2024-01-15 00:00:00", datetime(2024, 1, 15)),
    ],
    ids=str,
)
def test_another_spelling_or_a_null_is_no_difference(name, value, want, readers, tmp_path):
    assert rows(readers, *write(tmp_path, partition(name, value), "SELECT x FROM t", FOLDER)) == [(want,)]


@pytest.mark.parametrize("writer", ["polars", "polars without statistics", "parquet", "csv"])
def test_real_writers_agree_with_their_folders(writer, folder_lake, tmp_path):
    values = [None, 7, -0.1, 1e21, True, "a b/ü=%41", "007", "", Decimal("1.50"), date(1969, 1, 2), time(10, 30)]
    values += [MORNING.replace(tzinfo=zone, microsecond=500) for zone in (None, UTC, ZoneInfo("Europe/Berlin"))]
    (tmp_path / "data").mkdir()
    for n, value in enumerate(values):
        table, folder = pa.table({"id": [1, 2], "x": [value, None]}), tmp_path / f"data/t{n}"
        if writer.startswith("polars"):
            pl.from_arrow(table).write_parquet(folder, partition_by="x", statistics=writer == "polars")
        else:
            duckdb.execute(
                f"COPY (FROM 'table') TO '{folder}' (FORMAT {writer}, PARTITION_BY x, WRITE_PARTITION_COLUMNS)"
            )
    inputs = {f"t{n}": f"t{n}/" for n in range(len(values))}
    assert {len(got) for got in folder_lake.read(inputs).values()} == {2}


@pytest.mark.parametrize(("first", "second"), [(7, 8), ("7", "8")])
def test_a_later_batch_that_differs_fails_its_iteration(first, second, readers, tmp_path):
    found = partition(7, first, "1") | partition(7, first, "2") | partition(7, second, "3")
    found |= {f"{n}/_SUCCESS": "" for n in (1, 2, 3)}
    options = {"path": "{iteration}/", "columns": {"x": "BIGINT"} if isinstance(first, str) else {}}
    workflow = write(tmp_path, found, "SELECT x FROM t", options, loop={"iterations": 3})
    status = readers.wait_for_phase(readers.submit(*workflow), "failed")
    assert status["saved_version"] == 2 and REFUSAL in status["reason"]


def test_a_fork_may_not_begin_to_read_it(readers, tmp_path):
    def counting(column):
        return write(tmp_path, {}, f"SELECT count({column}) AS n FROM t", FOLDER, loop={"iterations": 2})

    write(tmp_path, partition("2024-01", MORNING), "")
    assert rows_of(readers, run := readers.submit(*counting("id"))) == [(1,)] * 2
    workflow, _ = counting("x")
    assert REFUSAL in readers.command("fork", run, "--at", 1, "--file", workflow, check=False).output


@pytest.mark.parametrize("interval", ["00:01:30", "00:00:00", "3 days", "1 year 2 months 1 day 100:00:00.25"])
def test_an_interval_agrees_with_duckdbs_folder(interval, readers, tmp_path):
    workflow, data = write(tmp_path, {}, "SELECT id, x FROM t", FOLDER)
    options = "FORMAT parquet, PARTITION_BY x, WRITE_PARTITION_COLUMNS"
    duckdb.execute(f"COPY (SELECT 1 AS id, INTERVAL '{interval}' AS x) TO '{data}/t' ({options})")
    assert rows(readers, workflow, data) == [(1, interval)]
    next((data / "t").iterdir()).rename(data / "t/x=00:01:31")
    assert REFUSAL in refusal(workflow, data)
