"""`baton why` agrees with the run's own output, and knows nothing that is not saved."""

import json

import pytest
import yaml

import oracle
from harness.command import ROOT
from harness.feed import FedRun
from harness.queries import write


@pytest.fixture(scope="module")
def calibrated(cluster, claims, tmp_path_factory):
    """A finished run of calibrate, and its output as lists of rows."""
    run, out = cluster.submit(ROOT / "examples/calibrate.yaml", claims), tmp_path_factory.mktemp("calibrated")
    cluster.command("results", run, "--out", out, "--follow")
    return run, {name: table.to_pylist() for name, table in oracle.read_output(out).items()}


def why(cluster, run, sink, *key):
    return [json.loads(line) for line in cluster.command("why", run, sink, *key, "--json").stdout.splitlines()]


def rows_of(output, table, version, **values):
    rows = [dict(row) for row in output[table] if row["_version"] == version and values.items() <= row.items()]
    return [row for row in rows if row.pop("_version")]


def test_why_gives_the_versions_the_threshold_and_the_rules(cluster, calibrated):
    run, output = calibrated
    versions = {}
    for row in output["sinks/review_queue"]:
        versions.setdefault(row["claim_id"], []).append(row["_version"])
    claim = min(claim for claim, seen in versions.items() if 5 < len(seen) < 20)

    appearances = why(cluster, run, "review_queue", claim)
    assert [appearance["version"] for appearance in appearances] == versions[claim]
    for appearance in appearances:
        version, (thresholds, rules) = appearance["version"], appearance["in_force"]
        (row,) = rows_of(output, "sinks/review_queue", version, claim_id=claim)
        assert (appearance["found"]["rows"], appearance["carried"]) == ([row], [])
        assert thresholds["table"]["rows"] == rows_of(output, "state/thresholds", version, region=row["region"])
        assert thresholds["table"]["rows"][0]["cutoff"] == row["cutoff"] < row["score"]
        shown = rules["table"]["rows"]
        assert sorted(shown, key=lambda rule: rule["rule_id"]) == rows_of(output, "state/rules", version)
        assert [rule["rule_id"] for rule in shown[: rules["hits"]]] == row["reasons"]

    text = cluster.command("why", run, "review_queue", claim, "--at", versions[claim][0]).stdout
    assert f"claim_id = {claim} is in review_queue in {len(versions[claim])} of 100 saved versions" in text
    assert f"thresholds, in force in version {versions[claim][0]}, for the row's region" in text


def test_a_key_may_have_several_columns(cluster, calibrated):
    run, output = calibrated
    want = [row for row in output["sinks/review_queue"] if (row["region"], row["place"]) == (0, 1)]
    got = why(cluster, run, "review_queue", "region=0", "place=1")
    assert [{"_version": one["version"]} | row for one in got for row in one["found"]["rows"]] == want


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["review_queue", "-1"], "has no row with claim_id = -1 in any of the 100 saved versions"),
        (["queue", "1"], "has no sink `queue`; it has: review_queue"),
        (["review_queue", "claim=1"], "has no column `claim`; it has: region, place"),
        (["review_queue", "seven"], "`seven` is no value of `claim_id`"),
        (["review_queue", "reasons=1"], "cannot be a key"),
    ],
)
def test_why_says_what_is_wrong(cluster, calibrated, arguments, message):
    done = cluster.command("why", calibrated[0], *arguments, check=False)
    assert done.returncode == 1 and message in done.stderr


def finish(cluster, folder, query, **sections):
    workflow = {"loop": {"iterations": 1}, "steps": {"s": query}, "sinks": {"s": {"from": "s"}}} | sections
    (folder / "why.yaml").write_text(yaml.safe_dump(workflow))
    run = cluster.submit(folder / "why.yaml", folder)
    cluster.wait_for_phase(run, "finished")
    return run


