"""The bounds of the guesses about rows of totals, measures and Python's NaN."""

import numpy
import pandas
import pytest

from harness.queries import refusal, rows, write
from test_csv_totals import BLANK, LABELLED, SUM
from test_given_values import client, over  # noqa: F401
from test_given_values import rows as records
from test_python import command_on_the_path  # noqa: F401
from test_refreshed_columns import Watch

# ruff: noqa: F811

NAN = float("nan")
MONTHS = {"t.csv": "month,paid\n2024-01,100\n2024-02,150\n2024-03,350\nTotal 2024,600\n"}
REGIONS = {"t.csv": "region,id,paid\nEast,A,100\nEast,B,150\nEast Total,,250\nWest,C,350\nWest,D,10\nWest Total,,360\n"}
NOT_IN = f"{SUM} WHERE id NOT IN (SELECT id FROM t WHERE id LIKE '%Total%')"


@pytest.mark.parametrize(
    ("file", "test"),
    [
        (MONTHS, "month >= '2024-02'"),
        (REGIONS, "region BETWEEN 'East' AND 'West'"),
        (REGIONS, "left(region, 4) = 'East'"),
        (LABELLED, "NOT EXISTS (SELECT 1 FROM (VALUES ('total%'), ('x')) v(k) WHERE id LIKE k)"),
    ],
    ids=range(4),
)
def test_a_word_in_common_does_not_ask_for_a_total(file, test, tmp_path):
    assert "row of totals" in refusal(*write(tmp_path, file, f"{SUM} WHERE {test}"))


def test_a_total_without_a_label_makes_no_group(tmp_path):
    sql = "SELECT avg(n) FROM (SELECT region, count(id) AS n FROM t GROUP BY region)"
    assert "row of totals" in refusal(*write(tmp_path, BLANK, sql))


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-N-csv-a-total-counted-in-another-query.md")
@pytest.mark.parametrize(
    "sql",
    [
        NOT_IN,
        "SELECT sum(paid) FROM (SELECT * FROM t EXCEPT SELECT * FROM t WHERE id = 'Total')",
        f"{SUM} LEFT JOIN (SELECT id FROM t WHERE id = 'Total') b ON b.id = t.id WHERE b.id IS NULL",
        "SELECT 4 * median(paid) FILTER (WHERE id <> 'Total') FROM t",
    ],
    ids=range(4),
)
def test_other_ways_leave_a_total_out(sql, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, LABELLED, sql)) == [(600,)]


def test_a_blank_total_is_still_asked_for_once_a_column_is_added(cluster, tmp_path):
    runs, before = Watch(cluster, tmp_path), {"paid": [100, 150, 350, 600], "id": ["A", "B", "C", None]}
    runs.path = "watch.csv"
    sql = "SELECT paid FROM today, (SELECT paid FROM watch WHERE id IS NULL) w WHERE claim = 1"
    run = runs.change(sql, before, before | {"note": ["x", "y", "z", None]})
    runs.day(3)
    cluster.wait_for_phase(run, "finished")
    assert runs.column(run, "paid") == [600] * 3


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-N-csv-some-quantities-are-ordered-as-text.md")
def test_a_measure_may_pass_through_distinct_on(cluster, tmp_path):
    file = {"t.csv": "id,open_for\n1,9 days 02:00:00\n2,10 days 02:00:00\n"}
    assert len(rows(cluster, *write(tmp_path, file, "SELECT DISTINCT ON (id) * FROM t ORDER BY id"))) == 2


@pytest.mark.parametrize("paid", [[5, NAN], list(numpy.float32([5, NAN])), pandas.Series([5, NAN]).array], ids=range(3))
def test_a_column_with_a_nan_stays_one_of_floats(client, paid):
    found = over(client, {"k": [1, 2], "paid": paid}).results("out")
    first, second = (row["paid"] for row in records(found))
    assert isinstance(first, float) and (first, second) == (5, None)
