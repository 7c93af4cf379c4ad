"""No guess about a CSV file or a partition's name changes a number: what could be read in two ways is refused."""

from datetime import date, datetime
from pathlib import Path

import pyarrow as pa
import pytest

from harness import wait_for
from harness.queries import refusal, rows, rows_of, write

FOLDER = {"path": "./"}
SUM = "SELECT sum(paid) FROM t"


def files(*texts):
    """A space stands for a tab."""
    return {f"{n}.csv": text.replace(" ", "\t") for n, text in enumerate(texts)}


def column(*values):
    return {"t.csv": "id|x\n" + "".join(f"1|{value}\n" for value in values)}


def stream(folder, batches, sql):
    found = {f"{n}/{name}": it for n, text in enumerate(batches, 1) for name, it in files(text).items()}
    found |= {f"{n}/_SUCCESS": "" for n in range(1, len(batches) + 1)}
    return write(folder, found, sql, {"path": "{iteration}/"}, loop={"iterations": len(batches)})


@pytest.mark.parametrize("declared", [{}, {"paid": "DOUBLE"}])
@pytest.mark.parametrize(
    ("texts", "value"),
    [
        (["paid lines\n1,250 1,2\n980 3\n12,000 1,2,3\n"], "1,250"),
        (["paid lines\n1,250 1,2\n980 3,4\n"], "1,250"),
        (["paid;version\n980;1.2\n1.250;3.4\n"], "1.250"),
        (["id paid\n1 1.250,50\n2 980,10\n", "id paid\n3 2.500\n4 980\n"], "2.500"),
        (["id paid\n3 2.500\n", "id;paid\n1;980,10\n"], "2.500"),
        (["rate paid\n0,5 980\n", "rate paid\n1 2.500\n"], "2.500"),
        (["id;paid\n1;980,10\n", "id paid\n2 1,250\n"], "1,250"),
        (["id paid\n1 2.500\n" + "2 980\n" * 200_000 + "3 980,10\n"], "2.500"),
    ],
    ids=range(8),
)
def test_only_its_own_column_makes_thousands_a_fraction(texts, value, declared, tmp_path):
    said = refusal(*write(tmp_path, files(*texts), SUM, FOLDER | {"columns": declared}))
    assert f"`{value}`" in said and 'decimal: ","' in said


@pytest.mark.parametrize(
    ("texts", "want"),
    [
        (["id paid\n1 1.250\n2 2\n"], 3.25),
        (["id;paid\n1;0,5\n", "id;paid\n2;1,250\n"], 1.75),
        (["id paid\n1 0,5\n2 1,250\n", "id paid\n3 0.5\n4 1.250\n"], 3.5),
        (["id;paid\n" + "1;1,250\n" * 2000 + "2;0,5\n"], 2500.5),
        (["note paid\nfirst 1.250\n1,2 1\nlast 1\n"], 3.25),
    ],
    ids=range(5),
)
def test_a_column_that_shows_its_sign_needs_no_option(texts, want, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, files(*texts), SUM, FOLDER)) == [(want,)]


@pytest.mark.parametrize(
    ("text", "csv"),
    [
        ("0,5;192.168.100.200", {}),
        ("0,5;192.168.100.200", {"decimal": ","}),
        ("0.5|1,2", {}),
        ("0.5|555 123 456", {}),
    ],
)
def test_addresses_and_lists_stay_text(text, csv, cluster, tmp_path):
    workflow = write(tmp_path, {"t.csv": f"paid{text[3]}x\n{text}\n"}, "SELECT * FROM t", {"csv": csv})
    assert rows(cluster, *workflow) == [(0.5, text[4:])]


def test_a_later_batch_has_the_sign_of_the_first(cluster, tmp_path):
    assert rows(cluster, *stream(tmp_path, ["id paid\n1 0,5\n", "id paid\n2 1,250\n"], SUM)) == [(0.5,), (1.25,)]


