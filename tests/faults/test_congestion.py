"""Links between workers that are slow, lose packets or break. None of that may end an epoch."""

import functools
import time

import pytest

from harness import wait_for

from .fleet import Fleet
from .secured import SecuredFleet

SHUFFLE = {"BATON_STRATEGY": "shuffle"}
WORKERS = 8
SECONDS = 15


def congest(fleet, hosts):
    """The queues overflow, and TCP waits longer after each loss in a row."""
    for host in hosts:
        fleet.network.narrow(host, mbit_s=20, queue_ms=100)
    fleet.network.lose(hosts, percent=15)


def break_connections(fleet, hosts):
    fleet.network.reset(hosts)


@pytest.mark.parametrize(
    ("is_secured", "hinder"),
    [(False, congest), (True, congest), (False, break_connections)],
    ids=["congested", "congested and secured", "connections break"],
)
def test_bad_links_end_no_epoch_and_hide_no_failure(is_secured, hinder, endless, claims, namespaces, tmp_path):
    kind = functools.partial(SecuredFleet, tmp_path, claims) if is_secured else functools.partial(Fleet, tmp_path)
    with kind(WORKERS, members=1, threads=1, network=namespaces, **SHUFFLE) as fleet:
        run = fleet.submit(endless, claims)
        before = fleet.wait_for_version(run, 5)
        hinder(fleet, [worker.host for worker in fleet.workers])
        time.sleep(SECONDS)
        status = fleet.wait_for_version(run, fleet.status(run)["saved_version"] + 1)
        assert fleet.logged("cause=Lost") == 0
        assert (status["coordinator"], len(status["workers"])) == (before["coordinator"], WORKERS)

        frozen = next(worker for worker in fleet.workers if worker.name != status["coordinator"])
        frozen.pause()
        wait_for("the frozen worker to be missed", lambda: fleet.logged(f"{frozen.address} is silent"))
