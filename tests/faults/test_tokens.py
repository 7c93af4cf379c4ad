"""One machine's clock or old disk does not decide whether a token counts."""

import contextlib
import os
import socket
import subprocess

import pytest

from harness import BATON, wait_for
from harness.client import Client
from harness.feed import FedRun
from harness.other_host import on_host
from harness.secured import request

from .fleet import kill, start
from .secured import SecuredFleet
from .test_forgetful_catalog import back_up_running

DAY_S = 86400


def three_workers(folder):
    (folder / "data").mkdir()
    return SecuredFleet(folder, folder / "data", 3, members=1)


def restart(worker, variables):
    worker.kill()
    worker.variables = variables
    worker.start()


def holder(fleet, *options, **makers_variables):
    """A client with a new token, which asks the workers in order."""
    token = fleet.token(*options, env=os.environ | makers_variables)
    client = Client(fleet.addresses, fleet.width)
    client.env = os.environ | fleet.credentials() | {"BATON_TOKEN": token}
    return client


def status_code(worker, client):
    """None if the worker does not listen yet."""
    with contextlib.suppress(OSError):
        ca, token = client.env["BATON_CA"], client.env["BATON_TOKEN"]
        return request(worker.address, "GET", "/v1/whoami", ca=ca, token=token).status


@pytest.mark.parametrize("ahead_s", [2 * DAY_S, -600])
def test_one_workers_clock_ends_no_command(ahead_s, cache, tmp_path):
    with three_workers(tmp_path) as fleet:
        skewed = on_host(cache, socket.gethostname(), ahead_s)
        restart(fleet.workers[0], skewed)
        ann = holder(fleet, "ann", "--days", 1)
        wait_for("its refusal", lambda: status_code(fleet.workers[0], ann) == 401)
        run = FedRun(ann, fleet.data / "run")
        run.finish()
        for words in (["status"], ["status", run.id], ["state", run.id, "--follow"], ["delete", run.id]):
            ann.command(*words)
        # Nor if the command runs on that worker's machine.
        ann.env |= skewed
        ann.command("status")


@pytest.mark.parametrize("known", [1, 3])
def test_nor_does_it_end_a_follower_that_reaches_no_other_machine(known, cache, tmp_path):
    with three_workers(tmp_path) as fleet:
        ann = holder(fleet, "ann", "--days", 1)
        run = FedRun(ann, fleet.data / "run")
        run.finish()
        # These two stand for one machine's.
        for worker in fleet.workers[:2]:
            restart(worker, on_host(cache, socket.gethostname(), 2 * DAY_S))
            wait_for("its refusal", lambda worker=worker: status_code(worker, ann) == 401)
        fleet.workers[2].kill()
        addresses = ",".join(worker.address for worker in fleet.workers[:known])
        words = [BATON, "state", run.id, "--follow", "--cluster", addresses]
        with subprocess.Popen(words, env=ann.env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as follower:
            try:
                assert not follower.stderr.readline().startswith(b"error")
                restart(fleet.workers[0], {})
                fleet.workers[2].start()
                assert follower.wait(120) == 0
            finally:
                follower.kill()


def test_an_expired_token_ends_a_follower_though_a_slow_worker_takes_it_or_the_others_are_down(cache, tmp_path):
    with three_workers(tmp_path) as fleet:
        restart(fleet.workers[1], on_host(cache, socket.gethostname(), -600))
        ann = holder(fleet, "ann", "--days", 1, **on_host(cache, "laptop", -DAY_S - 1))
        wait_for("the slow worker to take it", lambda: status_code(fleet.workers[1], ann) == 200)
        for dead in ([], fleet.workers[1:]):
            kill(dead)
            assert ann.command("state", "x", "--follow", check=False).stderr.startswith("error: the token has expired")


def test_without_a_quorum_an_old_disk_does_not_vouch_for_a_revoked_token(tmp_path):
    with three_workers(tmp_path) as fleet:
        unaware, old, sound = fleet.workers
        eve, admin = holder(fleet, "eve"), holder(fleet, "root", "--admin")
        FedRun(admin, fleet.data / "run").advance(1)
        old.kill()
        old.back_up()
        old.start()
        unaware.kill()
        admin.command("revoke", "eve")
        kill(fleet.nodes)
        old.restore()
        start([unaware, old])
        for worker in (unaware, old):
            wait_for("the worker to listen", lambda worker=worker: status_code(worker, admin))
        assert [status_code(worker, eve) for worker in (unaware, old)] == [503, 503]
        sound.start()
        # Workers that have not reached the catalog cannot tell each other from those of a copy.
        wait_for("the witness's own refusal", lambda: status_code(sound, eve) == 401)
        assert {status_code(worker, client) for worker in (unaware, old) for client in (eve, admin)} == {503}
        start(fleet.members)
        wait_for("the revocation", lambda: status_code(unaware, eve) == 401)
        wait_for("an answer on the word of all three", lambda: status_code(unaware, admin) == 200)


@pytest.mark.parametrize("how", ["restore", "wipe"])
def test_a_revoked_admin_cannot_forget_the_witnesses_of_the_revocation(how, tmp_path):
    with three_workers(tmp_path) as fleet:
        unaware, *witnesses = fleet.workers
        [catalog] = fleet.members
        mallory, admin = holder(fleet, "mallory", "--admin"), holder(fleet, "root", "--admin")
        FedRun(admin, fleet.data / "run").finish()
        back_up_running([catalog])
        unaware.kill()
        admin.command("revoke", "mallory")
        kill(fleet.nodes)
        getattr(catalog, how)()
        start([catalog, unaware])
        refused = mallory.command("forget", *(it.name for it in witnesses), check=False)
        assert refused.returncode != 0 and "which tokens are revoked" in refused.stderr
        assert "only an admin" in holder(fleet, "eve").command("forget", witnesses[0].name, check=False).stderr

        # Whoever can make tokens can end the wait.
        witnesses[0].start()
        wait_for("the revocation", lambda: status_code(witnesses[0], mallory) == 401)
        token = admin.env["BATON_TOKEN"]
        wait_for("it to be forgotten", lambda: fleet.forget_in_recovery(token, [unaware], witnesses[1]).returncode == 0)
        wait_for("the recovery", lambda: admin.command("status", check=False).returncode == 0)
        assert status_code(unaware, mallory) == 401
