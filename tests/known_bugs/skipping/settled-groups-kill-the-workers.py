"""C4: The groups of settled rows take memory that nothing counts or limits, and kill the workers of a run that fits.

What happens. Two workers have 512 MiB each. The workflow computes sixty statistics for each of 450,000 policies,
over the claims above a cutoff that moves. With `skip-settled-rows` off it finishes within the budget. With the
default rules, the first pass takes the workers beyond three times their budget. This script stands in for the
kernel, and kills a worker at that size.

The cause is in journal/bugs/C4-settled-groups-kill-the-workers.md.
"""

from _common import NO_SKIPPING, Watched, broken, held, inconclusive, main
from _policies import WORKFLOW, write_claims

BUDGET_MIB = 512


def check(folder):
    write_claims(folder / "data", 4_500_000)
    with Watched(folder / "control", BUDGET_MIB, 3 * BUDGET_MIB, **NO_SKIPPING) as control:
        phase, reason = control.outcome("control", WORKFLOW, folder / "data", seconds=100)
    print(f"without skipping: {phase} {reason}; peak {control.peak_mib} MiB")
    if phase != "finished":
        inconclusive(f"without skipping the run is {phase}: {reason}")
    with Watched(folder / "default", BUDGET_MIB, 3 * BUDGET_MIB) as default:
        phase, reason = default.outcome("default", WORKFLOW, folder / "data", seconds=100)
    if phase == "died":
        broken(
            f"with skipping {reason}, on a budget of {BUDGET_MIB} MiB; without, it finished in {control.peak_mib} MiB"
        )
    if phase in ("paused", "failed"):
        broken(f"it finishes without skipping, and with it is {phase}: {reason}")
    if phase != "finished":
        inconclusive(f"with skipping the run is {phase}: {reason}")
    held(f"with skipping the run is {phase}; no worker died, and the peak was {default.peak_mib} MiB")


main(check)