@pytest.mark.parametrize(
    ("batches", "words"),
    [
        (["id paid\n1 1.250,50\n", "id paid\n2 2.500\n"], "decimal"),
        (["rate paid\n0.5 0.5\n", "rate paid\n0,5 2.500\n"], "decimal"),
        (["id,paid\nA,1\n", "id,paid\nB,2\nC,3\nTotal,5\n"], "row of totals"),
        (["id,paid\nA,1\n", "id,paid\nB,20\nC,30\n,50\n"], "row of totals"),
        (["paid,id\n1,A\n", "paid,id\n20,B\n30,C\n50,Total\n"], "row of totals"),
        (["id,paid\nA,1\n", "id,paid\nB,5\nTotal,5\n"], "row of totals"),
        (["id paid\n1 12.5\n", "id paid\n1 1,2\n2 3.5\n"], "decimal"),
    ],
)
def test_a_later_batch_that_would_be_misread_fails(batches, words, cluster, tmp_path):
    status = cluster.wait_for_phase(cluster.submit(*stream(tmp_path, batches, SUM)), "failed")
    assert status["saved_version"] == 1 and words in status["reason"]


def test_a_later_batch_may_have_totals_that_the_workflow_names(cluster, tmp_path):
    batches = ["id,paid\nA,1\n", "id,paid\nB,2\nC,3\nTotal,5\n"]
    assert rows(cluster, *stream(tmp_path, batches, f"{SUM} WHERE id <> 'Total'")) == [(1,), (5,)]


@pytest.mark.parametrize(
    ("text", "condition", "options"),
    [
        ("id,paid\nC-1,100\nC-2,500\nTotal,600\n", "id <> 'Total'", {}),
        ("id,paid\nC-1,100\nC-2,500\nTotal,600\n", "id <> 'Total'", {"columns": {"id": "VARCHAR"}}),
        ("id,paid\n001,100\n002,500\nTOTAL:,650\n", "id <> 'TOTAL:'", {}),
        ("id,paid\nGrand Total,600\nNorth,100\nSouth,500\n", "id <> 'Grand Total'", {}),
        ("id,paid\nA,700\nB,-100\nTotal (2 claims),600\nPrinted today,\n", "id NOT LIKE 'Total%'", {}),
        ("id,paid\nA,100\nA,200\nA Total,300\nB,300\nB Total,300\n", "id NOT LIKE '% Total'", {}),
        ("id;paid\nA;99,5\nB;500,5\nGesamtergebnis;600\n", "id <> 'Gesamtergebnis'", {}),
        ("id,paid\n1,300\nSubtotal,300\n3,300\nSubtotal,300\nTotal,600\n", "id NOT IN ('Total', 'Subtotal')", {}),
        (",id,paid\n0,1,100\n1,2,500\n2,Total,600\n", "id <> 'Total'", {}),
        ("n,id,paid\n1,Ann,100\n2,Bob,500\n,Total,600\n", "id <> 'Total'", {}),
        ("id,paid\n" + "".join(f"C-{n},1\n" for n in range(600)) + "Total,600\n", "id <> 'Total'", {}),
    ],
    ids=range(11),
)
def test_totals_are_refused_until_a_query_names_them(text, condition, options, cluster, tmp_path):
    assert "row of totals" in refusal(*write(tmp_path, {"t.csv": text}, SUM, options))
    assert rows(cluster, *write(tmp_path, {"t.csv": text}, f"{SUM} WHERE {condition}", options)) == [(600,)]


def test_each_label_must_be_named(tmp_path):
    text = "id,paid\nA,1\nB,2\nSubtotal,3\nC,4\nSubtotal,4\nTotal,7\n"
    assert "`Subtotal`" in refusal(*write(tmp_path, {"t.csv": text}, f"{SUM} WHERE id <> 'Total'"))


@pytest.mark.parametrize(
    "text",
    [
        "id,loss,paid\n1,Partial,10\n2,Partial,20\n3,Total,570\n",
        "loss,year,paid\nPartial,2024,100\nTotal loss,2024,500\n",
        "firm,paid\nShell,300\nBP,200\nTotal,100\n",
    ],
)
def test_a_row_that_is_only_called_total_counts(text, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, {"t.csv": text}, SUM)) == [(600,)]


