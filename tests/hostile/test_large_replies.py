"""A function that fits its sandbox, and whose result does not fit the worker."""

import re
from pathlib import Path

from harness import Cluster
from harness.client import is_settled

from .make.optimizing import write

# Each of 60 groups captures all of a text of 4 MB.
WORKFLOW = f"""
inputs: {{claims: claims/}}
loop: {{iterations: 1}}
steps:
  s: >
    SELECT sum(cardinality(regexp_match(repeat('a', 4000000 + id + $iteration), '{"(" * 60}a*{")" * 60}'))) AS n
    FROM claims
sinks: {{o: {{from: s}}}}
"""


def test_a_large_reply_from_a_sandbox_stays_within_the_budget(tmp_path):
    write(tmp_path / "claims", {"id": range(4)}, files=4)
    (workflow := tmp_path / "workflow.yaml").write_text(WORKFLOW)
    with Cluster(tmp_path / "cluster", 2, "--memory", "512MiB", threads=4) as cluster:
        run = cluster.submit(workflow, tmp_path)
        assert cluster.wait_for_status(run, "an end", is_settled)["phase"] in ("paused", "finished")
        for worker in cluster.nodes("worker"):
            peak_kib = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{worker['pid']}/status").read_text())[1]
            assert int(peak_kib) >> 10 <= 512 + 130
