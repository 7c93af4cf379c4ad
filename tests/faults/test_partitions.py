"""The network between nodes is cut under load. Clients still reach every node, so a stale answer would be heard."""

import time

import pytest

from harness import wait_for

from .network import LARGE
from .test_processes import OUTAGE_S


def cuts(fleet, coordinator):
    """For each kind of partition, the senders whose packets are lost, and the receivers."""
    rest = [worker for worker in fleet.workers if worker is not coordinator]
    minority = [coordinator, rest[0], fleet.members[0]]
    return {
        "coordinator from all": ([coordinator], fleet.others([coordinator])),
        "all from coordinator": (fleet.others([coordinator]), [coordinator]),
        "coordinator from the other workers": ([coordinator], rest),
        "coordinator from one worker": ([coordinator], rest[:1]),
        "coordinator from the catalog": ([coordinator], fleet.members),
        "a minority from the rest": (minority, fleet.others(minority)),
    }


def survive(trial, kinds, one_way):
    fleet = trial.fleet
    for kind in kinds:
        senders, receivers = cuts(fleet, trial.coordinator())[kind]
        with trial.fault(f"cut {kind}{', one way' if one_way else ''}"):
            fleet.cut(senders, receivers, one_way)
            trial.outlast()
        fleet.network.heal()
        trial.outlast()


@pytest.mark.parametrize(
    "kinds",
    [
        ["coordinator from all", "a minority from the rest"],
        ["coordinator from the other workers", "coordinator from one worker"],
        ["coordinator from the catalog"],
    ],
    ids=["whole", "between workers", "from the catalog"],
)
@pytest.mark.parametrize("one_way", [False, True], ids=["both ways", "one way"])
def test_runs_go_on_across_a_partition(kinds, one_way, load, cuttable_fleet):
    with load(cuttable_fleet) as trial:
        survive(trial, kinds, one_way)


def test_a_worker_is_heard_but_hears_nothing(load, cuttable_fleet):
    with load(cuttable_fleet) as trial:
        survive(trial, ["all from coordinator"] * 2, one_way=True)


def test_a_list_does_not_wait_for_a_worker_that_is_cut_off_from_the_catalog(cuttable_fleet):
    """It is always asked first, and no second attempt may begin. So only a hedge can ever succeed."""
    with cuttable_fleet as fleet:
        fleet.cut(fleet.workers[:1], fleet.members)
        wait_for(
            "a list", lambda: fleet.workers[-1].name in fleet.command("status", "--timeout", 0, check=False).stdout
        )


def test_each_catalog_member_is_cut_off_from_the_others(load, cuttable_fleet):
    """Workers still reach it, and it may believe that it coordinates."""
    fleet = cuttable_fleet
    with load(fleet) as trial:
        for member in fleet.members:
            with trial.fault("cut a catalog member from the others"):
                fleet.cut([member], [other for other in fleet.members if other is not member])
                trial.outlast()
            fleet.network.heal()
            trial.outlast()


def test_no_two_workers_reach_each_other(load, cuttable_fleet):
    """Each still reaches the catalog, so all look alive, yet nothing can be put on two machines."""
    fleet = cuttable_fleet
    with load(fleet) as trial:
        trial.coordinator()
        with trial.fault("cut every worker from every other", outage=True):
            for n, worker in enumerate(fleet.workers[1:], 1):
                fleet.cut([worker], fleet.workers[:n])
            time.sleep(OUTAGE_S)
        fleet.network.heal()


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_faults_of_all_kinds_overlap(seed, load, cuttable_fleet):
    fleet = cuttable_fleet
    with load(fleet, seed=seed) as trial, trial.fault("a storm", outage=False):
        for _ in range(25):
            node, other = trial.random.sample(fleet.nodes, 2)
            kind = trial.random.choice(["kill", "kill", "freeze", "cut", "isolate", "mend", "mend"])
            if kind == "kill":
                node.kill()
            elif kind == "freeze" and node.process:
                node.pause()
            elif kind in ("cut", "isolate"):
                fleet.cut([node], [other] if kind == "cut" else fleet.others([node]), trial.random.random() < 0.5)
            elif kind == "mend":
                fleet.mend()
            time.sleep(trial.random.uniform(0, 1.5))
        fleet.mend()


@pytest.mark.parametrize("seed", [1, 2])
def test_large_packets_vanish_at_random(seed, load, cuttable_fleet):
    fleet = cuttable_fleet
    with load(fleet, seed=seed) as trial, trial.fault("a storm of wrong MTUs", outage=False):
        for _ in range(12):
            node = trial.random.choice(fleet.nodes)
            sides = [[node], trial.random.choice([fleet.others([node]), trial.random.sample(fleet.others([node]), 2)])]
            kind = trial.random.choice(["wrong MTU", "wrong MTU", "kill", "mend"])
            if kind == "wrong MTU":
                fleet.cut(*trial.random.sample(sides, 2), trial.random.random() < 0.5, LARGE)
            elif kind == "kill":
                node.kill()
            else:
                fleet.mend()
            time.sleep(trial.random.uniform(0, 3))
        fleet.mend()
