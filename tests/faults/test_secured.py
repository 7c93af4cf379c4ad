"""The promises hold with mutual TLS, tokens and data roots as they do without."""

import os
import subprocess
import time

from harness import BATON, wait_for

from .fleet import kill, start
from .secured import SecuredFleet
from .test_disks import come_back_spoilt
from .test_processes import OUTAGE_S
from .trial import HERE


def test_a_secured_fleet_meets_one_fault_of_each_kind(load, claims, tmp_path):
    fleet = SecuredFleet(tmp_path, claims)
    with load(fleet) as trial:
        victim = trial.coordinator()
        with trial.fault("kill a worker"):
            victim.kill()
            trial.outlast()
        victim.start()

        victim = trial.coordinator()
        with trial.fault("freeze a worker"):
            victim.pause()
            trial.outlast()
        victim.wake()

        come_back_spoilt(trial, fleet.members[0], "empty")
        fleet.wait_for_member(fleet.members[0])

        trial.coordinator()
        with trial.fault("no quorum", outage=True):
            kill(fleet.members[1:])
            time.sleep(OUTAGE_S)
        start(fleet.members)
        trial.outlast()

        with trial.fault("kill every node"):
            kill(fleet.nodes)
            start(fleet.nodes)


def test_a_revocation_outlives_the_catalog_and_the_worker_that_took_it(claims, tmp_path):
    with SecuredFleet(tmp_path, claims, 3, members=1) as fleet:
        taker, *others = fleet.workers
        [member] = fleet.members

        def command(token, workers, *arguments):
            nodes = ",".join(worker.address for worker in workers)
            variables = os.environ | fleet.credentials() | {"BATON_TOKEN": token}
            return subprocess.run(
                [BATON, *arguments, "--cluster", nodes], env=variables, capture_output=True, text=True
            )

        admin, eve = fleet.token("root", "--admin"), fleet.token("eve")
        assert command(admin, [taker], "revoke", "eve").returncode == 0
        kill(fleet.nodes)
        member.wipe()
        start([member, *others])
        wait_for("it to be forgotten", lambda: fleet.forget_in_recovery(admin, others, taker).returncode == 0)
        submitted = command(eve, others, "submit", HERE / "witness.yaml", "--data", claims)
        assert "revoked" in submitted.stderr, submitted
