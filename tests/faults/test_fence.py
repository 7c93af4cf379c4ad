"""A coordinator that has been replaced cannot save, though nothing but the run's record can tell it so."""

import time

from harness import wait_for
from harness.feed import FedRun

from . import trace
from .fleet import Fleet
from .test_saving import assert_stays_at


def test_a_replaced_coordinator_wakes_with_a_checkpoint_to_commit(namespaces, tmp_path):
    with Fleet(tmp_path, 4, network=namespaces, BATON_TRACE="1") as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance_with_digests(4, noted=[5])
        old = fleet.worker(run.advance(4)["coordinator"])
        for member in fleet.members:
            member.pause()
        # By then the coordinator is waiting for an earlier write, so its commit is not sent before it sleeps.
        time.sleep(1)
        run.feed(5)
        wait_for("a checkpoint", lambda: any(e["last"] == 5 for e in trace.events(fleet.workers, run.id, "durable")))
        old.pause()
        # Its worker group would otherwise tell it that its epoch is over.
        fleet.cut([old], [worker for worker in fleet.workers if worker is not old])
        for member in fleet.members:
            member.wake()
        assert run.advance(8)["coordinator"] != old.name
        old.wake()
        assert_stays_at(run, 8)
        fleet.mend()
        run.finish()
