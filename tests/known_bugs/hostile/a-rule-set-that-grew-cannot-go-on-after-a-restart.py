"""H17: A run whose rule set has grown a little in each iteration can never go on after its workers have restarted.

What happens: `next` adds 8 rules in each of 60 iterations, which takes a twentieth of the limit each time. Without
a fault the run goes on. Then it is paused, the cluster is restarted, and it is resumed. Now it is `halted`, because
"compiling its predicate takes too much processor time". Every `baton resume` ends in the same way, so the run is
stuck for good at its saved version.

The cause is in journal/bugs/H17-a-rule-set-that-grew-cannot-go-on-after-a-restart.md.
"""

import time

from _guard import Guarded, baton, leave

WORKFLOW = """
inputs: {claims: claims/}
loop: {iterations: 1000000}
state:
  rules:
    start: SELECT 0 AS rule_id, 'day > 1' AS predicate, 1 AS weight
    next: |
      SELECT * FROM rules UNION ALL
      SELECT $iteration * 100 + value, 'abs(day' || repeat('+day', 120) || ') > ' || ($iteration * 100 + value), 1
      FROM range(8) WHERE $iteration <= 60
steps:
  s: SELECT sum(rule_score(rules)) AS n FROM claims
sinks:
  o: {from: s}
"""


def reaches(guard, version, seconds):
    """Gives None once that version is saved, and otherwise the status at a stop or at the deadline."""
    deadline = time.monotonic() + seconds
    while (status := guard.status("grown")).get("saved_version", 0) < version:
        if time.monotonic() > deadline or status["phase"] == "failed" or "halted" in (status["reason"] or ""):
            return status
        time.sleep(0.2)


with Guarded(claims=1000) as guard:
    if refusal := guard.submit("grown", WORKFLOW):
        leave(2, f"INCONCLUSIVE: {refusal}")
    if status := reaches(guard, 70, 80):
        leave(2, f"INCONCLUSIVE: without a fault the run is {status['phase']}: {status['reason']}")
    guard.cluster.command("pause", "grown")
    saved = guard.status("grown")["saved_version"]
    print(f"control: without a fault the run has saved {saved} versions, and its rules stopped growing at 61")
    baton("down", "--dir", guard.cluster.folder)
    guard.cluster.up()
    for _attempt in range(3):
        guard.cluster.command("resume", "grown")
        if not (status := reaches(guard, saved + 2, 60)):
            leave(0, "OK: the run goes on after the restart")
        if status["phase"] != "paused":
            leave(
                2 if status["phase"] == "running" else 1,
                f"after the restart the run is {status['phase']}: {status['reason']}",
            )
    leave(1, f"BUG: after a restart and 3 resumes the run is still at version {saved}: {status['reason']}")