# A value, keys that mean it besides the one that is shown, and keys that only come close.
KEYS = {
    "bytes": ("decode('0b9eff', 'hex')", ["0B9EFF"], ["0b9e", "0b9ef"]),
    "fixed": ("arrow_cast(decode('0b9eff', 'hex'), 'FixedSizeBinary(3)')", [], ["0b9e"]),
    "whole": ("CAST(124 AS DECIMAL(38, 0))", ["124.00", "1.24e2", "+124"], ["123.6", "124.4", "1.241e2"]),
    "cents": ("CAST(-0.05 AS DECIMAL(9, 2))", ["-.050", "-5e-2"], ["-0.051", "0.05"]),
    "zero": ("round(-2e-1)", ["0", "-0"], ["0.1"]),
    "nan": ("-CAST('NaN' AS FLOAT)", [], ["0"]),
    "day": ("DATE '2024-02-29'", [], ["2024-02-29T12:00:00"]),
    "second": ("arrow_cast(86400, 'Timestamp(Second, None)')", ["1970-01-02 00:00:00.000"], ["1970-01-02T00:00:00.5"]),
    "far": ("arrow_cast(9000000000000000, 'Timestamp(Second, None)')", [], []),
    "length": ("arrow_cast(90, 'Duration(Second)')", [], ["PT91S"]),
    "a=b": ("'c=d'", [], ["c"]),
}


def test_why_finds_each_value_by_the_text_that_is_shown_and_by_no_other(cluster, tmp_path):
    columns = ", ".join(f'{sql} AS "{name}"' for name, (sql, _, _) in KEYS.items())
    run = finish(cluster, tmp_path, f"SELECT 1 AS id, {columns}")
    (shown,) = why(cluster, run, "s", 1)[0]["found"]["rows"]
    for name, (_, same, close) in KEYS.items():
        for key in [shown[name], *same]:
            assert why(cluster, run, "s", f"{name}={key}")
        for key in close:
            assert cluster.command("why", run, "s", f"{name}={key}", check=False).returncode == 1, key


SUMMER_MIDNIGHT = "TIMESTAMP '2150-07-03' AT TIME ZONE 'America/New_York'"


@pytest.mark.parametrize(
    ("in_state", "in_sink", "cutoffs"),
    [
        ("CAST(value AS DOUBLE)", "round(-2e-1)", [0]),
        ("CAST(value AS DECIMAL(10, 0))", "7", [7]),
        ("CAST(value AS DOUBLE)", "7", [7]),
        ("value", "75e-1", []),
        ("to_timestamp_seconds(value)", "to_timestamp_millis(7000)", [7]),
        ("CAST(to_timestamp_seconds(value * 86400) AS DATE)", "to_timestamp_millis(86400000)", [1]),
        ("CAST(nullif(value, 3) AS TINYINT)", "1000", []),
        ("CASE value WHEN 3 THEN 79269.19 ELSE value END", "CAST('79269.19' AS DECIMAL(12, 2))", [3]),
        ("CAST(value + 79269.19 AS DECIMAL(12, 2))", "79272.19", [3]),
        ("CAST(value + 12.34 AS REAL)", "CAST('12.34' AS DECIMAL(12, 2))", [0]),
        ("DATE '2150-07-01' + CAST(value AS INT)", SUMMER_MIDNIGHT, [2]),
        ("CAST(DATE '2150-07-01' + CAST(value AS INT) AS TIMESTAMP)", SUMMER_MIDNIGHT, [2]),
    ],
)
def test_why_matches_the_states_key_as_a_join_does(in_state, in_sink, cutoffs, cluster, tmp_path):
    state = {"thresholds": {"start": f"SELECT {in_state} AS band, value AS cutoff FROM range(10)"}}
    query = f"SELECT c.* FROM (SELECT 1 AS id, {in_sink} AS band) c LEFT JOIN thresholds t ON t.band = c.band"
    run = finish(cluster, tmp_path, query, state=state)
    (thresholds,) = why(cluster, run, "s", 1)[0]["in_force"]
    assert [row["cutoff"] for row in thresholds["table"]["rows"]] == cutoffs


