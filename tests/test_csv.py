"""CSV as people save it reads like a clean file, or the message names the file, the value and the option to give."""

from datetime import date, datetime, time
from decimal import Decimal

import pytest

from harness import Cluster
from harness.queries import mended, refusal, rows, write
from harness.s3 import S3, Proxy

CLEAN = [(1, "Café", 1250.5), (2, "Ortiz", -80.25)]
SAVED = {
    "semicolons": "id;name;amount\n1;Café;1250,50\n2;Ortiz;-80,25\n",
    "semicolons-and-points": "id;name;amount\n1;Café;1250.50\n2;Ortiz;-80.250\n",
    "thousands": "id;name;amount\n1;Café;1.250,50\n2;Ortiz;-80,250\n",
    "spaced-thousands": "id;name;amount\n1;Café;1\u00a0250,5\n2;Ortiz;-8,025E+01\n",
    "tabs": "id\tname\tamount\n1\tCafé\t1,250.50\n2\tOrtiz\t-80.25\n",
    "quoted-thousands": 'id,name,amount\n1,Café,"1,250.50"\n2,Ortiz,-80.25\n',
    "quoted-decimal-commas": 'id,name,amount\n1,Café,"1250,5"\n2,Ortiz,"-80,25"\n',
    "bars": "id|name|amount\r1|Café|1250.5\r2|Ortiz|-80.25",
    "mark-and-quotes": '\ufeff"id";"name";"amount"\r\n"1";"Café";"1250,50"\r\n"2";"Ortiz";"-80,25"\r\n',
    "announced": "sep=~\r\nid~name~amount\r\n1~Café~1250.5\r\n2~Ortiz~-80.25\r\n",
    "empty-rows": ",,\n\nid,name,amount\n1,Café,1250.5\n,,\n  \n2,Ortiz,-80.25\n,,\n\n",
    "empty-column": "id,name,amount,\n1,Café,1250.5,\n2,Ortiz,-80.25,\n",
    "empty-columns": "id,,name,amount,,\n1,,Café,1250.5,,\n2,,Ortiz,-80.25\n",
    "longer-header": "id,name,amount,\r\n1,Café,1250.5\r\n2,Ortiz,-80.25\r\n\x1a",
    "closing-delimiters": "id,name,amount\n1,Café,1250.5,\n2,Ortiz,-80.25,\n",
    "padded": 'id, name, amount\n1, Café, 1250.5\n2, "Ortiz", -80.25\n',
}


@pytest.mark.parametrize("name", SAVED)
def test_a_saved_file_reads_like_a_clean_one(name, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, {"t.csv": SAVED[name]}, "SELECT * FROM t")) == CLEAN


def stream(folder, batches, sql, **options):
    files = {f"{n}/{name}": it for n, text in enumerate(batches, 1) for name, it in [("a.csv", text), ("_SUCCESS", "")]}
    return write(folder, files, sql, {"path": "{iteration}/", **options}, loop={"iterations": len(batches)})


def test_each_batch_of_a_stream_may_be_saved_in_another_way(cluster, tmp_path):
    columns = {"id": "BIGINT", "name": "VARCHAR", "amount": "DOUBLE"}
    assert rows(cluster, *stream(tmp_path, SAVED.values(), "SELECT * FROM t", columns=columns)) == CLEAN * len(SAVED)


def test_all_options_on_a_stream_in_a_folder_and_in_a_bucket(tmp_path):
    head = 'Schäden "März\n\nCode;paid;loss;at\n'
    batches = [f"{head}250.0;;04.03.2024;4.3.2024 9:05\n", f"{head}250.00;1.250 €;#N/A;28.12.2023 21:05:30\n"]
    csv = {"delimiter": ";", "decimal": ",", "encoding": "windows-1252", "date_format": "%d.%m.%Y", "skip": 2}
    columns = {"code": "VARCHAR", "paid": "DECIMAL(12, 2)", "loss": "DATE", "at": "TIMESTAMP"}
    options = {"columns": columns, "csv": csv | {"nulls": ["#N/A"]}}
    workflow, data = stream(tmp_path, [text.encode("cp1252") for text in batches], "SELECT * FROM t", **options)
    want = [
        ("250.0", None, date(2024, 3, 4), datetime(2024, 3, 4, 9, 5)),
        ("250.00", Decimal(1250), None, datetime(2023, 12, 28, 21, 5, 30)),
    ]
    with S3() as s3, Proxy(s3) as proxy, Cluster(tmp_path / "cluster", 2, **proxy.environment) as cluster:
        bucket = s3.new_bucket()
        s3.upload(data, bucket, "in")
        assert rows(cluster, workflow, data) == rows(cluster, workflow, f"s3://{bucket}/in") == want