def test_a_repeated_header_is_not_counted(cluster, tmp_path):
    joined, sql = {"t.csv": "id,name\nA,Ann\nB,Bob\nid,name\nC,Cy\n"}, "SELECT count(*) FROM t"
    assert "repeat its header" in refusal(*write(tmp_path, joined, sql))
    assert rows(cluster, *write(tmp_path, joined, f"{sql} WHERE id <> 'id'")) == [(3,)]


@pytest.mark.parametrize("sign", ".,:")
def test_a_date_formats_fraction_is_a_fraction(sign, cluster, tmp_path):
    values = [f"04.03.2024 10:00:00{sign}{digits} PM" for digits in ("000001", "25", "500", "750000")]
    options = {"csv": {"date_format": f"%d.%m.%Y %I:%M:%S{sign}%f %p"}}
    want = [(datetime(2024, 3, 4, 22, 0, 0, it),) for it in (1, 250_000, 500_000, 750_000)]
    assert rows(cluster, *write(tmp_path, column(*values), "SELECT x FROM t", options)) == want


def test_a_date_format_of_digits_leaves_ids_alone(cluster, tmp_path):
    text, options = "id,day\n10010101,20240105\n10010102,99991231\n", {"csv": {"date_format": "%Y%m%d"}}
    got = rows(cluster, *write(tmp_path, {"t.csv": text}, "SELECT * FROM t", options))
    assert got == [(10010101, date(2024, 1, 5)), (10010102, date(9999, 12, 31))]


@pytest.mark.parametrize(
    "values",
    [
        ["01-MAR-24 10.30.00.000000 AM", "15-JAN-24 10.30.00.000000 AM"],
        ["01.03.2024 10.30", "15.01.2024 10.30"],
        ["Mar-24", "Sep-23"],
        ["März 2024", "Oktober 2023"],
        ["03/2024", "12/2023"],
        ["03.2024", "12.2023"],
        ["Q1 2024", "Q4 2023"],
        ["Fri Mar 01 2024", "Wed Feb 07 2024"],
        ["Fri Aug 02 10:00:00 BST 2024", "Mon Jul 01 10:00:00 BST 2024"],
        [f"{day} 2024 10:00:00 GMT+0100 (Central European Standard Time)" for day in ("Fri Feb 02", "Mon Jan 01")],
        ["+00100.00", "-00900.00"],
        ["000100.00", "000900.00-"],
        ["-000050", "-000900"],
        ["₹25000", "₹900"],
        ["1,25,000", "9,00,000"],
        ["25000 SEK", "900 SEK"],
        ["R$ 25000", "R$ 900"],
        ["25000", "900", "#N/A", "080"],
        ["12", "00", "7"],
    ],
    ids=lambda values: values[0],
)
def test_dates_and_amounts_are_not_ordered_as_text(values, tmp_path):
    assert "cannot be ordered" in refusal(*write(tmp_path, column(*values), "SELECT max(x) FROM t"))


@pytest.mark.parametrize("values", [["2026-9", "2026-10", "2026-13"], ["2026-09", "2026-10"], ["'0123", "'10115"]])
def test_codes_that_resemble_them_can_be_ordered(values, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, column(*values), "SELECT max(x) FROM t")) == [(max(values),)]


@pytest.mark.parametrize("form", ["{} days 02:00:00", "{}.00 CR", "'{}", "2026-{}"])
def test_nor_are_rarer_spellings_of_them(form, cluster, tmp_path):
    test_dates_and_amounts_are_not_ordered_as_text([form.format(9), form.format(10)], tmp_path)
    found = column(form.format(9), form.format(10))
    assert len(rows(cluster, *write(tmp_path, found, "SELECT DISTINCT x FROM t"))) == 2


@pytest.mark.parametrize(
    "found",
    [
        column("250.1", "250.10", "401.9"),
        column("250", "250.0"),
        files("id,x\n1,250.1\n", "id,x\n2,250.10\n"),
        column(*(f"{n}.1" for n in range(3000)), "2999.10"),
        {f"x={value}/a.csv": "id\n1\n" for value in ("1.1", "1.2", "1.10")},
    ],
    ids=range(5),
)
def test_codes_that_differ_by_a_zero_are_not_merged(found, tmp_path):
    assert "x: VARCHAR" in refusal(*write(tmp_path, found, "SELECT count(DISTINCT x) FROM t", FOLDER))


