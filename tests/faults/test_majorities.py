"""A minority of the machines decides neither what a run reads nor that it fails. See `test_inputs.py` for mounts."""

import errno
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from harness.client import Client
from harness.feed import FedRun

from .fleet import Fleet, fewest_survivors, kill, start
from .test_inputs import (
    CASE,
    ROOT,
    bad_copy,
    mount,
    mounted_fleet,
    refusal,
    totals,
    wait_for_refusal,
    wait_until_awaited,
    write_count,
)
from .test_mounts import flag_of, spoil, spoilable_fleet
from .test_pauses import set_memory


def write_stream(tmp_path, days=2):
    """A workflow that counts the rows of each batch."""
    (tmp_path / "workflow.yaml").write_text(
        'inputs: {today: "days/{iteration}/"}\nsinks: {total: {from: total}}\n'
        f"loop: {{iterations: {days}}}\n"
        "steps: {total: SELECT count(*) AS total FROM today}\n"
    )
    return tmp_path / "workflow.yaml"


def write_batch(store, day, files=1):
    """Each file has one row."""
    (store / f"days/{day}").mkdir(parents=True)
    for number in range(files):
        (store / f"days/{day}/{number}.csv").write_text("n\n1\n")
    (store / f"days/{day}/_SUCCESS").touch()


def mount_all(workers, folder):
    for worker in workers:
        mount(worker, folder)


def wait_for_verdict(fleet, run, reason):
    fleet.wait_for_status(run, "a verdict", lambda it: it["phase"] == "finished" or reason in (it["reason"] or ""))


def wait_until_listed(fleet):
    wait_for("a list of runs", lambda: fleet.command("status", check=False).returncode == 0)


@pytest.mark.parametrize("day", [1, 2])
def test_two_machines_that_have_a_batch_early_do_not_decide_for_three_that_wait_for_it(day, tmp_path):
    workflow, data, hasty = write_stream(tmp_path), tmp_path / "run/data", tmp_path / "hasty"
    write_batch(hasty, 1, files=2 if day == 1 else 1)
    write_batch(hasty, 2, files=0)
    write_batch(data, 1)
    if day == 1:
        (data / "days/1/_SUCCESS").unlink()
    with mounted_fleet(tmp_path, 5) as fleet:
        mount_all(fleet.workers[:2], hasty)
        run = Client(fleet.workers[0].address, 5).submit(workflow, ROOT)
        wait_for_verdict(fleet, run, f"waiting for _SUCCESS in days/{day}/")
        (data / "days/1/_SUCCESS").touch()
        write_batch(data, 2)
        if day == 1:
            assert "most machines see other files" in str(fleet.wait_for_phase(run, "failed"))
        else:
            fleet.command("results", run, "--out", tmp_path / "got", "--follow")
            assert totals(tmp_path / "got") == [1, 1]


def test_a_second_store_does_not_give_a_batch_while_most_machines_lack_their_mount(tmp_path):
    workflow, data, lagging = write_stream(tmp_path), tmp_path / "run/data", tmp_path / "lagging"
    for store in (data, lagging):
        write_batch(store, 1)
    with mounted_fleet(tmp_path, 5) as fleet:
        run = fleet.submit(workflow, ROOT)
        coordinator = fleet.worker(fleet.wait_for_version(run, 1)["coordinator"])
        workers = sorted(fleet.workers, key=lambda worker: worker is not coordinator)
        mount_all(workers[2:], tmp_path / "empty")
        mount_all(workers[:2], lagging)
        write_batch(data, 2)
        write_batch(lagging, 2, files=0)
        # Nothing shows that a vote has been held and has decided nothing. There is one at least twice a second.
        time.sleep(2)
        mount_all(fleet.workers, data)
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    assert totals(tmp_path / "got") == [1, 1]


