"""H2: A run waits for ever for one worker's cache files, which can all be computed again, and says `running` with no
reason.

What happens. A run over files fills the caches of four workers, and they are restarted, so that the caches are on
disk only. Then every `open` in one worker's own folder hangs. The inputs and three good machines are there. The
same workflow, submitted again, stays at version 0 for as long as the disk hangs. The control: if that worker's
cache folder is removed before it starts, the same hung disk does not hold the run up.

The cause is in journal/bugs/H2-hung-cache-holds-run.md.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

from _counter import inconclusive
from _fleet import Fleet, isolate, kill, start, wait_for

LIMIT_S = 60
WORKFLOW = "examples/calibrate.yaml"


def finishes(fleet, data, run, asked):
    fleet.command("submit", WORKFLOW, "--data", data, "--id", run, "--workers", 4, at=asked)
    return wait_for(lambda: fleet.status(run, asked).get("phase") == "finished", LIMIT_S, 0.2)


def finishes_with_a_hung_disk(fleet, data, run, keeps_cache):
    hung, *others = fleet.workers
    written = wait_for(
        lambda: all("baton_cache_unwritten_entries 0" in fleet.get(it, "/metrics")[1] for it in fleet.workers), 45
    )
    if not written:
        inconclusive("the caches were not written")
    time.sleep(1)
    kill(fleet.workers)
    if not keeps_cache:
        shutil.rmtree(hung.dir / "cache", ignore_errors=True)
    start(fleet.workers)
    fleet.ready(30)
    time.sleep(2)
    hung.hang_flag.touch()
    finished, status = finishes(fleet, data, run, others), fleet.status(run, others)
    hung.hang_flag.unlink()
    wait_for(lambda: fleet.status(run, others).get("phase") == "finished", 20, 0.2)
    return finished, status


isolate()
with tempfile.TemporaryDirectory(prefix="promises-") as scratch, Fleet(Path(scratch, "fleet"), 4, threads=1) as fleet:
    Fleet.local("gen", data := Path(scratch, "data"), "--claims", 1_000_000)
    if not finishes(fleet, data, "cold", fleet.workers):
        inconclusive("the first run did not finish")
    finished, status = finishes_with_a_hung_disk(fleet, data, "warm", keeps_cache=True)
    if not finishes_with_a_hung_disk(fleet, data, "control", keeps_cache=False)[0]:
        inconclusive("the control, with no cache on the hung disk, did not finish")
    print("control, with no cache on the hung disk: the run finished")

if finished:
    print("held: the run did without the cache")
    sys.exit(0)
print(
    f"BUG: after {LIMIT_S} s the run is {status.get('phase')} at version {status.get('saved_version')}, "
    f"with the reason {status.get('reason')}"
)
sys.exit(1)
