"""A row of totals that one query leaves out may not count in another, and some such rows cannot be found."""

import pytest

from harness.queries import refusal, rows, write

SUM = "SELECT sum(paid) FROM t"
CLAIMS = "paid,id,region\n100,A,n\n150,B,s\n350,C,n\n"
LABELLED, BLANK = ({"t.csv": CLAIMS + row} for row in ("600,Total,\n", "600,,\n"))
LIMITS = "(VALUES (50, 'n'), (60, 's')) v(most, place)"


def windowed(keys):
    return f"SELECT sum(paid), max(s) FROM (SELECT *, sum(paid) OVER ({keys}) AS s FROM t)"


@pytest.mark.parametrize(
    ("file", "sql"),
    [
        (LABELLED, f"SELECT paid / ({SUM}) FROM t WHERE id <> 'Total'"),
        (
            LABELLED,
            "SELECT id FROM t WHERE id <> 'Total' AND paid > (SELECT avg(x) FROM (SELECT 2 * paid AS x FROM t))",
        ),
        (LABELLED, f"{windowed('')} WHERE id <> 'Total'"),
        (BLANK, f"{windowed('PARTITION BY paid > 100')} WHERE id IS NOT NULL"),
        (BLANK, f"{SUM} WHERE id IS NOT NULL AND NOT EXISTS (SELECT 1 FROM t u WHERE u.paid > t.paid)"),
        (LABELLED, "SELECT paid / (SELECT stddev(paid) FROM t) FROM t WHERE id <> 'Total'"),
        (LABELLED, "SELECT paid / (SELECT max(paid * 0.5) FROM t) FROM t WHERE id <> 'Total'"),
        (LABELLED, "SELECT paid / (SELECT sum(coalesce(paid, 0)) FROM t) FROM t WHERE id <> 'Total'"),
        (
            LABELLED,
            "SELECT paid / (SELECT sum(paid - coalesce(fee, 0)) FROM (SELECT paid, paid / 9 AS fee FROM t)) FROM t"
            " WHERE id <> 'Total'",
        ),
    ],
    ids=range(9),
)
def test_a_total_that_is_left_out_only_on_one_way_is_refused(file, sql, tmp_path):
    assert "row of totals" in refusal(*write(tmp_path, file, sql))


@pytest.mark.parametrize("file", [LABELLED, BLANK], ids=["labelled", "blank"])
@pytest.mark.parametrize(
    "sql",
    [
        f"{SUM} WHERE id <> 'Total' AND paid < ({SUM} WHERE id <> 'Total')",
        f"{SUM} WHERE id <> 'Total' AND paid < ({SUM} WHERE region = 'n')",
        f"{SUM} WHERE id <> 'Total' AND paid < (SELECT sum(paid) FILTER (WHERE id <> 'Total') FROM t)",
        f"{SUM} WHERE id <> 'Total' AND paid > 0 AND region IN (SELECT region FROM t)",
        f"{SUM} WHERE id <> 'Total' AND EXISTS (SELECT 1 FROM {LIMITS} WHERE most < paid)",
        f"{SUM} WHERE id <> 'Total' AND EXISTS (SELECT 1 FROM {LIMITS} WHERE most < paid GROUP BY place)",
        f"{SUM} WHERE id <> 'Total' AND EXISTS (SELECT 1 FROM t u WHERE u.region = t.region AND u.paid >= t.paid)",
        f"{windowed('PARTITION BY region')} WHERE id <> 'Total' AND paid > 0",
        f"{SUM} WHERE id IN (SELECT id FROM t WHERE id <> 'Total' INTERSECT SELECT id FROM t)",
    ],
    ids=range(9),
)
def test_one_that_changes_no_answer_is_not(file, sql, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, file, sql))[0][0] == 600


@pytest.mark.parametrize("row", ["600,,100%", "600,, - ", "600,NULL,NULL"])
def test_a_whole_share_a_dash_or_a_null_describes_no_claim(row, cluster, tmp_path):
    file = {"t.csv": f"{CLAIMS}{row}\n"}
    assert "row of totals" in refusal(*write(tmp_path, file, SUM))
    assert rows(cluster, *write(tmp_path, file, f"{SUM} WHERE id <> 'NULL'")) == [(600,)]


@pytest.mark.parametrize(
    "other",
    [
        f"{SUM} WHERE paid > 0",
        "SELECT max(paid) FROM t",
        "SELECT count(*) FROM t",
        "SELECT sum(CASE WHEN paid > 0 THEN paid END) FROM t",
    ],
)
def test_a_filter_that_lets_a_total_pass_is_not_excused_by_another(other, tmp_path):
    sql = f"SELECT paid / ({other}) FROM t WHERE id <> 'Total'"
    assert "row of totals" in refusal(*write(tmp_path, LABELLED, sql))


def test_a_column_that_the_total_leaves_blank_may_be_summed_whole(cluster, tmp_path):
    file = {"t.csv": "id,paid,rate\nA,100,0.5\nB,200,0.25\nC,50,0.75\nTotal,350,\n"}
    sql = f"{SUM} WHERE id <> 'Total' AND rate > (SELECT avg(rate) FROM t)"
    assert rows(cluster, *write(tmp_path, file, sql)) == [(50,)]


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-N-csv-totals-without-a-label-were-counted.md")
@pytest.mark.parametrize("rest", ["70,D,s", ",Exported today,"])
def test_a_total_without_a_label_is_found_before_the_last_row(rest, tmp_path):
    assert "row of totals" in refusal(*write(tmp_path, {"t.csv": f"{CLAIMS}600,,\n{rest}\n"}, SUM))