def test_amounts_as_people_type_them_can_be_grouped(cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, column("12", "12.50", "7.5"), "SELECT count(DISTINCT x) FROM t")) == [(3,)]


DISTINCT = "SELECT count(DISTINCT x) FROM t"


@pytest.mark.parametrize(
    ("first", "later", "sql", "value"),
    [
        ("401.9", "250.1 250.10", DISTINCT, "250.10"),
        ("401", "250 250.0", DISTINCT, "250.0"),
        ("250.1", "250.10", DISTINCT, "250.10"),
        ("12 12.50 7.5", "250.0 250.00", DISTINCT, "250.0"),
        ("401.9", "250.1 250.10", "SELECT count(*) FROM t JOIN t u USING (x)", "250.10"),
        ("401.9", "250.1 250.10", "SELECT DISTINCT x FROM (SELECT y AS x FROM t UNION ALL SELECT x FROM t)", "250.10"),
        ("pending tbd", "9 100", "SELECT max(x) FROM t", "9"),
        ("pending", "04/03/2024 01/12/2024", "SELECT max(x) FROM t", "04/03/2024"),
    ],
)
def test_a_later_batch_raises_doubts_too(first, later, sql, value, cluster, tmp_path):
    status = cluster.wait_for_phase(cluster.submit(*stream(tmp_path, with_x(first, later), sql)), "failed")
    assert status["saved_version"] == 1 and f"`{value}` in `x`" in status["reason"]


def with_x(*batches):
    return ["y,x\n" + "".join(f"0.5,{value}\n" for value in batch.split()) for batch in batches]


@pytest.mark.parametrize(
    ("first", "later", "sql", "want"),
    [
        ("12 12.50 7.5", "8 3.50 2.5", DISTINCT, [3, 3]),
        ("12.55", "12.50 7.00", DISTINCT, [1, 2]),
        ("12.55", "12.5 7.0", DISTINCT, [1, 2]),
        ("12.5", "100 7.50", "SELECT count(*) FROM t WHERE x = 100", [0, 1]),
        ("0.5", "2.5 2.50", "SELECT sum(x) FROM t WHERE x > 0.1", [0.5, 5]),
        ("12.5 100.0 3.25", "70 200", DISTINCT, [3, 2]),
        ("12.50 100.00", "70.25 0 3.00", DISTINCT, [2, 3]),
        ("5 6", "5.0 -7.0", "SELECT sum(DISTINCT x) FROM t", [11, -2]),
        ("pending", "9 100", DISTINCT, [1, 2]),
        ("V70 E11", "250 4019", "SELECT max(x) FROM t", ["V70", "4019"]),
        ("Ann Bob Cy Di Ed", "9 100", "SELECT max(x) FROM t", ["Ed", "9"]),
        ("Ann", "Bob Cy 12 7", "SELECT max(x) FROM t", ["Ann", "Cy"]),
    ],
)
def test_a_later_batch_that_changes_no_answer_goes_on(first, later, sql, want, cluster, tmp_path):
    assert rows(cluster, *stream(tmp_path, with_x(first, later), sql)) == [(it,) for it in want]


@pytest.mark.xfail(strict=True, reason="a later file is held against the first batch, and against no other")
def test_codes_that_differ_only_between_later_files_are_not_merged(cluster, tmp_path):
    workflow, data = stream(tmp_path, with_x("401.91", "250.1"), DISTINCT)
    Path(data, "2/1.csv").write_text(*with_x("250.10"))
    run = cluster.submit(workflow, data)
    has_failed = cluster.command("status", run, "--follow", check=False).returncode
    assert has_failed or rows_of(cluster, run) == [(1,), (2,)]