def test_a_store_is_not_taken_for_the_fleets_because_most_machines_lacked_their_mount_at_submission(tmp_path):
    workflow, data, lagging = write_stream(tmp_path), tmp_path / "run/data", tmp_path / "lagging"
    for store in (data, lagging):
        write_batch(store, 1)
    with mounted_fleet(tmp_path, 5) as fleet:
        mount_all(fleet.workers[:2], lagging)
        mount_all(fleet.workers[2:], tmp_path / "empty")
        wait_for("the reason", lambda: "is it mounted" in refusal(fleet.workers[0], workflow))
        mount_all(fleet.workers[2:], data)
        run = Client(fleet.workers[0].address, 5).submit(workflow, ROOT)
        fleet.wait_for_version(run, 1)
        kill(fleet.workers[2:])
        write_batch(data, 2)
        write_batch(lagging, 2, files=0)
        wait_until_awaited(fleet, run, "days/2/", fleet.workers[2:], saved=1)
        start(fleet.workers[2:])
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    assert totals(tmp_path / "got") == [1, 1]


def test_a_machine_that_cannot_look_counts_against_a_second_store_also_if_it_takes_the_submission(cache, tmp_path):
    workflow = write_count(tmp_path, "amounts/")
    with spoilable_fleet(tmp_path, cache, 4) as fleet:
        wait_until_listed(fleet)
        mount_all(fleet.workers[2:], tmp_path / "lagging")
        spoil(fleet.workers[0], errno.EIO)
        said = Client(fleet.workers[0].address, 2).command(
            "submit", workflow, "--data", ROOT, "--timeout", 5, check=False
        )
    assert said.returncode != 0, "the submission was accepted"


def test_a_machine_that_has_drained_breaks_no_tie(tmp_path):
    workflow = write_count(tmp_path, "rows/")
    with mounted_fleet(tmp_path, 5) as fleet:
        mount_all(fleet.workers[:3], tmp_path / "lagging")
        fleet.command("drain", fleet.workers[0].name)
        kill(fleet.workers[3:])
        wait_for_refusal(fleet.workers[0], workflow)


def test_two_machines_do_not_trust_a_store_that_most_have_been_seen_to_leave(tmp_path):
    """The three that leave restart with copies of their own, so no other store takes its place."""
    workflow, data = write_count(tmp_path, "rows/"), tmp_path / "run/data"
    with mounted_fleet(tmp_path, 5) as fleet:
        mount_all(fleet.workers, tmp_path / "lagging")
        Client(fleet.workers[0].address, 2).run(workflow, ROOT, tmp_path / "first")
        kill(fleet.workers[2:])
        for worker in fleet.workers[2:]:
            mount(worker, shutil.copytree(data, tmp_path / f"copy-of-{worker.name}"))
        start(fleet.workers[2:])
        fleet.wait_for_workers()
        Client(fleet.workers[2].address, 2).run(workflow, ROOT, tmp_path / "second")
        kill(fleet.workers[2:])
        wait_for_refusal(fleet.workers[0], workflow)
    assert totals(tmp_path / "second") == [3]


def test_half_of_the_machines_do_not_fail_a_run_by_their_stale_store(tmp_path):
    fleet = mounted_fleet(tmp_path, 4)
    for worker in fleet.workers:
        worker.variables = {"BATON_CACHE_DISK": "0"}
    with fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE, root=ROOT)
        run.advance(3)
        kill(fleet.workers[2:])
        run.feed(4)
        wait_until_awaited(fleet, run.id, "days/4/", fleet.workers[2:], saved=3)
        start(fleet.workers[2:3])
        fleet.wait_for_version(run.id, 4)
        kill(fleet.workers[:3])
        mount_all(fleet.workers[:2], bad_copy("stale", tmp_path))
        start(fleet.workers[:2])
        fleet.wait_for_status(run.id, "a reason", lambda it: "has changed" in (it["reason"] or ""))
        assert fleet.status(run.id)["phase"] != "failed"
        start(fleet.workers[2:])
        run.finish()


