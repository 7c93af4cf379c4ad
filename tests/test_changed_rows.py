"""Running only the rows whose look-ups have changed, and sending only differences, change no answer."""

import json
import os
import signal
from pathlib import Path

import pytest

import oracle
from conftest import GRID
from harness import Cluster

ROOT = Path(__file__).parent.parent
# With fewer, the planner looks the claims up, and not the other way round.
CLAIMS = "synthetic:claims=500000"
# Distances from a few policies, as floats: a table that grows, a `min`, and a union.
DISTANCES = """
name: distances
inputs: {claims: claims/}
loop: {iterations: 14, in_flight: 2}
carry:
  reached:
    key: [policy_id]
    start: SELECT DISTINCT policy_id, 0.0 AS distance FROM claims WHERE policy_id % 4 = 0
    update: SELECT policy_id, min(distance) FROM offers GROUP BY policy_id
steps:
  hops: SELECT policy_id, (policy_id * 7 + day) % 50000 AS other, amount_cents / 100.0 AS length FROM claims
  offers: |
    SELECT other AS policy_id, distance + length AS distance FROM hops JOIN reached USING (policy_id)
    UNION ALL SELECT policy_id, distance FROM reached
  size: SELECT count(*) AS policies, round(sum(distance), 2) AS total FROM reached
sinks: {size: {from: size}}
"""


@pytest.fixture(scope="module")
def clusters(tmp_path_factory):
    with (
        Cluster(tmp_path_factory.mktemp("plain"), 2, BATON_DISABLED_RULES="reuse-fixed-keys") as plain,
        Cluster(tmp_path_factory.mktemp("mesh"), 2) as mesh,
        Cluster(tmp_path_factory.mktemp("grid"), 4, "--machines", 2, BATON_STRATEGY="machines", **GRID) as grid,
    ):
        yield {"plain": (plain, 2), "mesh": (mesh, 2), "grid": (grid, 4)}


def explained(clusters, name, workflow, data, folder):
    (cluster, workers), run = clusters[name], f"{workflow.stem}-{folder.name}"
    cluster.command("run", workflow, "--data", data, "--out", folder / name, "--id", run, "--workers", workers)
    return json.loads(cluster.command("explain", run, "--json").stdout)


@pytest.mark.parametrize("name", ["examples/rings", "bench/workflows/peeling", "distances"])
def test_few_rows_are_run_and_the_answer_is_the_same(name, clusters, tmp_path):
    (tmp_path / "distances.yaml").write_text(DISTANCES)
    workflow = (tmp_path if name == "distances" else ROOT) / f"{name}.yaml"
    runs = {cluster: explained(clusters, cluster, workflow, CLAIMS, tmp_path) for cluster in clusters}
    for cluster in ("mesh", "grid"):
        oracle.compare(tmp_path / "plain", tmp_path / cluster, exact=True)
    operators = [operator for stage in runs["mesh"]["stages"] for operator in stage["operators"]]
    assert any(0 < it["rows_in_doubt"] < it["rows_in"] / 10 for it in operators if "incremental" in it["line"])


def test_a_loop_that_stands_still_sends_no_values(clusters, claims, tmp_path):
    workflow = tmp_path / "labels.yaml"
    workflow.write_text((ROOT / "bench/workflows/labels.yaml").read_text().replace("iterations: 15", "iterations: 300"))
    run = explained(clusters, "grid", workflow, claims, tmp_path)
    lines = {it["edge"]: it["line"] for stage in run["stages"] for it in stage["operators"]}
    fixed = [edge for at, edge in enumerate(run["edges"]) if "sent once" in lines[at]]
    # A label takes two bytes, and at least half of them leave their worker.
    assert 0 < sum(edge["network_bytes"] for edge in fixed) < sum(edge["rows"] for edge in fixed) / 2


def test_the_death_of_a_worker_that_keeps_totals_changes_no_answer(clusters, tmp_path):
    workflow = tmp_path / "peeling.yaml"
    text = (ROOT / "bench/workflows/peeling.yaml").read_text()
    workflow.write_text(text.replace("iterations: 40", "iterations: 1500, in_flight: 2"))
    explained(clusters, "plain", workflow, CLAIMS, tmp_path)
    with Cluster(tmp_path / "cluster", 4, **GRID) as cluster:
        run = cluster.submit(workflow, CLAIMS)
        coordinator = cluster.wait_for_version(run, 20)["coordinator"]
        os.kill(next(it["pid"] for it in cluster.nodes() if it["name"] == coordinator), signal.SIGKILL)
        cluster.wait_for_phase(run, "finished")
        cluster.command("results", run, "--out", tmp_path / "got")
    oracle.compare(tmp_path / "plain", tmp_path / "got", exact=True)