@pytest.mark.parametrize("name", ["Prämie", "Straße", "ποσός"])
def test_capitals_with_accents_make_no_second_column(name, tmp_path):
    found = files(f"id,{name}\n1,100\n", f"id,{name.upper()}\n2,200\n")
    assert "use one spelling" in refusal(*write(tmp_path, found, "SELECT * FROM t", FOLDER))


def test_a_declared_float_changes_no_whole_number(tmp_path):
    said = refusal(*write(tmp_path, column("123456790"), "SELECT x FROM t", {"columns": {"x": "REAL"}}))
    assert "`123456790`" in said


@pytest.mark.parametrize("declared", ["BIGINT", "DOUBLE", "DECIMAL(12, 2)"])
def test_a_stored_float_keeps_its_whole_number(declared, cluster, tmp_path):
    found = {"t.parquet": pa.table({"x": pa.array([123456792.0], pa.float32())})}
    assert rows(cluster, *write(tmp_path, found, "SELECT x FROM t", {"columns": {"x": declared}})) == [(123456792,)]


def refreshed(cluster, folder, before, after, sql, between=()):
    """Starts a run whose last version reads the file `after`."""
    inputs = {"today": "{iteration}/", "t": {"path": "0.csv", "refresh": 1}}
    for version, text in enumerate(texts := [before, *between, after], 1):
        found = files(text) | {f"{version}/a.csv": "n\n1\n", f"{version}/_SUCCESS": ""}
        workflow = write(folder, found, sql, inputs=inputs, loop={"iterations": len(texts)})
        if version == 1:
            run = cluster.submit(*workflow)
        if version < len(texts):
            cluster.wait_for_version(run, version)
    return run


RATIO = "SELECT count(*) FROM t, today WHERE paid / billed > 0.5"


@pytest.mark.parametrize(
    ("before", "after", "sql", "want"),
    [
        ("paid,billed\n70,100\n7.5,100\n", "paid,billed\n70,100\n8,100\n", RATIO, [1, 1]),
        ("paid,billed\n70.5,100\n", "paid,billed\n", RATIO, [1, 0]),
        ("paid,billed,x\n70.5,100,1\n", "paid,billed,x\n70.5,100,a\n", RATIO, [1, 1]),
        ("id;x\n1;0,5\n", "id;x\n1;1,250\n", "SELECT x FROM t, today", [0.5, 1.25]),
        ("x\nA1\n", "x\n1.10\n", "SELECT x FROM t, today", ["A1", "1.10"]),
    ],
)
def test_a_refreshed_file_keeps_its_types_and_signs(before, after, sql, want, cluster, tmp_path):
    assert rows_of(cluster, refreshed(cluster, tmp_path, before, after, sql)) == [(it,) for it in want]


@pytest.mark.parametrize(
    ("before", "after", "words"),
    [
        ("paid,billed\n70,100\n", "paid,billed\n70,100\n7.5,100\n", "`paid` is Float64, not Int64"),
        ("paid billed\n70,5 100\n", "paid billed\n2.500 100\n", "cannot be read"),
    ],
)
def test_a_refresh_that_would_change_a_meaning_pauses_the_run(before, after, words, cluster, tmp_path):
    run = refreshed(cluster, tmp_path, before, after, RATIO)
    assert cluster.wait_for_pause(run, words)["saved_version"] == 1
    cluster.command("cancel", run)


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("1.5", "9007199254740993"),
        ("2024-01-01T10:00:00.1234567", "9999-12-31"),
        ("2024-01-01T10:00:00.1234567", "9999-12-31T23:59:59"),
    ],
)
def test_a_refreshed_value_that_the_kept_type_cannot_hold_pauses_the_run(before, after, cluster, tmp_path):
    run = refreshed(cluster, tmp_path, *with_x(before, after), "SELECT x FROM t, today")
    wait_for("a stop", lambda: cluster.status(run)["phase"] in ("paused", "failed"))
    assert cluster.status(run)["phase"] == "paused"
    assert cluster.wait_for_pause(run, "other types")["saved_version"] == 1
    cluster.command("cancel", run)