CLAIMS = "SELECT * FROM (VALUES (1, 'north', 'south', 500)) c(claim_id, region, provider_region, score)"
THRESHOLDS = "SELECT * FROM (VALUES ('east', 400), ('north', 900), ('south', 137)) t(region, cutoff)"
OWN, PROVIDERS = "thresholds t ON t.region = c.region", "thresholds p ON p.region = provider_region"
ALL = [400, 900, 137]
# A query, and the cutoffs that are shown for its row.
JOINS = {
    "by a column that is left out": (f"SELECT claim_id, c.region FROM c JOIN {PROVIDERS} WHERE score > cutoff", ALL),
    "by a column of another name": (f"SELECT c.* FROM c JOIN {PROVIDERS}", [137]),
    "with swapped names": (f"SELECT claim_id, provider_region AS region, c.region AS home FROM c JOIN {OWN}", [900]),
    "with the cutoff selected": (f"SELECT claim_id, c.region, cutoff AS bar FROM c JOIN {PROVIDERS}", [137]),
    "with another cutoff": (f"SELECT claim_id, cutoff + 763 AS cutoff FROM c JOIN {PROVIDERS}", ALL),
    "in WHERE": ("SELECT c.* FROM c, thresholds p WHERE p.region = provider_region AND score > cutoff", [137]),
    "either way": (f"SELECT DISTINCT c.* FROM c JOIN {OWN} OR t.region = provider_region", ALL),
    "by an expression": ("SELECT c.* FROM c JOIN thresholds t ON t.region = replace(c.region, 'nor', 'sou')", ALL),
    "twice": (f"SELECT c.* FROM c JOIN {OWN} JOIN {PROVIDERS} WHERE score > p.cutoff", ALL),
    "left": (f"SELECT c.* FROM c LEFT JOIN {PROVIDERS}", [137]),
    "left, in vain": (f"SELECT c.*, cutoff FROM c LEFT JOIN {OWN} AND cutoff < 0", []),
    "as the kept side": ("SELECT 1 AS claim_id, c.region FROM thresholds t LEFT JOIN c ON t.region = c.region", ALL),
    "by EXISTS": ("SELECT * FROM c WHERE EXISTS (SELECT 1 FROM thresholds p WHERE p.region = provider_region)", [137]),
    "and a total": (f"SELECT c.* FROM c JOIN {OWN} WHERE score > (SELECT min(cutoff) FROM thresholds)", ALL),
    "and a window": (
        "SELECT c.* FROM c JOIN (SELECT region, min(cutoff) OVER () AS low FROM thresholds) t USING (region)",
        ALL,
    ),
    "and then a window": (f"SELECT c.*, min(cutoff + 1) OVER () AS low FROM c JOIN {OWN}", ALL),
    "and then a total": (
        f"SELECT * FROM (WITH j AS (SELECT c.*, cutoff FROM c JOIN {OWN}) "
        "SELECT * FROM j, (SELECT min(cutoff) AS low FROM j) m) t",
        ALL,
    ),
    "and then a rank": (f"SELECT c.*, rank() OVER (ORDER BY score) AS place FROM c JOIN {OWN}", [900]),
    "in one branch": (f"SELECT c.* FROM c JOIN {OWN} WHERE score > cutoff UNION ALL SELECT * FROM c", ALL),
    "and grouped": (f"SELECT claim_id, provider_region, count(*) AS n FROM c JOIN {PROVIDERS} GROUP BY 1, 2", [137]),
    "never": ("SELECT * FROM c", ALL),
}


@pytest.mark.parametrize("joined", JOINS)
def test_why_shows_the_state_rows_that_the_joins_prove_or_else_all(joined, cluster, tmp_path):
    query, cutoffs = JOINS[joined]
    run = finish(cluster, tmp_path, f"WITH c AS ({CLAIMS}) {query}", state={"thresholds": {"start": THRESHOLDS}})
    (thresholds,) = why(cluster, run, "s", 1)[0]["in_force"]
    assert [row["cutoff"] for row in thresholds["table"]["rows"]] == cutoffs
    assert bool(thresholds["matched_by"]) == (cutoffs != ALL)


