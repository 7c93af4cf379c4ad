"""A follower finds the workers that can answer it without trying the others one by one.

`bench/followers` measures how long that takes. Here it is counted, which gives the same on a slow machine.
"""

import time

import pytest

from harness import wait_for
from harness.client import Client

from .fleet import Fleet
from .followers import EndlessRun, Follower

WORKERS = 20
# A worker takes about this long to refuse a request, and does so even if its client has left.
TIME_TO_REFUSE_S = 5


def count_refusing(fleet, workers):
    """How many of these workers have told a client that they are unavailable."""
    return sum('\nbaton_http_responses_total{code="503"}' in fleet.scrape(worker) for worker in workers)


@pytest.mark.parametrize(
    ("commands", "loses_catalog"),
    [(["state", "results"], False), (["status"], True)],
    ids=["cut from the replicas", "cut from the catalog too"],
)
def test_a_follower_whose_list_begins_with_the_wrong_half(commands, loses_catalog, claims, namespaces, tmp_path):
    # The first worker and the last count as one machine, so that half of the workers can take a submission.
    with Fleet(tmp_path, WORKERS, machines=WORKERS - 1, members=1, threads=1, network=namespaces) as fleet:
        fleet.width = 2
        near, far = fleet.workers[: WORKERS // 2], fleet.workers[WORKERS // 2 :]
        everyone, fleet.addresses = fleet.addresses, ",".join(worker.address for worker in near)
        taker = Client(near[0].address, fleet.width, fleet.binary)
        fleet.cut(far, fleet.others(far) if loses_catalog else near)
        run = EndlessRun(fleet, claims, taker)
        if fleet.worker(fleet.wait_for_version(run.id, 20)["coordinator"]) in far:
            near, far = far, near
        fleet.addresses = everyone
        assert count_refusing(fleet, far) == 0

        followers = [Follower(run, command, far + near, tmp_path / command) for command in commands]
        for follower in followers:
            wait_for("the follower to get something", follower.progress)
            follower.stop()
        time.sleep(TIME_TO_REFUSE_S)
        assert wait_for("a refusal", lambda: count_refusing(fleet, far)) < len(far) / 2
