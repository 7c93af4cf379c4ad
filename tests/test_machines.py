"""A loop's exchange that goes by machine sends each group once a machine, and changes no answer."""

import json
import os
import signal
from pathlib import Path

import pytest

import oracle
from harness import Cluster
from harness.cases import Case
from harness.feed import FedRun

ROOT = Path(__file__).parent.parent
STEPS = ("within the machine", "to one worker on each machine", "to every worker on the machine")
# The keys of its first aggregate are fixed, and those of its second are not.
SPREADING = """
name: spreading
inputs:
  links: links/
  today: days/{iteration}/
loop: {iterations: 12, in_flight: 2}
carry:
  heat:
    key: [node]
    start: SELECT DISTINCT source AS node, CAST(1 AS DOUBLE) AS heat FROM links
    update: SELECT node, heat FROM gathered
steps:
  passed: SELECT l.target, l.source, h.heat / 7 AS heat FROM links l JOIN heat h ON h.node = l.source
  gathered: SELECT target AS node, sum(heat + bonus) / 5 AS heat FROM passed CROSS JOIN today GROUP BY target
  mixed: >
    SELECT (target * $iteration) % 500 AS k, avg(heat) AS mean, max(CAST(source AS VARCHAR)) AS last, count(*) AS n
    FROM passed GROUP BY 1
sinks:
  mixed: {from: mixed}
---
data:
  links/: SELECT i % 3001 AS source, i * 7919 % 2999 AS target FROM range(120000) t(i)
  days/{iteration}/: SELECT 1 + i AS batch, i % 3 AS bonus FROM range(12) t(i)
"""


def three_machines(folder, routing):
    """They have three workers, two and two."""
    settings = {"BATON_STRATEGY": "machines", "BATON_ROUTING": routing, "BATON_SPLIT_BYTES": "1KiB"}
    return Cluster(folder / "cluster", 7, "--machines", 3, **settings)


@pytest.fixture(scope="module", params=["mesh", "grid"])
def by_machine(request, tmp_path_factory):
    with three_machines(tmp_path_factory.mktemp("machines"), request.param) as cluster:
        yield cluster


@pytest.mark.parametrize("workflow", ["examples/rings", "bench/workflows/hubs"])
def test_a_machine_sends_each_group_once(workflow, by_machine, cluster, claims, tmp_path):
    (file := tmp_path / "w.yaml").write_text((ROOT / f"{workflow}.yaml").read_text().replace("s: 150", "s: 12"))
    cluster.run(file, claims, tmp_path / "want")
    run = by_machine.submit(file, claims)
    by_machine.command("results", run, "--out", tmp_path / "got", "--follow")
    oracle.compare(tmp_path / "want", tmp_path / "got", exact=True)

    figures = json.loads(by_machine.command("explain", run, "--json").stdout)
    operators = [operator for stage in figures["stages"] for operator in stage["operators"]]
    assert all(any(step in operator["line"] for operator in operators) for step in STEPS)
    # The data has 100 providers, and the last of these merges is by provider.
    merge = [operator for operator in operators if "groups of its machine" in operator["line"]][-1]
    assert "numbered once" in merge["line"]
    assert 0 < merge["rows_out"] <= 3 * 100 * figures["versions"] < merge["rows_in"]


@pytest.mark.parametrize("routing", ["mesh", "grid"])
def test_machines_may_shrink_and_go(routing, tmp_path):
    with three_machines(tmp_path, routing) as cluster:
        run = FedRun(cluster, tmp_path / "run", case=Case.parse("spreading", SPREADING))
        for version, victims in [(3, ["worker-1"]), (7, ["worker-2", "worker-5"])]:
            run.advance(version)
            plan = cluster.command("explain", run.id).stdout
            assert all(step in plan for step in STEPS), plan
            run.feed(version + 1)
            for node in cluster.nodes("worker"):
                if node["name"] in victims:
                    os.kill(node["pid"], signal.SIGKILL)
        run.finish()
