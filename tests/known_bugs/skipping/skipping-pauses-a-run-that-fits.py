"""H29: A run that fits its workers is paused for good, because skipping turns its streaming aggregate into one that
holds all groups.

What happens. Two workers have 512 MiB each. The workflow computes sixty statistics for each of 250,000 policies.
With `skip-settled-rows` off it finishes, as its aggregate is `streaming`. With the default rules it saves version
1, makes a pass, and pauses with `too little room`, blaming the analyst's step. `baton resume` ends in the same
pause, at the same version.

The cause is in journal/bugs/H29-skipping-pauses-a-run-that-fits.md.
"""

from _common import NO_SKIPPING, Watched, broken, held, inconclusive, main
from _policies import WORKFLOW, write_claims

BUDGET_MIB, MACHINE_MIB = 512, 4096


def check(folder):
    write_claims(folder / "data", 2_500_000)
    with Watched(folder / "control", BUDGET_MIB, MACHINE_MIB, **NO_SKIPPING) as control:
        phase, reason = control.outcome("control", WORKFLOW, folder / "data", seconds=80)
        print(f"without skipping: {phase} {reason}; peak {control.peak_mib} MiB")
        if phase != "finished":
            inconclusive(f"without skipping the run is {phase}: {reason}")
        want = control.rows("control", "widest")
    with Watched(folder / "default", BUDGET_MIB, MACHINE_MIB) as default:
        phase, reason = default.outcome("default", WORKFLOW, folder / "data", seconds=80)
        if phase == "paused":
            versions = [default.cluster.status("default")["saved_version"]]
            for _ in range(2):
                default.cluster.command("resume", "default")
                phase, reason = default.wait("default", seconds=30)
                versions.append(default.cluster.status("default")["saved_version"])
                if phase != "paused":
                    break
            broken(
                f"it finishes without skipping; with it, it pauses, and two resumes leave it {phase} "
                f"(saved versions {versions} of 6): {reason}"
            )
        if phase != "finished":
            inconclusive(f"with skipping the run is {phase}: {reason}")
        if default.rows("default", "widest") != want:
            broken("the rows differ from those without skipping")
    held(f"the run finishes with skipping too, with the same rows, in {default.peak_mib} MiB")


main(check)
