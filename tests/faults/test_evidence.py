"""A copy counts only on the word of a sound disk, and of a node that is the one that was meant."""

import base64
import contextlib
import json
import shutil
import subprocess

import pytest

import oracle
from harness import baton, wait_for
from harness.feed import FedRun

from .fleet import Fleet, kill, preloaded, start
from .test_forgetful_catalog import OUTSIDE, ask, back_up_running, wait_for_refusal
from .test_large_fleet import call_etcd, write_entries

OTHER_CATALOG = "does not report to the same catalog"


def listing(fleet):
    workers = map(json.loads, fleet.command("status", "--workers", "--json").stdout.splitlines())
    return {it["name"]: it for it in workers}


def listed(fleet, worker):
    return listing(fleet)[worker.name]


@pytest.mark.parametrize("failing", ["files", "folders"])
def test_what_a_disk_has_failed_to_take_cannot_be_found_and_believed_later(failing, cache, tmp_path):
    flag = tmp_path / "failing"
    fleet = Fleet(tmp_path, 2, members=1, **preloaded(cache, "fail_fsync"))
    worker = fleet.workers[1]
    worker.variables["FAIL_FSYNC_WHILE"] = str(flag)

    def unsaved_files():
        names = [file.name for file in worker.files() if "@" in file.parent.name]
        return [name for name in names if int(name.split("-")[2]) > 4]

    with fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(4)
        flag.write_text("files" if failing == "files" else "")
        run.feed(5)
        fleet.wait_for_status(run.id, "the disk's error", lambda it: "Input/output error" in (it["reason"] or ""))
        wait_for("the files to be taken back", lambda: not unsaved_files())
        assert fleet.status(run.id)["saved_version"] == 4
        flag.unlink()
        run.finish()


def test_nor_can_it_if_the_worker_dies_of_the_failure(cache, tmp_path):
    flag = tmp_path / "failing"
    fleet = Fleet(tmp_path, 2, members=1, **preloaded(cache, "fail_fsync"))
    worker = fleet.workers[1]
    worker.variables |= {"FAIL_FSYNC_WHILE": str(flag), "FAIL_FSYNC_KILLS": "1"}

    def inodes():
        """That of a file changes when it is written again."""
        found = set()
        for file in worker.files():
            with contextlib.suppress(FileNotFoundError):
                found.add((file, file.stat().st_ino))
        return found

    with fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(4)
        flag.touch()
        run.feed(5)
        wait_for("the worker to die", lambda: worker.process.poll() is not None)
        in_doubt = {it for it in inodes() if "@" in it[0].parent.name and int(it[0].name.split("-")[2]) > 4}
        # So that no new file gets the same inode.
        for file, inode in in_doubt:
            (tmp_path / f"inode-{inode}").hardlink_to(file)
        flag.unlink()
        worker.process = None
        worker.start()
        fleet.wait_for_status(run.id, "version 5", lambda it: it["saved_version"] == 5)
        assert in_doubt and not in_doubt & inodes()


def test_a_disk_that_crashes_under_a_running_kernel_keeps_what_was_acknowledged(cache, tmp_path):
    fleet = Fleet(tmp_path, 2, members=1)
    for worker in fleet.workers:
        worker.variables = preloaded(cache, "lose_removals")
    with fleet:
        FedRun(fleet, tmp_path / "run").advance(4)
        kill(fleet.nodes)
        for worker in fleet.workers:
            incoming = worker.dir / ".incoming"
            for file in list(incoming.glob("*.removed")):
                file.rename(file.with_suffix(""))
            (mark := incoming / "mark").touch()
            worker.variables = {}
            worker.start()
            wait_for("the worker to tidy its folder", lambda mark=mark: not mark.exists())
            assert [it for it in worker.files() if "@" in it.parent.name and int(it.name.split("-")[2]) == 4]


def test_a_worker_of_another_cluster_at_a_dead_workers_address_is_a_stranger(tmp_path):
    older, younger = Fleet(tmp_path / "older", 3, members=1), Fleet(tmp_path / "younger", 2, spares=1, members=1)
    with older, younger:
        dead, heir = older.workers[2], younger.workers[2]
        dead.kill()
        heir.address = dead.address
        heir.start()
        younger.wait_for_workers()
        older.addresses = ",".join(worker.address for worker in older.workers[:2])

        assert not listed(older, dead)["up"]
        run = FedRun(older, tmp_path / "run")
        run.finish()
        assert not any(run.id in str(file) for file in heir.files())


