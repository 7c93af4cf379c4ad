"""In a grid, a row's messages cross between machines together, and relays take turns at an exchange with many rows."""

import json
from collections import defaultdict

import pytest

import oracle
from harness import Cluster
from harness.data import write_data

WORKERS, ITERATIONS = 16, 24
# It has an edge to the coordinator, a ranking that relays thin, a sink on every worker, and carried rows.
WORKFLOW = f"""
inputs: {{sales: sales/}}
loop: {{iterations: {ITERATIONS}, in_flight: 3}}
state:
  bar: {{start: SELECT 1 AS shift, next: SELECT (shift + n) % 1000 FROM bar CROSS JOIN total}}
carry:
  seen:
    key: [shop]
    start: SELECT DISTINCT shop, 0 AS version FROM sales
    update: SELECT shop, $iteration AS version FROM best
steps:
  scored: SELECT id, shop, (cents * shift + $iteration) % 101 AS score FROM sales CROSS JOIN bar
  total: SELECT count(*) AS n FROM scored WHERE score > 50
  ranked: SELECT *, rank() OVER (PARTITION BY shop ORDER BY score DESC, id % 3) AS place FROM scored
  top: SELECT * FROM ranked WHERE place <= 5
  best: SELECT shop FROM top GROUP BY shop HAVING sum(id) % 2 = 0
  tally: SELECT version, count(*) AS shops FROM seen GROUP BY version
sinks:
  top: {{from: top, order_by: [id]}}
  tally: {{from: tally, order_by: [version]}}
"""


@pytest.fixture(scope="module", params=[2, WORKERS], ids=["shared machines", "a machine each"])
def traced(request, tmp_path_factory):
    """The number of machines, and the events of a run whose answer was right."""
    folder = tmp_path_factory.mktemp("convoys")
    data, workflow = folder / "data", folder / "workflow.yaml"
    rows = "SELECT i AS id, i * 31 % 97 AS shop, i * 37 % 10007 AS cents FROM range(64000) t(i)"
    write_data(data, {"sales/": rows}, files=2 * WORKERS)
    workflow.write_text(WORKFLOW)
    settings = {"BATON_ROUTING": "grid", "BATON_STRATEGY": "shuffle", "BATON_SPLIT_BYTES": "1KiB", "BATON_TRACE": "1"}
    # A worker has about 1,300 bytes for the ranking, which then takes two columns of four.
    settings |= {"BATON_REPLAN": "never", "BATON_QUIET_BYTES": "1800"}
    with Cluster(folder / "cluster", WORKERS, "--machines", request.param, threads=1, **settings) as cluster:
        cluster.run(workflow, data, folder / "got")
    oracle.run(oracle.Workflow.parse(WORKFLOW), data, folder / "want", threads=1)
    oracle.compare(folder / "want", folder / "got")
    files = cluster.folder.glob("*/trace.jsonl")
    return request.param, [json.loads(line) | {"worker": file} for file in files for line in file.open()]


def test_closings_offers_and_checkpoints_leave_a_shared_machine_together(traced):
    machines, events = traced
    convoys = [it for it in events if it["event"] == "convoy_sent"]
    topics = {it["topic"].partition("(")[0] for it in convoys}
    assert topics == (set() if machines == WORKERS else {"Closing", "Offers", "Checkpoint"})
    assert all(it["members"] > 1 for it in convoys)


def test_the_relays_of_a_way_of_several_columns_change_from_one_version_to_the_next(traced):
    relays = defaultdict(set)
    for it in traced[1]:
        if it.get("marker") == "closing":
            relays[it["worker"], it["edge"], it["version"]].add(it["to"])
    pairs = [(now, relays.get((worker, edge, version + 1), ())) for (worker, edge, version), now in relays.items()]
    changes = {(len(now), now != then) for now, then in pairs if len(now) == len(then)}
    assert {(1, False), (2, True)} <= changes and not changes & {(1, True), (2, False)}
