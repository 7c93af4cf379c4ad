"""Parameters: typed constants in queries and rules, whose values a run is given when it is submitted."""

import json
import os
import signal
import urllib.error
import urllib.request
from datetime import date

import pytest

import baton as package
import oracle
from harness import BATON, ROOT, Cluster, baton
from harness.queries import refusal, rows, rows_of, write

EVERY_TYPE = {"on": True, "n": 400, "share": 0.5, "since": date(2024, 2, 29), "code": "250"}
ALL = "SELECT $on, $n, $share, $since, $code"
CLAIMS = {"t.csv": "id,amount\n1,5\n2,50\n3,500\n"}
SQL = "x' OR ''='; -- \\ $n \"é\"\n/*"


def settings(**values):
    return [f"--set={name}={value}" for name, value in values.items()]


def test_a_default_gives_the_type_and_a_setting_the_value(cluster, tmp_path):
    workflow = write(tmp_path, {}, ALL, params=EVERY_TYPE)
    assert repr(rows(cluster, *workflow)) == repr([tuple(EVERY_TYPE.values())])
    given = settings(on="false", n=-(2**63), share=3, since="0001-01-01", code=SQL)
    cluster.command("run", workflow[0], "--data", workflow[1], "--out", tmp_path / "out", *given)
    (row,) = oracle.read_output(tmp_path / "out")["sinks/out"].to_pylist()
    want = {"_version": 1, "$on": False, "$n": -(2**63), "$share": 3.0, "$since": date(1, 1, 1), "$code": SQL}
    assert repr(row) == repr(want)


@pytest.mark.parametrize(
    ("sql", "want"),
    [
        ("SELECT 5-$less, -$less, '$two', 7 // $two, 7 / $half", [(8, 3, "$two", 3, 14.0)]),
        ("SELECT id FROM t ORDER BY id DESC LIMIT $two", [(2,), (3,)]),
        ("SELECT $two AS k, count(*) FROM t GROUP BY 1 ORDER BY k", [(2, 3)]),
        ("SELECT id // $two, count(*) FROM t GROUP BY id // $two", [(0, 1), (1, 2)]),
        ("SELECT lag(id, $two) OVER (ORDER BY id) FROM t", [(1,), (None,), (None,)]),
        ("SELECT sum(id) OVER (ORDER BY id ROWS $two PRECEDING) FROM t", [(1,), (3,), (6,)]),
        ("SELECT CAST($day + INTERVAL $two DAY AS DATE), round(1.2345, $two)", [(date(2024, 3, 1), 1.23)]),
        ("SELECT id FROM t WHERE id IN (SELECT x FROM (VALUES ($two), ($less)) AS v(x))", [(2,)]),
    ],
)
def test_a_parameter_stands_wherever_a_constant_may(sql, want, cluster, tmp_path):
    params = {"two": 2, "less": -3, "half": 0.5, "day": date(2024, 2, 28)}
    assert rows(cluster, *write(tmp_path, CLAIMS, sql, params=params)) == want


def test_no_cache_takes_one_value_for_another(cluster, tmp_path):
    state = {"rules": {"start": "SELECT 1 AS rule_id, 'amount > $rule' AS predicate, 1 AS weight"}}
    sql = "SELECT (SELECT count(*) FROM t WHERE amount > $fixed), sum(rule_score(rules)) FROM t"
    workflow = write(tmp_path, CLAIMS, sql, params={"fixed": 0, "rule": 0}, state=state, loop={"iterations": 3})
    for fixed, rule in [(0, 0), (10, 0), (0, 10), (100, 10), (100, 100), (0, 0)]:
        want = tuple(sum(amount > bound for amount in (5, 50, 500)) for bound in (fixed, rule))
        assert rows(cluster, *workflow, *settings(fixed=fixed, rule=rule)) == [want] * 3


def test_the_values_outlive_the_coordinator(tmp_path):
    """Every part of the loop names one, and so does a predicate that is not written until after the kill."""
    sections = {
        "params": {"low": 0, "high": 0, "step": 0, "stop": 0},
        "loop": {"iterations": 9, "until": "SELECT max(weight) >= $stop FROM rules"},
        "state": {
            "rules": {
                "start": "SELECT 1 AS rule_id, 'amount > $low' AS predicate, $step AS weight",
                "next": "SELECT 1, CASE $iteration WHEN 1 THEN predicate ELSE 'abs(amount) > $' || 'high' END, "
                "weight + $step FROM rules",
            }
        },
        "carry": {"c": {"key": "k", "start": "SELECT 1 AS k, $low AS n", "update": "SELECT k, n + $step FROM c"}},
    }
    sql = "SELECT sum(rule_score(rules)), max(n) FROM t, c"

    def arrive(batch):
        files = {f"{batch}/a.csv": CLAIMS["t.csv"], f"{batch}/_SUCCESS": ""}
        columns = {"id": "BIGINT", "amount": "BIGINT"}
        return write(tmp_path, files, sql, {"path": "{iteration}/", "columns": columns}, **sections)

    with Cluster(tmp_path / "cluster", 3) as cluster:
        run = cluster.submit(*arrive(1), *settings(low=10, high=100, step=7, stop=21))
        coordinator = cluster.wait_for_version(run, 1)["coordinator"]
        (node,) = (node for node in cluster.nodes() if node["name"] == coordinator)
        os.kill(node["pid"], signal.SIGKILL)
        arrive(2), arrive(3)
        assert rows_of(cluster, run) == [(14, 10), (28, 17), (21, 24)]