@pytest.mark.parametrize("stray", ["NOT_MOUNTED", "00_NOT_MOUNTED", "1", "2"])
@pytest.mark.parametrize("day", [1, 2])
def test_a_stray_file_in_a_mount_point_is_not_taken_for_a_stream(day, stray, tmp_path):
    """Two of four machines have the data. The others are said to lack their mount, and not to wait for the batch."""
    workflow, data = write_stream(tmp_path), tmp_path / "run/data"
    write_batch(data, 1)
    with mounted_fleet(tmp_path, 4) as fleet:
        run = Client(fleet.workers[0].address, 4).submit(workflow, ROOT)
        fleet.wait_for_version(run, 1)
        (tmp_path / "empty/days").mkdir()
        (tmp_path / "empty/days" / stray).touch()
        mount_all(fleet.workers[2:], tmp_path / "empty")
        if day == 1:
            (data / "days/1/more.csv").write_text("n\n1\n")
            wait_for("the reason", lambda: "is it mounted" in refusal(fleet.workers[0], workflow))
            mount(fleet.workers[2], data)
            run = Client(fleet.workers[0].address, 4).submit(workflow, ROOT)
            write_batch(data, 2)
        else:
            write_batch(data, 2)
            wait_for_verdict(fleet, run, "is it mounted")
            mount(fleet.workers[2], data)
        fleet.wait_for_phase(run, "finished")


@pytest.mark.parametrize(("machines", "mounted"), [(5, 2), (2, 1)])
def test_a_batch_that_waits_for_missing_mounts_says_so(machines, mounted, tmp_path):
    """The stream has moved to a new store, which some machines lack."""
    workflow, data, new = write_stream(tmp_path), tmp_path / "run/data", tmp_path / "new"
    for store in (data, new):
        write_batch(store, 1)
    with mounted_fleet(tmp_path, machines) as fleet:
        run = fleet.submit(workflow, ROOT)
        fleet.wait_for_version(run, 1)
        mount_all(fleet.workers[:mounted], new)
        mount_all(fleet.workers[mounted:], tmp_path / "empty")
        write_batch(new, 2)
        fleet.wait_for_status(run, "the reason", lambda it: "is it mounted" in (it["reason"] or ""))
        mount_all(fleet.workers, new)
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    assert totals(tmp_path / "got") == [1, 1]


def test_a_stream_that_a_drained_machine_has_taken_goes_on_with_three_of_the_other_five(tmp_path):
    workflow, data = write_stream(tmp_path), tmp_path / "run/data"
    write_batch(data, 1)
    with mounted_fleet(tmp_path, 6) as fleet:
        fleet.command("drain", fleet.workers[5].name)
        run = Client(fleet.workers[5].address, 5).submit(workflow, ROOT)
        fleet.wait_for_version(run, 1)
        kill(fleet.workers[2:])
        write_batch(data, 2)
        wait_until_awaited(fleet, run, "days/2/", fleet.workers[2:5], saved=1)
        start(fleet.workers[2:3])
        fleet.wait_for_phase(run, "finished")


def test_a_copy_that_is_made_of_hard_links_does_not_pass_for_the_store(tmp_path):
    workflow, data = write_count(tmp_path, "rows/"), tmp_path / "run/data"
    snapshot = shutil.copytree(data, tmp_path / "snapshot", copy_function=os.link)
    with mounted_fleet(tmp_path, 5) as fleet:
        Client(fleet.workers[0].address, 2).run(workflow, ROOT, tmp_path / "first")
        shutil.copy(data / "rows/0.parquet", data / "rows/3.parquet")
        kill(fleet.workers[2:])
        # As a mount does, this puts the copy at the store's own path.
        data.rename(tmp_path / "unmounted")
        snapshot.rename(data)
        wait_for_refusal(fleet.workers[0], workflow)


def restart(fleet):
    kill(fleet.workers)
    start(fleet.workers)
    fleet.wait_for_workers()


@pytest.mark.parametrize("past", ["shared", "shared before a restart", "copies", None])
def test_a_second_store_does_not_give_an_input_while_most_machines_lack_their_mount(past, tmp_path):
    workflow, data = write_count(tmp_path, "rows/"), tmp_path / "run/data"
    with mounted_fleet(tmp_path, 5) as fleet:
        for worker in fleet.workers if past == "copies" else []:
            mount(worker, shutil.copytree(data, tmp_path / f"copy-of-{worker.name}"))
        if past:
            Client(fleet.workers[0].address, 2).run(workflow, ROOT, tmp_path / "first")
        if past == "shared before a restart":
            restart(fleet)
        mount_all(fleet.workers[:2], tmp_path / "lagging")
        mount_all(fleet.workers[2:], tmp_path / "empty")
        wait_for("the reason", lambda: "is it mounted" in refusal(fleet.workers[0], workflow))


