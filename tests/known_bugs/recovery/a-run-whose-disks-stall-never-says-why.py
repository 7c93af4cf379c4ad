"""H4: With all disks but one stalled, nothing can be saved. The run does not pause, and gives no reason.

What happens. Three workers on three machines run a loop. The disks of two stop returning from fsync. No version is
saved from then on, and `baton status` says `running` with no reason, for as long as the stall lasts. The control:
once the disks are back, the run goes on, so it was the stall that held it. All settings are the default ones.

The cause is in journal/bugs/H4-a-run-whose-disks-stall-never-says-why.md.
"""

import time

from _fleet import STALL, Fleet, Inconclusive, main, must

WORKFLOW = """
name: count
inputs: {claims: claims/}
loop: {iterations: 10000000}
steps:
  total: SELECT count(*) AS n FROM claims WHERE claim_id % 100 <> $iteration % 100
sinks:
  out: {from: total, order_by: [n]}
"""
PATIENCE_S = 75


def check(folder):
    must("gen", folder / "data", "--claims", 20000)
    (folder / "count.yaml").write_text(WORKFLOW)
    with Fleet(folder / "fleet", 3, preload=STALL) as fleet:
        fleet.submit(folder / "count.yaml", folder / "data", "run", "--workers", 3)
        if not (status := fleet.wait_for_status("run", lambda it: it["saved_version"] > 0, 60)):
            raise Inconclusive("the run did not begin")
        stalled = [worker for worker in fleet.workers if worker.name != status["coordinator"]]
        healthy = [fleet.worker(status["coordinator"])]
        for worker in stalled:
            worker.flag.touch()

        began, said = time.monotonic(), None
        while time.monotonic() - began < PATIENCE_S and not said:
            time.sleep(1)
            status = fleet.status("run", healthy) or status
            said = status["phase"] == "paused" and status["reason"]
        for worker in stalled:
            worker.flag.unlink()
        if not fleet.wait_for_status("run", lambda it: it["saved_version"] > status["saved_version"] + 300, 60):
            return False, "the run did not go on when the disks were back"
        if said:
            return True, f"the run paused and said: {said}"
        return False, (
            f"with two of three disks stalled for {PATIENCE_S} s, the run stood at version {status['saved_version']} "
            f"with phase {status['phase']} and reason {status['reason']!r}"
        )


main(check)
