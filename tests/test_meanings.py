"""What no peer can be asked: the casts of the loop, formats with `%`, unsigned numbers, and the types of results."""

import re
from datetime import date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from test_functions import assert_all_true, select
from test_types import copy_of, refusal, write_workflow

NOON = "TIMESTAMP '2024-01-01 12:00:00'"
# A `start`, a value that its type holds, and one that it would cut.
CUTS = [
    ("1", "3.0", "1.5"),
    ("1", "-0.0", "-0.25"),
    ("NULL", "CAST(3 AS REAL)", "CAST(0.5 AS REAL)"),
    ("CAST(1 AS INT UNSIGNED)", "CAST(3 AS DECIMAL(9, 2))", "CAST(3.01 AS DECIMAL(9, 2))"),
    ("[1]", "[3.0, NULL]", "[3.0, 0.5]"),
    ("{a: 1, b: 'x'}", "{b: 'y', a: 3.0}", "{b: 'y', a: 0.5}"),
    ("DATE '2024-01-01'", "TIMESTAMP '9999-12-31 00:00:00'", NOON),
    ("DATE '2024-01-01'", "'2024-02-01'", "'2024-02-01 12:00:00'"),
    (NOON, f"CAST({NOON} AS TIMESTAMP(9))", "TIMESTAMP '2024-01-01 12:00:00.000000001'"),
    (NOON, "'9999-12-31 12:00:00.5'", "'2024-01-01 12:00:00.000000001'"),
    (f"CAST({NOON} AS TIMESTAMP(0))", NOON, "TIMESTAMP '1960-01-01 12:00:00.25'"),
    (f"CAST({NOON} AS TIMESTAMP(3))", "TIMESTAMPTZ '2024-01-01 12:00:00Z'", "TIMESTAMPTZ '2024-01-01 12:00:00.0005Z'"),
    ("arrow_cast('12:00:00', 'Time32(ms)')", "TIME '08:00:00.5'", "TIME '08:00:00.0005'"),
    ("arrow_cast(1, 'Duration(ms)')", "arrow_cast(2000, 'Duration(us)')", "arrow_cast(2001, 'Duration(us)')"),
]  # fmt: skip


@pytest.mark.parametrize(("section", "start", "whole", "cut"), [("state", *it) for it in CUTS] + [("carry", *CUTS[0])])
def test_the_loop_cuts_nothing_off_a_value(cluster, tmp_path, section, start, whole, cut):
    feedback = f"SELECT k, CASE WHEN $iteration < 3 THEN {whole} ELSE {cut} END FROM model"
    table = {"next": feedback} if section == "state" else {"key": ["k"], "update": feedback}
    tables = {section: {"model": table | {"start": f"SELECT 1 AS k, {start} AS weight"}}}
    workflow = write_workflow(tmp_path, loop={"iterations": 5}, sinks={"s": {"from": "model"}}, **tables)
    done = cluster.run(workflow, tmp_path, tmp_path / "out", check=False)
    assert re.search("iteration 3: .*`model`.* does not fit `weight`", done.output), done.output
    assert pq.read_table(tmp_path / "out/sinks/s")["_version"].to_pylist() == [1, 2]


def test_a_format_counts(cluster, tmp_path):
    columns = {
        "day": [20240105],
        "key": pa.array([Decimal(20240105)], pa.decimal128(38, 0)),
        "short": ["03/04/24"],
        "layout": ["YYYY-MM"],
    }
    conditions = [
        "to_date(day, '%Y%m%d') = DATE '2024-01-05' AND to_date(key, 'YYYYMMDD') = DATE '2024-01-05'",
        "to_date(20240105, '%Y%m%d') = DATE '2024-01-05'",
        *(f"to_timestamp{unit}(day, '%Y%m%d') = DATE '2024-01-05'" for unit in ["", "_seconds", "_millis", "_micros"]),
        "to_unixtime(day, '%Y%m%d') = 1704412800",
        "to_date(short, '%d/%m/%Y', '%d/%m/%y') = DATE '2024-04-03'",
        "to_date('03/04/24', '%d/%m/%Y', '%d/%m/%y') = DATE '2024-04-03'",
        *(f"to_timestamp{unit}(short, '%d/%m/%Y', '%d/%m/%y') = DATE '2024-04-03'" for unit in ["", "_seconds"]),
        "to_date('03/04/0024', '%d/%m/%Y') = DATE '0024-04-03'",
        "to_char(DATE '2024-01-05', layout) = '2024-01'",
    ]
    assert_all_true(cluster, tmp_path, columns, conditions)


def test_a_month_or_a_year_is_read_as_its_first_day(cluster, tmp_path):
    columns = {"month": [202411], "text": ["2024-11"], "layout": ["YYYY-MM"]}
    november = [
        "to_date(month, 'YYYYMM')",
        "to_date(text, layout)",
        "to_date('Nov 2024', 'Mon YYYY')",
        "to_date('11/24', '%m/%Y', '%m/%y')",
        "to_date(text, '%F', '%Y', '%Y-%m')",
        "to_timestamp(text, '%Y-%m')",
    ]
    conditions = [f"{it} = DATE '2024-11-01'" for it in november]
    assert_all_true(cluster, tmp_path, columns, [*conditions, "to_date('2024', 'YYYY') = DATE '2024-01-01'"])