def test_numbers_that_take_the_place_of_words_are_not_ordered_as_text(cluster, tmp_path):
    texts = with_x("pending tbd", "9 100")
    assert rows_of(cluster, refreshed(cluster, tmp_path / "a", *texts, f"{DISTINCT}, today")) == [(2,), (2,)]
    run = refreshed(cluster, tmp_path / "b", *texts, "SELECT max(x) FROM t, today")
    assert cluster.wait_for_pause(run, "seems to hold numbers")["saved_version"] == 1
    cluster.command("cancel", run)


@pytest.mark.parametrize("nothing", ["", "#N/A"])
def test_a_refresh_without_values_does_not_forget_a_type(nothing, cluster, tmp_path):
    sql = "SELECT count(*) FROM t, today WHERE x || '' = '250.10'"
    run = refreshed(cluster, tmp_path, *with_x("V70.0 E11.9", "250.10"), sql, between=with_x(nothing))
    assert rows_of(cluster, run) == [(0,), (0,), (1,)]


def test_a_fork_gives_a_mended_column_its_new_type(cluster, tmp_path):
    sql, loop = "SELECT claim FROM t ORDER BY reserve DESC LIMIT 1", {"iterations": 2}
    run = cluster.submit(*write(tmp_path, {"t.csv": "claim,reserve\n1,pending\n2,pending\n3,tbd\n"}, sql, loop=loop))
    assert rows_of(cluster, run) == [(3,), (3,)]
    write(tmp_path, {"t.csv": "claim,reserve\n1,9\n2,100\n3,20\n"}, sql, loop=loop)
    fork = cluster.command("fork", run, "--at", 1, "--refresh", "t").stdout.strip()
    assert rows_of(cluster, fork)[-1] == (2,)


@pytest.mark.parametrize(
    ("label", "condition"),
    [
        ("Total", "code NOT LIKE 'T%'"),
        ("Subtotal", "id NOT LIKE '%Total%'"),
        ("TOTAL", "id <> 'Total'"),
        ("Total ", "id NOT IN ('Total', 'Sum')"),
        ("Grand Total (2 records)", "true"),
    ],
)
def test_totals_that_a_filter_misses_are_refused(label, condition, cluster, tmp_path):
    found = {"t.csv": f"id,code,paid\nA,T14,100\nB,S72,500\n{label},all,600\n"}
    assert "row of totals" in refusal(*write(tmp_path, found, f"{SUM} WHERE {condition}"))
    for test in ("lower(name) NOT LIKE", "name NOT ILIKE"):
        sql = f"SELECT sum(paid) FROM (SELECT paid, id AS name FROM t) WHERE {test} '%total%'"
        assert rows(cluster, *write(tmp_path, found, sql)) == [(600,)]


LOSSES = "id,loss,paid\nA,Partial,100\nB,Partial,500\nTotal,all,600\n"


@pytest.mark.parametrize(
    ("text", "condition"),
    [
        ("paid,id\n100,A\n500,B\n600,Total\n", "true"),
        ("paid,id\n600,A\n600,Total\n", "true"),
        ("year,rate,paid,id\n2024,0.5,100,A\n2024,0.7,500,B\n2024,0.6,600,Total\n", "true"),
        ("paid,id\n100,A\n200,A\n300,A Total\n300,B\n300,B Total\n", "true"),
        (LOSSES, "loss <> 'Total'"),
        (LOSSES, "loss NOT IN (SELECT 'Total')"),
    ],
    ids=range(6),
)
def test_totals_are_refused_whichever_column_has_the_label(text, condition, tmp_path):
    assert "row of totals" in refusal(*write(tmp_path, {"t.csv": text}, f"{SUM} WHERE {condition}"))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 'Total' AS label, sum(paid) FROM t",
        "SELECT coalesce(id, 'Total') AS id, sum(paid) FROM t GROUP BY 1",
        f"{SUM} UNION ALL SELECT sum(paid) FROM u WHERE id <> 'Total'",
    ],
)
def test_a_label_that_is_not_compared_with_its_column_excuses_nothing(sql, tmp_path):
    found, inputs = {"t.csv": LOSSES, "u.csv": "id,paid\nA,1\n"}, {"t": "t.csv", "u": "u.csv"}
    assert "row of totals" in refusal(*write(tmp_path, found, sql, inputs=inputs))


