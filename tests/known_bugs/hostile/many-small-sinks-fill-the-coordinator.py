"""C17: Hundreds of sinks of a few megabytes each take the coordinator to four times its budget.

What happens: each of 400 sinks gets 150,000 rows of two numbers, which is 2.4 MB. Each sink is small, so the
coordinator keeps all of them in memory, and then copies them into one checkpoint. With --memory 512MiB it comes to
about 2 GiB. Here the machine has 1,536 MiB for it, as in tests/hostile. (Depending on timing, the run is sometimes
paused before that, so it gets three tries.)

The cause is in journal/bugs/C17-many-small-sinks-fill-the-coordinator.md.
"""

from _guard import Guarded, leave


def workflow(sinks):
    return """
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: SELECT amount_cents / 7.0 AS a, policy_id / 3.0 AS b FROM claims WHERE claim_id < 150000
sinks:
""" + "".join(f"  o{n}: {{from: s}}\n" for n in range(sinks))


for _ in range(3):
    with Guarded(claims=200_000, machine_mib=1536) as guard:
        if (control := guard.outcome("control", workflow(10)))[0] != "finished":
            leave(2, f"INCONCLUSIVE: the control is {control}")
        phase, reason = guard.outcome("large", workflow(400), seconds=45)
        print(f"400 sinks: {phase} {reason}; peak {guard.peak_mib} MiB")
        if phase == "died":
            leave(1, f"BUG: a workflow with 400 small sinks killed a worker with --memory 512MiB: {reason}")
leave(0, "OK: no worker died")
