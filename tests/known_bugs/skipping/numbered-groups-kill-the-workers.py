"""C6: An aggregate that is `numbered once` makes the states of all its groups before it asks for their memory, and
kills workers.

What happens. Two workers have 512 MiB each. The workflow computes sixty statistics for each of 250,000 policies, in
a loop so short that the claims are not sharded by policy. With `reuse-fixed-keys` off, the run pauses within the
budget. With the default rules, a worker passes three times its budget in the first iteration. This script stands in
for the kernel, and kills it at that size.

The cause is in journal/bugs/C6-numbered-groups-kill-the-workers.md.
"""

from _common import Watched, broken, held, inconclusive, main
from _policies import WORKFLOW, write_claims

BUDGET_MIB = 512
SHORT = WORKFLOW.replace("iterations: 50", "iterations: 8")


def check(folder):
    write_claims(folder / "data", 2_500_000)
    rules = {"BATON_DISABLED_RULES": "reuse-fixed-keys,skip-settled-rows"}
    with Watched(folder / "control", BUDGET_MIB, 3 * BUDGET_MIB, **rules) as control:
        phase, reason = control.outcome("control", SHORT, folder / "data")
    print(f"without numbered groups: {phase} {reason}; peak {control.peak_mib} MiB")
    if phase not in ("finished", "paused"):
        inconclusive(f"without numbered groups the run is {phase}: {reason}")
    before = f"without, it is {phase} in {control.peak_mib} MiB"
    with Watched(folder / "default", BUDGET_MIB, 3 * BUDGET_MIB) as default:
        phase, reason = default.outcome("default", SHORT, folder / "data", seconds=100)
    if phase == "died":
        broken(f"with numbered groups {reason}, on a budget of {BUDGET_MIB} MiB; {before}")
    if phase not in ("finished", "paused"):
        inconclusive(f"with numbered groups the run is {phase}: {reason}")
    held(f"with numbered groups the run is {phase}; no worker died, and the peak was {default.peak_mib} MiB")


main(check)
