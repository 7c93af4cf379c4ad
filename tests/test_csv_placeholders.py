"""Only an empty field and the texts under `nulls` are NULL. No such text passes for a number or a date in silence."""

import pytest

from harness.queries import mended, refusal, rows, write

CLAIMS = "id,ssn,report,paid\n1,123456789,2024-01-01,1.50\n2,NULL,NULL,NULL\n"
CLAIMS += "3,NULL,NULL,NULL\n4,223456789,2024-02-01,20.25\n"


@pytest.mark.parametrize(
    ("word", "sql", "want"),
    [
        ("NULL", "SELECT id FROM t WHERE report IS NULL", [2, 3]),
        ("NA", "SELECT id FROM t WHERE paid IS NOT NULL", [1, 4]),
        ("#N/A", "SELECT count(paid) FROM t", [2]),
        ("NULL", "SELECT a.id FROM t a JOIN t b ON a.ssn = b.ssn", [1, 4]),
        ("NULL", "SELECT id FROM t WHERE TRY_CAST(paid AS DOUBLE) IS NULL", [2, 3]),
    ],
)
def test_what_depends_on_nulls_needs_the_option(word, sql, want, cluster, tmp_path):
    said, got = mended(cluster, *write(tmp_path, {"t.csv": CLAIMS.replace("NULL", word)}, sql))
    assert f'nulls: ["{word}"]' in said and got == [(it,) for it in want]


@pytest.mark.parametrize("test", ["nullif(report, 'NULL') IS NULL", "report IS NULL OR report = 'NULL'"])
def test_a_workflow_that_deals_with_them_declares_a_text(test, cluster, tmp_path):
    workflow = write(tmp_path, {"t.csv": CLAIMS}, f"SELECT id FROM t WHERE {test}", {"columns": {"report": "VARCHAR"}})
    assert rows(cluster, *workflow) == [(2,), (3,)]


@pytest.mark.parametrize("value", ["01234", "north", "NULL"])
def test_among_codes_or_words_it_is_a_text_like_any_other(value, cluster, tmp_path):
    files, sql = {"t.csv": f"id,x\n1,{value}\n2,NULL\n3,\n"}, "SELECT count(x) FROM t"
    assert rows(cluster, *write(tmp_path, files, sql)) == [(2,)]
    assert rows(cluster, *write(tmp_path, files, sql, {"csv": {"nulls": ["NULL"]}})) == [(int(value != "NULL"),)]


COUNTRIES = {"t.csv": "country,Paid,due\nNA,NA,1\nDE,2,-\n-,3,3\n"}


@pytest.mark.parametrize(("csv", "dash"), [({}, "-"), ({"nulls": ["-"]}, None), ({"nulls": {"paid": "?"}}, "-")])
def test_the_lines_to_paste_blank_no_other_column(csv, dash, cluster, tmp_path):
    _, got = mended(cluster, *write(tmp_path, COUNTRIES, "SELECT * FROM t", {"csv": csv}))
    assert set(got) == {("NA", None, 1), ("DE", 2, None), (dash, 3, 3)}


def test_a_later_batch_and_a_partition_have_their_columns_nulls(cluster, tmp_path):
    files = {f"{n}/day=NA/t.csv": "a,b\nNA,NA\n" for n in (1, 2)} | {"1/_SUCCESS": "", "2/_SUCCESS": ""}
    columns = {"a": "VARCHAR", "b": "INT", "day": "DATE"}
    options = {"path": "{iteration}/", "columns": columns, "csv": {"nulls": {"b": ["NA"], "day": ["NA"]}}}
    workflow = write(tmp_path, files, "SELECT a, b, day FROM t", options, loop={"iterations": 2})
    assert rows(cluster, *workflow) == [("NA", None, None)] * 2


@pytest.mark.parametrize(
    ("nulls", "words"),
    [({"payed": ["NA"]}, "no column `payed`, which `nulls` names"), ({"due": {"a": 1}}, "`nulls` cannot be")],
)
def test_nulls_that_would_do_nothing_are_refused(nulls, words, tmp_path):
    assert words in refusal(*write(tmp_path, COUNTRIES, "SELECT country FROM t", {"csv": {"nulls": nulls}}))
