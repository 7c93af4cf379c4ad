"""C21: A worker whose disk hangs grows to more than twice its memory budget.

What happens. Four workers with 256 MiB each run a workflow with a carried table, and stay within that. Then fsync
stops returning on one. The others keep sending it copies, and it soon takes over 512 MiB, at which the script
stops. With a similar workflow it levelled off at 680 MiB and 516 threads. The control is the three other workers.

The cause is in journal/bugs/C21-stalled-disk-passes-memory-budget.md.
"""

import sys
import tempfile
import time
from pathlib import Path

from _counter import inconclusive, saves
from _fleet import Fleet, isolate

BUDGET_MIB, OWN_MIB, WATCH_S = 256, 130, 90
CARRYING = """
name: carrying
inputs: {policies: policies/}
loop: {iterations: 100000000}
state:
  clock: {start: SELECT 1 AS n, next: SELECT n + 1 FROM clock}
carry:
  ledger:
    key: [policy_id]
    start: SELECT policy_id, premium_cents AS cents FROM policies
    update: SELECT policy_id, (cents * 31 + n) % 1000003 FROM ledger CROSS JOIN clock
steps:
  total: SELECT sum(cents) AS cents FROM ledger
sinks:
  totals: {from: total}
"""

isolate()
with (
    tempfile.TemporaryDirectory(prefix="promises-") as scratch,
    Fleet(Path(scratch, "fleet"), 4, threads=1, memory=f"{BUDGET_MIB}MiB") as fleet,
):
    (file := Path(scratch, "carrying.yaml")).write_text(CARRYING)
    fleet.submit(file, "synthetic:claims=1000000", "run", "--workers", 4)
    if not saves(fleet, "run", 60):
        inconclusive("the run did not begin")
    stalled, *others = fleet.workers
    stalled.stall_flag.touch()
    deadline = time.time() + WATCH_S
    while time.time() < deadline and stalled.peak_kib >> 10 <= 2 * BUDGET_MIB:
        time.sleep(1)
        stalled.note_peak()

peak, control = stalled.peak_kib >> 10, max(worker.peak_kib for worker in others) >> 10
if control > BUDGET_MIB + OWN_MIB:
    inconclusive(f"a worker with a good disk took {control} MiB")
is_over = peak > BUDGET_MIB + OWN_MIB
print(
    f"{'BUG' if is_over else 'held'}: with a budget of {BUDGET_MIB} MiB, "
    f"the worker whose disk hangs took {peak} MiB, and the others {control}"
)
sys.exit(int(is_over))
