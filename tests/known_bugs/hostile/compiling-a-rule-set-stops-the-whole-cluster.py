"""H21: One rule set of short predicates stops every worker for everyone, and `baton cancel` does not end that.

What happens: a state table has 30,000 predicates of under 512 bytes, within the default `max_state_bytes`. Each
worker compiles them in its own process, which took over four minutes before the trial was stopped. One compute
thread compiles, and the others block on it. The run is cancelled, and the workers go on. Another analyst's `baton
submit` gets no answer meanwhile. With 30,000 ordinary linear rules (`amount_cents + 3 * line_items + ... > N`) the
same lasts about 50 s. 250,000 rules such as `policy_id = N AND amount_cents > 1000` take a worker with a budget of
512 MiB to 1.2 GiB.

The cause is in journal/bugs/H21-compiling-a-rule-set-stops-the-whole-cluster.md.
"""

import time

from _guard import INNOCENT, Guarded, leave

WORKFLOW = """
inputs: {claims: claims/}
loop: {iterations: 2}
state:
  rules:
    start: |
      SELECT value AS rule_id, value || repeat('+1', 240) || ' > region' AS predicate, 1 AS weight FROM range(RULES)
steps:
  s: SELECT sum(rule_score(rules)) AS n FROM claims
sinks:
  o: {from: s}
"""

with Guarded(claims=200_000) as guard:
    for run, text in ("control", WORKFLOW.replace("RULES", "3")), ("innocent-before", INNOCENT):
        if (outcome := guard.outcome(run, text))[0] != "finished":
            leave(2, f"INCONCLUSIVE: {run} is {outcome}")
    phase, reason = guard.outcome("large", WORKFLOW.replace("RULES", "30000"), seconds=8)
    print(f"the run with 30,000 rules: {phase} {reason}")
    if phase == "died":
        leave(1, f"BUG: the rule set killed a worker: {reason}")
    guard.cluster.command("cancel", "large", check=False)
    phase, reason = guard.outcome("innocent-after", INNOCENT, seconds=40)
    before = guard.processor_seconds()
    time.sleep(5)
    used = guard.processor_seconds() - before
    if phase != "finished" or used > 2.5:
        leave(
            1,
            f"BUG: after the cancel, a tiny run of someone else's is not fine ({phase}: {reason}), "
            f"or the workers are busy: they used {used:.1f} s of processor time in the next 5 s",
        )
    leave(0, "OK: after the cancel another run finished, and the workers were idle")