def test_an_id_is_for_one_set_of_values(cluster, tmp_path):
    workflow, data = write(tmp_path, {}, ALL, params=EVERY_TYPE)
    run = cluster.submit(workflow, data, *settings(share=2))
    assert cluster.submit(workflow, data, "--id", run, *settings(n=400, share="2.00")) == run
    for other in ([], settings(share=3), settings(share=2, code="250.0")):
        done = cluster.command("submit", workflow, "--data", data, "--id", run, *other, check=False)
        assert done.returncode == 1 and "other parameters" in done.stderr


@pytest.mark.parametrize(
    ("given", "words"),
    [
        (["--set", "shar=1"], "no parameter `shar`; did you mean `share`"),
        (["--set", "iteration=1"], "no parameter `iteration`"),
        (["--set", "n=0.5"], "`n` cannot be `0.5`: it is a BIGINT"),
        (["--set", f"n={2**63}"], "BIGINT"),
        (["--set", "share=nan"], "DOUBLE"),
        (["--set", "on=1"], "BOOLEAN"),
        (["--set", "since=2023-02-29"], "DATE"),
        (["--set", "n=1", "--set", "n=2"], "twice"),
        (["--set", "n"], "NAME=VALUE"),
    ],
)
def test_a_bad_setting_is_refused(given, words, cluster, tmp_path):
    workflow, data = write(tmp_path, {}, ALL, params=EVERY_TYPE)
    assert words in refusal(workflow, data, *given)
    assert words in cluster.command("submit", workflow, "--data", data, *given, check=False).stderr


@pytest.mark.parametrize(
    ("params", "sql", "words"),
    [
        ({"last": 1}, "SELECT 1", "`last` is reserved"),
        ({"a-b": 1}, "SELECT 1", "`$a-b` could not be written"),
        ({"n": None}, "SELECT 1", "no valid default"),
        ({"n": [1]}, "SELECT 1", "no valid default"),
        ({"n": 2**63}, "SELECT 1", "no valid default"),
        ({"target": 1}, "SELECT $targit", "did you mean `$target`"),
        ({"n": 2}, "SELECT id, amount FROM t ORDER BY $n LIMIT 1", "`$n` is a constant"),
        ({"n": 1}, "SELECT id FROM t GROUP BY ($n)", "`$n` is a constant"),
    ],
)
def test_a_mistake_in_the_file_is_refused(params, sql, words, tmp_path):
    assert words in refusal(*write(tmp_path, CLAIMS, sql, params=params))


def test_explain_shows_the_plan_for_the_values(tmp_path):
    workflow, data = write(tmp_path, CLAIMS, "SELECT id FROM t WHERE amount > $n", params={"n": 1})
    assert "4711" in baton("explain", workflow, "--data", data, "--set", "n=4711").stdout


def test_values_over_http(cluster, tmp_path):
    workflow, data = write(tmp_path, {}, ALL, params=EVERY_TYPE)

    def post(**params):
        body = {"id": "params-over-http", "workflow": workflow.read_text(), "data": str(data), "params": params}
        url = f"http://{cluster.nodes('worker')[0]['address']}/v1/runs"
        request = urllib.request.Request(url, json.dumps(body).encode(), {"content-type": "application/json"})
        with urllib.request.urlopen(request) as answer:
            return json.load(answer)["id"]

    for bad in ({"n": 1.5}, {"n": True}, {"code": 250}, {"n": None}, {"other": 1}):
        with pytest.raises(urllib.error.HTTPError, match="400") as refused:
            post(**bad)
        assert b"parameter" in refused.value.read()
    run = post(on=False, n=2**63 - 1, share=0.1 + 0.2, since="2025-01-31", code=SQL)
    assert rows_of(cluster, run) == [(False, 2**63 - 1, 0.1 + 0.2, date(2025, 1, 31), SQL)]


def test_values_from_python(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(BATON.parent), prepend=os.pathsep)
    workflow = {"params": EVERY_TYPE, "loop": {"iterations": 1}, "steps": {"q": ALL}, "sinks": {"out": {"from": "q"}}}
    params = {"on": False, "n": -1, "share": 1e-300, "since": date(2025, 1, 31), "code": SQL}
    run = package.Cluster(cluster.file).submit(workflow, tmp_path, params=params)
    assert rows_of(cluster, run.id) == [tuple(params.values())]
    with pytest.raises(package.BatonError, match="no parameter `other`"):
        package.Cluster(cluster.file).submit(workflow, tmp_path, params={"other": 1})


def test_the_example_with_other_values(claims, tmp_path):
    workflow, values = ROOT / "examples/budget.yaml", {"target": 75, "suspect_channel": "web", "gain": 0.5}
    oracle.run(oracle.Workflow.parse(workflow.read_text(), settings=values), claims, tmp_path / "want", threads=2)
    baton("run", workflow, "--data", claims, "--out", tmp_path / "got", "--workers", 2, *settings(**values))
    oracle.compare(tmp_path / "want", tmp_path / "got")
    assert 50 < oracle.read_output(tmp_path / "got")["sinks/review_queue"].num_rows <= 75
