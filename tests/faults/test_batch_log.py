"""A stream's batch is read only once its digest is durable."""

import time

from harness.feed import FedRun

from . import trace
from .fleet import Fleet

# How long the test watches for something that must not happen.
WATCH_S = 5


def test_no_new_batch_is_read_while_the_catalog_is_frozen(tmp_path):
    with Fleet(tmp_path, 3, BATON_TRACE="1") as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        for member in fleet.members:
            member.pause()
        run.feed(run.last)
        time.sleep(WATCH_S)
        assert max(event["version"] for event in trace.events(fleet.workers, run.id, "opened")) == 2
        for member in fleet.members:
            member.wake()
        run.finish()