def test_two_lagging_copies_do_not_give_a_batch_while_most_machines_lack_their_mount(tmp_path):
    workflow, copies = write_stream(tmp_path), [tmp_path / f"copy-{number}" for number in range(5)]
    with mounted_fleet(tmp_path, 5) as fleet:
        for worker, copy in zip(fleet.workers, copies, strict=True):
            write_batch(copy, 1)
            mount(worker, copy)
        run = fleet.submit(workflow, ROOT)
        fleet.wait_for_version(run, 1)
        mount_all(fleet.workers[2:], tmp_path / "empty")
        for number, copy in enumerate(copies):
            write_batch(copy, 2, files=int(number >= 2))
        wait_for_verdict(fleet, run, "is it mounted")
        for worker, copy in zip(fleet.workers, copies, strict=True):
            mount(worker, copy)
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    assert totals(tmp_path / "got") == [1, 1]


def test_a_catalog_that_has_gone_back_does_not_vouch_for_a_store_that_most_have_left(tmp_path):
    workflow, lagging = write_count(tmp_path, "rows/"), tmp_path / "lagging"
    with mounted_fleet(tmp_path, 5) as fleet:
        taker, (catalog,) = Client(fleet.workers[0].address, 2), fleet.members
        mount_all(fleet.workers, lagging)
        taker.run(workflow, ROOT, tmp_path / "first")
        catalog.kill()
        catalog.back_up()
        catalog.start()
        mount_all(fleet.workers, tmp_path / "run/data")
        taker.run(workflow, ROOT, tmp_path / "second")
        catalog.kill()
        catalog.restore()
        catalog.start()
        restart(fleet)
        mount_all(fleet.workers[:2], lagging)
        mount_all(fleet.workers[2:], tmp_path / "empty")
        wait_for("the reason", lambda: "is it mounted" in refusal(fleet.workers[0], workflow))


def test_data_that_only_two_machines_are_meant_to_have_is_taken_once_the_others_are_drained(tmp_path):
    workflow = write_count(tmp_path, "rows/")
    with mounted_fleet(tmp_path, 4) as fleet:
        mount_all(fleet.workers[2:], tmp_path / "empty")
        wait_for("the reason", lambda: "Drain those" in refusal(fleet.workers[0], workflow))
        fleet.command("drain", fleet.workers[3].name)
        Client(fleet.workers[0].address, 2).run(workflow, ROOT, tmp_path / "got")
    assert totals(tmp_path / "got") == [3]


@pytest.mark.parametrize("restarts", [False, True])
def test_two_machines_take_the_files_that_most_have_shared_once_a_third_is_back(restarts, tmp_path):
    workflow = write_count(tmp_path, "rows/")
    with mounted_fleet(tmp_path, 5) as fleet:
        Client(fleet.workers[0].address, 2).run(workflow, ROOT, tmp_path / "first")
        if restarts:
            restart(fleet)
        kill(fleet.workers[2:])
        wait_for_refusal(fleet.workers[1], workflow)
        start(fleet.workers[2:3])
        wait_for("its return", lambda: fleet.command("submit", workflow, "--data", ROOT, check=False).returncode == 0)
        Client(fleet.workers[1].address, 2).run(workflow, ROOT, tmp_path / "second")
    assert totals(tmp_path / "second") == [3]


def afflict(workers, trouble, tmp_path):
    if trouble == "lack their mount":
        mount_all(workers, tmp_path / "empty")
    elif trouble == "are down":
        kill(workers)
    for worker in workers if trouble == "cannot look" else []:
        spoil(worker, errno.EIO)