def column(*values, delimiter=","):
    fields = (f'"{value}"' if delimiter in value else value for value in values)
    return {"t.csv": f"id{delimiter}x\n" + "".join(f"{n}{delimiter}{field}\n" for n, field in enumerate(fields, 1))}


@pytest.mark.parametrize(
    ("values", "declared", "csv", "want"),
    [
        (["1", " ", "2"], None, {}, [1, None, 2]),
        (["007", "+5", "12.00", "(3)", "4-", "\u22126"], "INT", {}, [7, 5, 12, -3, -4, -6]),
        (["$1,250.50", "($3.00)", "-$1,000"], "DOUBLE", {"decimal": "."}, [1250.5, -3.0, -1000.0]),
        (["1.250", "980"], None, {"decimal": ","}, [1250, 980]),
        (["Y", "no", "1", "TRUE"], "BOOLEAN", {}, [True, False, True, True]),
        (["9:05", "1:15:30 PM"], "TIME", {}, [time(9, 5), time(13, 15, 30)]),
        (["NA", "n/a ", "Na"], None, {"nulls": ["NA", "n/a"]}, [None, None, "Na"]),
        (["3/4/24", "12/28/99"], None, {"date_format": "%m/%d/%y"}, [date(2024, 3, 4), date(1999, 12, 28)]),
        (["20240105"], None, {"date_format": "%Y%m%d"}, [date(2024, 1, 5)]),
        (["202411"], None, {"date_format": "%Y%m%d"}, [202411]),
        (["3/4/2024 1:05 PM"], None, {"date_format": "%m/%d/%Y"}, [datetime(2024, 3, 4, 13, 5)]),
        (["04MAR2024:13:05:00"], None, {"date_format": "%d%b%Y:%H:%M:%S"}, [datetime(2024, 3, 4, 13, 5)]),
    ],
)
def test_options_say_how_values_are_read(values, declared, csv, want, cluster, tmp_path):
    options = {"columns": {"x": declared} if declared else {}, "csv": csv}
    got = rows(cluster, *write(tmp_path, column(*values), "SELECT * FROM t", options))
    assert repr(got) == repr(list(enumerate(want, 1)))


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16", "windows-1252"])
def test_a_large_file_gives_each_row_once(encoding, cluster, tmp_path):
    lines = (f'{n};"{"€" * (n % 9)}\r\n7;x";{n},5\r\n;;\r\n' for n in range(80_000))
    files = {"t.csv": f"Title\r\nid;note;amount\r\n{''.join(lines)}".encode(encoding)}
    sql = "SELECT count(*), count(DISTINCT id), count(DISTINCT note), sum(amount - id) FROM t"
    workflow = write(tmp_path, files, sql, {"csv": {"encoding": encoding, "skip": 1}})
    assert rows(cluster, *workflow) == [(80_000, 80_000, 9, 40_000)]


def test_no_cache_takes_one_option_for_another(cluster, tmp_path):
    """The file is the same each time, and so are the names and the types of its columns."""
    write(tmp_path, {"t.csv": "n;day;note\n1,250;04/03/2024;é\n".encode("cp1252")}, "")
    csv = {"decimal": ",", "date_format": "%d/%m/%Y", "encoding": "windows-1252"}
    for change, want in [
        ({}, (1.25, date(2024, 3, 4), "é")),
        ({"decimal": "."}, (1250, date(2024, 3, 4), "é")),
        ({"date_format": "%m/%d/%Y"}, (1.25, date(2024, 4, 3), "é")),
        ({"encoding": "windows-1251"}, (1.25, date(2024, 3, 4), "й")),
        ({"nulls": ["é"]}, (1.25, date(2024, 3, 4), None)),
    ]:
        options = {"path": "t.csv", "columns": {"n": "DOUBLE"}, "csv": csv | change}
        assert rows(cluster, *write(tmp_path, {}, "SELECT * FROM t", options, loop={"iterations": 2})) == [want] * 2


