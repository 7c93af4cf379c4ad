"""A wait that the fault model demands names its cause and its way out, and that way works."""

import shutil

from harness import wait_for
from harness.client import Client
from harness.feed import FedRun

from .fleet import Fleet, kill, start
from .test_forgetful_catalog import wait_for_refusal
from .test_inputs import ROOT, mounted_fleet, refusal, totals, write_count


def test_a_power_cut_with_an_empty_disk_and_a_dead_machine_names_the_dead_one(tmp_path):
    with Fleet(tmp_path, 4, members=1) as fleet:
        dead, emptied, *sound = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        kill(fleet.nodes)
        shutil.rmtree(emptied.dir)
        start([*fleet.members, emptied, *sound])
        advice = f"would know: {dead.name}. Start them, or run `baton forget WORKER`"
        wait_for_refusal(fleet, sound, advice, "status", run.id)
        fleet.command("forget", dead.name)
        run.finish()


def test_a_submission_without_half_of_the_machines_names_them(tmp_path):
    workflow = write_count(tmp_path, "rows/")
    with mounted_fleet(tmp_path, 6) as fleet:
        asked, dead = fleet.workers[0], fleet.workers[3:]
        kill(dead)
        advice = f"No answer from {', '.join(it.machine for it in dead)}: start them, or run `baton forget WORKER`"
        wait_for("the advice", lambda: advice in refusal(asked, workflow))
        fleet.command("forget", *(it.name for it in dead))
        Client(asked.address, 2).run(workflow, ROOT, tmp_path / "got")
    assert totals(tmp_path / "got") == [3]


def test_a_list_does_without_a_worker_that_is_cut_off_from_the_catalog(namespaces, tmp_path):
    with Fleet(tmp_path, 4, members=1, network=namespaces) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        fleet.cut(fleet.workers[:1], fleet.members)
        wait_for_refusal(fleet, fleet.workers[:1], "no catalog quorum", "status")
        assert run.id in fleet.command("status").stdout
