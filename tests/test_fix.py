"""`check --fix` changes each `/` of two integers to `//`, each `//` of fractions to `/`, and nothing else.

Here `÷` stands for such a `/`, and `⫽` for such a `//`.
"""

# ruff: noqa: E501

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import baton

HEAD = "inputs: {t: t.parquet}  # a / b\nloop: {iterations: 2}\nsinks: {out: {from: q}}\n"
RULES = "steps: {q: SELECT rule_score(rules) AS s FROM t}\nstate:\n  rules:\n"
MENDED = {
    "comments and texts": """steps:
  q: |  # n / 2
    SELECT n÷2 AS a, x / 2 AS b, '4 / 2' AS c, -- n / 2
           n /* / */ ÷ (id ÷ 1) ÷ 3 AS d, n // 2 AS e, n ÷ 2 / 2.0 AS "é/"
    FROM t
""",
    "folded lines": "steps:\n  q: >-\n    SELECT n\n    ÷ 2 AS a\n\n    FROM t\n  r: SELECT 'é' AS a,\n    a ÷ 2 AS b FROM q\n",
    "escapes": r"""steps: {q: "SELECT '\u00e9\\/\"' AS a,\n n \÷ 2 AS b FROM t", r: 'SELECT ''/'' AS a, 1 ÷ 2 AS b'}""",
    "an alias": "steps:\n  q: &half SELECT n ÷ 2 AS a FROM t\n  r: *half\n",
    "keys": "steps:\n  q: SELECT n ÷ 2 AS n, sum(id ÷ 2) AS s FROM t GROUP BY t.n ÷ 2 HAVING SUM(id ÷ 2) > 0 ORDER BY n ÷ 2 LIMIT 1\n",
    "sort keys": """steps:
  q: SELECT DISTINCT n ÷ 2 AS a, x / 2 AS b FROM t ORDER BY -(t.n ÷ 2), x / 2 LIMIT 1
  r: SELECT n ÷ 2 AS a FROM t GROUP BY 1 ORDER BY -(n ÷ 2), t.n ÷ 2 LIMIT 1
  s: SELECT DISTINCT ON (n ÷ 2) n ÷ 2 AS a, id FROM t ORDER BY n ÷ 2, id
  u: SELECT n ÷ 2 AS a, rank() OVER (ORDER BY n ÷ 2) AS b FROM t GROUP BY ROLLUP (n ÷ 2) HAVING grouping(n ÷ 2) = 0
""",
    "keys of floats": "steps:\n  q: SELECT x::DOUBLE / 2 AS a FROM t GROUP BY CAST(t.x AS DOUBLE) / (2)\n",
    "like names": "steps:\n  q: SELECT (SELECT max(v ÷ 2) FROM (SELECT n v FROM t) u) a, (SELECT max(v / 2) FROM (SELECT x v FROM t) u) b\n",
    "functions": """functions:
  share: {args: [a, b], sql: a ÷ b}
  half: {args: [a], sql: "share(a, 2) / 1.0"}
steps:
  q: SELECT half(n ÷ 3) AS a, share(id, 2) AS b FROM t
""",
    "rules": RULES
    + """    start: SELECT 1 AS rule_id, 'n ÷ 2 > x / 2 AND ''/'' <> ''''' AS predicate, 4 ÷ 2 AS weight
    next: SELECT rule_id, CASE WHEN weight > 1 THEN 'id ÷ n > 0' ELSE predicate END, weight ÷ 2 FROM rules
""",
    "more than are reported at once": "steps:\n  q: SELECT "
    + " + ".join(f"n ÷ {n}" for n in range(1, 151))
    + " FROM t\n",
    "fractions": """functions:
  half: {args: [a], sql: a ⫽ 2}
steps:
  q: SELECT x ⫽ 2 AS a, n // 2 ⫽ 0.5 AS b, half(x) AS c, rule_score(rules) AS s FROM t ORDER BY x ⫽ 2 LIMIT 1
state:
  rules:
    start: SELECT 1 AS rule_id, 'n // 2 > x ⫽ 2' AS predicate, 1 AS weight
""",
    "a guarded divisor": "steps:\n  q: SELECT id ÷ nullif(n, 0) AS a, id ÷ if(n = 0, NULL, n) AS b FROM t\n",
    "a rounded quotient": "steps:\n  q: SELECT floor(n ÷ 10) * 10 AS band, sum(id) ÷ count(*) AS a FROM t GROUP BY 1\n",
}


@pytest.fixture
def fix(tmp_path):
    """Mends the files, of which the first is the workflow, and checks what has become of them."""

    def fix(files, *options, is_valid=True):
        pq.write_table(pa.table({"id": [1], "n": [7], "x": [0.5], "rule": ["n > 1"]}), tmp_path / "t.parquet")
        for name, text in files.items():
            (tmp_path / name).write_bytes(text.replace("÷", "/").replace("⫽", "//").encode())
        done = baton("check", tmp_path / next(iter(files)), "--data", tmp_path, "--fix", *options, check=False)
        assert (done.returncode == 0) == is_valid, done.output
        for name, text in files.items():
            assert (tmp_path / name).read_bytes().decode() == text.replace("÷", "//").replace("⫽", "/")
        return done

    return fix


@pytest.mark.parametrize("name", MENDED)
def test_each_slash_of_integers_is_mended_and_printed(fix, name):
    done = fix({"w.yaml": HEAD + MENDED[name]})
    assert done.stdout.count("AS DOUBLE)`") == MENDED[name].count("÷")
    assert done.stdout.count("wrote `/`") == MENDED[name].count("⫽")
    assert "wrote" not in fix({"w.yaml": HEAD + MENDED[name].replace("÷", "//").replace("⫽", "/")}).stdout


