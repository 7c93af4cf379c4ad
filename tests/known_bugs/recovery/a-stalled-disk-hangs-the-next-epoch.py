"""H1: One worker's disk stops returning from fsync. Saving goes on without it, but the run's next epoch never gets
going.

What happens. Five workers on five machines run a loop with a carried table. The disk of one worker that is not the
coordinator stalls, as tests/faults/test_disks.py makes it do. The run goes on saving on the other four. Then the
epoch ends, here by `baton pause` and `baton resume`; a death, a replan or a move of shards does the same. From then
on the run says `running`, with no reason, and saves nothing for as long as that disk stalls, although four healthy
machines have all of its checkpoint. The same happens without a carried table if the stalled worker is the
coordinator and holds the head. The control is the same pause and resume before the disk stalls. All settings are
the default ones.

The cause is in journal/bugs/H1-a-stalled-disk-hangs-the-next-epoch.md.
"""

import time

from _fleet import STALL, Fleet, Inconclusive, main, must

WORKFLOW = """
name: tally
inputs: {claims: claims/}
loop: {iterations: 100000}
carry:
  tally:
    key: [claim_id]
    start: SELECT claim_id, amount_cents * 1000003 AS cents, amount_cents * 0.5e0 AS half FROM claims
    update: SELECT claim_id, cents + 1, half + 1 FROM tally
steps:
  total: SELECT sum(cents) AS cents FROM tally
sinks:
  out: {from: total, order_by: [cents]}
"""
PATIENCE_S = 75


def check(folder):
    must("gen", folder / "data", "--claims", 300000)
    (folder / "tally.yaml").write_text(WORKFLOW)
    with Fleet(folder / "fleet", 5, preload=STALL) as fleet:

        def goes_on(seconds, via=None):
            before = fleet.status("run", via)["saved_version"]
            return fleet.wait_for_status("run", lambda it: it["saved_version"] > before + 2, seconds, via)

        def pause_and_resume(via=None):
            for order in ("pause", "resume"):
                must(order, "run", "--cluster", fleet.cluster(via))

        fleet.submit(folder / "tally.yaml", folder / "data", "run", "--workers", 5)
        if not goes_on(60):
            raise Inconclusive("the run did not begin")
        pause_and_resume()
        if not (status := goes_on(60)):
            raise Inconclusive("the control did not go on after a resume")

        stalled = next(worker for worker in fleet.workers if worker.name != status["coordinator"])
        healthy = [worker for worker in fleet.workers if worker is not stalled]
        stalled.flag.touch()
        time.sleep(1)
        if not goes_on(PATIENCE_S, healthy):
            return False, f"with one stalled disk of five, nothing was saved for {PATIENCE_S} s"
        pause_and_resume(healthy)
        if goes_on(PATIENCE_S, healthy):
            return True, "the run went on after a resume, with one stalled disk of five"
        status = fleet.status("run", healthy)
        return False, (
            f"with one stalled disk of five, the resumed run saved nothing for {PATIENCE_S} s: "
            f"phase {status['phase']}, reason {status['reason']!r}, version {status['saved_version']}"
        )


main(check)
