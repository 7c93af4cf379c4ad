"""A large state keeps a worker from sending heartbeats, so it is taken for lost and the epoch ends.

What happens: nothing fails, yet a run with a large state finishes only in a later epoch. This was seen with 540 MB
on a loaded host. To need less memory, this script has a smaller state and slower workers: they share one core with
some busy processes. The control computes as many bytes on the same core, but in a step.

The cause is in journal/bugs/N-runtime-a-large-state-holds-up-heartbeats.md.
"""

import os
import subprocess
from contextlib import ExitStack, suppress

from _guard import Guarded, leave

BUSY_PROCESSES = 7
NOTES = "SELECT value, repeat('x', 5000) || value AS note FROM range(32000)"
WORKFLOW = """
loop: {iterations: 2, max_state_bytes: 1073741824}
TABLE
  total: SELECT max(note) AS last FROM notes
sinks:
  o: {from: total}
"""
CONTROL = WORKFLOW.replace("TABLE", f"steps:\n  notes: {NOTES}")
LARGE = WORKFLOW.replace("TABLE", f"state:\n  notes:\n    start: {NOTES}\nsteps:")

with Guarded(budget_mib=4096, machine_mib=3000) as guard, ExitStack() as stack:
    core = {max(os.sched_getaffinity(0))}
    for _ in range(BUSY_PROCESSES):
        busy = subprocess.Popen(["sh", "-c", "while :; do :; done"])
        stack.callback(busy.kill)
        os.sched_setaffinity(busy.pid, core)
    for thread in (thread for pid in guard.pids for thread in os.listdir(f"/proc/{pid}/task")):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), core)
    phase, _ = guard.outcome("control", CONTROL, seconds=40)
    if phase != "finished" or guard.status("control").get("epoch") != 1:
        leave(2, f"INCONCLUSIVE: the control did not finish in its first epoch, and is {phase}")
    phase, reason = guard.outcome("large", LARGE, seconds=30)
    if (epoch := guard.status("large").get("epoch", 0)) > 1 and phase != "died":
        leave(1, f"BUG: no worker failed, but the run is {phase} in epoch {epoch} ({reason})")
    leave(0 if phase == "finished" else 2, f"The run is {phase} ({reason}), and the peak was {guard.peak_mib} MiB")
