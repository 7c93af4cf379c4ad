"""What a scheduler needs for a workflow that runs each night: checks, parameters in paths, and exit codes."""

import json

import lightgbm
import numpy as np
import pytest

import oracle
from harness import Cluster, baton
from harness.small_runs import SmallRuns

COUNTING = {
    "params": {"most": 3},
    "loop": {"iterations": 6},
    "state": {"s": {"start": "SELECT 1 AS n", "next": "SELECT n + 1 FROM s"}},
    "steps": {"flagged": "SELECT value AS id, 'claim ' || value AS name FROM range(10), s WHERE value < n"},
    "sinks": {"out": {"from": "flagged"}},
    "checks": {"not_too_many": "SELECT count(*) AS n, max(name) AS last FROM flagged HAVING count(*) > $most"},
}
DAILY = {
    "params": {"day": "a", "factor": 1},
    "inputs": {"claims": "claims/dt=${day}/", "rates": "rates.parquet"},
    "loop": {"iterations": 3},
    "steps": {"paid": "SELECT sum(x * rate) * $factor AS x FROM claims, rates"},
    "sinks": {"out": {"from": "paid"}},
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("nightly"), 3) as cluster:
        yield cluster


@pytest.fixture
def runs(cluster, tmp_path):
    runs = SmallRuns(cluster, tmp_path)
    runs.put("claims/dt=a/part.parquet", {"x": [1, 2]})
    runs.put("claims/dt=b/part.parquet", {"x": [10, 20]})
    runs.put("rates.parquet", {"rate": [1]})
    return runs


def night(runs, workflow, out, *options):
    return runs.cluster.command("run", runs.file(workflow), "--data", runs.data, "--out", out, *options, check=False)


@pytest.mark.parametrize("in_flight", [1, 4])
def test_a_failed_check_releases_nothing_of_its_iteration_and_shows_the_row(in_flight, runs, tmp_path):
    state = {"s": {"start": "SELECT 0 AS unused"}}
    flagged = "SELECT value AS id, 'claim ' || value AS name FROM range(10) WHERE value < $iteration"
    workflow = COUNTING | {"loop": {"iterations": 6, "in_flight": in_flight}, "state": state}
    workflow["steps"] = {"flagged": flagged}
    for _ in range(2):
        done = night(runs, workflow, tmp_path / "out", "--id", f"night-{in_flight}", "--workers", 3)
        assert done.returncode == 1
        assert "iteration 4: check `not_too_many` has failed, in the row with n = 4, last = 'claim 3'" in done.stderr
    output = oracle.read_output(tmp_path / "out")
    assert sorted(output) == ["sinks/out", "state/s"]
    assert {table["_version"].to_pylist()[-1] for table in output.values()} == {3}
    listed = runs.cluster.command("status", "--json").stdout
    assert "not_too_many" in listed and "claim 3" not in listed


def test_checks_that_hold_leave_no_trace_and_a_fork_may_lift_one(runs, tmp_path):
    assert night(runs, COUNTING, tmp_path / "checked", "--set", "most=6").returncode == 0
    assert night(runs, COUNTING | {"checks": {}}, tmp_path / "plain").returncode == 0
    oracle.compare(tmp_path / "plain", tmp_path / "checked")
    assert "iteration 4" in runs.failure(run := runs.submit(COUNTING))
    assert runs.column(runs.fork(run, 3, "--set", "most=6"), "_version") == [4] * 4 + [5] * 5 + [6] * 6
    assert "iteration 5" in runs.failure(runs.fork(run, 3, "--set", "most=4"))


@pytest.mark.parametrize(
    ("check", "words"),
    [
        ("SELECT * FROM big WHERE x >= 0", "iteration 1: check `c` has failed, in the row with x = "),
        ("SELECT x, x, [x] AS l, NULL AS n FROM big WHERE x = 77 AND $last", "2: check `c` has failed, in the row"),
        ("SELECT x FROM big WHERE 1 // (x - 5) > 9", "step `c`: Divide by zero"),
    ],
)
def test_a_check_of_a_large_input_without_any_sink(check, words, runs):
    for part in range(3):
        runs.put(f"big/{part}.parquet", {"x": range(part * 400_000, (part + 1) * 400_000)})
    workflow = {"inputs": {"big": "big/"}, "loop": {"iterations": 2}, "checks": {"c": check}}
    assert words in runs.failure(runs.submit(workflow))


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"checks": {"paid": "SELECT 1"}}, "already the name"),
        ({"checks": {"c": "SELECT y FROM paid"}}, "`y`"),
        ({"inputs": DAILY["inputs"] | {"claims": "claims/dt=${dya}/"}}, "no parameter `dya`"),
        ({"inputs": DAILY["inputs"] | {"claims": "claims/dt=${day/"}}, "has no `}`"),
        ({"inputs": DAILY["inputs"] | {"claims": "claims/${iteration}/"}}, "without the `$`"),
    ],
)
def test_mistakes_are_found_before_a_run(change, words, runs):
    done = baton("check", runs.file(DAILY | change), "--data", runs.data, check=False)
    assert done.returncode == 1 and words in done.output, done.output