@pytest.mark.parametrize(
    ("values", "want"),
    [
        (["t", "F", "true"], [True, False, True]),
        (["12,5", "980"], [12.5, 980.0]),
        (["1,250.50", "980.25"], [1250.5, 980.25]),
        (["1.5e3", "2e-1", "NaN"], [1500.0, 0.2, float("nan")]),
        (["04/03/2024", "28/12/2023"], [date(2024, 3, 4), date(2023, 12, 28)]),
        (["11/3/2024", "1/25/2024"], [date(2024, 11, 3), date(2024, 1, 25)]),
        (["28.12.2023", "2024-03-04"], [date(2023, 12, 28), date(2024, 3, 4)]),
        (["2024/03/04"], [date(2024, 3, 4)]),
        (["May 4, 2024", "June 1, 2024", "Dec 28, 2023"], [date(2024, 5, 4), date(2024, 6, 1), date(2023, 12, 28)]),
        (["28DEC2023"], [date(2023, 12, 28)]),
        (["9/25/2024 9:00 AM", "10/1/2024"], [datetime(2024, 9, 25, 9), datetime(2024, 10, 1)]),
    ],
)
def test_a_column_gets_the_type_that_all_its_cells_fit(values, want, cluster, tmp_path):
    got = rows(cluster, *write(tmp_path, column(*values), "SELECT * FROM t"))
    assert repr(got) == repr(list(enumerate(want, 1)))


def test_one_date_anywhere_in_a_folder_settles_the_order_of_all(cluster, tmp_path):
    files = {"a.csv": "x\n" + "04/03/2024\n" * 200_000, "b.csv": "x\n04/13/2024\n"}
    got = rows(cluster, *write(tmp_path, files, "SELECT min(x), max(x) FROM t", {"path": "./"}))
    assert got == [(date(2024, 4, 3), date(2024, 4, 13))]


@pytest.mark.parametrize(
    ("values", "line", "option", "greatest"),
    [
        (["980", "#N/A", "12400"], 3, 'nulls: ["#N/A"]', 12400),
        (["NULL", "NULL", "-", "12", "9"], 2, "x: VARCHAR", "NULL"),
        (["900", "N/A", "N/A", "N/A", "1000"], 3, 'nulls: ["N/A"]', 1000),
        (["12O.00", "980.25", "12400.00"], 2, "x: VARCHAR", "980.25"),
        (["unknown", "2024-01-05"], 2, 'nulls: ["unknown"]', date(2024, 1, 5)),
        (["0000-00-00", "2024-01-05"], 2, 'nulls: ["0000-00-00"]', date(2024, 1, 5)),
        (["?", "1/25/2024", "11/3/2024"], 2, 'date_format: "%m/%d/%Y"', date(2024, 11, 3)),
        (["1,250", "980"], 2, 'decimal: "."', 1250),
        (["1,250,000", "980"], 2, "x: BIGINT", 1250000),
        (["$900", "$12,400"], 2, 'decimal: "."', 12400),
        (["n/a", "$9.50", "$12.40"], 2, "x: DOUBLE", 12.4),
        (["(80.25)", "12400"], 2, "x: DOUBLE", 12400),
        (["+5", "-7"], 2, "x: BIGINT", 5),
        (["12E3", "9"], 2, "x: VARCHAR", 12000),
        (["250.1", "9", "250.10"], 4, "x: VARCHAR", 250.1),
        (["250.0", "401.9", "V70.0"], 4, "x: VARCHAR", "V70.0"),
        (["1.5", "2,5"], 3, "x: VARCHAR", "2,5"),
        (["04/03/2024", "02/10/2024"], 2, 'date_format: "%m/%d/%Y"', date(2024, 10, 2)),
        (["28/12/2023", "12/28/2023"], 3, "x: VARCHAR", "28/12/2023"),
        (["9/25/24 9:00 AM", "10/15/24 1:00 PM"], 2, 'date_format: "%m/%d/%y"', datetime(2024, 10, 15, 13)),
        (["2024-01-01 10:00:00", "2024-01-01 09:00:00Z"], 3, "x: VARCHAR", "2024-01-01 10:00:00"),
        ([*map(str, range(30)), *"abcdefghijk"], 32, "x: VARCHAR", "k"),
    ],
)
def test_an_ambiguous_column_is_refused_with_lines_that_work(values, line, option, greatest, cluster, tmp_path):
    said, got = mended(cluster, *write(tmp_path, column(*values), "SELECT max(x) FROM t"))
    assert f"`t.csv` has `{values[line - 2]}` in `x` on line {line}," in said and option in said
    assert got == [(greatest,)]
    assert rows(cluster, *write(tmp_path, column(*values), "SELECT count(id) FROM t")) == [(len(values),)]


