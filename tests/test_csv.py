"""CSV as people save it reads like a clean file, or the message names the file, the value and the option to give."""

from datetime import date, datetime, time
from decimal import Decimal

import pytest

from harness import Cluster
from harness.queries import refusal, rows, write
from harness.s3 import S3, Proxy

CLEAN = [(1, "Café", 1250.5), (2, "Ortiz", -80.25)]
SAVED = {
    "semicolons": "id;name;amount\n1;Café;1250,50\n2;Ortiz;-80,25\n",
    "semicolons-and-points": "id;name;amount\n1;Café;1250.50\n2;Ortiz;-80.250\n",
    "thousands": "id;name;amount\n1;Café;1.250,50\n2;Ortiz;-80,250\n",
    "spaced-thousands": "id;name;amount\n1;Café;1\u00a0250,5\n2;Ortiz;-8,025E+01\n",
    "tabs": "id\tname\tamount\n1\tCafé\t1,250.50\n2\tOrtiz\t-80.25\n",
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
    assert rows(cluster, *stream(tmp_path, SAVED.values(), "SELECT * FROM t")) == CLEAN * len(SAVED)


def test_all_options_on_a_stream_in_a_folder_and_in_a_bucket(tmp_path):
    head = 'Schäden "März\n\nCode;paid;loss;at\n'
    batches = [f"{head}250.0;;04.03.2024;4.3.2024 9:05\n", f"{head}250.00;1.250 €;#N/A;28.12.2023 21:05:30\n"]
    csv = {"delimiter": ";", "decimal": ",", "encoding": "windows-1252", "date_format": "%d.%m.%Y", "skip": 2}
    options = {"columns": {"code": "VARCHAR", "paid": "DECIMAL(12, 2)"}, "csv": csv | {"nulls": ["#N/A"]}}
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
    ("values", "option"),
    [
        (["#N/A", "980", "12400"], 'nulls: ["#N/A"]'),
        (["NULL", "NULL", "-", "12"], 'nulls: ["NULL"]'),
        (["pending", "pending", "pending", "980", "12400"], 'nulls: ["pending"]'),
        (["12O.00", "980.25", "12400.00"], 'nulls: ["12O.00"]'),
        (["unknown", "2024-01-05"], 'nulls: ["unknown"]'),
        (["1,250.50", "980.25"], 'decimal: "."'),
        (["12,5", "980"], 'decimal: ","'),
        (["$980", "$12400"], "x: DOUBLE"),
        (["(80.25)", "12400"], "x: DOUBLE"),
        (["9 %", "12 %"], "take the unit off"),
        (["28/12/2023", "04/03/2024"], 'date_format: "%d/%m/%Y"'),
        (["04/03/2024", "02/10/2024"], '"%d/%m/%Y"}` or `csv: {date_format: "%m/%d/%Y"'),
        (["9/25/24 9:00 AM", "10/15/24 1:00 PM"], 'date_format: "%m/%d/%y"'),
        (["28.12.2023", "2024-03-04"], 'date_format: "%d.%m.%Y"'),
        (["Dec 28, 2023"], 'date_format: "%b %d, %Y"'),
        (["28DEC2023"], 'date_format: "%d%b%Y"'),
        (["9:30", "10:15"], "x: TIME"),
    ],
)
def test_an_odd_column_is_not_ordered_as_text(values, option, tmp_path):
    said = refusal(*write(tmp_path, column(*values), "SELECT id FROM t ORDER BY x DESC LIMIT 1"))
    assert "`t.csv`" in said and f"`{values[0]}`" in said and option in said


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
def test_a_doubt_follows_its_column(sql, sections, tmp_path):
    said = refusal(*write(tmp_path, ODD, sql, **sections))
    assert "`t.csv` has `#N/A`" in said and 'nulls: ["#N/A"]' in said


def test_a_rule_that_is_written_later_does_not_compare_an_odd_column(cluster, tmp_path):
    state = {"rules": RULES["rules"] | {"next": "SELECT 1, chr(120) || ' > ''1000''', 1"}}
    workflow = write(tmp_path, ODD, "SELECT sum(rule_score(rules)) FROM t", state=state, loop={"iterations": 2})
    status = cluster.wait_for_phase(cluster.submit(*workflow), "failed")
    assert status["saved_version"] == 1 and all(word in status["reason"] for word in ("`x`", "`t.csv`", "`nulls`"))


def test_a_rule_in_the_workflow_is_refused_at_once(tmp_path):
    state = {"rules": {"start": "SELECT 1 AS rule_id, 'x > ''1000''' AS predicate, 1 AS weight"}}
    assert "`t.csv` has `#N/A`" in refusal(*write(tmp_path, ODD, "SELECT sum(rule_score(rules)) FROM t", state=state))


