"""The nodes of `baton run` remove its temporary folder if it is killed."""

import subprocess

import pytest

from harness import BATON, Processes, wait_for

from .fleet import preloaded

ENDLESS = """
loop: {iterations: 100000000}
steps: {one: SELECT $iteration AS n}
sinks: {out: {from: one}}
"""


@pytest.mark.xfail(strict=False, reason="a known issue: N-launch-a-killed-run-leaves-its-folder")
def test_no_node_writes_after_the_last_has_cleared_up(cache, tmp_path):
    (workflow := tmp_path / "endless.yaml").write_text(ENDLESS)
    (scratch := tmp_path / "tmp").mkdir()
    got = tmp_path / "got"
    with Processes(TMPDIR=str(scratch), **preloaded(cache, "slow_exit")) as processes:
        command = [BATON, "run", workflow, "--data", "synthetic:claims=10", "--out", got, "--workers", "3"]
        parent = subprocess.Popen(command, env=processes.env)
        wait_for("some output", lambda: any(got.glob("[!.]*/*/*.parquet")))
        parent.kill()
        parent.wait()
    assert not list(scratch.iterdir())
