"""No guess about a CSV file or a partition's name changes a number: what could be read in two ways is refused."""

from datetime import date, datetime

import pyarrow as pa
import pytest

from harness.queries import mended, refusal, rows, rows_of, write

FOLDER = {"path": "./"}
SUM = "SELECT sum(paid) FROM t"


def files(*texts):
    """A space stands for a tab."""
    return {f"{n}.csv": text.replace(" ", "\t") for n, text in enumerate(texts)}


def column(*values):
    return {"t.csv": "id|x\n" + "".join(f"1|{value}\n" for value in values)}


def stream(folder, batches, sql, **options):
    found = {f"{n}/{name}": it for n, text in enumerate(batches, 1) for name, it in files(text).items()}
    found |= {f"{n}/_SUCCESS": "" for n in range(1, len(batches) + 1)}
    return write(folder, found, sql, {"path": "{iteration}/", **options}, loop={"iterations": len(batches)})


@pytest.mark.parametrize("declared", [{}, {"paid": "DOUBLE"}])
@pytest.mark.parametrize(
    ("texts", "value"),
    [
        (["paid lines\n1,250 1,2\n980 3\n12,000 1,2,3\n"], "1,250"),
        (["paid lines\n1,250 1,2\n980 3,4\n"], "1,250"),
        (["paid lines\n1,250 1\n980.5 3\n"], "1,250"),
        (["paid;version\n980;1.2\n1.250;3.4\n"], "1.250"),
        (["id paid\n1 1.250,50\n2 980,10\n", "id paid\n3 2.500\n4 980\n"], "2.500"),
        (["id paid\n3 2.500\n", "id;paid\n1;980,10\n"], "2.500"),
        (["rate paid\n0,5 980\n", "rate paid\n1 2.500\n"], "2.500"),
        (["id;paid\n1;980,10\n", "id paid\n2 1,250\n"], "1,250"),
        (["id paid\n1 2.500\n" + "2 980\n" * 200_000 + "3 980,10\n"], "2.500"),
    ],
    ids=range(9),
)
def test_only_its_own_column_makes_thousands_a_fraction(texts, value, declared, tmp_path):
    said = refusal(*write(tmp_path, files(*texts), SUM, FOLDER | {"columns": declared}))
    assert f"`{value}`" in said and 'decimal: ","' in said


@pytest.mark.parametrize(
    ("texts", "want"),
    [
        (["id,paid\n1,1.250\n2,2\n"], 3.25),
        (["id;paid\n1;0,5\n", "id;paid\n2;1,250\n"], 1.75),
        (["id paid\n1 0,5\n2 1,250\n", "id paid\n3 0.5\n4 1.250\n"], 3.5),
        (["id;paid\n" + "1;1,250\n" * 2000 + "2;0,5\n"], 2500.5),
        (['note,paid\nfirst,1.250\n"1,2",1\nlast,1\n'], 3.25),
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
def test_addresses_and_lists_are_no_numbers_until_they_are_declared(text, csv, cluster, tmp_path):
    found, sql = {"t.csv": f"paid{text[3]}x\n{text}\n"}, "SELECT * FROM t"
    assert "x: VARCHAR" in refusal(*write(tmp_path, found, sql, {"csv": csv}))
    assert rows(cluster, *write(tmp_path, found, sql, {"columns": {"x": "VARCHAR"}})) == [(0.5, text[4:])]


PAID = {"paid": "DOUBLE"}


def test_a_later_batch_has_the_sign_that_is_given(cluster, tmp_path):
    workflow = stream(tmp_path, ["id paid\n1 0,5\n", "id paid\n2 1,250\n"], SUM, columns=PAID, csv={"decimal": ","})
    assert rows(cluster, *workflow) == [(0.5,), (1.25,)]


@pytest.mark.parametrize(
    ("later", "words"),
    [
        ("id;paid\n2;2.500\n", "`2/0.csv` has `2.500` in `paid` on line 2"),
        ("id paid\n2 1,250\n", 'decimal: ","'),
        ("id paid\n1 0,5\n2 2.500\n", "`2.500` in `paid` on line 3"),
        ("id,paid\n1,5\n\n2,#N/A\n", "`2/0.csv` has `#N/A` in `paid` on line 4"),
        ("id,paid\n2,#N/A\n", 'csv: {nulls: {paid: ["#N/A"]}}'),
    ],
)
def test_a_later_batch_that_would_be_misread_fails(later, words, cluster, tmp_path):
    run = cluster.submit(*stream(tmp_path, ["id paid\n1 1.250,50\n", later], SUM, columns=PAID))
    status = cluster.wait_for_phase(run, "failed")
    assert status["saved_version"] == 1 and words in status["reason"]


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
        ["+00100.00", "-00900.00"],
        ["-000050", "-000900"],
        ["₹25000", "₹900"],
        ["25000", "900", "#N/A", "80"],
        ["1/25/2024 10:00 EST", "11/3/2024 10:00 EST"],
    ],
    ids=lambda values: values[0],
)
def test_dates_and_amounts_are_not_ordered_as_text(values, tmp_path):
    assert "x: VARCHAR" in refusal(*write(tmp_path, column(*values), "SELECT max(x) FROM t"))


