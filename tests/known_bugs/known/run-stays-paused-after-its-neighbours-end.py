"""H11: A run that fits its workers is paused for good because other runs were there at the same time.

What happens. A workflow finishes on two workers of 512 MiB, as the control shows. Four analysts then submit it at
once. Some of the runs are paused with `too little room`. The others finish, the cluster is idle, and the paused
ones stay paused.

The cause is in journal/bugs/H11-run-stays-paused-after-its-neighbours-end.md.
"""

from _common import Cluster, broken, held, inconclusive, main, wait_for, write
from _pairs import DATA, WORKFLOW

PATIENCE_S = 40


def check(folder):
    workflow = write(folder / "pairs.yaml", WORKFLOW.format(fan=200, iterations=3))
    with Cluster(folder / "cluster", 2, "--memory", "512MiB") as cluster:
        for _ in range(2):
            status = cluster.settle(cluster.submit(workflow, DATA, "--workers", 2))
            if status["phase"] != "finished":
                inconclusive(f"alone, the run is {status['phase']}: {status['reason']}")
        runs = [cluster.submit(workflow, DATA, "--workers", 2, env={"BATON_OWNER": f"analyst{n}"}) for n in range(4)]

        def phases():
            return [(cluster.status(run) or {}).get("phase") for run in runs]

        wait_for(lambda: set(phases()) <= {"finished", "paused"}, 90, 0.5)
        if wait_for(lambda: set(phases()) == {"finished"}, PATIENCE_S, 0.5):
            held("all four runs finished by themselves")
        if set(found := phases()) - {"finished", "paused"}:
            inconclusive(f"the runs are {found}")
        reason = cluster.status(runs[found.index("paused")])["reason"]
    broken(
        f"{found.count('paused')} of 4 runs that each fit alone are still paused after {PATIENCE_S} s on an "
        f"idle cluster: {reason}"
    )


main(check)