@pytest.mark.parametrize(
    ("text", "rest"),
    [
        (LOSSES.replace("all", "Total"), "WHERE loss <> 'Total'"),
        (LOSSES, "WHERE id NOT IN (SELECT 'Total')"),
        (LOSSES, "WHERE NOT EXISTS (SELECT 1 FROM (VALUES ('Total'), ('Sum')) v(label) WHERE label = id)"),
        (LOSSES, "WHERE NOT starts_with(id, 'Total')"),
        (LOSSES, "WHERE nullif(id, 'Total') IS NOT NULL"),
        (LOSSES, "WHERE id !~ 'Total'"),
        ("paid,id\n100,A\n500,B\n600,Total\n", "WHERE id <> 'Total'"),
        ("id,paid,loss\n1,10,Partial\n2,20,Partial\n3,570,Total\n", ""),
        ("id,paid,loss\n7,100,Glass\n8,200,Glass\n9,300,Total loss\n", ""),
        ("id,paid,note\nA,100,x\nB,200,y\nC,300,\n", ""),
        ("id,paid,days\n7,100,1\n8,200,5\n9,300,\n", ""),
        ("id,paid,days\n1,100,1\n2,200,5\n3,300,\n", ""),
        ("id,paid\nA,100\nB,150\n,350\n", ""),
        ("paid,note\n100,\n100,x\n100,\n300,\n", ""),
    ],
    ids=range(14),
)
def test_totals_can_be_left_out_in_any_way_and_a_last_kind_is_none(text, rest, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, {"t.csv": text}, f"{SUM} {rest}")) == [(600,)]


@pytest.mark.parametrize(
    ("text", "condition"),
    [
        ("id,paid\nA,100\nB,500\n,600\n", "id IS NOT NULL"),
        ("paid,id,day\n100,1,2024-01-01\n500,2,2024-01-02\n600,,\n", "day > DATE '2020-01-01'"),
        ("id,rate,paid\n" + "".join(f"{n},0.{n + 1},{110 + 5 * n}\n" for n in range(5)) + ",0.3,600\n", "id >= 0"),
        ("id,paid\nA,100\nB,500\nAll,600\n", "id <> 'All'"),
    ],
    ids=range(4),
)
def test_a_last_row_that_adds_up_needs_no_label(text, condition, cluster, tmp_path):
    assert "row of totals" in refusal(*write(tmp_path, {"t.csv": text}, SUM))
    assert rows(cluster, *write(tmp_path, {"t.csv": text}, f"{SUM} WHERE {condition}")) == [(600,)]


@pytest.mark.parametrize("kind", ["Total loss", "Total"])
def test_a_claim_with_an_id_is_no_total_of_those_around_it(kind, cluster, tmp_path):
    batch = f"id,paid,loss\nC-2,500,Glass\nC-3,2000,{kind}\nC-4,1500,Theft\n"
    assert rows(cluster, *stream(tmp_path, [batch] * 2, SUM)) == [(4000,)] * 2


AUTOSUM = "kind,day,paid\nGlass,2024-01-01,100\nFire,2024-01-02,200\nTheft,2024-02-01,300\n,,600\n"
KINDS = "(VALUES ('Glass'), ('Fire'), ('Theft')) v(k)"


@pytest.mark.parametrize(
    "sql",
    [
        f"{SUM} LEFT JOIN {KINDS} ON k = kind",
        f"{SUM} LEFT JOIN {KINDS} ON k = kind WHERE k IS NULL",
        f"{SUM} WHERE NOT EXISTS (SELECT 1 FROM {KINDS} WHERE k = kind)",
        f"{SUM} WHERE kind = 'Fire' OR paid > 0",
        f"{SUM} WHERE kind IS NULL OR kind <> 'Fire'",
        f"{SUM} WHERE coalesce(kind, '') <> 'Fire'",
        f"{SUM} WHERE kind IS DISTINCT FROM 'Fire'",
        f"{SUM} WHERE kind = 'Fire' UNION ALL {SUM}",
        "SELECT sum(paid), sum(CASE WHEN kind = '' THEN paid END) FROM t",
        "SELECT sum(paid), count(*) FILTER (WHERE kind = 'Fire') FROM t",
        "SELECT whole FROM (SELECT kind, sum(paid) OVER () AS whole FROM t) WHERE kind = 'Fire'",
    ],
)
def test_a_row_without_a_label_is_refused_until_it_is_left_out(sql, tmp_path):
    assert "row of totals" in refusal(*write(tmp_path, {"t.csv": AUTOSUM}, sql))


