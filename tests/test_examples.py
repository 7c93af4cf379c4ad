"""Every workflow in examples/ agrees with the oracle, and with itself to the last bit on any number of workers."""

import pytest

import oracle
from harness import ROOT, Processes, baton


@pytest.mark.parametrize("workflow", sorted((ROOT / "examples").glob("*.yaml")))
def test_example(workflow, claims, tmp_path):
    oracle.run(oracle.Workflow.parse(workflow.read_text()), claims, tmp_path / "want", threads=2)
    for workers in (2, 7, 16):
        out = tmp_path / f"on-{workers}"
        with Processes() as processes:
            baton("run", workflow, "--data", claims, "--out", out, "--workers", workers, env=processes.env)
        oracle.compare(tmp_path / "want", out)
        oracle.compare(tmp_path / "on-2", out, exact=True)
