"""C12: A forgotten join condition in `until` kills the coordinator, or takes one of its threads for good.

What happens: the same query that pauses a run with `too little room` as a step has no limit at all in `loop.until`.
1. A window over a cross join of a state table of 20,000 rows grows until the worker is killed. 2. `count(*)` over a
cross join of three such tables goes on after `baton cancel` and `baton delete`. Only a restart of the worker gets
the thread back. After three such cancelled runs, two workers of two threads accepted no submission.

The cause is in journal/bugs/C12-until-runs-with-no-limit-on-memory-or-time.md.
"""

import time

from _guard import Guarded, leave

WORKFLOW = """
inputs: {claims: claims/}
loop:
  iterations: 3
  until: QUERY
state:
  t:
    start: SELECT claim_id AS k, amount_cents AS v FROM claims WHERE claim_id < ROWS
    next: SELECT k, v + 1 FROM t
steps:
  s: SELECT count(*) AS n FROM t
sinks:
  o: {from: s}
"""
WINDOW = "SELECT max(r) = 0 FROM (SELECT rank() OVER (ORDER BY a.v - b.v) AS r FROM t a, t b)"
COUNT = "SELECT count(*) = 0 FROM t a, t b, t c"


def workflow(query, rows):
    return WORKFLOW.replace("QUERY", query).replace("ROWS", str(rows))


found = []
with Guarded(claims=50_000) as guard:
    if (control := guard.outcome("control", workflow(WINDOW, 100)))[0] != "finished":
        leave(2, f"INCONCLUSIVE: the control is {control}")
    phase, reason = guard.outcome("large", workflow(WINDOW, 20_000))
    print(f"a window in `until`: {phase}: {reason}")
    if phase == "died":
        found.append(f"a window in `until` killed a worker with --memory 512MiB ({reason})")

with Guarded(claims=50_000) as guard:
    phase, reason = guard.outcome("endless", workflow(COUNT, 20_000), seconds=4)
    print(f"a cross join in `until`: {phase} {reason}")
    if phase == "running":
        guard.cluster.command("cancel", "endless")
        guard.cluster.command("delete", "endless")
        time.sleep(10)
        before = guard.processor_seconds()
        time.sleep(5)
        if (used := guard.processor_seconds() - before) > 1:
            found.append(f"from 10 to 15 s after cancel and delete, the workers used {used:.1f} s of processor time")

leave(1, "BUG: " + "; and ".join(found)) if found else leave(0, "OK: `until` is contained like a step")
