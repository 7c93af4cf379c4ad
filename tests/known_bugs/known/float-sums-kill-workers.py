"""C9: A grouped sum of floats of very different sizes takes memory that nothing counts, and kills several workers at
once.

What happens. Three workers have 512 MiB each. The workflow sums five floats for each claim, ten times over. If the
floats are alike in size, the run finishes or pauses within the budget. If they range from 1e-300 to 1e300, the
workers pass three times their budget within seconds. This script stands in for the kernel, and kills a worker at
that size.

The cause is in journal/bugs/C9-float-sums-kill-workers.md.
"""

from _common import ENDED, MIB, Cluster, MemoryGuard, broken, held, inconclusive, main, write

BUDGET_MIB, WORKERS = 512, 3
SUMS = [f"sum(v * {n + 1}.5)" for n in range(10)]
WORKFLOW = f"""
inputs: {{{{claims: claims/}}}}
loop: {{{{iterations: 1}}}}
steps:
  terms: SELECT claim_id, v FROM claims CROSS JOIN (VALUES {{}}) t(v)
  totals: SELECT claim_id, {" + ".join(SUMS)} AS total FROM terms GROUP BY claim_id
  summary: SELECT count(*) AS n, max(total) AS most FROM totals
sinks: {{{{summary: {{{{from: summary}}}}}}}}
"""


def attempt(folder, values):
    workflow = write(folder / "sums.yaml", WORKFLOW.format(", ".join(f"({value})" for value in values)))
    with (
        Cluster(folder / "cluster", WORKERS, "--memory", f"{BUDGET_MIB}MiB") as cluster,
        MemoryGuard([node["pid"] for node in cluster.nodes()], 3 * BUDGET_MIB * MIB) as guard,
    ):
        run = cluster.submit(workflow, "synthetic:claims=1500000", "--workers", WORKERS)
        status = {"phase": None}
        for _ in range(30):
            status = cluster.wait(run, lambda it: it["phase"] in (*ENDED, "paused"), 2)
            if len(guard.killed) >= WORKERS - 1 or status["phase"] in (*ENDED, "paused"):
                break
    print(f"{values}: {status['phase']}, a peak of {guard.peak_mib()} MiB, {len(guard.killed)} workers killed")
    return status, guard


def check(folder):
    status, guard = attempt(folder / "control", ["5e0", "4e0", "3e0", "2e0", "1e0"])
    if guard.killed or status["phase"] not in ("finished", "paused"):
        inconclusive("the control did not finish or pause within the limit")
    status, guard = attempt(folder / "trial", ["1e300", "1e100", "1e0", "1e-100", "1e-300"])
    if guard.killed:
        broken(
            f"{len(guard.killed)} of {WORKERS} workers came to three times their budget of {BUDGET_MIB} MiB and "
            "were killed"
        )
    if status["phase"] not in ("finished", "paused"):
        inconclusive(f"the run is {status['phase']}")
    held(f"the run is {status['phase']}, and no worker took over {guard.peak_mib()} MiB")


main(check)
