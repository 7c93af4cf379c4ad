"""C2: A workflow that passes its dry run overflows the stack of the worker that coordinates it.

What happens: 1,400 or more chained steps over 1,000 claims, each with two DISTINCTs, are accepted, and the
coordinator dies with "a stack overflow or a bad memory access". Every other run on that worker loses its epoch.
1,200 such steps finish, and a chain that is much longer is refused.

The cause is in journal/bugs/C2-a-long-chain-of-steps-overflows-a-workers-stack.md.
"""

from _guard import Guarded, leave


def workflow(steps):
    chain = "".join(
        f"  s{n}: SELECT DISTINCT k + 1 AS k FROM (SELECT DISTINCT k + 1 AS k FROM s{n - 1})\n" for n in range(1, steps)
    )
    return (
        "inputs: {claims: claims/}\nloop: {iterations: 1}\nsteps:\n  s0: SELECT claim_id AS k FROM claims\n"
        f"{chain}  total: SELECT sum(k) AS k FROM s{steps - 1}\nsinks:\n  o: {{from: total}}\n"
    )


with Guarded(claims=1000) as guard:
    if (control := guard.outcome("control", workflow(100)))[0] != "finished":
        leave(2, f"INCONCLUSIVE: the control is {control}")
    for steps in 1400, 1600, 1900:
        phase, reason = guard.outcome(f"chain-{steps}", workflow(steps), seconds=45)
        print(f"{steps} steps: {phase} {reason[:150]}")
        if phase == "died":
            logs = "".join(log.read_text(errors="replace") for log in (guard.cluster.folder / "logs").glob("*.log"))
            cause = next((line.partition("cause=")[2] for line in logs.splitlines() if "has crashed" in line), reason)
            leave(1, f"BUG: an accepted chain of {steps} steps killed a worker: {cause}")
    leave(0, "OK: no chain killed a worker")
