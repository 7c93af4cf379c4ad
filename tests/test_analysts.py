"""Many runs at once: they share tables, wait their turn for memory, and a bad one hurts no other."""

import json
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest

import oracle
from faults import trace
from harness import Cluster, baton, claims_data, wait_for
from harness.client import is_settled

CUTOFFS = """
name: cutoffs
inputs: {{claims: claims/}}
loop: {{iterations: {iterations}}}
state:
  knob:
    start: SELECT {start} AS cutoff
    next: SELECT cutoff + 1 FROM knob
steps:
  load: SELECT c.region, count(*) AS flagged FROM claims c, knob k WHERE c.amount_cents > k.cutoff GROUP BY c.region
sinks:
  load: {{from: load, order_by: [region]}}
"""
ENDLESS = 10**9

BAD = """
name: bad
inputs: {{claims: claims/}}
loop: {{iterations: {iterations}}}
state:
  knob:
    start: SELECT CAST(0 AS BIGINT) AS k
    next: {next}
steps:
  pairs: SELECT a.claim_id AS a, b.claim_id + $iteration AS b FROM claims a JOIN claims b ON a.{key} = b.{key}
  out: {out}
sinks:
  out: {{from: out, order_by: [a]}}
"""
USUAL = {"iterations": 2, "key": "claim_id // 100", "next": "SELECT k + 1 FROM knob", "out": "SELECT k AS a FROM knob"}
TOO_LARGE = {
    "sink": {"out": "SELECT a, b FROM pairs"},
    "groups": {"out": "SELECT count(*) AS a FROM (SELECT a * 1000000 + b FROM pairs GROUP BY 1)"},
    # Other windows spill.
    "window": {
        "out": "SELECT max(n) AS a FROM "
        "(SELECT count(DISTINCT b) OVER (ORDER BY a + b ROWS 999 PRECEDING) AS n FROM pairs)"
    },
    "state": {"next": "SELECT a + b FROM pairs"},
}


class Office:
    def __init__(self, cluster, folder, data):
        self.cluster, self.folder, self.data = cluster, folder, data

    def submit(self, id, owner, text=None, iterations=5, start=100_000, data=None, through=None, workers=2):
        file = self.folder / f"{id}.yaml"
        file.write_text(text or CUTOFFS.format(iterations=iterations, start=start))
        where = ["--cluster", through["address"] if through else self.cluster.file, "--data", data or self.data]
        baton("submit", file, "--id", id, "--workers", workers, *where, env=os.environ | {"BATON_OWNER": owner})

    def check(self, id):
        self.cluster.command("results", id, "--follow", "--out", self.folder / id)
        oracle.run(
            oracle.Workflow.parse((self.folder / f"{id}.yaml").read_text()), self.data, self.folder / f"{id}-want"
        )
        oracle.compare(self.folder / f"{id}-want", self.folder / id)

    def queue(self):
        runs = map(json.loads, self.cluster.command("status", "--json").stdout.splitlines())
        return [run["id"] for run in sorted((run for run in runs if run["place"]), key=lambda run: run["place"])]


@pytest.fixture
def data(cache):
    return claims_data(cache, 20_000)


def test_runs_that_start_together_prepare_once_on_each_placement(tmp_path, data):
    with Cluster(tmp_path / "cluster", 6, BATON_TRACE="1") as cluster, ThreadPoolExecutor(12) as analysts:
        office, nodes, ids = Office(cluster, tmp_path, data), cluster.nodes("worker"), [f"run-{n}" for n in range(12)]
        list(analysts.map(lambda n: office.submit(ids[n], ids[n], start=1000 * n, through=nodes[n % 6]), range(12)))
        for id in ids:
            office.check(id)
        workers = [SimpleNamespace(name=node["name"], dir=Path(node["dir"])) for node in nodes]

        def has_read_claims(id):
            before_loop = [event for event in trace.events(workers, id, "operator") if event["version"] == 0]
            return sum(event["rows_in"] for event in before_loop) >= 20_000

        placements = {id: tuple(cluster.status(id)["workers"]) for id in ids}
        assert len(set(placements.values())) <= 3
        assert sorted(placements[id] for id in ids if has_read_claims(id)) == sorted(set(placements.values()))


def test_what_does_not_fit_is_queued_in_turns_and_the_queue_outlives_its_scheduler(tmp_path, data):
    with Cluster(tmp_path / "cluster", 3, "--memory", "1MiB") as cluster:
        office = Office(cluster, tmp_path, data)
        scheduler = min(cluster.nodes("worker"), key=lambda node: node["name"])
        other = max(cluster.nodes("worker"), key=lambda node: node["name"])
        office.submit("hog", "ann", iterations=ENDLESS, data="synthetic:claims=9000", workers=3)
        cluster.wait_for_version("hog", 1)
        for id, owner in [("ann-1", "ann"), ("ann-2", "ann"), ("ann-3", "ann"), ("bob-1", "bob")]:
            office.submit(id, owner, through=other)
            status = cluster.wait_for_status(id, "a place in the queue", lambda status: status["place"])
            assert status["phase"] == "queued" and "memory" in status["reason"]
            assert status["expected_end_ms"] > status["submitted_at_ms"]
        assert wait_for("the scheduler's answer", office.queue) == ["ann-1", "bob-1", "ann-2", "ann-3"]

        cluster.command("cancel", "ann-2")
        os.kill(scheduler["pid"], signal.SIGKILL)
        wait_for("the same queue", lambda: office.queue() == ["ann-1", "bob-1", "ann-3"])
        cluster.command("cancel", "hog")
        for id in ["ann-1", "bob-1", "ann-3"]:
            office.check(id)


