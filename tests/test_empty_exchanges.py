"""In a grid, the exchanges behind a join with an empty replicated table send nothing, in just those versions."""

import json

import pytest

import oracle
from harness import Cluster
from harness.data import write_data

# `watched` has rows in every third version, and several versions are in flight, so silent ones overtake the others.
WORKFLOW = """
inputs: {sales: sales/, returns: returns/}
loop: {iterations: 12, in_flight: 3}
state:
  clock: {start: SELECT 1 AS tick, next: SELECT tick + 1 FROM clock}
  watched:
    start: SELECT CAST(i AS BIGINT) AS kind FROM (VALUES (1), (2)) t(i) WHERE false
    next: SELECT CAST((i + $iteration) % 7 AS BIGINT) FROM (VALUES (1), (2)) t(i) WHERE $iteration % 3 = 0
steps:
  chosen: SELECT * FROM sales WHERE kind IN (SELECT kind FROM watched)
  shops: SELECT shop, sum(cents) AS cents FROM chosen GROUP BY shop
  prices: SELECT cents % 500 AS price, count(*) AS shops FROM shops GROUP BY 1
  bands: SELECT (price + shops) % 50 AS band, sum(shops) AS shops FROM prices GROUP BY 1
  total: SELECT count(*) AS bands, max(shops) AS most FROM bands
  others: SELECT shop % 5 AS lot, count(*) AS n FROM returns WHERE kind NOT IN (SELECT kind FROM watched) GROUP BY 1
sinks:
  bands: {from: bands, order_by: [band]}
  total: {from: total}
  others: {from: others, order_by: [lot]}
"""


@pytest.mark.parametrize("strategy", ["shuffle", "machines"])
def test_an_exchange_is_silent_while_its_gate_is_empty(strategy, tmp_path):
    data, workflow = tmp_path / "data", tmp_path / "workflow.yaml"
    rows = "SELECT i % 7 AS kind, i * 31 % 1009 AS shop, i * 37 % 10007 AS cents FROM range(20000) t(i)"
    write_data(data, {"sales/": rows, "returns/": f"{rows} WHERE i % 3 = 0"}, files=14)
    workflow.write_text(WORKFLOW)
    settings = {"BATON_ROUTING": "grid", "BATON_STRATEGY": strategy, "BATON_SPLIT_BYTES": "1KiB", "BATON_TRACE": "1"}
    settings |= {"BATON_REPLAN": "never", "BATON_DISABLED_RULES": "skip-settled-rows"}
    with Cluster(tmp_path / "cluster", 6, "--machines", 3, threads=1, **settings) as cluster:
        cluster.run(workflow, data, tmp_path / "got")
    oracle.run(oracle.Workflow.parse(WORKFLOW), data, tmp_path / "want", threads=1)
    oracle.compare(tmp_path / "want", tmp_path / "got")

    events = [json.loads(line) for file in cluster.folder.glob("*/trace.jsonl") for line in file.open()]
    silent = {(it["edge"], it["version"]) for it in events if it["event"] == "marker_implied"}
    relayed = {(it["edge"], it["version"]) for it in events if it.get("marker") == "closing"}
    assert {version for _, version in silent} == set(range(1, 13)) - {6, 9, 12}
    assert not silent & relayed and {edge for edge, _ in silent} & {edge for edge, _ in relayed}
