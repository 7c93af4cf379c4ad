"""Rows that meet a few rows of the state each, in any wording: the same bits as with no rule and no kernel of ours."""

import pytest

import oracle
from harness import Case, Cluster

# The centres come and go, two of them tie, one becomes NaN, and one kind of point has fewer than the others.
WORKFLOW = """
name: layers
inputs: {points: points/}
loop: {iterations: 5}
state:
  every:
    start: SELECT k, at FROM (VALUES (0, -0.0), (1, 2.5), (2, 2.5), (3, 1e9), (4, -3.25)) AS t(k, at)
    next: SELECT k, CASE WHEN $iteration = 3 AND k = 4 THEN ln(-abs(at)) ELSE at * 1.1 + k / 7.0 END FROM every
  kinds:
    start: SELECT * FROM (VALUES ('a'), ('b')) AS s(kind), (VALUES (0, 0.5), (1, 2.5), (2, -9.0)) AS t(k, at)
    next: SELECT kind, k, at * 1.3 FROM kinds WHERE $iteration < 4 OR kind = 'a' OR k > 0
steps:
  centres: SELECT * FROM every WHERE k <= 7 - $iteration OR k = 4
  pairs: SELECT p.*, k, abs(x - at) AS d FROM points p CROSS JOIN centres
  keyed: SELECT p.*, k, exp(-abs(x - at) * 9) AS w FROM points p JOIN kinds USING (kind)
  picked: QUERY
  totals: SELECT k, count(*) AS n, sum(v) AS v, min(v) AS least, sum(id % 1000) AS ids FROM picked GROUP BY k
sinks: {totals: {from: totals}}
---
data:
  points/: |
    SELECT CASE WHEN i = 70001 AND ODD THEN 70000 WHEN i < 89998 OR NOT ODD THEN i END AS id, 'claim ' || i AS text_id,
           ['a', 'b'][1 + i % 7 % 2] AS kind,
           CASE WHEN i % 40000 <> 9 OR NOT ODD THEN (i * 53 % 401) * 0.125e0 - 20 END AS x
    FROM range(90000) t(i)
"""
QUERIES = [
    "SELECT id, k, d AS v FROM pairs QUALIFY row_number() OVER (PARTITION BY id ORDER BY d) = 1",
    "SELECT id, k, d AS v FROM pairs QUALIFY rank() OVER (PARTITION BY text_id ORDER BY d DESC) = 1",
    "SELECT id, k, x * row_number() OVER (PARTITION BY id ORDER BY d, k DESC) AS v FROM pairs",
    "SELECT id, k, d AS v FROM pairs QUALIFY rank() OVER (PARTITION BY id, x ORDER BY d) <= 2",
    "SELECT DISTINCT ON (id) id, k, d AS v FROM pairs ORDER BY id, d, k",
    "SELECT id, k, d AS v FROM pairs QUALIFY d = min(d) OVER (PARTITION BY id)",
    "SELECT id, k, d AS v FROM pairs JOIN (SELECT id, min(d) AS d FROM pairs GROUP BY id) USING (id, d)",
    "SELECT id, k, d - (SELECT max(d) FROM pairs o WHERE o.id = p.id) AS v FROM pairs p",
    "SELECT id, k, d AS v FROM pairs WHERE (id, d) IN (SELECT id, min(d) FROM pairs GROUP BY id)",
    "SELECT id, k, w / sum(w) OVER (PARTITION BY id) AS v FROM keyed",
    "SELECT id, k, w * n / z v FROM (SELECT id, sum(w) z, count(w) n FROM keyed GROUP BY id) JOIN keyed USING (id)",
    "SELECT id, max(k) AS k, sum(exp(-d)) + avg(d) + x AS v FROM pairs GROUP BY id, x",
    "SELECT id, arg_min(k, d) AS k, arg_max(x - k, d) AS v FROM pairs GROUP BY id, x",
    "SELECT id, k, exp(-d * d) / sum(exp(-d * d) + 1e-9 * k) OVER (PARTITION BY id) AS v FROM pairs",
    "SELECT id, k, d AS v FROM pairs QUALIFY row_number() OVER (PARTITION BY id ORDER BY floor(d) DESC, k DESC) = 1",
    "SELECT id, k, w AS v FROM keyed QUALIFY row_number() OVER (PARTITION BY id ORDER BY w DESC, k) = 1",
]


@pytest.fixture(scope="module")
def plain(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("plain"), 2, BATON_DISABLED_RULES="all", BATON_KERNELS="plain") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def sharding(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("sharding"), 2, threads=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def shuffling(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("shuffling"), 2, threads=1, BATON_STRATEGY="shuffle") as cluster:
        yield cluster


# Odd points have NULLs and an id that repeats. A vector program leaves their batches to the operators.
@pytest.mark.parametrize("odd", ["true", "false"])
@pytest.mark.parametrize("query", QUERIES)
def test_the_answer_is_the_same(query, odd, plain, sharding, shuffling, tmp_path):
    # By its prices, the planner would group so few rows on the coordinator.
    cluster = shuffling if query.endswith("GROUP BY id, x") else sharding
    workflow, data = Case.parse("layers", WORKFLOW.replace("QUERY", query).replace("ODD", odd)).write(tmp_path)
    plain.run(workflow, data, tmp_path / "want")
    run = f"layers-{QUERIES.index(query)}-{odd}"
    cluster.command("run", workflow, "--data", data, "--out", tmp_path / "got", "--id", run)
    oracle.compare(tmp_path / "want", tmp_path / "got", exact=True)
    explanation = cluster.command("explain", run).output
    assert "in layers" in explanation
    if odd == "false" and query in (QUERIES[4], QUERIES[9], QUERIES[13], QUERIES[15]):
        assert any("in layers" in line and "(compiled" in line for line in explanation.splitlines()), explanation