@pytest.mark.parametrize("value", ["*", "?", "[ab]", "a/../dt=b", "..", ".", "", "{iteration}", "${day}", "a\\b"])
def test_a_value_is_one_segment_and_no_glob(value, runs):
    options = runs.file(DAILY), "--data", runs.data, "--set", f"day={value}"
    assert "the parameter `day` cannot be" in runs.refusal("submit", *options)
    assert "the parameter `day` cannot be" in baton("check", *options, check=False).output


def test_a_fork_pins_a_changed_path_anew_and_keeps_the_others(runs):
    runs.put("rates/part.parquet", {"rate": [1]})
    daily = DAILY | {"inputs": DAILY["inputs"] | {"rates": "rates/"}}
    assert runs.column(run := runs.submit(daily), "x") == [3] * 3
    assert runs.column(runs.submit(daily, "--set", "day=b"), "x") == [30] * 3
    assert "claims/dt=a/" in runs.cluster.command("show", run).stdout
    # Only a new pin has these. A file that was overwritten would fail a fork whose workers have not cached it.
    runs.put("claims/dt=a/later.parquet", {"x": [5]})
    runs.put("rates/later.parquet", {"rate": [7]})
    assert runs.column(runs.fork(run, 1, "--set", "factor=2"), "x") == [6, 6]
    assert runs.column(moved := runs.fork(run, 1, "--set", "day=b"), "x") == [30, 30]
    assert runs.column(runs.fork(moved, 2), "x") == [30]
    assert runs.column(runs.fork(moved, 2, "--set", "day=a"), "x") == [8]
    assert "dt=c" in runs.refusal("fork", run, "--at", 1, "--set", "day=c")
    assert "cannot be" in runs.refusal("fork", run, "--at", 1, "--set", "day=*")


def test_a_fork_reads_a_stream_from_its_new_path(runs):
    for day, factor in ("a", 1), ("b", 100):
        for number in 1, 2, 3:
            runs.batch(number, {"x": [number * factor]}, stream=f"days/{day}")
    run = runs.finish(DAILY | {"inputs": DAILY["inputs"] | {"claims": "days/${day}/{iteration}/"}})
    assert runs.column(runs.fork(run, 1, "--set", "day=b"), "x") == [200, 300]
    assert runs.column(runs.fork(run, 1), "x") == [2, 3]


def test_a_model_has_a_parameter_in_its_path(runs):
    for number in 1, 2:
        rows = lightgbm.Dataset(np.arange(100.0).reshape(-1, 1), np.full(100, number), feature_name=["x"])
        lightgbm.train({"verbose": -1, "num_threads": 1}, rows, 1).save_model(runs.data / f"model-{number}.txt")
    steps = {"paid": "SELECT max(predict(m, x)) AS x FROM claims"}
    run = runs.finish(DAILY | {"models": {"m": "model-${factor}.txt"}, "steps": steps})
    assert runs.column(run, "x") == [1, 1, 1]
    assert runs.column(runs.fork(run, 2, "--set", "factor=2"), "x") == [2]


def test_a_query_fills_paths_and_is_not_checked(runs):
    file = runs.file(DAILY | {"checks": {"never": "SELECT x FROM paid"}})
    for query in "SELECT x FROM paid", "SELECT x FROM never", "SELECT sum(x) AS x FROM 'claims/dt=${day}/'":
        options = "--workflow", file, "--data", runs.data, "--set", "day=b", "--format", "csv"
        assert runs.cluster.command("sql", query, *options).stdout.split() == ["x", "30"]


def test_each_run_of_a_sweep_reads_its_own_path(runs):
    sweep = "sweep", runs.file(DAILY), "--data", runs.data, "--json", "--set", "factor=1,2", "--set"
    assert "dt=c" in runs.refusal(*sweep, "day=a,c", "--id", "lacking")
    assert "lacking" not in runs.cluster.command("status", "--json").stdout
    members = [json.loads(line) for line in runs.cluster.command(*sweep, "day=a,b").stdout.splitlines()]
    got = {(it["params"]["day"], it["params"]["factor"]): runs.column(it["id"], "x")[0] for it in members}
    assert got == {("a", 1): 3, ("a", 2): 6, ("b", 1): 30, ("b", 2): 60}