@pytest.mark.parametrize("slash", ["/", "//"])
@pytest.mark.parametrize("other", ["r: SELECT share(x, 2) AS b FROM t", "r: SELECT rule_score(rules) AS b FROM t"])
def test_a_function_of_integers_and_of_floats_has_no_mend(fix, slash, other):
    rules = "state: {rules: {start: \"SELECT 1 AS rule_id, 'share(x, 2) > 0' AS predicate, 1 AS weight\"}}\n"
    steps = f"steps:\n  q: SELECT share(n, 2) AS a FROM t\n  {other}\n"
    done = fix(
        {"w.yaml": f"{HEAD}functions:\n  share: {{args: [a, b], sql: a {slash} b}}\n{steps}{rules}"}, is_valid=False
    )
    assert f"`{slash}`" in done.stderr


@pytest.mark.parametrize(
    "steps", ["steps: {q: SELECT n ÷ 2 AS a FROM t}\n", "steps: {q: {file: q.sql}, r: {file: q.sql}}\n"]
)
def test_files_keep_their_line_ends_marks_links_and_modes(fix, tmp_path, steps):
    (tmp_path / "w.yaml").symlink_to("real.yaml")
    (tmp_path / "q.sql").touch(0o640)
    sql = '\ufeff-- "/"\r\n  SELECT\tn ÷ 2 AS a\r\nFROM t\r\n' if "file" in steps else ""
    done = fix({"w.yaml": "\ufeff" + (steps + HEAD).replace("\n", "\r\n"), "q.sql": sql}, "--json")
    mend, verdict = map(json.loads, done.stdout.splitlines())
    assert mend["file"].endswith("q.sql" if sql else "w.yaml") and "`/ CAST(2 AS DOUBLE)`" in mend["mended"]
    assert verdict["valid"] and (tmp_path / "w.yaml").is_symlink()
    assert (tmp_path / "q.sql").stat().st_mode & 0o777 == 0o640


@pytest.mark.parametrize(
    ("predicate", "listed"), [("'n / ' || id || ' > 1'", "builds with `n / `"), ("rule", "an input")]
)
def test_rules_that_cannot_be_read_yet_are_listed(fix, predicate, listed):
    start = f"    start: SELECT 1 AS rule_id, {predicate} AS predicate, 1 AS weight FROM t\n"
    assert listed in fix({"w.yaml": HEAD + RULES + start}).stdout


@pytest.mark.parametrize(
    "reader",
    [
        *["v / 2 FROM r", "max(v) / 2 FROM r", "floor(n) / 2 FROM t", "(SELECT v FROM r) / 2"],
        *[
            f"7 / m FROM (SELECT {it} AS m FROM t)"
            for it in ("nullif(n, 0.0)", "nullif(count(*), 0.0)", "nullif(n, x)")
        ],
        *["list_sum([n, id]) / 2 FROM t", "s / 2 FROM (SELECT list_aggregate([n], 'sum') AS s FROM t)"],
        *[f"n / 2 FROM (SELECT n FROM t {it} SELECT v FROM r)" for it in ("INTERSECT", "EXCEPT", "EXCEPT ALL")],
    ],
)
def test_a_slash_that_gave_a_fraction_is_not_mended(fix, reader):
    done = fix(
        {"w.yaml": f"{HEAD}steps:\n  r: SELECT floor(n ÷ 2) AS v FROM t\n  q: SELECT {reader}\n"}, is_valid=False
    )
    assert "`/` of two integers" in done.stderr


def test_another_error_stops_no_mend(fix):
    done = fix({"w.yaml": HEAD + "steps:\n  q: SELECT n ÷ 2 AS a FROM t\n  r: SELECT nn / 2 FROM t\n"}, is_valid=False)
    assert "no column `nn`" in done.stderr


@pytest.mark.parametrize(
    ("written", "mended"),
    [
        ("  t: days/{iteration}/  # daily\n", '  t: {path: "days/{iteration}/", columns: {n: BIGINT STRICT, s: VARCHAR}}  # daily\n'),
        ("  t:\n    path: days/{iteration}/ # daily\n", "  t:\n    path: days/{iteration}/ # daily\n    columns: {n: BIGINT STRICT, s: VARCHAR}\n"),
        ('  t: {path: "days/{iteration}/", columns: {n: INT}}\n', '  t: {path: "days/{iteration}/", columns: {n: INT, s: VARCHAR}}\n'),
        ("  t: {path: days/1/, refresh: 2}\n", "  t: {path: days/1/, refresh: 2, columns: {n: BIGINT STRICT, s: VARCHAR}}\n"),
    ],
)  # fmt: skip
def test_a_stream_is_given_the_columns_that_it_reads(tmp_path, written, mended):
    (batch := tmp_path / "days/1").mkdir(parents=True)
    (batch / "a.csv").write_text("n,s,unread\n1,007,x\n")
    (batch / "_SUCCESS").touch()
    rest = "loop: {iterations: 3}\nsteps:\n  q: SELECT n ÷ 2 AS h, s FROM t\nsinks: {out: {from: q}}\n"
    (file := tmp_path / "w.yaml").write_text("inputs:\n" + written + rest.replace("÷", "/"))
    assert "columns" in baton("check", file, "--data", tmp_path, "--fix").stdout
    assert file.read_text() == "inputs:\n" + mended + rest.replace("÷", "//")
