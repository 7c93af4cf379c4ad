"""TPC-H, TPC-DS and a sample of SQLite's sqllogictest files give DuckDB's rows.

suites/unanswered.yaml names each query that does not run, with the reason. One that is not there fails its test, and so
does one that is there and now runs.
"""

import json
import re

import pytest
import yaml

import oracle
from harness import ROOT, baton
from suites.query import difference, write_workflow
from suites.sqllogictest import Script
from suites.tpc import Tpc

SCALES = {"tpch": 0.05, "tpcds": 0.1}
# Each file, and about how many of its queries are run.
SCRIPTS = {
    "select1": 200,
    "select2": 200,
    "select3": 200,
    "select4": 100,
    "select5": 30,
    "random/aggregates/slt_good_0": 400,
    "random/expr/slt_good_0": 400,
    "random/groupby/slt_good_0": 400,
    "random/select/slt_good_0": 400,
    "index/between/10/slt_good_0": 100,
    "index/commute/10/slt_good_0": 100,
    "index/in/10/slt_good_0": 100,
    "index/orderby/10/slt_good_0": 100,
    "index/random/10/slt_good_0": 200,
}
# These queries are tiny, so they share a run.
QUERIES_IN_A_RUN = 20
REASONS = {
    name: reason
    for reason, names in yaml.safe_load((ROOT / "tests/suites/unanswered.yaml").read_text()).items()
    for name in names
}


def surprises(answers, data, cluster, folder):
    """A line for each (query, DuckDB's rows) that is not answered as it should be. They share a run if that works."""
    name = f"{answers[0][0].name}-{len(answers)}"
    workflow = write_workflow([query for query, _ in answers], folder / f"{name}.yaml")
    # The suites' `/` of integers is SQLite's and DuckDB's with `integer_division`.
    if any("/" in query.sql for query, _ in answers):
        baton("check", workflow, "--data", data, "--fix", check=False)
    done = cluster.run(workflow, data, folder / name, check=False)
    if done.returncode == 0:
        sinks = oracle.read_output(folder / name)
        for query, want in answers:
            if query.name in REASONS:
                yield f"{query.name} now runs: take it out of unanswered.yaml"
            if wrong := difference(want, sinks[f"sinks/{query.name}"]):
                yield f"{query.name} is wrong: {wrong}\n    {query.sql[:500]!r}"
    elif len(answers) > 1:
        for half in answers[: len(answers) // 2], answers[len(answers) // 2 :]:
            yield from surprises(half, data, cluster, folder)
    else:
        [(query, _)] = answers
        diagnostics = baton("check", workflow, "--data", data, "--json", check=False)
        cause = json.loads(diagnostics.stdout.splitlines()[0])["cause"] if diagnostics.returncode else done.stderr
        reason = f"{'refused' if diagnostics.returncode else 'fails'}: {cause.strip()}"
        if not (query.name in REASONS and re.search(REASONS[query.name], reason, re.DOTALL)):
            yield f"{query.name} {reason}\n    {query.sql[:500]!r}"


@pytest.mark.parametrize(("suite", "name"), [(suite, name) for suite in SCALES for name in Tpc.names(suite)])
def test_tpc(suite, name, cluster, cache, request, tmp_path):
    tpc = Tpc(suite, request.config.getoption("--tpc-scale") or SCALES[suite], cache)
    query = tpc.query(name)
    found = list(surprises([(query, tpc.answer(query))], tpc.data, cluster, tmp_path))
    assert not found, "\n".join(found)


@pytest.mark.parametrize("path", SCRIPTS)
def test_sqllogictest(path, cluster, tmp_path):
    answers = list(Script(path, tmp_path / "data").sample(SCRIPTS[path]))
    assert len(answers) > 0.8 * SCRIPTS[path], "DuckDB answers too few of the queries"
    usual = [answer for answer in answers if answer[0].name not in REASONS]
    runs = [usual[first : first + QUERIES_IN_A_RUN] for first in range(0, len(usual), QUERIES_IN_A_RUN)]
    runs += [[answer] for answer in answers if answer[0].name in REASONS]
    found = [line for run in runs for line in surprises(run, tmp_path / "data", cluster, tmp_path)]
    print(f"{len(answers)} queries")
    assert not found, "\n".join(found)