@pytest.mark.parametrize("trouble", ["lack their mount", "cannot look", "are down"])
def test_a_store_that_most_have_left_does_not_give_an_input_while_those(trouble, cache, tmp_path):
    workflow = write_count(tmp_path, "rows/")
    with spoilable_fleet(tmp_path, cache, 6, "rows") as fleet:
        mount_all(fleet.workers, tmp_path / "lagging")
        Client(fleet.workers[0].address, 2).run(workflow, ROOT, tmp_path / "first")
        mount_all(fleet.workers[2:], tmp_path / "run/data")
        afflict(fleet.workers[2:], trouble, tmp_path)
        wait_for("the reason", lambda: "too few workers" in refusal(fleet.workers[0], workflow))


@pytest.mark.parametrize("trouble", ["lack their mount", "cannot look", "wait for it", "are down"])
def test_a_store_that_most_have_left_does_not_give_a_batch_while_those(trouble, cache, tmp_path):
    workflow, old, new = write_stream(tmp_path), tmp_path / "run/data", tmp_path / "new"
    for store in (old, new):
        write_batch(store, 1)
    with spoilable_fleet(tmp_path, cache, 6, "days") as fleet:
        run = fleet.submit(workflow, ROOT)
        coordinator = fleet.worker(fleet.wait_for_version(run, 1)["coordinator"])
        moved = sorted(fleet.workers, key=lambda worker: worker is not coordinator)[2:]
        mount_all(moved, new)
        afflict(moved, trouble, tmp_path)
        if trouble != "wait for it":
            write_batch(new, 2)
        write_batch(old, 2, files=0)
        # Nothing shows that a vote has been held and has decided nothing.
        time.sleep(2)
        wait_for_verdict(fleet, run, "waiting for _SUCCESS" if trouble == "wait for it" else "too few workers")
        if trouble == "wait for it":
            write_batch(new, 2)
        mount_all(fleet.workers, new)
        for worker in moved:
            flag_of(worker).unlink(missing_ok=True)
        start(moved if trouble == "are down" else [])
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    assert totals(tmp_path / "got") == [1, 1]


@pytest.mark.parametrize("coordinator_moves", [False, True])
@pytest.mark.parametrize("stores", [1, 4])
def test_a_stream_no_longer_trusts_its_store_once_most_have_given_a_batch_from_others(
    stores, coordinator_moves, tmp_path
):
    """Four of six machines move to one new store, or to a copy each. They give the second batch, and go down."""
    workflow, old = write_stream(tmp_path, days=3), tmp_path / "run/data"
    new = [tmp_path / f"new-{number}" for number in range(stores)]
    for store in [old, *new]:
        write_batch(store, 1)
    with mounted_fleet(tmp_path, 6) as fleet:
        run = fleet.submit(workflow, ROOT)
        coordinator = fleet.worker(fleet.wait_for_version(run, 1)["coordinator"])
        moved = sorted(fleet.workers, key=lambda worker: (worker is coordinator) == coordinator_moves)[2:]
        for number, worker in enumerate(moved):
            mount(worker, new[number % stores])
        for store in new:
            write_batch(store, 2)
        fleet.wait_for_version(run, 2)
        write_batch(old, 2)
        kill(moved)
        for store in new:
            write_batch(store, 3)
        write_batch(old, 3, files=0)
        wait_until_awaited(fleet, run, "days/3/", moved, saved=2)
        start(moved)
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    assert totals(tmp_path / "got") == [1, 1, 1]


