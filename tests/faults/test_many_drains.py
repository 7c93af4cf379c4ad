"""Dozens of drains at once."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import baton
from harness.feed import FedRun

from .fleet import Fleet, kill


@pytest.mark.alone
def test_thirty_two_drains_at_once_all_end_and_lose_nothing(tmp_path):
    with Fleet(tmp_path, 36, members=1, threads=1) as fleet:
        staying, leaving = fleet.workers[:4], fleet.workers[4:]
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        with ThreadPoolExecutor(len(leaving)) as operators:
            list(operators.map(lambda worker: baton("drain", worker.name, "--cluster", worker.address), leaving))
        kill(leaving)
        fleet.addresses, fleet.width = ",".join(worker.address for worker in staying), len(staying)
        run.finish()