@pytest.mark.parametrize(
    "values",
    [
        ["2026-9", "2026-10", "2026-13"],
        ["'0123", "'10115"],
        ["Mar-24", "Sep-23"],
        ["Q1 2024", "Q4 2023"],
        ["25000 SEK", "900 SEK"],
        ["9 days 02:00:00", "10 days 02:00:00"],
        ["000100.00", "000900.00-"],
        ["25000", "900", "#N/A", "080"],
    ],
    ids=lambda values: values[0],
)
def test_any_other_text_is_ordered_as_text(values, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, column(*values), "SELECT max(x) FROM t")) == [(max(values),)]
    assert rows(cluster, *write(tmp_path, column(*values), "SELECT DISTINCT ON (id) * FROM t")) == [(1, min(values))]


def test_labels_can_be_grouped(cluster, tmp_path):
    found, sql = {"t.csv": "term,n\n30 days,1\n9 days,2\n30 days,3\n"}, "SELECT term, sum(n) FROM t GROUP BY term"
    assert rows(cluster, *write(tmp_path, found, sql)) == [("30 days", 4), ("9 days", 2)]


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


def with_x(*batches):
    return ["y,x\n" + "".join(f"0.5,{value}\n" for value in batch.split()) for batch in batches]


@pytest.mark.parametrize("first", ["401.9", "401", "pending", "2024-01-05"])
def test_no_type_is_guessed_for_the_batches_to_come(first, cluster, tmp_path):
    batches = with_x(first, "250.1 250.10")
    assert "`columns: {x: " in refusal(*stream(tmp_path, batches, DISTINCT))
    assert rows(cluster, *stream(tmp_path, batches, DISTINCT, columns={"x": "VARCHAR"})) == [(1,), (2,)]


@pytest.mark.parametrize(
    ("first", "later", "want"),
    [
        ("12 12.50 7.5", "8 3.50 2.5", [12.5, 8]),
        ("5 6", "5.0 -7.0", [6, 5]),
        ("V70 E11", "250 4019", ["V70", "4019"]),
        ("1/25/2024", "3/4/2024", [date(2024, 1, 25), date(2024, 3, 4)]),
    ],
)
def test_the_lines_for_a_stream_have_the_types_of_its_first_batch(first, later, want, cluster, tmp_path):
    _, got = mended(cluster, *stream(tmp_path, with_x(first, later), "SELECT max(x) FROM t"))
    assert got == [(it,) for it in want]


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


