"""The output depends on the workflow and its input alone: not on the workers or the files."""

import pytest

import oracle
from harness import Cluster, load_cases
from harness.cases import Case

SENSITIVE = ("float", "ties", "k_means", "many_groups", "window", "with_state", "carry_update", "values", "nothing")
CASES = [case for case in load_cases("sql", "loop") if any(word in case.name for word in SENSITIVE)]

LAYOUTS = {
    2: {"files": 1},
    5: {"files": 23, "use_dictionary": False, "compression": "zstd"},
    11: {"files": 2, "row_group_size": 777, "compression": "none"},
    20: {"files": 7, "write_statistics": False, "data_page_version": "2.0"},
}


@pytest.mark.parametrize("workers", LAYOUTS)
def test_same_bits_on_other_workers_and_files(workers, cluster, tmp_path):
    with Cluster(tmp_path / "cluster", workers) as other:
        for case in CASES:
            here = tmp_path / case.name
            cluster.run(*case.write(here / "usual"), here / "want")
            other.run(*case.write(here / "other", **LAYOUTS[workers]), here / "got")
            oracle.compare(here / "want", here / "got", exact=True)


# The sum that overflows is that of a shop which is nowhere near the top of the queue. DuckDB's sums have 128 bits, so
# there is no oracle for this.
OVERFLOW_BEHIND_THE_QUEUE = """
name: overflow_behind_the_queue
inputs: {sales: sales/}
loop: {iterations: 8, in_flight: 3}
steps:
  priced: >
    SELECT id, shop, CASE WHEN $iteration = 4 AND shop = 0 THEN -1000000000000000000 ELSE id END AS cents
    FROM sales
  totals: SELECT shop, sum(cents) AS total FROM priced GROUP BY shop
  queue: SELECT p.id, t.total FROM priced p JOIN totals t ON t.shop = p.shop ORDER BY p.cents DESC, p.id LIMIT 3
sinks: {queue: {from: queue}}
---
data: {sales/: "SELECT i AS id, i // 20 AS shop FROM range(300) t(i)"}
"""


@pytest.mark.parametrize(("strategy", "pushes_down_top_k"), [("1", False), ("2", True)])
def test_same_error_when_only_top_k_candidates_are_joined(strategy, pushes_down_top_k, tmp_path):
    workflow, data = Case.parse("overflow", OVERFLOW_BEHIND_THE_QUEUE).write(tmp_path)
    with Cluster(tmp_path / "cluster", 3, BATON_STRATEGY=strategy) as cluster:
        run = cluster.submit(workflow, data)
        status = cluster.wait_for_phase(run, "failed")
        assert status["saved_version"] == 3
        assert "totals" in status["reason"] and "overflow" in status["reason"].lower()
        # The failed run has changed its plan since. One that stops short of the error shows the first plan.
        workflow.write_text(workflow.read_text().replace("$iteration = 4", "$iteration = 9"))
        run = cluster.submit(workflow, data)
        cluster.wait_for_phase(run, "finished")
        assert ("early_place" in cluster.command("explain", run).output) == pushes_down_top_k