def test_one_set_of_lines_mends_all_columns_and_keeps_what_the_input_says(cluster, tmp_path):
    text = "Title\nPaid ($),null,loss,due,id\n$900,NA,04/03/2024,04.03.2024,007\n$1000,2,02/10/2024,02.10.2024,008\n"
    options = {"columns": {"id": "INT"}, "csv": {"skip": 1}}
    _, got = mended(cluster, *write(tmp_path, {"t.csv": text}, "SELECT * FROM t", options))
    assert got == [(900, None, date(2024, 3, 4), "04.03.2024", 7), (1000, 2, date(2024, 10, 2), "02.10.2024", 8)]


@pytest.mark.parametrize(("declared", "cell", "want"), [("BIGINT", "#N/A", None), ("INT", "2.5", 2.5)])
def test_a_misfit_far_down_a_file_is_named_by_its_line(declared, cell, want, cluster, tmp_path):
    text = "x,note\n" + '7,"two\r\n8,lines"\n\n' * 150_000 + f"{cell},last\n"
    sql, options = "SELECT x FROM t WHERE note = 'last'", {"columns": {"x": declared}}
    said, got = mended(cluster, *write(tmp_path, {"t.csv": text}, sql, options))
    assert f"`t.csv` has `{cell}` in `x` on line 450002," in said and got == [(want,)]
    assert rows(cluster, *write(tmp_path, {}, "SELECT count(*) FROM t", options | {"path": "t.csv"})) == [(150_001,)]


@pytest.mark.parametrize("value", ["1.250", "1,250"])
def test_thousands_are_not_guessed(value, tmp_path):
    said = refusal(*write(tmp_path, column(value, "980", delimiter=";"), "SELECT id FROM t WHERE x > 1000"))
    assert f"`{value}`" in said and 'decimal: ","' in said and 'decimal: "."' in said


ODD = column("980.25", "12400.00", "#N/A")
RULES = {"rules": {"start": "SELECT 1 AS rule_id, 'id > 1' AS predicate, 1 AS weight"}}


