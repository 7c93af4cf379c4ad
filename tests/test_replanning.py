"""A run whose plan rests on a wrong guess takes a better one, and gives the same answer."""

import json
import os
import signal

from harness import Cluster
from harness.cases import Case
from harness.feed import FedRun

# A carried table is taken to stay as large as it starts, so the first plan sorts this one on the coordinator.
FLOODED = """
name: flooded
inputs:
  accounts: accounts/
  today: days/{iteration}/
loop: {iterations: 60, in_flight: 2}
state:
  knob: {start: SELECT 0 AS k, next: SELECT k + 1 FROM knob}
carry:
  balances:
    key: [id]
    start: SELECT CAST(id AS BIGINT) AS id, CAST(0 AS BIGINT) AS cents FROM (VALUES (1), (2), (3), (4), (5)) AS few(id)
    update: >
      SELECT id, cents FROM accounts WHERE $iteration = 1 UNION ALL SELECT id, cents FROM today WHERE $iteration > 1
steps:
  neighbours: SELECT cents, lag(cents) OVER (PARTITION BY cents % 1000 ORDER BY id) AS earlier FROM balances
  rises: SELECT count(*) AS rises, sum(cents) AS cents FROM neighbours CROSS JOIN knob WHERE cents > earlier + k
sinks:
  rises: {from: rises}
---
data:
  accounts/: SELECT i AS id, i * 7919 % 100003 AS cents FROM range(ACCOUNTS) t(i)
  days/{iteration}/: SELECT 1 + i % 60 AS batch, i AS id, i * 37 % 1013 AS cents FROM range(600) t(i)
"""


def flooded(accounts):
    return Case.parse("flooded", FLOODED.replace("ACCOUNTS", str(accounts)))


def explain(cluster, run):
    return json.loads(cluster.command("explain", run.id, "--json").stdout)


def places_of_windows(figures):
    """Where the loop's windows run, in the words of their stages' titles."""
    stages = [stage for stage in figures["stages"] if any("window" in step["line"] for step in stage["operators"])]
    return [stage["title"].split(", ")[1] for stage in stages]


def test_a_wrong_guess_is_corrected_and_the_next_coordinator_keeps_the_better_plan(tmp_path):
    with Cluster(tmp_path / "cluster", 4) as cluster:
        run = FedRun(cluster, tmp_path / "run", case=flooded(200_000))
        run.advance(1)
        assert places_of_windows(explain(cluster, run)) == ["on the coordinator worker"]

        run.advance(3)
        cluster.wait_for_status(run.id, "a second epoch", lambda status: status["epoch"] > 1)
        status = run.advance(4)
        figures = explain(cluster, run)
        assert places_of_windows(figures) == ["shard by shard"]
        text = cluster.command("explain", run.id).stdout
        assert "Planned again after version 3: carried table `balances` has 200000 rows where 5 were expected" in text

        (coordinator,) = [node for node in cluster.nodes("worker") if node["name"] == status["coordinator"]]
        os.kill(coordinator["pid"], signal.SIGKILL)
        run.advance(5)
        assert places_of_windows(explain(cluster, run)) == ["shard by shard"]
        run.finish()
        assert explain(cluster, run)["replans"] == figures["replans"]


def test_a_wrong_guess_that_costs_little_is_left_alone(cluster, tmp_path):
    run = FedRun(cluster, tmp_path / "run", case=flooded(2000))
    run.finish()
    assert explain(cluster, run)["replans"] == []
