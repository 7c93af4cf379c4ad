"""`baton explain RUN` counts what really happened, while a run goes and after its workers have gone."""

import json
import os
import signal
from pathlib import Path

from harness import Cluster, baton, wait_for
from harness.feed import FedRun

CLAIMS, ITERATIONS = 100_000, 5
WORKFLOW = f"""
name: counted
inputs: {{claims: claims/, providers: providers/}}
loop: {{iterations: {ITERATIONS}, in_flight: 2}}
state:
  knob: {{start: SELECT 0 AS k, next: SELECT k + 1 FROM knob}}
steps:
  enriched: SELECT c.claim_id, p.specialty FROM claims c JOIN providers p ON p.provider_id = c.provider_id
  judged: SELECT c.claim_id, c.specialty FROM enriched c CROSS JOIN knob WHERE (c.claim_id + k) % 100 = 0
sinks:
  queue: {{from: judged, order_by: [claim_id]}}
"""


def explain(cluster, run):
    return json.loads(cluster.command("explain", run, "--json").stdout)


def steps(part):
    return {step["name"]: step for step in part["steps"]}


def archived(cluster):
    (catalog,) = cluster.nodes("catalog")
    return any(b"readings/" in file.read_bytes() for file in Path(catalog["dir"]).rglob("*") if file.is_file())


def test_a_finished_run_keeps_its_figures_when_every_worker_has_gone(claims, tmp_path):
    (tmp_path / "counted.yaml").write_text(WORKFLOW)
    with Cluster(tmp_path / "cluster", 3) as cluster:
        run = cluster.submit(tmp_path / "counted.yaml", claims)
        cluster.wait_for_phase(run, "finished")
        wait_for("the figures to reach the catalog", lambda: archived(cluster))
        before = explain(cluster, run)
        assert before["iterations"] == []
        baton("down", "--dir", cluster.folder)
        cluster.up()
        figures = explain(cluster, run)
        text = cluster.command("explain", run).stdout

    assert figures == before
    assert (figures["versions"], figures["absent"]) == (ITERATIONS, [])
    assert steps(figures["once"])["input `claims`"]["rows"] == CLAIMS
    assert "input `claims`" not in steps(figures["in_loop"])
    assert steps(figures["in_loop"])["step `judged`"]["rows"] == CLAIMS * ITERATIONS
    (into_sink,) = [edge for edge in figures["edges"] if edge["end"] == "the sink `queue`"]
    assert into_sink["rows"] == CLAIMS // 100 * ITERATIONS
    assert all(edge["markers"] == [] and edge["blocked_lanes"] == 0 for edge in figures["edges"])
    assert all(edge["crosses_network"] or edge["network_bytes"] == 0 for edge in figures["edges"])
    sent = [worker["network_bytes"] for part in ("once", "in_loop") for worker in figures[part]["workers"]]
    assert sum(sent) == sum(edge["network_bytes"] for edge in figures["edges"]) > 0
    assert f"The slowest worker was {figures['in_loop']['workers'][0]['worker']}" in text


def test_a_running_run_is_explained_through_a_pause_and_the_death_of_its_coordinator(tmp_path):
    def covered():
        figures = explain(cluster, run.id)
        return figures["first_version"], figures["versions"], len(figures["in_loop"]["workers"])

    with Cluster(tmp_path / "cluster", 3) as cluster:
        run = FedRun(cluster, tmp_path / "run")
        run.advance(3)
        stages = explain(cluster, run.id)["stages"]
        assert {stage["progress"]["oldest"] for stage in stages if stage["when"] == "in_loop"} == {4}
        iterations = explain(cluster, run.id)["iterations"]
        assert [(it["version"], len(it["workers"])) for it in iterations] == [(1, 3), (2, 3), (3, 3)]
        assert all(0 <= share["busy_s"] <= share["elapsed_s"] for it in iterations for share in it["workers"])
        assert "The last 3 iterations took" in cluster.command("explain", run.id).stdout
        cluster.command("pause", run.id)
        assert covered() == (1, 3, 3)
        cluster.command("resume", run.id)
        status = run.advance(5)
        # Until it heard of the pause, the first epoch may have done versions 4 and 5 too, without saving them.
        assert covered() in [(1, versions, 3) for versions in (5, 6, 7)]

        # With a third of its workers gone, the run is planned anew.
        (coordinator,) = [node for node in cluster.nodes("worker") if node["name"] == status["coordinator"]]
        os.kill(coordinator["pid"], signal.SIGKILL)
        run.advance(7)
        assert covered() == (6, 2, 2)
        assert "from version 6 on" in cluster.command("explain", run.id).stdout


def test_a_wide_worker_group_is_asked_down_a_tree_and_the_dead_are_named(tmp_path):
    with Cluster(tmp_path / "cluster", 40) as cluster:
        run = FedRun(cluster, tmp_path / "run")
        run.advance(2)
        cluster.command("pause", run.id)
        worker_group = cluster.status(run.id)["workers"]
        assert len(explain(cluster, run.id)["in_loop"]["workers"]) == len(worker_group) == 40

        # A branch has two workers, so of three in a row one would have asked another.
        dead = worker_group[20:23]
        for node in cluster.nodes("worker"):
            if node["name"] in dead:
                os.kill(node["pid"], signal.SIGKILL)
        figures = wait_for("the workers to die", lambda: len((it := explain(cluster, run.id))["absent"]) >= 3 and it)
        assert (figures["absent"], len(figures["in_loop"]["workers"])) == (dead, 37)


def test_explain_says_what_it_needs(cluster):
    assert "there is no run nothing" in cluster.command("explain", "nothing", check=False).stderr
    assert "with --data" in baton("explain", "some/file.yaml", check=False).stderr