@pytest.mark.parametrize(
    ("sql", "sections"),
    [
        ("SELECT max(x) FROM t", {}),
        ("SELECT sum(x) FROM t", {}),
        ("SELECT x * 2 FROM t", {}),
        ("SELECT round(x) FROM t", {}),
        ("SELECT x FROM t", {}),
        ("SELECT id FROM t WHERE x > 1000", {}),
        ("SELECT * FROM t ORDER BY id DESC LIMIT 1", {}),
        ("SELECT max(TRY_CAST(x AS DOUBLE)) FROM t", {}),
        ("SELECT count(x) FROM t WHERE length(x) > 0", {}),
        ("SELECT id FROM t WHERE x BETWEEN '1000' AND '20000'", {}),
        ("SELECT id FROM t WHERE x IN ('12400', '1')", {}),
        ("SELECT id, greatest(x, '5000') FROM t", {}),
        ("SELECT max(coalesce(nullif(trim(x), '#N/A'), '0')) FROM t", {}),
        ("SELECT id % 2, x FROM t ORDER BY 1, 2 LIMIT 1", {}),
        ("SELECT id, rank() OVER (ORDER BY x) FROM t", {}),
        ("SELECT id FROM t QUALIFY lag(x) OVER (ORDER BY id) > '1000'", {}),
        ("SELECT count(DISTINCT x) FROM t", {}),
        ("SELECT a.id FROM t a JOIN t b USING (x)", {}),
        ("SELECT max(y) FROM (SELECT 'a' AS y UNION ALL SELECT x FROM t)", {}),
        ("SELECT * FROM t", {"sinks": {"out": {"from": "q", "order_by": ["x"]}}}),
        (None, {"steps": {"a": "SELECT x AS y FROM t", "q": "SELECT avg(y) FROM a"}}),
        (
            None,
            {
                "steps": {"a": "SELECT x FROM t", "q": "SELECT max(y) FROM s"},
                "state": {"s": {"start": "SELECT '' AS y", "next": "SELECT x FROM a"}},
            },
        ),
        ("SELECT min(x) FROM c", {"carry": {"c": {"key": "id", "start": "SELECT * FROM t"}}}),
    ],
)
def test_however_such_a_column_is_read(sql, sections, tmp_path):
    said = refusal(*write(tmp_path, ODD, sql, **sections))
    assert "`t.csv` has `#N/A`" in said and 'nulls: ["#N/A"]' in said


def test_a_rule_that_is_written_later_does_not_compare_an_odd_column(cluster, tmp_path):
    state = {"rules": RULES["rules"] | {"next": "SELECT 1, chr(120) || ' > ''1000''', 1"}}
    workflow = write(tmp_path, ODD, "SELECT sum(rule_score(rules)) FROM t", state=state, loop={"iterations": 2})
    status = cluster.wait_for_phase(cluster.submit(*workflow), "failed")
    assert status["saved_version"] == 1 and "`x` cannot be read" in status["reason"]


def test_a_rule_in_the_workflow_is_refused_at_once(tmp_path):
    state = {"rules": {"start": "SELECT 1 AS rule_id, 'x > ''1000''' AS predicate, 1 AS weight"}}
    assert "`t.csv` has `#N/A`" in refusal(*write(tmp_path, ODD, "SELECT sum(rule_score(rules)) FROM t", state=state))


@pytest.mark.parametrize(
    ("sql", "options", "want"),
    [
        ("SELECT sum(rule_score(rules)), count(*) FROM t", {}, (2, 3)),
        ("SELECT id FROM (SELECT * FROM t ORDER BY id DESC LIMIT 1)", {}, (3,)),
        ("SELECT id FROM t QUALIFY row_number() OVER (ORDER BY id % 2) = 1", {}, (2,)),
        ("SELECT * EXCLUDE (x) FROM t WHERE id = 2", {}, (2,)),
        ("SELECT max(TRY_CAST(x AS DOUBLE)) FROM t", {"columns": {"x": "VARCHAR"}}, (12400,)),
        ("SELECT max(x) FROM t", {"csv": {"nulls": ["#N/A"]}}, (12400,)),
        ("SELECT max(x) FROM t", {"columns": {"x": "VARCHAR"}}, ("980.25",)),
    ],
)
def test_an_odd_column_stops_no_workflow_that_declares_it_or_leaves_it_unread(sql, options, want, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, ODD, sql, options, state=RULES)) == [want]


def test_honest_texts_are_ordered_as_texts(cluster, tmp_path):
    honest = [
        ["01234", "12345", "9876"],
        ["01234", "NULL", "12345"],
        ["C-001", "C-002", "C-010"],
        ["30 days", "9 days", "12 %"],
        ["9:30", "10:15", "Q1 2024"],
        ["99213", "99214", "0001F"],
        ["Miller", "N/A", "Ortiz"],
        ["+49 30 123456", "(202) 555-0100", "+44 20 7946 0000"],
        ["1.2.23", "1.10.4", "2.0.11"],
        ["Region 7", "Region 12", "Region 1"],
        ["2024-01", "2024-02", "2023-12"],
        ["1", "Y", "X"],
        ["", "", ""],
    ]
    lines = [[f"c{n}" for n in range(len(honest))], *zip(*honest, strict=True)]
    sql = f"SELECT {', '.join(f'max({name})' for name in lines[0])} FROM t"
    workflow = write(tmp_path, {"t.csv": "\n".join(map(",".join, lines))}, sql)
    assert rows(cluster, *workflow) == [tuple(max(values) or None for values in honest)]