@pytest.mark.parametrize(
    ("sql", "options", "want"),
    [
        ("SELECT sum(rule_score(rules)), count(*) FROM t", {}, (2, 3)),
        ("SELECT * FROM t ORDER BY id DESC LIMIT 1", {}, (3, "#N/A")),
        ("SELECT max(TRY_CAST(x AS DOUBLE)) FROM t", {}, (12400,)),
        ("SELECT id FROM t WHERE x <> '#N/A' AND CAST(x AS DOUBLE) > 1000", {}, (2,)),
        ("SELECT max(x) FROM t", {"csv": {"nulls": ["#N/A"]}}, (12400,)),
        ("SELECT max(x) FROM t", {"columns": {"x": "VARCHAR"}}, ("980.25",)),
    ],
)
def test_an_odd_column_stops_no_workflow_that_cannot_be_misled(sql, options, want, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, ODD, sql, options, state=RULES)) == [want]


def test_honest_texts_are_ordered_as_texts(cluster, tmp_path):
    honest = [
        ["01234", "12345", "9876"],
        ["250.0", "401.9", "V70.0"],
        ["99213", "99214", "0001F"],
        ["Miller", "N/A", "Ortiz"],
        ["+4930123456", "+12025550100", "+442079460000"],
        ["1.2.23", "1.10.4", "2.0.11"],
        ["Region 7", "Region 12", "Region 1"],
        ["2024-01", "2024-02", "2023-12"],
        ["1", "2", "X"],
        ["", "", ""],
    ]
    lines = [[f"c{n}" for n in range(len(honest))], *zip(*honest, strict=True)]
    sql = f"SELECT {', '.join(f'max({name})' for name in lines[0])} FROM t"
    workflow = write(tmp_path, {"t.csv": "\n".join(map(",".join, lines))}, sql)
    assert rows(cluster, *workflow) == [tuple(max(values) or None for values in honest)]


@pytest.mark.parametrize("codes", [["250.0", "250.00"], ['"1.10"', '"1.1"'], ["12E3", "12000"]])
def test_codes_do_not_become_one_number(codes, cluster, tmp_path):
    for sql in ("SELECT count(DISTINCT x) FROM t", "SELECT id FROM t WHERE x = '250.0'"):
        said = refusal(*write(tmp_path, column(*codes), sql))
        assert "`t.csv`" in said and codes[0].strip('"') in said and "x: VARCHAR" in said
    total = rows(cluster, *write(tmp_path, column(*codes), "SELECT sum(x) FROM t WHERE x > 1"))
    assert total == [(2 * float(codes[0].strip('"')),)]


def test_a_stream_does_not_guess_the_type_of_a_column_without_a_value(cluster, tmp_path):
    batches, sql = ["id,paid\n1,\n", "id,paid\n2,900\n3,10000\n"], "SELECT max(paid) FROM t"
    said = refusal(*stream(tmp_path, batches, sql))
    assert "`1/a.csv`" in said and "paid: DOUBLE" in said
    assert rows(cluster, *stream(tmp_path, batches, sql, columns={"paid": "DOUBLE"})) == [(None,), (10000,)]
    assert rows(cluster, *stream(tmp_path, batches, "SELECT max(id) FROM t")) == [(1,), (3,)]


def test_partition_folders_are_doubted_and_read_as_fields_are(cluster, tmp_path):
    files = {f"month={month}/a.csv": "id\n1\n" for month in (9, 10, "NA")}
    sql = "SELECT max(month) FROM t"
    assert "`month=NA/a.csv` has `NA`" in refusal(*write(tmp_path, files, sql, {"path": "./"}))
    assert rows(cluster, *write(tmp_path, files, sql, {"path": "./", "csv": {"nulls": ["NA"]}})) == [(10,)]


def test_a_column_that_only_some_files_have_is_null_in_the_others(cluster, tmp_path):
    files = {"a.csv": "id,old\n1,x\n", "b.csv": "new;id\n2,5;2\n"}
    assert rows(cluster, *write(tmp_path, files, "SELECT * FROM t", {"path": "./"})) == [(1, "x", None), (2, None, 2.5)]


def test_a_row_of_totals_is_not_added_to_the_others(cluster, tmp_path):
    files = {"t.csv": "id,paid\n1,5\n2,6\nTotal,11\n"}
    assert "row of totals" in refusal(*write(tmp_path, files, "SELECT sum(paid) FROM t"))
    assert rows(cluster, *write(tmp_path, files, "SELECT sum(paid) FROM t WHERE id <> 'Total'")) == [(11,)]


@pytest.mark.parametrize(
    ("content", "options", "words"),
    [
        ("x\nCafé\n".encode("cp1252"), {}, "encoding: windows-1252"),
        ("id\tx\r\n1\t2\r\n".encode("utf-16"), {}, "encoding: utf-16"),
        ("x\n1\n".encode("utf-16")[:-1], {"csv": {"encoding": "utf-16"}}, "not in its `encoding`"),
        ("Claims\n\nid,x\n1,2\n", {}, "skip"),
        ("Claims,,\n,,\nid,x,y\n1,2,3\n", {}, "skip"),
        ("id,name,note\n1,Ortiz,\n2,Smith, John,\n", {}, "has 4 fields, and the header 3"),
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
    assert words in refusal(*write(tmp_path, {"t.csv": content}, "SELECT count(*) FROM t", options))