@pytest.mark.parametrize("has_namesake", [False, True], ids=["no such run", "a run of the same id"])
def test_a_follower_does_not_believe_another_clusters_worker_at_an_address_that_it_knows(has_namesake, tmp_path):
    older, younger = Fleet(tmp_path / "older", 3, members=1), Fleet(tmp_path / "younger", 2, spares=1, members=1)
    with older, younger:
        run = FedRun(older, tmp_path / "run", "--id", "daily")
        if has_namesake:
            FedRun(younger, tmp_path / "namesake", "--id", "daily").finish()
        dead, heir, got, notes = older.workers[0], younger.workers[2], tmp_path / "got", tmp_path / "notes"
        command = [older.binary, "results", run.id, "--follow", "--out", got, "--cluster", older.addresses]
        with notes.open("w") as stderr, subprocess.Popen(command, stderr=stderr) as follower:
            try:
                wait_for("the first version", lambda: any(got.glob("sinks/*/*.parquet")))
                # The heir is the only one that answers.
                kill(older.workers)
                heir.address = dead.address
                heir.start()
                younger.wait_for_workers()
                wait_for("its verdict", lambda: follower.poll() is not None or "began with" in notes.read_text())
                start(older.workers[1:])
                run.feed(run.last)
                wait_for("the follower to end", lambda: follower.poll() is not None)
            finally:
                follower.kill()
        assert follower.returncode == 0, notes.read_text()
        oracle.compare(run.want, got)


def test_a_run_whose_new_machine_does_not_count_yet_says_what_it_waits_for(tmp_path):
    with Fleet(tmp_path, 2, spares=1, members=1) as fleet:
        _, first, second = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        run.advance(1)
        first.kill()
        second.start()
        run.feed(2)
        advice = f"before it is shown. It waits for {first.name}."
        status = fleet.wait_for_status(run.id, "the advice", lambda it: advice in (it["reason"] or ""))
        assert status["saved_version"] == 1 and "`baton forget WORKER`" in status["reason"]
        fleet.command("forget", first.name)
        run.finish()


