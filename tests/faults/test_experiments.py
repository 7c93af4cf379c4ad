"""Forks and amendments while machines fail, beside the usual load."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_for
from harness.experiments import CASE, answers, check_output, given, rules
from harness.feed import FedRun

from .fleet import kill, start


def insist(fleet, *command):
    """A command with an `--id` may be repeated until it is answered."""
    return json.loads(wait_for(command[0], lambda: fleet.command(*command, "--json", check=False).stdout))


def test_no_amendment_is_lost_or_repeated_and_forks_have_their_parents_rows(load, fleet, tmp_path):
    with load(fleet) as trial, ThreadPoolExecutor() as pool:
        run, made, forks = FedRun(fleet, tmp_path, case=CASE), [], []

        def experiment(day):
            query = rules(f"cents % {day} = 1", 10 + day)
            amend = "amend", run.id, given(tmp_path, "rules", query), "--id", f"day-{day}"
            made.append((insist(fleet, *amend)["version"], "rules", query))
            fork = insist(fleet, "fork", run.id, "--at", day, "--id", f"fork-{day}")["id"]
            forks.append((fork, day, [it for it in made if it[0] <= day + 3]))
            return amend

        for day in (3, 8, 13, 18):
            leader = run.advance(day)["coordinator"]
            victims = fleet.nodes if day == 13 else [fleet.worker(leader) if leader else trial.any_worker()]
            run.feed(day + 2)
            amend = pool.submit(experiment, day)
            time.sleep(trial.random.uniform(0, 0.4))
            with trial.fault("kill every node" if day == 13 else "kill a worker", outage=day == 13):
                kill(victims)
            start(victims)
            assert insist(fleet, *amend.result())["version"] == made[-1][0]
        run.feed(run.last)
        check_output(fleet, run.id, run.data, amendments=made)
        assert [it["version"] for it in answers(fleet, "show", run.id)[0]["amendments"]] == [it[0] for it in made]
        fleet.command("delete", run.id)
        for fork, day, inherited in forks:
            check_output(fleet, fork, run.data, after=day, amendments=inherited)


def test_a_forks_lost_versions_are_computed_again_with_its_amendments_and_without_its_parent(fleet, tmp_path):
    with fleet:
        run, query = FedRun(fleet, tmp_path, case=CASE), rules("extra = 2", 44)
        run.advance(5)
        fleet.command("fork", run.id, "--at", 5, "--id", "orphan")
        made = [(answers(fleet, "amend", "orphan", given(tmp_path, "rules", query))[0]["version"], "rules", query)]
        fleet.command("delete", run.id)
        run.feed(run.last)
        fleet.wait_for_phase("orphan", "finished")
        whole = shutil.copytree(run.data, tmp_path / "whole")
        shutil.rmtree(run.data / "accounts")
        kill(fleet.workers)
        # What the fork was given is of epoch 0.
        computed = [
            it
            for worker in fleet.workers
            for it in worker.files()
            if "orphan" in str(it.parent) and it.name.count("-") == 3 and not it.name.startswith("0-0-")
        ]
        assert computed
        for file in computed:
            file.unlink()
        start(fleet.workers)
        check_output(fleet, "orphan", whole, after=5, amendments=made)