def test_why_sees_only_saved_versions(cluster, tmp_path):
    run = FedRun(cluster, tmp_path)
    rows = oracle.read_output(run.want)["sinks/so_far"].to_pylist()
    column = list(rows[0])[1]
    key = f"{column}={rows[0][column]}"
    want = sorted({row["_version"] for row in rows if row[column] == rows[0][column]})
    assert want[-1] > 3
    run.advance(3)
    assert [one["version"] for one in why(cluster, run.id, "so_far", key)] == [v for v in want if v <= 3]
    assert "also depends on the carried totals" in cluster.command("why", run.id, "so_far", key).stdout
    run.finish()
    assert [one["version"] for one in why(cluster, run.id, "so_far", key)] == want


def test_why_says_when_it_leaves_rows_out(cluster, tmp_path):
    steps = {"s": "SELECT 7 AS id, value FROM range(1002) WHERE value < 999 + $iteration"}
    workflow = {"loop": {"iterations": 3}, "steps": steps, "sinks": {"s": {"from": "s"}}}
    (tmp_path / "many.yaml").write_text(yaml.safe_dump(workflow))
    run = cluster.submit(tmp_path / "many.yaml", tmp_path)
    cluster.wait_for_phase(run, "finished")
    text = cluster.command("why", run, "s", 7).stdout
    assert "but the first 1000 of 1001 in version 2, the first 1000 of 1002 in version 3." in text


def test_a_row_that_was_never_released_is_not_said_to_be_in_the_sink(cluster, tmp_path):
    def finding(*words):
        return cluster.command("why", run, "out", "--not", *words, check=False).stderr

    state = {"k": {"start": "SELECT 1 AS n", "next": "SELECT 10 // (2 - $iteration) FROM k"}}
    files, sql = {"t/1.csv": "id\n1\n"}, "SELECT id FROM t WHERE id > 0"
    run = cluster.submit(*write(tmp_path, files, sql, {"path": "t/"}, state=state, loop={"iterations": 4}))
    cluster.wait_for_phase(run, "failed")
    (tmp_path / "data/t/5.csv").write_text("id\n5\n")
    assert "out has that row in version 1" in finding(1, "--at", 1)
    assert "out would have that row in version 2" in finding(1, "--at", 2)
    assert "with the refreshed inputs, out would have that row" in finding(5, "--at", 1, "--refresh", "t")


@pytest.mark.parametrize(
    ("question", "title"),
    [
        ("scored id=1", "; 1 of 2 rules hit the row:"),
        ("scored provider=1", "; 2 of 2 rules hit at least one of the rows shown:"),
        ("large 1 --not", "; 1 of 2 rules hit the row:"),
        ("queue 2 --not", "rules, in force in version 1:"),
    ],
)
def test_no_rule_is_said_to_hit_a_row_that_it_does_not(question, title, cluster, tmp_path):
    rules = "SELECT * FROM (VALUES (1, 'amount > 500', 5), (2, 'region = 1', 1)) r(rule_id, predicate, weight)"
    steps = {
        "scored": "SELECT *, rules_hit(rules) AS hits FROM t",
        "large": "SELECT id FROM scored WHERE amount > 500",
        "net": "SELECT id, region, amount - 800 AS amount, hits FROM scored",
        "queue": "SELECT id FROM net WHERE rule_score(rules) >= 5",
    }
    files, sinks = {"t.csv": "id,provider,region,amount\n1,1,1,100\n2,1,2,900\n"}, {it: {"from": it} for it in steps}
    run = cluster.submit(*write(tmp_path, files, "", steps=steps, sinks=sinks, state={"rules": {"start": rules}}))
    cluster.wait_for_phase(run, "finished")
    assert title in cluster.command("why", run, *question.split()).stdout