def refreshed(cluster, folder, texts, sql, **options):
    """Starts a run whose versions read these files in turn."""
    inputs = {"today": "{iteration}/", "t": {"path": "0.csv", "refresh": 1, **options}}
    for version, text in enumerate(texts, 1):
        found = files(text) | {f"{version}/a.csv": "n\n1\n", f"{version}/_SUCCESS": ""}
        workflow = write(folder, found, sql, inputs=inputs, loop={"iterations": len(texts)})
        if version == 1:
            run = cluster.submit(*workflow)
        if version < len(texts):
            cluster.wait_for_version(run, version)
    return run


RATIO = "SELECT count(*) FROM t, today WHERE paid / billed > 0.5"
AMOUNTS = {"columns": {"paid": "DOUBLE", "billed": "BIGINT"}}


def test_a_refreshed_file_declares_the_columns_that_are_read(cluster, tmp_path):
    found = {"t.csv": "paid,billed,x\n70.5,100,a\n"}
    said, got = mended(cluster, *write(tmp_path, found, "SELECT paid / billed FROM t", {"refresh": 1}))
    assert "`columns: {paid: DOUBLE, billed: BIGINT}`" in said and got == [(0.705,)]


@pytest.mark.parametrize(
    ("texts", "sql", "options", "want"),
    [
        (["paid,billed\n70,100\n7.5,100\n", "paid,billed\n70,100\n8,100\n"], RATIO, AMOUNTS, [1, 1]),
        (["paid,billed\n70.5,100\n", "paid,billed\n"], RATIO, AMOUNTS, [1, 0]),
        (["paid,billed,x\n70.5,100,1\n", "paid,billed,x\n70.5,100,a\n1,100,2\n"], RATIO, AMOUNTS, [1, 1]),
        (with_x("A1", "", "1.10"), "SELECT max(x) FROM t, today", {"columns": {"x": "TEXT"}}, ["A1", None, "1.10"]),
    ],
    ids=range(4),
)
def test_a_refreshed_file_keeps_its_types(texts, sql, options, want, cluster, tmp_path):
    assert rows_of(cluster, refreshed(cluster, tmp_path, texts, sql, **options)) == [(it,) for it in want]


@pytest.mark.parametrize(
    ("declared", "before", "after"),
    [
        ("BIGINT", "70", "7.5"),
        ("DOUBLE", "1.5", "9007199254740993"),
        ("DOUBLE", "1.5", '"1,250"'),
        ("TIMESTAMP(9)", "2024-01-01T10:00:00.1234567", "9999-12-31"),
        ("TIMESTAMP(9)", "2024-01-01T10:00:00.1234567", "9999-12-31T23:59:59"),
    ],
)
def test_a_refreshed_value_that_does_not_fit_pauses_the_run(declared, before, after, cluster, tmp_path):
    run = refreshed(cluster, tmp_path, with_x(before, after), "SELECT x FROM t, today", columns={"x": declared})
    assert cluster.wait_for_pause(run, "cannot be read")["saved_version"] == 1
    cluster.command("cancel", run)


def test_a_fork_gives_a_mended_column_its_new_type(cluster, tmp_path):
    sql, loop = "SELECT claim FROM t ORDER BY reserve DESC LIMIT 1", {"iterations": 2}
    run = cluster.submit(*write(tmp_path, {"t.csv": "claim,reserve\n1,pending\n2,pending\n3,tbd\n"}, sql, loop=loop))
    assert rows_of(cluster, run) == [(3,), (3,)]
    write(tmp_path, {"t.csv": "claim,reserve\n1,9\n2,100\n3,20\n"}, sql, loop=loop)
    fork = cluster.command("fork", run, "--at", 1, "--refresh", "t").stdout.strip()
    assert rows_of(cluster, fork)[-1] == (2,)


def test_many_amounts_with_one_spelling_each_can_be_compared(cluster, tmp_path):
    found = column(*(f"{n}{'.50' * (n % 2)}" for n in range(2000)))
    assert rows(cluster, *write(tmp_path, found, "SELECT count(*) FROM t WHERE x = 100")) == [(1,)]