@pytest.mark.parametrize(
    "sql",
    [
        f"{SUM} JOIN {KINDS} ON k = kind",
        f"{SUM} RIGHT JOIN {KINDS} ON k = kind",
        f"{SUM} LEFT JOIN {KINDS} ON k = kind WHERE k IS NOT NULL",
        f"{SUM} WHERE kind IN (SELECT k FROM {KINDS})",
        f"{SUM} WHERE kind NOT IN ('Flood', 'Hail') AND paid > 0",
        f"{SUM} WHERE kind IS NOT NULL OR day IS NOT NULL",
        f"{SUM} WHERE coalesce(kind, '') <> ''",
        f"{SUM} WHERE extract(year FROM day) = 2024",
        f"{SUM} WHERE kind IS NULL",
        "SELECT sum(paid) FILTER (WHERE kind IS NOT NULL) FROM t",
        "SELECT sum(CASE WHEN lower(kind) LIKE '%' THEN paid ELSE 0 END) FROM t",
        "SELECT sum(x) FROM (SELECT sum(paid) AS x FROM t GROUP BY kind HAVING kind <> '')",
    ],
)
def test_a_row_without_a_label_can_be_left_out_in_many_ways(sql, cluster, tmp_path):
    assert rows(cluster, *stream(tmp_path, [AUTOSUM] * 2, sql)) == [(600,)] * 2


def test_another_blank_does_not_hide_a_row_of_totals(tmp_path):
    found = {"t.csv": "kind,paid\nGlass,100\n,250\nTheft,300\n,650\n"}
    assert "row of totals" in refusal(*write(tmp_path, found, SUM))


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-N-csv-a-total-loss-after-its-amounts-failed-a-stream.md")
def test_totals_with_another_text_are_refused_though_the_label_is_last(tmp_path):
    found = {"t.csv": "currency,paid,kind\nEUR,100,Glass\nEUR,250,Fire\nEUR,300,Theft\nEUR,650,Total\n"}
    assert "row of totals" in refusal(*write(tmp_path, found, SUM))


def test_a_join_leaves_out_the_totals_of_both_sides(cluster, tmp_path):
    sql, inputs = "SELECT sum(u.paid) FROM t JOIN u ON t.id = u.id WHERE t.id <> 'Total'", {"t": "t.csv", "u": "t.csv"}
    assert rows(cluster, *write(tmp_path, {"t.csv": LOSSES}, sql, inputs=inputs)) == [(600,)]


@pytest.mark.parametrize("rare", [1, 2, 500])
def test_a_rare_value_that_adds_up_by_chance_makes_no_total(rare, cluster, tmp_path):
    claims = [f"{n},{'Total loss' if n == 7 else 'Glass'},10,{rare * (n in (7, 12))}\n" for n in range(20)]
    assert rows(cluster, *stream(tmp_path, ["id,kind,paid,x\n" + "".join(claims)] * 2, SUM)) == [(200,)] * 2


def test_a_later_batch_may_end_with_a_total_loss(cluster, tmp_path):
    batches = ["loss,paid\nPartial,1\n", "loss,paid\nPartial,100\nPartial,30\nTotal,9000\n"]
    assert rows(cluster, *stream(tmp_path, batches, SUM)) == [(1,), (9130,)]


def test_many_amounts_with_one_spelling_each_can_be_compared(cluster, tmp_path):
    found = column(*(f"{n}{'.50' * (n % 2)}" for n in range(2000)))
    assert rows(cluster, *write(tmp_path, found, "SELECT count(*) FROM t WHERE x = 100")) == [(1,)]
