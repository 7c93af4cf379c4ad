"""The nodes of `baton run` remove its temporary folder if it is killed."""

import subprocess

from harness import BATON, Processes, wait_for

from .fleet import preloaded

ENDLESS = """
loop: {iterations: 100000000}
steps: {one: SELECT $iteration AS n}
sinks: {out: {from: one}}
"""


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
    # A node that is just executing its remover does not show among the processes.
    wait_for("the folder to go", lambda: not list(scratch.iterdir()), timeout=10)