def test_a_run_that_takes_less_than_was_guessed_need_not_yield_to_the_next(tmp_path):
    """Each is guessed at half of a worker's room for tables, and reads only two narrow columns."""
    with Cluster(tmp_path / "cluster", 2, "--memory", "320MiB", threads=1) as cluster:
        office = Office(cluster, tmp_path, None)
        office.submit("long", "ann", iterations=ENDLESS, data="synthetic:claims=2700000,seed=1")
        office.submit("next", "bob", iterations=ENDLESS, data="synthetic:claims=2700000,seed=2")
        cluster.wait_for_version("next", 1)
        assert [cluster.status("long")[key] for key in ("phase", "epoch")] == ["running", 1]


def test_a_short_run_passes_endless_ones_and_each_says_when_it_will_end(tmp_path):
    with Cluster(tmp_path / "cluster", 2, "--memory", "2GiB") as cluster:
        office, endless = Office(cluster, tmp_path, "synthetic:claims=2000000"), ["a", "b", "c", "d"]
        for id in endless:
            office.submit(id, id, iterations=ENDLESS)
        before = {id: cluster.wait_for_version(id, 1)["saved_version"] for id in endless}
        office.submit("short", "ann", iterations=50)
        short = cluster.wait_for_phase("short", "finished")
        assert short["expected_end_ms"] is None
        for id in endless:
            status = cluster.wait_for_version(id, before[id] + 10)
            assert status["expected_end_ms"] > short["ended_at_ms"] + 3_600_000
            # It takes 30 s until a run is asked to make way.
            assert short["began_at_ms"] < status["began_at_ms"] + 30_000
        assert "expected to end at" in cluster.command("status", "a").stdout


def peak_bytes(node):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) << 10


@pytest.mark.parametrize("key", ["claim_id // 100", "channel"], ids=["bit by bit", "in one batch"])
@pytest.mark.parametrize("what", TOO_LARGE)
def test_a_run_that_outgrows_its_workers_is_paused_alone(tmp_path, data, what, key):
    steps = USUAL | TOO_LARGE[what] | {"key": key}
    if what == "sink" and key != "channel":
        # These 200 million pairs alone fit, as a sink is sorted in ranges.
        steps["out"] = "SELECT a, b, repeat('x', 1000) AS note FROM pairs"
    bad = BAD.format(**steps)
    with Cluster(tmp_path / "cluster", 2, "--memory", "600MiB") as cluster:
        office = Office(cluster, tmp_path, data)
        office.submit("bad", "bob", bad, data="synthetic:claims=2000000")
        office.submit("good", "ann", iterations=50)
        paused = cluster.wait_for_own_pause("bad")
        assert "too little room" in paused["reason"]
        office.check("good")
        assert cluster.status("good")["epoch"] == 1
        assert max(map(peak_bytes, cluster.nodes("worker"))) < 800 << 20
        cluster.command("resume", "bad")
        again = cluster.wait_for_status(
            "bad", "a second try", lambda status: status["epoch"] > paused["epoch"] and is_settled(status)
        )
        assert again["phase"] == "paused" and "too little room" in again["reason"]


def test_a_step_that_would_take_days_holds_up_no_one_and_can_be_cancelled(tmp_path, data):
    """Each worker has one thread, and one batch of the bad run is 10^13 pairs."""
    days = "SELECT count(*) AS a FROM pairs p JOIN claims c ON (p.a + p.b) % 3 < c.region"
    cluster = Cluster(tmp_path / "cluster", 2)
    cluster.options = ["--workers", 2, "--threads", 1]
    with cluster:
        office = Office(cluster, tmp_path, data)

        def ticks():
            stats = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in cluster.nodes("worker")]
            return sum(int(stat[13]) for stat in stats)

        def is_idle():
            before = ticks()
            time.sleep(0.5)
            return ticks() - before < 3

        office.submit(
            "bad", "bob", BAD.format(**USUAL | {"key": "channel", "out": days}), data="synthetic:claims=100000"
        )
        wait_for("the bad run to get going", lambda: ticks() > 200)
        office.submit("good", "bob", iterations=50)
        office.check("good")
        assert cluster.status("bad")["phase"] == "running"
        cluster.command("cancel", "bad")
        wait_for("the workers to rest", is_idle)