@pytest.mark.parametrize("codes", [["250.0", "250.00"], ['"1.10"', '"1.1"'], ["12E3", "12000"], ["1,2", "1,20"]])
def test_codes_do_not_become_one_number(codes, cluster, tmp_path):
    files, cells = column(*codes, delimiter=";"), [code.strip('"') for code in codes]
    for sql in ("SELECT count(DISTINCT x) FROM t", "SELECT x FROM t"):
        said = refusal(*write(tmp_path, files, sql))
        assert "`t.csv`" in said and any(f"`{cell}`" in said for cell in cells) and "x: VARCHAR" in said
    assert rows(cluster, *write(tmp_path, files, sql, {"columns": {"x": "VARCHAR"}})) == [(it,) for it in sorted(cells)]


def test_a_stream_does_not_guess_the_type_of_a_column_without_a_value(cluster, tmp_path):
    batches, sql = ["id,paid\n1,\n", "id,paid\n2,900\n3,10000\n"], "SELECT max(paid) FROM t"
    said = refusal(*stream(tmp_path, batches, sql))
    assert "`1/a.csv`" in said and "paid: DOUBLE" in said
    assert rows(cluster, *stream(tmp_path, batches, sql, columns={"paid": "DOUBLE"})) == [(None,), (10000,)]
    assert rows(cluster, *stream(tmp_path, batches, "SELECT max(id) FROM t", columns={"id": "INT"})) == [(1,), (3,)]


def test_partition_folders_are_refused_and_read_as_fields_are(cluster, tmp_path):
    files = {f"month={month}/a.csv": "id\n1\n" for month in (9, 10, "NA")}
    sql = "SELECT max(month) FROM t"
    assert "`month=NA/a.csv` has `NA`" in refusal(*write(tmp_path, files, sql, {"path": "./"}))
    assert rows(cluster, *write(tmp_path, files, sql, {"path": "./", "csv": {"nulls": ["NA"]}})) == [(10,)]


def test_partition_folders_may_have_dates_that_one_order_fits(cluster, tmp_path):
    files = {f"day={day}/a.csv": "id\n1\n" for day in ("04.03.2024", "28.12.2023")}
    sql = "SELECT day FROM t WHERE day > DATE '2024-01-01'"
    assert rows(cluster, *write(tmp_path, files, sql, {"path": "./"})) == [(date(2024, 3, 4),)]


@pytest.mark.parametrize(
    ("text", "want"),
    [
        ("1,100\n2,200\n3,300\n", [(1, 100), (2, 200), (3, 300)]),
        ("2024-01-05;;-2,5\n2024-01-06;a;1\n", [(date(2024, 1, 5), None, -2.5), (date(2024, 1, 6), "a", 1)]),
        ("7\n", [(7,)]),
        ("0.5,inf\n", [(0.5, float("inf"))]),
    ],
)
def test_a_first_line_of_numbers_and_dates_is_no_header(text, want, cluster, tmp_path):
    said, got = mended(cluster, *write(tmp_path, {"t.csv": text}, "SELECT * FROM t"))
    assert "`t.csv` has no header: line 1" in said and got == want


def test_unless_it_is_given_as_the_names(cluster, tmp_path):
    files, sql = {"t.csv": "2023,2024\n5,6\n"}, 'SELECT "2024" FROM t'
    assert 'csv: {skip: 1, names: ["2023", "2024"]}' in refusal(*write(tmp_path, files, sql))
    assert rows(cluster, *write(tmp_path, files, sql, {"csv": {"skip": 1, "names": [2023, 2024]}})) == [(6,)]


def test_a_repeated_name_counts_only_if_it_is_read(cluster, tmp_path):
    files = {"t.csv": "id,paid,id\n1,5,3\n2,6,4\n"}
    assert rows(cluster, *write(tmp_path, files, "SELECT sum(paid) FROM t")) == [(11,)]
    said, got = mended(cluster, *write(tmp_path, files, "SELECT * FROM t"))
    assert "two columns named `id`" in said and got == [(1, 5, 3), (2, 6, 4)]


