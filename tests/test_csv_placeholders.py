"""A text such as `NULL` among numbers or dates never passes for a value in silence."""

import pytest

from harness.queries import refusal, rows, write

CLAIMS = "id,ssn,report,paid,none,us\n1,123456789,2024-01-01,1.50,NULL,04/03/2024\n2,NULL,NULL,NULL,NULL,\n"
CLAIMS += "3,NULL,NULL,NULL,NULL,\n4,223456789,2024-02-01,20.25,NULL,05/03/2024\n"


@pytest.mark.parametrize(
    ("word", "sql", "want"),
    [
        ("NULL", "SELECT id FROM t WHERE report IS NULL", [2, 3]),
        ("NA", "SELECT id FROM t WHERE paid IS NOT NULL", [1, 4]),
        ("#N/A", "SELECT count(paid) FROM t", [2]),
        ("NULL", "SELECT count(none) FROM t", [0]),
        ("NULL", "SELECT a.id FROM t a JOIN t b ON a.ssn = b.ssn", [1, 4]),
    ],
)
def test_what_depends_on_nulls_needs_the_option(word, sql, want, cluster, tmp_path):
    files = {"t.csv": CLAIMS.replace("NULL", word)}
    assert f'nulls: ["{word}"]' in refusal(*write(tmp_path / "bare", files, sql))
    settled = {"csv": {"nulls": [word]}}
    assert rows(cluster, *write(tmp_path / "settled", files, sql, settled)) == [(it,) for it in want]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM t WHERE us IS NULL",
        "SELECT id FROM t WHERE nullif(report, 'NULL') IS NULL",
        "SELECT id FROM t WHERE report IS NULL OR report = 'NULL'",
        "SELECT id FROM t WHERE TRY_CAST(paid AS DOUBLE) IS NULL",
    ],
)
def test_but_not_without_placeholders_or_if_the_workflow_deals_with_them(sql, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, {"t.csv": CLAIMS}, sql)) == [(2,), (3,)]


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-N-csv-a-placeholder-was-never-null.md")
@pytest.mark.parametrize("value", ["01234", "north"])
def test_nor_among_codes_or_words(value, tmp_path):
    assert "nulls" in refusal(*write(tmp_path, {"t.csv": f"id,x\n1,{value}\n2,NULL\n"}, "SELECT count(x) FROM t"))
