"""Many rows of one iteration have an error."""

import re

from harness import Cluster

WORKFLOW = """
inputs: {rows: rows/}
loop: {iterations: 1}
steps: {numbers: SELECT CAST(code AS BIGINT) AS number FROM rows}
sinks: {numbers: {from: numbers}}
"""


def test_the_message_names_one_of_them_and_always_the_same_iteration_and_step(tmp_path):
    (tmp_path / "rows").mkdir()
    for file in range(6):
        (tmp_path / f"rows/{file}.csv").write_text("code\n" + "".join(f"x{file}_{row}\n" for row in range(2000)))
    (workflow := tmp_path / "workflow.yaml").write_text(WORKFLOW)
    with Cluster(tmp_path / "cluster", 3, BATON_SPLIT_BYTES="1000") as cluster:
        reasons = {cluster.wait_for_phase(cluster.submit(workflow, tmp_path), "failed")["reason"] for _ in range(40)}
    assert all(re.search(r"step `numbers`.*'x[0-5]_\d+'", reason) for reason in reasons), reasons
    assert len({reason.partition("step `")[0] for reason in reasons}) == 1
