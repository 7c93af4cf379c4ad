"""Cuts between workers that last. The catalog and the clients reach everyone."""

import json
import subprocess
import time

from harness import baton, wait_for
from harness.client import Client

from .fleet import Fleet, preloaded


def test_a_follower_leaves_workers_that_reach_no_copy(endless, claims, namespaces, tmp_path):
    # The first worker and the last count as one machine, so that half of the workers can take a submission.
    with Fleet(tmp_path, 6, machines=5, network=namespaces) as fleet:
        taker = Client(fleet.workers[0].address, fleet.width, fleet.binary)
        fleet.cut(fleet.workers[:3], fleet.workers[3:])
        run = taker.submit(endless, claims)
        status = fleet.wait_for_version(run, 20)
        cut_off = fleet.workers[3:] if fleet.worker(status["coordinator"]) in fleet.workers[:3] else fleet.workers[:3]
        addresses = ",".join(worker.address for worker in sorted(fleet.workers, key=lambda it: it not in cut_off))

        follow = [fleet.binary, "state", run, "--follow", "--json", "--cluster", addresses]
        with (tmp_path / "followed").open("w") as out:
            follower = subprocess.Popen(follow, stdout=out, env=fleet.processes.env)

        def has_followed():
            assert "computed again" not in (fleet.status(run)["reason"] or "")
            return (tmp_path / "followed").read_text().count("\n") >= 20

        wait_for("the follower to get versions", has_followed, timeout=60)
        follower.kill()
        follower.wait()
        lines = (tmp_path / "followed").read_text().splitlines()[:20]
        assert [json.loads(line)["version"] for line in lines] == list(range(1, 21))

        refused = baton("state", run, "--timeout", 1, "--cluster", cut_off[0].address, check=False, binary=fleet.binary)
        assert refused.returncode != 0 and f"{cut_off[0].name} reaches no copy" in refused.stderr
        assert fleet.status(run)["coordinator"] == status["coordinator"]


def test_two_workers_cut_from_two_others_cost_one_epoch_in_all(endless, claims, namespaces, tmp_path):
    def losses():
        return sum(log.read_text().count("cause=Lost") for log in (tmp_path / "logs").iterdir())

    with Fleet(tmp_path, 7, network=namespaces) as fleet:
        first = fleet.submit(endless, claims)
        before = fleet.wait_for_version(first, 1)
        others = [worker for worker in fleet.workers if worker.name != before["coordinator"]]
        fleet.cut(others[:2], others[2:4])
        cut_at = fleet.wait_for_status(first, "another epoch", lambda _: losses())["saved_version"]
        assert len(fleet.wait_for_version(first, cut_at + 20)["workers"]) == 5
        fleet.command("cancel", first)

        for _ in range(3):
            run = fleet.submit(endless, claims)
            assert len(fleet.wait_for_version(run, 20)["workers"]) == 5
            fleet.command("cancel", run)
        assert losses() == 1

        fleet.network.heal()
        run = fleet.submit(endless, claims)
        fleet.wait_for_status(run, "the whole worker group", lambda status: len(status["workers"]) == 7)


def test_a_worker_that_a_partial_partition_kept_out_comes_back_when_it_mends(endless, claims, namespaces, tmp_path):
    with Fleet(tmp_path, 7, network=namespaces) as fleet:
        run = fleet.submit(endless, claims)
        coordinator = fleet.wait_for_version(run, 1)["coordinator"]
        others = [worker for worker in fleet.workers if worker.name != coordinator]
        fleet.cut(others[:1], others[1:3])
        fleet.wait_for_status(run, "a smaller worker group", lambda status: len(status["workers"]) == 6)
        fleet.network.heal()
        wait_for("the whole worker group", lambda: len(fleet.status(run)["workers"]) == 7, timeout=60)


def test_a_cut_is_not_blamed_while_no_disk_works(endless, claims, cache, namespaces, tmp_path):
    flag = tmp_path / "failing"
    with Fleet(tmp_path, 3, network=namespaces, FAIL_FSYNC_WHILE=str(flag), **preloaded(cache, "fail_fsync")) as fleet:
        run = fleet.submit(endless, claims)
        coordinator = fleet.worker(fleet.wait_for_version(run, 1)["coordinator"])
        flag.write_text("files")
        fleet.cut([coordinator], [next(worker for worker in fleet.workers if worker is not coordinator)])
        paused = fleet.wait_for_status(run, "the reason", lambda it: "Input/output error" in (it["reason"] or ""))
        # A coordinator used to be replaced after 10 s.
        time.sleep(20)
        assert not fleet.logged("reaches too few machines")
        flag.unlink()
        fleet.wait_for_version(run, paused["saved_version"] + 5)