@fewest_survivors
def test_a_stream_that_waits_without_its_memory_also_learns_that_most_have_left_its_store(survivors, tmp_path):
    """The vote that ends its pause is the only one that hears them. They go down while it is in the queue."""
    workflow, old, new = write_stream(tmp_path), tmp_path / "run/data", tmp_path / "new"
    for store in (old, new):
        write_batch(store, 1)
    (endless := tmp_path / "endless.yaml").write_text(
        "inputs: {claims: claims/}\nsinks: {total: {from: total}}\nloop: {iterations: 100000000}\n"
        "steps: {total: SELECT count(*) AS total FROM claims WHERE claim_id % 3 = $iteration}\n"
    )
    fleet = mounted_fleet(tmp_path, survivors + 4)
    set_memory(fleet.workers, "1MiB")
    with fleet:
        fleet.wait_for_version(run := fleet.submit(workflow, ROOT), 1)
        other = fleet.submit(endless, "synthetic:claims=9000")
        fleet.wait_for_status(run, "its turn to end", lambda it: "other runs have its memory" in (it["reason"] or ""))
        fleet.wait_for_version(other, 1)
        mount_all(moved := fleet.workers[survivors:], new)
        write_batch(new, 2)
        fleet.wait_for_status(run, "its pause to end", lambda it: it["phase"] != "paused")
        kill(moved)
        write_batch(old, 2, files=0)
        fleet.command("cancel", other)
        wait_until_awaited(fleet, run, "days/2/", moved, saved=1)
        start(moved)
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    assert totals(tmp_path / "got") == [1, 1]


def test_a_stream_goes_on_with_a_bare_majority_after_its_coordinator_alone_has_given_a_batch_from_a_copy(tmp_path):
    workflow, data, copy = write_stream(tmp_path, days=3), tmp_path / "run/data", tmp_path / "copy"
    for store, day in [(data, 1), (copy, 1), (copy, 2)]:
        write_batch(store, day)
    with mounted_fleet(tmp_path, 5) as fleet:
        run = fleet.submit(workflow, ROOT)
        coordinator = fleet.worker(fleet.wait_for_version(run, 1)["coordinator"])
        mount(coordinator, copy)
        write_batch(data, 2)
        fleet.wait_for_version(run, 2)
        kill(down := sorted(fleet.workers, key=lambda worker: worker is coordinator)[2:])
        write_batch(data, 3)
        wait_until_awaited(fleet, run, "days/3/", down, saved=2)
        start(down[:1])
        fleet.wait_for_phase(run, "finished")


def test_a_batch_that_has_reached_one_of_two_copies_is_said_to_be_waited_for(tmp_path):
    workflow, data, hasty = write_stream(tmp_path), tmp_path / "run/data", tmp_path / "hasty"
    for store, day in [(data, 1), (hasty, 1), (hasty, 2)]:
        write_batch(store, day)
    with mounted_fleet(tmp_path, 2) as fleet:
        mount(fleet.workers[0], hasty)
        run = fleet.submit(workflow, ROOT)
        wait_for_verdict(fleet, run, "waiting for _SUCCESS in days/2/")
        write_batch(data, 2)
        fleet.wait_for_phase(run, "finished")


@pytest.mark.parametrize("machines", [2, 4])
def test_a_machine_keeps_its_vote_if_only_the_worker_that_takes_the_submission_drains(machines, tmp_path):
    workflow = write_count(tmp_path, "rows/")
    # The first worker and the last are on one machine.
    fleet = Fleet(tmp_path, machines + 1, machines=machines, members=1)
    mount_all(fleet.workers, tmp_path / "run/data")
    mount_all(fleet.workers[1 : 1 + machines // 2], tmp_path / "lagging")
    with fleet:
        fleet.command("drain", fleet.workers[0].name)
        wait_for("the reason", lambda: "see different files" in refusal(fleet.workers[0], workflow))


def test_a_wiped_machine_beside_an_empty_catalog_does_not_decide_a_submission_for_those_that_return(tmp_path):
    workflow = write_count(tmp_path, "rows/")
    with mounted_fleet(tmp_path, 5) as fleet, ThreadPoolExecutor() as pool:
        wiped, *others = fleet.workers
        fleet.run(workflow, ROOT, tmp_path / "first")
        kill(fleet.nodes)
        for node in [*fleet.members, wiped]:
            node.wipe()
        mount(wiped, tmp_path / "lagging")
        start([*fleet.members, wiped])
        fleet.wait_for_workers()
        assert "empty disks" in refusal(wiped, workflow)
        second = pool.submit(Client(wiped.address, 2).run, workflow, ROOT, tmp_path / "second")
        # Nothing shows that the vote is over. If it is not, the test merely passes.
        time.sleep(1.5)
        start(others)
        second.result()
    assert totals(tmp_path / "second") == [3]
