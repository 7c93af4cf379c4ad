"""H24: Once over half of a fleet's machines have been drained, a changed input never fails a run.

What happens. A fleet had five machines. Three were taken away as docs/operations.md says, with `baton drain`. A
run's file is then rewritten. Both machines of the fleet find it changed, but the run stays `running`, and begins
one epoch after another. In the control, which has never had other machines, it fails at once. A fleet whose
machines have been replaced under new names comes to the same.

The cause is in journal/bugs/H24-changed-input-never-fails-a-shrunken-fleet.md.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from _common import ENDED, Fleet, broken, held, inconclusive, main, wait_for, write

WORKFLOW = """
inputs: {claims: claims.parquet}
loop: {iterations: 100000000}
steps: {total: SELECT sum(cents % ($iteration + 1)) AS cents FROM claims}
sinks: {total: {from: total}}
"""
PATIENCE_S = 45


def attempt(folder, drained):
    fleet = Fleet(folder, 2 + drained)
    for worker in fleet.workers:
        worker.variables = {"BATON_CACHE_DISK": "0"}
    fleet.start()
    while len(fleet.workers) > 2:
        worker = fleet.workers.pop()
        fleet.address = ",".join(worker.address for worker in fleet.workers)
        fleet.command("drain", worker.name)
        worker.kill()
    data = folder / "data"
    data.mkdir()
    pq.write_table(pa.table({"cents": range(1000)}), data / "claims.parquet")
    run = fleet.submit(write(folder / "total.yaml", WORKFLOW), data)
    if not fleet.wait(run, lambda status: status["saved_version"])["saved_version"]:
        inconclusive("the run saved nothing")
    fleet.command("pause", run)
    pq.write_table(pa.table({"cents": range(2000)}), data / "claims.parquet")
    fleet.kill(fleet.workers)
    fleet.start()
    wait_for(lambda: fleet.command("resume", run, check=False).returncode == 0, 30)
    status = fleet.wait(run, lambda status: status["phase"] in ENDED, PATIENCE_S)
    fleet.kill()
    return status


def check(folder):
    if (status := attempt(folder / "control", 0))["phase"] != "failed":
        inconclusive(f"the control is {status['phase']}: {status['reason']}")
    status = attempt(folder / "trial", 3)
    if status["phase"] != "failed":
        broken(
            f"{PATIENCE_S} s after its input was changed, "
            f"the run is {status['phase']} in epoch {status['epoch']}: {status['reason']}"
        )
    held(f"the run has failed: {status['reason']}")


main(check)