@pytest.mark.parametrize("delimiter", [";", "\t", "|"])
def test_a_point_may_stand_between_thousands_with_any_delimiter_but_the_comma(cluster, tmp_path, delimiter):
    text = "id paid\n1 1.250\n2 12.500\n3 900\n".replace(" ", delimiter)
    said = refusal(*write(tmp_path, {"t.csv": text}, SUM))
    assert "`1.250`" in said and 'decimal: ","' in said and 'decimal: "."' in said
    assert rows(cluster, *write(tmp_path, {"t.csv": text}, SUM, {"csv": {"decimal": ","}})) == [(14650,)]


def test_without_a_header_two_delimiters_that_fit_are_ambiguous(cluster, tmp_path):
    def workflow(text, **csv):
        return write(tmp_path, {"t.csv": text}, SUM, {"csv": {"names": ["id", "paid"], **csv}})

    assert rows(cluster, *workflow("A1;1.200,50\nA2;7,25\n", decimal=",")) == [(1207.75,)]
    said, got = mended(cluster, *workflow("Smith, John\t12\nOrtiz, Ana\t30\n"))
    assert "two signs" in said and got == [(42,)]


@pytest.mark.parametrize("line", ["3,70\n", "x,70", "<html>502 Bad Gateway</html>"])
def test_a_later_batchs_file_of_one_line_must_be_its_header(cluster, tmp_path, line):
    workflow, data = stream(tmp_path, ["id,paid\n1,5\n", "id,paid\n", line], SUM, columns=PAID)
    done = cluster.run(workflow, data, tmp_path / "out", check=False)
    assert done.returncode and "3/0.csv" in done.stderr


@pytest.mark.parametrize(
    "twins", [("1700000000.123456701", "1700000000.123456702"), ("90071992547409.93", "90071992547409.94")]
)
def test_two_decimals_that_are_one_double_are_refused(cluster, tmp_path, twins):
    def workflow(*cells):
        return write(tmp_path, {"t.csv": "\n".join(["paid", *cells])}, "SELECT count(DISTINCT paid) FROM t")

    assert all(it in refusal(*workflow(*twins)) for it in twins)
    assert rows(cluster, *workflow(twins[0], twins[0], "1.5")) == [(2,)]


@pytest.mark.parametrize("lines", ["A3,70\n", "A3,70\nA4,8\n", "A3,\nA4,8\n"])
def test_a_later_batch_needs_a_header_also_if_every_column_is_optional(cluster, tmp_path, lines):
    workflow, data = stream(tmp_path, ["id,paid\nA1,5\n", lines], SUM, columns=PAID, optional=list(PAID))
    done = cluster.run(workflow, data, tmp_path / "out", check=False)
    assert done.returncode and "2/0.csv" in done.stderr


@pytest.mark.parametrize(
    "twins", [("900000000.0000015", "900000000.0000016"), ("1700000000.1234567", "1700000000.1234568")]
)
def test_two_decimals_of_16_or_17_digits_that_are_one_double_are_refused(tmp_path, twins):
    workflow = write(tmp_path, {"t.csv": "\n".join(["paid", *twins])}, "SELECT count(DISTINCT paid) FROM t")
    assert all(it in refusal(*workflow) for it in twins)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells a row of words from a header")
def test_a_first_row_of_words_is_counted(cluster, tmp_path):
    batches, query = ["paid\n5\n", "Ana,north\nBo,south\n"], "SELECT count(*) FROM t"
    assert rows(cluster, *stream(tmp_path, batches, query, columns={"paid": "BIGINT"}, optional=["paid"])) == [
        (1,),
        (2,),
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search for twins gives up")
def test_long_twins_are_found_among_over_a_million_numbers(tmp_path):
    cells = [f"{1_600_000_000 + n}.1234567" for n in range(1_100_000)] + ["1700000000.1234567", "1700000000.1234568"]
    assert cells[-1] in refusal(
        *write(tmp_path, {"t.csv": "\n".join(["paid", *cells])}, "SELECT count(DISTINCT paid) FROM t")
    )