@pytest.mark.parametrize("text", ["Claims\n\nid,x,y\n1,2,3\n", "Claims,,\n,,\nid,x,y\n1,2,3\n", "id,x,y\n1,2,3\nEnd\n"])
def test_lines_above_and_below_the_table_are_skipped_as_the_message_says(text, cluster, tmp_path):
    assert mended(cluster, *write(tmp_path, {"t.csv": text}, "SELECT * FROM t"))[1] == [(1, 2, 3)]


@pytest.mark.parametrize(
    ("content", "options", "words"),
    [
        ("x\nCafé\n".encode("cp1252"), {}, "encoding: windows-1252"),
        ("id\tx\r\n1\t2\r\n".encode("utf-16"), {}, "encoding: utf-16"),
        ("x\n1\n".encode("utf-16")[:-1], {"csv": {"encoding": "utf-16"}}, "not in its `encoding`"),
        ("Claims\n\nid,x\n1,2\n", {}, "skip"),
        ("Claims,,\n,,\nid,x,y\n1,2,3\n", {}, "skip"),
        ("id,name,note\n1,Ortiz,\n2,Smith, John,\n", {}, "line 3 has 4 fields, and the header 3"),
        ("x\n1.005\n", {"columns": {"x": "DECIMAL(5, 2)"}}, "`1.005`"),
        ('x\n"1,250"\n', {"columns": {"x": "DOUBLE"}}, "decimal"),
        ("x\n03/04/24\n", {"columns": {"x": "DATE"}, "csv": {"date_format": "%d/%m/%Y"}}, "%d/%m/%y"),
        ("x\n1\n", {"columns": {"y": "DATE"}}, "no column `y`"),
        ("x\n1\n", {"columns": {"x": "MONEY"}}, "cannot be `MONEY`"),
        ("x\n1\n", {"csv": {"delimiter": ";;"}}, "`delimiter` cannot be"),
        ("x\n1\n", {"csv": {"encoding": "ebcdic"}}, "`encoding` cannot be"),
        ("x\n1\n", {"csv": {"date_format": "DD.MM.YYYY"}}, "%d.%m.%Y"),
        ("x\n1\n", {"csv": {"null": "NA"}}, "did you mean `nulls`"),
    ],
)
def test_a_refusal_names_its_cause(content, options, words, tmp_path):
    assert words in refusal(*write(tmp_path, {"t.csv": content}, "SELECT * FROM t", options))


@pytest.mark.parametrize(
    ("text", "want"),
    [
        ('"kind","paid"\n"1","glass",5\n"2","theft",6\n', [(1, "glass", 5), (2, "theft", 6)]),
        ("id,paid\r\n1,5\r\n\r\nNotes\r\n\r\nIn euros\r\nOf 2024\r\n\r\n", [(1, 5)]),
        ("drive\n4\n4\n4\nf\nf\nr\nr\n", [("4",)] * 3 + [("f",)] * 2 + [("r",)] * 2),
        ("code\n250\n401\nV70\n", [("250",), ("401",), ("V70",)]),
    ],
    ids=["labels of rows", "several notes", "labels and a digit", "codes"],
)
def test_one_paste_is_enough_and_loses_no_value(text, want, cluster, tmp_path):
    assert mended(cluster, *write(tmp_path, {"t.csv": text}, "SELECT * FROM t"))[1] == want


def test_a_short_row_far_from_the_end_is_not_taken_for_a_note(tmp_path):
    said = refusal(*write(tmp_path, {"t.csv": "id,paid\n1\n" + "2,5\n" * 40}, "SELECT * FROM t"))
    assert "line 2 has 1 fields" in said and "write `" not in said


def test_files_whose_types_are_at_odds_are_refused_with_a_cell(tmp_path):
    found = {"a.csv": "x\n5\n", "b.csv": "x\n2024-01-01\n"}
    assert "`b.csv` has `2024-01-01` in `x` on line 2" in refusal(
        *write(tmp_path, found, "SELECT x FROM t", {"path": "./"})
    )
