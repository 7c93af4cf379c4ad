"""H6: A coordinator whose links pass only small packets keeps its run for ever, and blames the healthy workers in
turn.

What happens. One machine of five loses every packet of over 1,300 bytes to and from the other workers, as after a
wrong MTU. If that machine is an ordinary worker (the control), the run leaves it out and goes on after about 40 s.
If it is the coordinator, the run saves nothing for as long as the fault lasts, though four healthy machines and the
catalog reach each other. If the run shuffles rows, an epoch ends every 20 s, with `retrying: worker-N was lost`,
where N is a healthy worker. If only its checkpoints are large, it stays in one epoch, paused with `a checkpoint
needs 2 machines`. Both are tried.

The cause is in journal/bugs/H6-half-cut-coordinator-holds-run.md.
"""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _counter import COUNTER, inconclusive
from _fleet import Fleet, isolate, wait_for

LIMIT_S = 150
SHUFFLING = """
name: shuffling
inputs: {claims: claims/, policies: policies/}
loop: {iterations: 100000000}
state:
  clock: {start: SELECT 1 AS n, next: SELECT (c.n + t.top) % 1000 FROM clock c CROSS JOIN total t}
carry:
  ledger:
    key: [policy_id]
    start: SELECT policy_id, 0 AS cents FROM policies
    update: SELECT policy_id, cents FROM groups
steps:
  groups:
    SELECT (policy_id + n) % 20000 AS policy_id, sum(amount_cents) AS cents FROM claims CROSS JOIN clock GROUP BY 1
  total: SELECT max(g.cents + coalesce(l.cents, 0)) AS top FROM groups g LEFT JOIN ledger l USING (policy_id)
sinks:
  totals: {from: total}
"""


def seconds_to_go_on(fleet, workflow, hits_coordinator):
    """None if the run does not go on; and the reasons that its status gave."""
    with fleet:
        (file := fleet.folder / "workflow.yaml").write_text(workflow)
        fleet.submit(file, "synthetic:claims=1000000", "run", "--workers", 5)
        status = wait_for(lambda: (it := fleet.status("run")).get("saved_version", 0) > 20 and it, 60)
        if not status:
            return None, []
        coordinator = fleet.worker(status["coordinator"])
        others = [worker for worker in fleet.workers if worker is not coordinator]
        victim = (coordinator if hits_coordinator else others[0]).machine
        victim.rule(fleet.machines, "meta length gt 1300 drop")
        for machine in fleet.machines:
            machine.rule([victim], "meta length gt 1300 drop")
        begun, reasons = time.time(), {}
        time.sleep(5)
        stuck_at = wait_for(lambda: fleet.status("run", others[1:]), 20)["saved_version"]

        def goes_on():
            now = fleet.status("run", others[1:])
            reasons[
                f"epoch {now.get('epoch')} under {now.get('coordinator')}: {now.get('phase')}, {now.get('reason')}"
            ] = None
            return now.get("saved_version", 0) > stuck_at + 20

        return wait_for(goes_on, LIMIT_S - (time.time() - begun), 0.5) and time.time() - begun, list(reasons)


isolate()
with tempfile.TemporaryDirectory(prefix="promises-") as scratch, ThreadPoolExecutor(3) as pool:
    fleets = [Fleet(Path(scratch, name), 5, threads=1) for name in ("control", "shuffling", "saving")]
    (control, _), *trials = pool.map(seconds_to_go_on, fleets, [SHUFFLING, SHUFFLING, COUNTER], [False, True, True])

if not control or not all(reasons for _, reasons in trials):
    inconclusive("the control, in which the machine is an ordinary worker, did not go on; or a run did not begin")
print(f"control, an ordinary worker: the run went on after {control:.0f} s")
for name, (seconds, reasons) in zip(("shuffling", "saving"), trials, strict=True):
    print(
        f"{name}: " + (f"went on after {seconds:.0f} s" if seconds else "did not go on"),
        *(f"  {it[:160]}" for it in reasons),
        sep="\n",
    )
stuck = sum(not seconds for seconds, _ in trials)
print(
    f"BUG: {stuck} of 2 runs saved nothing for {LIMIT_S} s, with four healthy machines"
    if stuck
    else "held: both runs went on"
)
sys.exit(int(bool(stuck)))
