"""The promises hold with mutual TLS, tokens and data roots as they do without."""

import time

from .fleet import kill, start
from .secured import SecuredFleet
from .test_disks import come_back_spoilt
from .test_processes import OUTAGE_S


def test_a_secured_fleet_meets_one_fault_of_each_kind(load, claims, tmp_path):
    fleet = SecuredFleet(tmp_path, claims)
    with load(fleet) as trial:
        victim = trial.lead()
        with trial.fault("kill a worker"):
            victim.kill()
            trial.outlast()
        victim.start()

        victim = trial.lead()
        with trial.fault("freeze a worker"):
            victim.pause()
            trial.outlast()
        victim.wake()

        come_back_spoilt(trial, fleet.members[0], "empty")
        fleet.wait_for_member(fleet.members[0])

        trial.lead()
        with trial.fault("no quorum", outage=True):
            kill(fleet.members[1:])
            time.sleep(OUTAGE_S)
        start(fleet.members)
        trial.outlast()

        with trial.fault("kill every node"):
            kill(fleet.nodes)
            start(fleet.nodes)
