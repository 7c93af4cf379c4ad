"""H7: A worker cannot reach the copies of a checkpoint file, and its coordinator can. One epoch after another ends,
for ever.

What happens. A run with a large carried table has two workers of a fleet of twelve. One dies, and another takes its
place. Then a partial partition lets that newcomer reach only the run's other worker, and the run is paused and
resumed. The newcomer is to read some of the dead worker's files, and reaches none of their holders, so it ends the
epoch. The coordinator finds the file, and begins the next epoch with the same worker. That goes on for as long as
the partition lasts, while ten healthy machines are idle. The run saves nothing, and says `running`, with only the
old news of the death as its reason. The control: it finishes when the partition heals. All settings are the default
ones. It needs the network namespaces of tests/faults.

The cause is in journal/bugs/H7-a-worker-that-cannot-reach-a-file-is-given-it-for-ever.md.
"""

import sys
import time

from _fleet import Inconclusive, main, must, wait_for

sys.path.insert(0, "tests")

from faults.fleet import Fleet  # noqa: E402
from faults.network import Namespaces  # noqa: E402

WORKFLOW = """
name: tally
inputs: {claims: claims/, today: "days/{iteration}/"}
loop: {iterations: 4}
carry:
  tally:
    key: [claim_id]
    start: SELECT claim_id, amount_cents / 3e0 AS a, amount_cents / 7e0 AS b FROM claims
    update: SELECT t.claim_id, t.a + 1, t.b FROM tally t JOIN today d ON t.claim_id % 4 = d.quarter
steps:
  total: SELECT sum(a) AS a FROM tally
sinks:
  out: {from: total, order_by: [a]}
"""
PATIENCE_S = 60


def add_batches(data, days):
    for day in days:
        batch = data / "days" / str(day)
        batch.mkdir(parents=True)
        (batch / "rows.csv").write_text(f"quarter\n{day % 4}\n")
        (batch / "_SUCCESS").touch()


def trial(folder, run):
    """Gives None if the resumed run has other workers, or those have the files."""
    data = folder / "data"
    must("gen", data, "--claims", 1000000)
    (folder / "tally.yaml").write_text(WORKFLOW)
    add_batches(data, (1, 2, 3))
    with Fleet(folder / "fleet", 12, members=1, threads=1, network=Namespaces()) as fleet:
        fleet.command("submit", folder / "tally.yaml", "--data", data, "--id", run, "--workers", 2)
        if not (status := wait_for(lambda: (it := fleet.status(run))["saved_version"] == 3 and it, 60)):
            raise Inconclusive("the run did not begin")
        dead = next(name for name in status["workers"] if name != status["coordinator"])
        fleet.worker(dead).kill()
        if not (status := wait_for(lambda: dead not in (it := fleet.status(run))["workers"] and it, 60)):
            raise Inconclusive("the dead worker was not replaced")
        time.sleep(4)
        group = [fleet.worker(name) for name in status["workers"]]
        newcomer = next(worker for worker in group if worker.name != status["coordinator"])
        fleet.command("pause", run)
        fleet.cut([newcomer], [worker for worker in fleet.workers if worker not in group])
        fleet.addresses = fleet.worker(status["coordinator"]).address
        add_batches(data, [4])
        fleet.command("resume", run)

        has_finished = lambda: fleet.status(run)["phase"] == "finished"  # noqa: E731
        if wait_for(has_finished, PATIENCE_S):
            return None
        stuck = fleet.status(run) | {"misses": fleet.logged("cause=Missing")}
        fleet.network.heal()
        if not wait_for(has_finished, 60):
            raise Inconclusive(f"the run did not finish when the partition had healed: {fleet.status(run)}")
        return stuck


def check(folder):
    if not Namespaces.available():
        raise Inconclusive("this machine allows no network namespaces")
    for number in range(6):
        if stuck := trial(folder / str(number), f"run-{number}"):
            return False, (
                f"for {PATIENCE_S} s the run saved nothing, and {stuck['misses']} epochs ended for a missing file: "
                f"phase {stuck['phase']}, reason {stuck['reason']!r}"
            )
    return True, "the run finished in spite of the partition in 6 of 6 trials"


main(check)