def test_each_row_may_have_or_lack_a_day(cluster, tmp_path):
    texts = {"id": [1, 2, 3], "text": ["2024-11-05", None, "2024-11"]}
    days = select(cluster, tmp_path, texts, "SELECT id, to_date(text, '%Y-%m', '%F') AS v FROM t")["v"]
    assert [str(it) for it in days] == ["2024-11-05", "None", "2024-11-01"]


def test_each_row_has_its_own_length_of_year(cluster, tmp_path):
    columns = {"id": range(4), "day": ["03/04/24", "03/04/2023", None, "03/04/99"]}
    days = select(cluster, tmp_path, columns, "SELECT id, to_date(day, '%d/%m/%Y', '%d/%m/%y') AS v FROM t")["v"]
    assert days.to_pylist() == [date(2024, 4, 3), date(2023, 4, 3), None, date(1999, 4, 3)]


@pytest.mark.parametrize(
    ("item", "advice"),
    [
        ("to_date(text, '%d/%m/%Y') AS v", "%y reads two"),
        ("to_date(n * 1.0, '%Y%m%d') AS v", "VARCHAR"),
        ("to_char(DATE '2024-01-05', text || 'x') AS v", "%Y"),
        ("n AS isnull", "IS NULL"),
        ("CASE WHEN n > 0 THEN n ELSE 'none' END AS v", "CAST(number AS VARCHAR)"),
        ("n FROM t INTERSECT SELECT text", "CAST(number AS VARCHAR)"),
    ],
)
def test_what_would_be_misread_names_the_spelling_to_use(cluster, tmp_path, item, advice):
    pq.write_table(pa.table({"text": ["03/04/24"], "n": [20240105]}), tmp_path / "t.parquet")
    assert advice in refusal(cluster, tmp_path, **copy_of("t.parquet", f"SELECT {item} FROM t"))


def test_the_largest_unsigned_number_stays_whole(cluster, tmp_path):
    conditions = [
        "hash // 10 = 1844674407370955161 AND hash // ten = 1844674407370955161",
        "hash % 10 = 5 AND hash % ten = 5",
        "coalesce(hash, -1) = hash AND coalesce(hash, -1) // 10 = 1844674407370955161",
        "hash / 18446744073709551616 = 1.0 AND hash > -1",
        "hash // 4 - hash // 2 = -4611686018427387904",
    ]
    assert_all_true(cluster, tmp_path, {"hash": pa.array([2**64 - 1], pa.uint64()), "ten": [10]}, conditions)


def test_the_types_of_results(cluster, tmp_path):
    columns = {
        "m": pa.array([Decimal(100)], pa.decimal128(12, 2)),
        "w": pa.array([47], pa.uint64()),
        "x": [0.5],
        "d": [date(2024, 1, 1)],
        "ts": [datetime(2024, 1, 1)],
    }
    types = {
        "m * 1.15": pa.decimal128(16, 4),
        "m / 3": pa.decimal128(38, 18),
        "avg(m) OVER ()": pa.decimal128(38, 18),
        "(m / 3) * (m / 7)": pa.decimal128(38, 24),
        "m * x": pa.float64(),
        "coalesce(m, x)": pa.float64(),
        "2 * 1.15": pa.float64(),
        "w // 10": pa.uint64(),
        "w - 10": pa.int64(),
        "d + INTERVAL '1 month'": pa.date32(),
        "d + INTERVAL '1 hour'": pa.timestamp("us"),
        "coalesce(ts, '9999-12-31')": pa.timestamp("us"),
    }
    query = "SELECT " + ", ".join(f'{it} AS "{it}"' for it in types) + " FROM t"
    assert {field.name: field.type for field in select(cluster, tmp_path, columns, query).schema} == types


def test_a_rule_means_what_a_query_does(cluster, tmp_path):
    money = {name: pa.array([Decimal(n)], pa.decimal128(12, 2)) for name, n in [("allowed", 100), ("billed", 115)]}
    pq.write_table(pa.table(money), tmp_path / "t.parquet")
    rules = "(1, 'billed > allowed * 1.15', 1), (2, 'allowed ^ 2 = 10000', 1), (3, 'billed / allowed = 1.15', 1)"
    state = {"rules": {"start": f"SELECT * FROM (VALUES {rules}) AS r(rule_id, predicate, weight)"}}
    workflow = write_workflow(tmp_path, state=state, **copy_of("t.parquet", "SELECT rules_hit(rules) AS v FROM t"))
    cluster.run(workflow, tmp_path, tmp_path / "out")
    assert pq.read_table(tmp_path / "out/sinks/s")["v"].to_pylist() == [[2, 3]]


def test_the_spellings_that_keep_an_earlier_meaning(cluster, tmp_path):
    conditions = [
        "(n XOR 2) = 4",
        "to_char(ts, '%Y-%m-%dT%H:%M:%S%.f') = '2024-01-01T09:30:00'",
        "date_part('epoch', ts - DATE '2024-01-01') / 60 = 570",
        "CAST(CAST('2024-01-01 11:30:00+02:00' AS TIMESTAMPTZ) AS TIMESTAMP) = ts",
        "(SELECT sum(n) AS n FROM (VALUES (1, 5), (2, 7)) AS v(k, n) GROUP BY k ORDER BY -n LIMIT 1) = 7",
    ]
    assert_all_true(cluster, tmp_path, {"n": [6], "ts": [datetime(2024, 1, 1, 9, 30)]}, conditions)
