"""H3: One hung disk anywhere in the fleet keeps lost results from being computed again: readers wait for it for ever.

What happens. A run finishes on a fleet of seven machines, and the three that hold its files die. On a fourth, which
never had a copy, every `open` in the worker's own folder hangs. Three good machines, the catalog and the input are
there. `baton results` gets nothing, and the run is not computed again, for as long as that disk hangs. The control:
the same with no hung disk.

The cause is in journal/bugs/H3-hung-disk-blocks-recomputing.md.
"""

import sys
import tempfile
import time
from pathlib import Path

from _counter import COUNTER, inconclusive
from _fleet import Fleet, isolate, kill, wait_for

LIMIT_S = 60


def is_read_after_its_copies_are_lost(fleet, run, hangs):
    (file := fleet.folder / "short.yaml").write_text(COUNTER.replace("100000000", "20"))
    fleet.submit(file, "synthetic:claims=1000", run)
    if not wait_for(lambda: fleet.status(run).get("phase") == "finished", 60):
        inconclusive("the run did not finish")
    time.sleep(3)
    holders = [worker for worker in fleet.workers if any(it.parent.name.startswith(f"{run}@") for it in worker.files())]
    if not 0 < len(holders) <= len(fleet.workers) - 3:
        inconclusive(f"{len(holders)} workers hold the run's files")
    hung, *good = [worker for worker in fleet.workers if worker not in holders]
    if hangs:
        hung.hang_flag.touch()
    kill(holders)
    deadline = time.time() + LIMIT_S
    while time.time() < deadline:
        done = fleet.command(
            "results", run, "--out", fleet.folder / run, at=good, seconds=max(1, deadline - time.time())
        )
        if done.returncode == 0:
            break
    return done


isolate()
with tempfile.TemporaryDirectory(prefix="promises-") as scratch:
    with Fleet(Path(scratch, "control"), 7, threads=1) as fleet:
        if is_read_after_its_copies_are_lost(fleet, "run", hangs=False).returncode != 0:
            inconclusive("the control, with no hung disk, could not be read")
    print("control, with no hung disk: the results were computed again and read")
    with Fleet(Path(scratch, "trial"), 7, threads=1) as fleet:
        done = is_read_after_its_copies_are_lost(fleet, "run", hangs=True)

print(
    "held: the results were read"
    if done.returncode == 0
    else f"BUG: no results after {LIMIT_S} s: {done.stderr.strip()[-200:] or 'no message'}"
)
sys.exit(int(done.returncode != 0))
