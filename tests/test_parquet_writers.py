"""Parquet as other engines write it, and with declared types."""

import io
from datetime import date, datetime, timedelta
from decimal import Decimal

import duckdb
import pandas
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import ROOT
from harness.queries import refusal, rows, write


def spark(name):
    return (ROOT / f"tests/writers/spark-{name}.parquet").read_bytes()


def encoded(table, metadata=None, **options):
    sink = io.BytesIO()
    with pq.ParquetWriter(sink, table.schema, store_schema=False, **options) as writer:
        writer.write_table(table, row_group_size=3)
        writer.add_key_value_metadata(metadata or {})
    return sink.getvalue()


@pytest.mark.parametrize(
    "name", ["legacy-int96-berlin", "legacy-micros-berlin", "legacy-millis-utc", "corrected-int96-berlin"]
)
def test_spark_files_have_the_dates_that_spark_was_given(name, cluster, tmp_path):
    files = {"t.parquet": spark(name), "new.parquet": spark("corrected-int96-berlin")}
    instant = "n.instant" if "berlin" in name else "n.clock"
    sql = f"""SELECT t.day = CAST(written AS DATE), t.days[1] = t.day, t.clock = n.clock,
                     date_part('epoch', t.instant) = date_part('epoch', {instant}), count(*)
              FROM t JOIN n USING (written) GROUP BY 1, 2, 3, 4"""
    workflow = write(tmp_path, files, sql, inputs={"t": "t.parquet", "n": "new.parquet"})
    assert rows(cluster, *workflow) == [(True, True, True, True, 13)]


def test_each_file_of_a_folder_has_its_own_calendar(cluster, tmp_path):
    def since_always(metadata, has_old_dates, has_old_int96):
        day, moment = (-719162 - 2 * is_old for is_old in (has_old_dates, has_old_int96))
        table = {"day": pa.array([day], pa.date32()), "moment": pa.array([moment * 86_400_000], pa.timestamp("ms"))}
        return encoded(pa.table(table), metadata, use_deprecated_int96_timestamps=True)

    files = {
        "spark-2.4.parquet": since_always({"org.apache.spark.version": "2.4.8"}, True, True),
        "spark-3.0.parquet": since_always({"org.apache.spark.version": "3.0.3"}, False, True),
        "spark-3.1.parquet": since_always({"org.apache.spark.version": "3.1.1-amzn-0"}, False, False),
        "hive.parquet": since_always({"writer.date.proleptic": "false"}, True, False),
        "other.parquet": since_always({}, False, False),
    }
    workflow = write(tmp_path, files, "SELECT * FROM t", {"path": "./"})
    assert rows(cluster, *workflow) == [(date.min, datetime.min)] * 5


@pytest.mark.parametrize("options", [{}, {"has_nulls": False}, {"times": "int96"}])
def test_fastparquet_files_have_the_zones_and_durations_of_their_data_frames(options, cluster, tmp_path):
    sql = "SELECT CAST(filed AS TIMESTAMP), delay FROM t"
    workflow, data = write(tmp_path, {}, sql, {"path": "t.parquet"})
    filed = pandas.to_datetime(["2024-01-01 00:30", None]).tz_localize("Europe/Berlin").as_unit("ns")
    frame = pandas.DataFrame({"filed": filed, "delay": pandas.to_timedelta(["3 days", None])})
    frame.to_parquet(data / "t.parquet", engine="fastparquet", **options)
    assert rows(cluster, workflow, data) == [(datetime(2024, 1, 1, 0, 30), timedelta(days=3)), (None, None)]


def with_total(total):
    """In Thrift's compact form, the total of five rows stands before the head of the list of row groups."""
    file, counts = encoded(pa.table({"n": [1, 2, 3, 4, 5]})), b"\x16\x0a\x19\x2c"
    assert file.count(counts) == 1
    return file.replace(counts, bytes([0x16, 2 * total, 0x19, 0x2C]))


@pytest.mark.parametrize("total", [0, 3, 50])
def test_the_row_groups_count_where_the_total_is_wrong(total, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, {"t.parquet": with_total(total)}, "SELECT count(*), sum(n) FROM t")) == [
        (5, 15)
    ]


def test_a_total_that_shows_a_lost_row_group_is_believed(tmp_path):
    file = with_total(8)
    footer = len(file) - 8 - int.from_bytes(file[-8:-4], "little")
    files = {"t.parquet": file[:footer] + file[4:footer] + file[footer:]}
    assert "counts of rows disagree" in refusal(*write(tmp_path, files, "SELECT count(*) FROM t"))


def test_declared_types_unite_the_files_of_several_writers(cluster, tmp_path):
    # Impala writes text as plain bytes.
    files = {"impala.parquet": pa.table({"id": ["001"], "paid": ["0.10"], "day": ["2024-02-29"], "code": [b"250"]})}
    columns = {"id": "BIGINT", "paid": "DECIMAL(12, 2)", "day": "DATE", "code": "VARCHAR"}
    workflow, data = write(tmp_path, files, "SELECT * FROM t", {"path": "./", "columns": columns})
    made = duckdb.sql("SELECT 2 AS id, 0.1 AS paid, DATE '2024-02-29' AS day, 250 AS code")
    made.write_parquet(str(data / "duckdb.parquet"))
    same = {"paid": [0.1], "day": [datetime(2024, 2, 29)], "code": ["250"]}
    pandas.DataFrame({"id": [3.0]} | same).to_parquet(data / "pandas.parquet")
    polars.DataFrame({"id": [4]} | same).cast({"id": polars.UInt32}).write_parquet(data / "polars.parquet")
    assert repr(rows(cluster, workflow, data)) == repr(
        [(n, Decimal("0.10"), date(2024, 2, 29), "250") for n in (1, 2, 3, 4)]
    )


def test_dates_and_partition_columns_take_declared_types(cluster, tmp_path):
    files = {"t/month=09/office=12/a.parquet": pa.table({"a": [date(1970, 1, 5)], "b": [date(2024, 2, 29)]})}
    columns = {"month": "INTEGER", "office": "VARCHAR", "a": "VARCHAR", "b": "TIMESTAMP"}
    workflow = write(tmp_path, files, "SELECT * FROM t", {"path": "t/", "columns": columns})
    assert rows(cluster, *workflow) == [("1970-01-05", datetime(2024, 2, 29), 9, "12")]


@pytest.mark.parametrize(
    ("value", "declared"),
    [
        (1.5, "BIGINT"),
        (0.125, "DECIMAL(12, 2)"),
        (300, "TINYINT"),
        (2**53 + 1, "DOUBLE"),
        (datetime(2024, 1, 1, 9), "DATE"),
    ],
)
def test_a_declared_type_cuts_no_value(value, declared, cluster, tmp_path):
    files = {"t.parquet": pa.table({"x": [value]})}
    run = cluster.submit(*write(tmp_path, files, "SELECT x FROM t", {"columns": {"x": declared}}))
    reason = cluster.wait_for_phase(run, "failed")["reason"]
    assert all(word in reason for word in ("`t.parquet`", "`x`", "declared", str(value)[:10]))