def test_a_drain_goes_on_after_its_worker_has_restarted(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        leaver, _, needed = fleet.workers
        FedRun(fleet, tmp_path / "run").finish()
        leaver.pause()
        command = [fleet.binary, "drain", leaver.name, "--cluster", fleet.workers[1].address]
        with subprocess.Popen(command) as drain:
            try:
                wait_for("the drain to begin", lambda: listed(fleet, leaver)["draining"])
                # The handover cannot end while this one is frozen.
                needed.pause()
                leaver.kill()
                leaver.start()
                wait_for("the restart", lambda: listed(fleet, leaver)["up"])
                needed.wake()
                wait_for("the drain to end", lambda: drain.poll() is not None)
            finally:
                drain.kill()
        assert drain.returncode == 0 and listed(fleet, leaver)["drained"]


def test_a_drain_whose_request_has_died_halfway_does_not_keep_others_refused(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        abandoned, leaver, last = fleet.workers
        fleet.command("status")
        key = base64.b64encode(f"baton/value/workers/{abandoned.name}".encode()).decode()
        record = base64.b64decode(call_etcd(fleet, "range", {"key": key})["kvs"][0]["value"])
        # At fc3fce1 a request made two writes, and this was the first.
        write_entries(fleet, {"drains": json.dumps({abandoned.name: json.loads(record[8:-4])["life"]})})

        fleet.command("drain", leaver.name)
        assert not listed(fleet, abandoned)["draining"]
        for worker in (abandoned, last):
            assert "fewer than two machines" in fleet.command("drain", worker.name, check=False).stderr


def swap_a_drained_worker_for_another(fleet, folder):
    """The catalog's backup has the first worker as drained. It is back since, and the last has left."""
    returned, _, leaver = fleet.workers
    FedRun(fleet, folder / "first").finish()
    fleet.command("drain", returned.name)
    returned.kill()
    back_up_running(fleet.members)
    returned.start()
    # A worker that has drained and stopped is not listed until it has joined again.
    wait_for("it to be wanted again", lambda: listing(fleet).get(returned.name, {}).get("draining") is False)
    fleet.command("drain", leaver.name)
    leaver.kill()


def restore_the_catalog(fleet):
    kill(fleet.members)
    fleet.members[0].restore()
    start(fleet.members)


def test_a_restored_catalog_does_not_drain_a_worker_that_is_wanted_again(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        swap_a_drained_worker_for_another(fleet, tmp_path)
        restore_the_catalog(fleet)
        fleet.width = 2
        FedRun(fleet, tmp_path / "second").finish()
        assert not listed(fleet, fleet.workers[0])["draining"]


def test_nor_does_it_take_that_worker_for_gone_and_make_do_with_one_machine(namespaces, tmp_path):
    with Fleet(tmp_path, 3, members=1, network=namespaces) as fleet:
        returned, last, _ = fleet.workers
        swap_a_drained_worker_for_another(fleet, tmp_path)
        fleet.width = 2
        run = FedRun(fleet, tmp_path / "second")
        run.advance(1)
        # So it cannot mend its own entry.
        fleet.cut([returned], fleet.members)
        restore_the_catalog(fleet)
        wait_for_refusal(fleet, [last], f"{OUTSIDE}: {returned.name}", "cancel", run.id)
        fleet.network.heal()
        wait_for("the recovery", lambda: ask(fleet, [last], "status").returncode == 0)
        returned.kill()

        def is_refused():
            cancel = ask(fleet, [last], "cancel", run.id)
            assert cancel.returncode != 0
            return "two machines" in cancel.stderr

        wait_for("the refusal", is_refused)


def test_a_drain_does_not_count_on_a_machine_that_only_a_restored_catalog_has(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        needed, late, leaver = fleet.workers
        FedRun(fleet, tmp_path / "run").finish()
        back_up_running(fleet.members)
        fleet.command("drain", leaver.name)
        kill([leaver, late])
        restore_the_catalog(fleet)
        wait_for("the recovery to wait", lambda: "baton forget" in ask(fleet, [needed], "status").stderr)
        assert ask(fleet, [needed], "drain", needed.name, "--no-wait").returncode != 0
        late.start()
        assert "fewer than two machines" in fleet.command("drain", needed.name, check=False).stderr


def recover_without(fleet, outsider, asked):
    fleet.cut([outsider], fleet.members)
    restore_the_catalog(fleet)
    wait_for("the recovery", lambda: ask(fleet, [asked], "status").returncode == 0)
    # Before its first refusal it waits for the catalog, and may pass for silent meanwhile.
    wait_for("its refusal", lambda: OTHER_CATALOG in ask(fleet, [asked], "status", "--workers").stdout)


def test_nor_on_one_that_has_begun_to_drain_since(namespaces, tmp_path):
    with Fleet(tmp_path, 3, members=1, network=namespaces) as fleet:
        needed, heir, leaver = fleet.workers
        FedRun(fleet, tmp_path / "run").finish()
        back_up_running(fleet.members)
        leaver.pause()
        baton("drain", leaver.name, "--no-wait", "--cluster", needed.address, binary=fleet.binary)
        # So the drain cannot end, and the recovery must hear its worker.
        heir.kill()
        leaver.wake()
        wait_for("it to drain", lambda: fleet.metric("baton_worker_draining") == 1)
        fleet.cut([leaver], fleet.members)
        restore_the_catalog(fleet)
        # Only now, or it might have caught up, and the recovery would do without the one that drains.
        heir.start()
        wait_for_refusal(fleet, [needed], f"{OUTSIDE}: {leaver.name}", "drain", needed.name, "--no-wait")
        fleet.network.heal()
        wait_for("the recovery", lambda: ask(fleet, [needed], "status").returncode == 0)
        refused = baton(
            "drain", needed.name, "--no-wait", "--cluster", needed.address, check=False, binary=fleet.binary
        )
        assert "fewer than two machines" in refused.stderr


def test_nor_on_one_that_the_recovery_has_done_without(namespaces, tmp_path):
    with Fleet(tmp_path, 4, members=1, network=namespaces) as fleet:
        needed, _, leaver, unheard = fleet.workers
        FedRun(fleet, tmp_path / "run").finish()
        back_up_running(fleet.members)
        recover_without(fleet, unheard, needed)
        wait_for("the first drain", lambda: ask(fleet, [needed], "drain", leaver.name, "--no-wait").returncode == 0)
        wait_for_refusal(fleet, [needed], "fewer than two machines", "drain", needed.name, "--no-wait")


@pytest.mark.parametrize("is_silent", [False, True], ids=["answers", "silent"])
def test_a_drain_holds_although_a_restored_catalog_lists_an_earlier_process(is_silent, namespaces, tmp_path):
    with Fleet(tmp_path, 4, members=1, network=namespaces) as fleet:
        asked, *_, leaver = fleet.workers
        FedRun(fleet, tmp_path / "run").finish()
        back_up_running(fleet.members)
        leaver.kill()
        leaver.start()
        fleet.wait_until_ready()
        # It reaches its peers, but cannot mend its own entry.
        recover_without(fleet, leaver, asked)
        if is_silent:
            leaver.pause()
        else:
            wait_for_refusal(fleet, [asked], OTHER_CATALOG, "drain", leaver.name, "--no-wait")
            fleet.network.heal()
        baton("drain", leaver.name, "--no-wait", "--cluster", asked.address, binary=fleet.binary)
        fleet.mend()

        def has_settled():
            worker = listed(fleet, leaver)
            return worker["drained"] or not worker["draining"]

        wait_for("it to read its entry", has_settled)
        assert listed(fleet, leaver)["drained"]


@contextlib.contextmanager
def on_a_copy_of_the_catalog(live, folder):
    """Another fleet with empty workers, of other names. Its catalog is a backup of that of `live`."""
    copy = with_an_embedded_catalog(Fleet(folder, 3, spares=3, members=1))
    del copy.workers[:3]
    copy.addresses = ",".join(worker.address for worker in copy.workers)
    back_up_running(live.members)
    shutil.copytree(live.members[0].dir.with_suffix(".old"), copy.members[0].dir, dirs_exist_ok=True)
    with contextlib.ExitStack() as stack:
        stack.push(copy)
        start(copy.nodes)
        yield copy


def with_an_embedded_catalog(fleet):
    [catalog] = fleet.members
    catalog.arguments = ["catalog"]
    for worker in fleet.workers:
        worker.arguments = [it.replace("etcd://", "embedded://") for it in worker.arguments]
    return fleet


def test_empty_workers_on_a_copy_of_the_catalog_do_not_join_the_live_cluster(tmp_path):
    with with_an_embedded_catalog(Fleet(tmp_path / "live", 3, members=1)) as live:
        FedRun(live, tmp_path / "run").finish()
        with on_a_copy_of_the_catalog(live, tmp_path / "copy") as copy:

            def members():
                return len(live.command("status", "--workers", "--json").stdout.splitlines())

            wait_for("the copy to wait, or to join", lambda: copy.logged("baton forget") or members() > 3)
            assert members() == 3


def test_nor_do_they_reach_it_once_they_have_forgotten_its_workers(tmp_path):
    with with_an_embedded_catalog(Fleet(tmp_path / "live", 3, members=1)) as live:
        FedRun(live, tmp_path / "run").finish()
        with on_a_copy_of_the_catalog(live, tmp_path / "copy") as copy:
            wait_for("the copy to wait", lambda: copy.logged("baton forget"))
            copy.command("forget", *(worker.name for worker in live.workers))
            wait_for("its recovery", lambda: all(ask(copy, [it], "status").returncode == 0 for it in copy.workers))
            # A forgotten worker stays in the list only while it answers.
            workers = map(json.loads, copy.command("status", "--workers", "--json").stdout.splitlines())
            up = {it["name"] for it in workers if it["up"]}
            assert up and not up & {worker.name for worker in live.workers}


@pytest.mark.parametrize("how", ["restore", "wipe"])
def test_a_follower_knows_its_cluster_again_after_a_power_cut_with_an_old_or_empty_catalog(how, tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        catalog, got = fleet.members[0], tmp_path / "got"
        back_up_running([catalog])
        run = FedRun(fleet, tmp_path / "run")
        command = [fleet.binary, "results", run.id, "--follow", "--out", got, "--cluster", fleet.addresses]
        with subprocess.Popen(command) as follower:
            try:
                wait_for("the first version", lambda: any(got.glob("sinks/*/*.parquet")))
                kill(fleet.nodes)
                getattr(catalog, how)()
                fleet.workers[0].wipe()
                start(fleet.nodes)
                run.feed(run.last)
                wait_for("the follower to end", lambda: follower.poll() is not None)
            finally:
                follower.kill()
        assert follower.returncode == 0
        oracle.compare(run.want, got)
