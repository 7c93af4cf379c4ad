"""Many rows of one iteration have an error."""

import pytest

from harness import Cluster

WORKFLOW = """
inputs: {rows: rows/}
loop: {iterations: 1}
steps: {numbers: SELECT CAST(code AS BIGINT) AS number FROM rows}
sinks: {numbers: {from: numbers}}
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/R2-K41-the-hosts-speed-decides.md")
def test_the_message_always_names_the_same(tmp_path):
    (tmp_path / "rows").mkdir()
    for file in range(6):
        (tmp_path / f"rows/{file}.csv").write_text("code\n" + "".join(f"x{file}_{row}\n" for row in range(2000)))
    (workflow := tmp_path / "workflow.yaml").write_text(WORKFLOW)
    with Cluster(tmp_path / "cluster", 3, BATON_SPLIT_BYTES="1000") as cluster:
        reasons = {cluster.wait_for_phase(cluster.submit(workflow, tmp_path), "failed")["reason"] for _ in range(40)}
    assert len(reasons) == 1
