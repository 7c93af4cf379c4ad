"""The catalog comes back old or empty, at the worst moments. No order is undone, and PostgreSQL gets nothing twice."""

import base64
import contextlib
import json
import os
import shutil
import subprocess
import time

import pyarrow
import pyarrow.parquet
import pytest

import oracle
from harness import BATON, baton, find, wait_for
from harness.cases import load_case
from harness.feed import FedRun
from harness.postgres import Postgres
from test_postgres import TABLES, check_tables, fed_run

from .fleet import Fleet, kill, preloaded, start
from .test_full_catalog import etcd
from .test_large_fleet import call_etcd, write_entries

# Longer than any worker has ever waited for witnesses before it went on without them.
LATE_S = 14
# A run's witnesses follow from its id. Of six workers, these ids all have the same three.
IDS = {"pause": "run-2", "cancel": "run-9", "delete": "run-13", "submit": "run-23"}
WITNESSES = ["worker-2", "worker-3", "worker-4"]


def ask(fleet, workers, *arguments):
    cluster = ",".join(worker.address for worker in workers)
    return baton(*arguments, "--json", "--timeout", 2, "--cluster", cluster, check=False, binary=fleet.binary)


def back_up_running(members):
    """As a snapshot of the volume does: the members go on afterwards, without a restart."""
    for member in members:
        member.pause()
    for member in members:
        member.back_up()
    for member in members:
        member.wake()


def test_a_cancel_outlives_a_backup_in_which_a_commit_was_pending(namespaces, tmp_path):
    with Fleet(tmp_path, 4, members=1, network=namespaces) as fleet:
        fleet.width = 2
        run = FedRun(fleet, tmp_path / "run")
        worker_group = [fleet.worker(name) for name in run.advance(3)["workers"]]
        others = [worker for worker in fleet.workers if worker not in worker_group]
        # Frozen, they cannot take the run over before the backup is made.
        for worker in others:
            worker.pause()
        fleet.cut(worker_group, fleet.others(worker_group))
        back_up_running(fleet.members)
        run.feed(run.last)
        for worker in others:
            worker.wake()
        cancelled = json.loads(wait_for("the cancel", lambda: ask(fleet, others, "cancel", run.id).stdout))
        assert (cancelled["phase"], cancelled["saved_version"]) == ("cancelled", 3)

        # The worker group reaches the restored catalog before any worker that knows of the cancel does.
        kill(fleet.members)
        fleet.members[0].restore()
        fleet.network.heal()
        fleet.cut(others, fleet.others(others))
        start(fleet.members)
        fleet.wait_for_member(fleet.members[0])
        time.sleep(6)
        fleet.network.heal()

        fleet.status(run.id)
        for _ in range(5):
            for status in fleet.ask_each("status", run.id):
                assert (status["phase"], status["saved_version"]) == ("cancelled", 3)
            time.sleep(0.5)


@pytest.mark.parametrize("how", ["old", "empty"])
def test_runs_wait_for_witnesses_that_start_late_after_a_power_cut(how, tmp_path):
    with Postgres() as database, Fleet(tmp_path, 6, members=1, BATON_POSTGRES_CLAIMS=database.url) as fleet:
        database.query(TABLES)
        fleet.width = 2
        runs = {order: fed_run(fleet, tmp_path / order, "--id", id) for order, id in IDS.items()}
        uids = {order: run.advance(4)["uid"] for order, run in runs.items()}
        wait_for("the deliveries", lambda: all(delivered(fleet, run) == 4 for run in runs.values()))
        back_up_running(fleet.members)
        for order in ("pause", "cancel", "delete"):
            fleet.command(order, runs[order].id)
        late = [fleet.worker(name) for name in WITNESSES]
        assert all(sum(any(find(it.dir, f"**/records*/{id}@*")) for it in late) >= 1 for id in IDS.values())
        early = [worker for worker in fleet.workers if worker not in late]

        kill(fleet.nodes)
        fleet.members[0].restore() if how == "old" else fleet.members[0].wipe()
        for run in runs.values():
            run.feed(run.last)
        start(fleet.members + early)
        again, reasons, deadline = runs["submit"], set(), time.time() + LATE_S
        submit = ["submit", again.workflow, "--data", again.data, "--workers", 2, "--id", again.id]
        while time.time() < deadline:
            reasons.add(ask(fleet, early, "status", again.id).stderr)
            ask(fleet, early, *submit)
        start(late)

        assert fleet.status(again.id)["uid"] == uids["submit"]
        fleet.command(*submit)
        again.finish()
        wait_for("the last delivery", lambda: delivered(fleet, again) == again.last)
        for order, phase in [("pause", "paused"), ("cancel", "cancelled")]:
            status = fleet.status(runs[order].id)
            assert (status["phase"], status["saved_version"]) == (phase, 4)
        assert "there is no run" in fleet.command("status", runs["delete"].id, check=False).stderr
        assert {uid for (uid,) in database.query("SELECT DISTINCT _uid FROM totals")} == set(uids.values())
        for order, run in runs.items():
            want = oracle.read_output(run.want)
            assert check_tables(database, uids[order], want) == (run.last if run is again else 4)
        assert any(all(worker.name in reason for worker in late) for reason in reasons), reasons


@pytest.mark.parametrize("new, options", [(1, []), (2, []), (2, ["--bootstrap-expect", "5"])], ids=["1", "2", "told"])
def test_workers_with_empty_disks_do_not_take_an_emptied_catalog_for_a_new_cluster(new, options, tmp_path):
    with Fleet(tmp_path, 3, spares=new, members=1) as fleet:
        old, blank = fleet.workers[:3], fleet.workers[3:]
        run = FedRun(fleet, tmp_path / "run")
        uid = run.advance(3)["uid"]
        fleet.command("cancel", run.id)
        kill(fleet.nodes)
        fleet.members[0].wipe()
        for worker in blank:
            option = worker.arguments.index("--bootstrap-expect")
            worker.arguments[option : option + 2] = options
        start(fleet.members + blank)

        def has_said_why():
            refusal = ask(fleet, blank, "status", run.id).stderr
            assert "there is no run" not in refusal
            return "empty disks" in refusal

        wait_for("the reason", has_said_why)
        assert ask(fleet, blank, "submit", run.workflow, "--data", run.data, "--id", run.id).returncode != 0
        start(old)
        status = fleet.status(run.id)
        assert (status["uid"], status["phase"], status["saved_version"]) == (uid, "cancelled", 3)


def delivered(fleet, run):
    return fleet.status(run.id)["deliveries"][0]["version"]


def test_only_a_restart_of_the_catalog_waits_for_dead_workers_and_only_until_they_are_forgotten(tmp_path):
    # Two machines are too few to retire the dead ones, however long this takes. The stream goes by those that live.
    with Fleet(tmp_path, 4, BATON_REFERENCE_MACHINES="machine-2,machine-3") as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        first, second, alive, *_ = fleet.workers
        kill([first, second])
        # One of these is the leader, so there is an election.
        for version, member in enumerate(fleet.members, 3):
            member.kill()
            run.advance(version)
            member.start()
            fleet.wait_for_member(member)

        kill(fleet.members)
        start(fleet.members)
        reason = f"would know: {first.name}, {second.name}."
        wait_for("the reason", lambda: reason in ask(fleet, [alive], "status", run.id).stderr)
        assert "is not gone" in fleet.command("forget", alive.name, check=False).stderr
        fleet.command("forget", first.name)
        run.advance(6)

        # Workers that have kept running do without one dead machine, and the other stays forgotten.
        kill(fleet.members)
        start(fleet.members)
        run.finish()


def test_a_witness_with_an_old_disk_does_not_outvote_a_sound_one(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        old, sound, unaware = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        back_up_running([*fleet.members, old])
        unaware.kill()
        fleet.command("cancel", run.id)
        kill(fleet.nodes)
        for node in [*fleet.members, old]:
            node.restore()
        start([*fleet.members, old, unaware])

        def has_said_why():
            answer = ask(fleet, [old, unaware], "status", run.id)
            assert answer.returncode != 0, answer.stdout
            return f"would know: {sound.name}." in answer.stderr

        wait_for("the reason", has_said_why)
        sound.start()
        assert fleet.status(run.id)["phase"] == "cancelled"


def test_the_first_worker_cannot_read_its_disk_and_the_others_name_it_until_it_is_forgotten(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        unlucky, *healthy = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        kill(fleet.nodes)
        file = unlucky.dir / "records/witness-state/0"
        file.unlink(missing_ok=True)
        file.symlink_to(file)
        start(fleet.nodes)
        wait_for("the reason", lambda: f"would know: {unlucky.name}." in ask(fleet, healthy, "status", run.id).stderr)
        wait_for("it to be forgotten", lambda: ask(fleet, healthy, "forget", unlucky.name).returncode == 0)
        wait_for("a status", lambda: ask(fleet, healthy, "status", run.id).returncode == 0)


def test_a_new_machine_joins_the_survivor_of_two_once_the_dead_one_is_forgotten(tmp_path):
    with Fleet(tmp_path, 2, spares=1, members=1) as fleet:
        survivor, dead, new = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        dead.kill()
        new.start()

        def has_said_why():
            answer = ask(fleet, [new], "resume", run.id)
            assert answer.returncode != 0, answer.stdout
            return f"have its name on disk: {dead.name}." in answer.stderr

        wait_for("the reason", has_said_why)
        wait_for("it to be forgotten", lambda: ask(fleet, [survivor], "forget", dead.name).returncode == 0)
        run.finish()


OUTSIDE = "cannot reach this catalog or were given another"
ONE_MACHINE = "a cluster needs two machines"


def wait_for_refusal(fleet, workers, words, *command):
    def has_said_why():
        answer = ask(fleet, workers, *command)
        assert answer.returncode != 0 and "there is no run" not in answer.stderr, answer.output
        return words in answer.stderr

    wait_for(f"the refusal `{words}`", has_said_why)


@pytest.mark.parametrize("cause", ["it was the first", "the other was forgotten"])
def test_an_order_outlives_a_backup_from_when_the_cluster_had_one_machine(cause, tmp_path):
    fleet = Fleet(tmp_path, 1, spares=3, members=1)
    first, second, forgotten, new = fleet.workers
    with contextlib.ExitStack() as stack:
        stack.push(fleet)
        start([*fleet.members, first])
        workflow, data = load_case("loop/in_flight_3").write(tmp_path / "early")
        for command in (["status"], ["status", "run"], ["submit", workflow, "--data", data]):
            wait_for_refusal(fleet, [first], ONE_MACHINE, *command)
        if cause == "the other was forgotten":
            forgotten.start()
            run = FedRun(fleet, tmp_path / "run")
            forgotten.kill()
            fleet.command("forget", forgotten.name)
        back_up_running([*fleet.members, first])
        second.start()
        if cause == "it was the first":
            run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        fleet.command("cancel", run.id)
        kill(fleet.nodes)
        for node in [*fleet.members, first]:
            node.restore()
        start([*fleet.members, first])

        for command in (["status"], ["status", run.id], ["state", run.id], ["resume", run.id]):
            wait_for_refusal(fleet, [first], ONE_MACHINE, *command)
        # Nor does just any second machine do, if it knows how many there are.
        new.arguments[new.arguments.index("--bootstrap-expect") + 1] = "3"
        new.start()
        wait_for_refusal(fleet, [first, new], "Start at least 1 more", "status", run.id)
        second.start()
        status = fleet.status(run.id)
        assert (status["phase"], status["saved_version"]) == ("cancelled", 2)


class Cofounded(Fleet):
    """Its first worker founds it with a machine that is only there until others join, and again after a restore.

    If the catalog and both founders go back to a backup, no disk that is heard has the names of those that joined.
    That is more than a recovery can notice, so what they have must be put back when they return.
    """

    def __init__(self, folder, spares, **settings):
        super().__init__(folder, 1, spares=spares + 1, **settings)
        self.cofounder = self.workers.pop()
        self.founders = [*self.members, self.workers[0], self.cofounder]

    @property
    def nodes(self):
        return [*super().nodes, self.cofounder]

    def __enter__(self):
        self.cofounder.start()
        return super().__enter__()

    def replace_cofounder(self, workers):
        start(workers)
        witnesses = [self.workers[0], *workers]
        wait_for("the new witnesses", lambda: all(entry(self, f"enrolled/{it.name}") for it in witnesses))
        self.cofounder.kill()
        self.command("forget", self.cofounder.name)

    def restore_founders(self, spared=()):
        kill(self.others(spared))
        for node in self.founders:
            node.restore()
        start(self.founders)


@pytest.mark.parametrize(("order", "phase"), [("cancel", "cancelled"), ("pause", "paused")])
def test_saved_versions_outlive_an_order_that_is_given_while_the_second_machine_is_away(order, phase, tmp_path):
    with Cofounded(tmp_path, spares=1, members=1) as fleet:
        first, second = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        back_up_running(fleet.founders)
        fleet.replace_cofounder([second])
        run.advance(2)
        released = oracle.read_output(run.results().rename(tmp_path / "before"))
        # So that nothing can be computed again.
        away = run.data.rename(tmp_path / "away")
        fleet.restore_founders()
        wait_for("the order", lambda: ask(fleet, [first], order, run.id).returncode == 0)
        second.start()
        status = wait_for("the versions", lambda: (it := fleet.status(run.id))["saved_version"] == 2 and it)
        assert status["phase"] == phase
        assert oracle.read_output(run.results()) == released
        if order == "pause":
            away.rename(run.data)
            fleet.command("resume", run.id)
            run.finish()


def test_a_witness_keeps_its_record_and_its_files_until_the_catalog_has_taken_them(tmp_path):
    with Cofounded(tmp_path, spares=1, members=1) as fleet:
        first, second = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        back_up_running(fleet.founders)
        fleet.replace_cofounder([second])
        run.advance(2)
        fleet.command("cancel", run.id)
        released = oracle.read_output(run.results().rename(tmp_path / "before"))
        run.data.rename(tmp_path / "away")
        fleet.restore_founders()
        wait_for("an answer", lambda: ask(fleet, [first], "status", run.id).returncode == 0)
        etcd(fleet.members[0], "alarm", action="ACTIVATE", alarm="NOSPACE", memberID=1)
        second.start()
        # For a few rounds of repair, it can read the record that supersedes its own, and can write nothing.
        time.sleep(6)
        second.kill()
        etcd(fleet.members[0], "alarm", action="DEACTIVATE", alarm="NOSPACE", memberID=1)
        second.start()
        status = wait_for("the order", lambda: (it := fleet.status(run.id))["phase"] == "cancelled" and it)
        assert status["saved_version"] == 2
        assert oracle.read_output(run.results()) == released


def test_a_run_whose_id_is_taken_while_the_second_machine_is_away_returns_under_another(tmp_path):
    with Cofounded(tmp_path, spares=1, members=1) as fleet:
        first, second = fleet.workers
        FedRun(fleet, tmp_path / "earlier")
        back_up_running(fleet.founders)
        fleet.replace_cofounder([second])
        old = FedRun(fleet, tmp_path / "old", "--id", "twice")
        uid = old.advance(2)["uid"]
        released = oracle.read_output(old.results().rename(tmp_path / "before"))
        fleet.restore_founders()
        wait_for("an answer", lambda: "there is no run" in ask(fleet, [first], "status", old.id).stderr)
        new = FedRun(fleet, tmp_path / "new", "--id", "twice")
        away = old.data.rename(tmp_path / "away")
        second.start()

        old.id = f"twice-recovered-{uid[:8]}"
        wait_for("the old run", lambda: ask(fleet, [first], "status", old.id).returncode == 0)
        new.finish()
        status = fleet.status(old.id)
        assert (status["uid"], status["phase"], status["saved_version"]) == (uid, "paused", 2)
        assert oracle.read_output(old.results()) == released
        away.rename(old.data)
        fleet.command("resume", old.id)
        old.finish()


def test_a_run_that_followed_a_forgotten_delete_gets_its_id_back(tmp_path):
    with Cofounded(tmp_path, spares=1, members=1) as fleet:
        first, second = fleet.workers
        FedRun(fleet, tmp_path / "deleted", "--id", "twice")
        back_up_running(fleet.founders)
        fleet.replace_cofounder([second])
        fleet.wait_for_workers()
        fleet.command("delete", "twice")
        run = FedRun(fleet, tmp_path / "run", "--id", "twice")
        uid = run.advance(2)["uid"]
        fleet.restore_founders()
        assert fleet.status(run.id)["uid"] != uid
        second.start()
        assert wait_for("the later run", lambda: ids_of(fleet, uid)) == [run.id]
        run.finish()


def test_a_run_outlives_the_delete_of_another_that_had_taken_its_id(tmp_path):
    with Cofounded(tmp_path, spares=1, members=1) as fleet:
        first, second = fleet.workers
        FedRun(fleet, tmp_path / "earlier")
        back_up_running(fleet.founders)
        fleet.replace_cofounder([second])
        old = FedRun(fleet, tmp_path / "old", "--id", "twice")
        uid = old.advance(2)["uid"]
        released = oracle.read_output(old.results().rename(tmp_path / "before"))
        fleet.restore_founders()
        wait_for("an answer", lambda: "there is no run" in ask(fleet, [first], "status", old.id).stderr)
        FedRun(fleet, tmp_path / "deleted", "--id", "twice")
        fleet.command("delete", "twice")
        FedRun(fleet, tmp_path / "new", "--id", "twice")
        old.data.rename(tmp_path / "away")
        second.start()
        [old.id] = wait_for("the old run", lambda: ids_of(fleet, uid))
        assert oracle.read_output(old.results()) == released


def test_a_recovered_run_leaves_no_files_behind_if_it_had_followed_a_delete(tmp_path):
    with Cofounded(tmp_path, spares=1, members=1) as fleet:
        first, second = fleet.workers
        FedRun(fleet, tmp_path / "earlier")
        back_up_running(fleet.founders)
        fleet.replace_cofounder([second])
        # So its generation is higher than that of the run which takes its id.
        FedRun(fleet, tmp_path / "deleted", "--id", "twice")
        fleet.command("delete", "twice")
        old = FedRun(fleet, tmp_path / "old", "--id", "twice")
        uid = old.advance(2)["uid"]
        released = oracle.read_output(old.results().rename(tmp_path / "before"))
        originals = files_of(second, "twice", f"*{uid}")[0].parent
        fleet.restore_founders()
        wait_for("an answer", lambda: "there is no run" in ask(fleet, [first], "status", old.id).stderr)
        new = FedRun(fleet, tmp_path / "new", "--id", "twice")
        old.data.rename(tmp_path / "away")
        second.start()
        [old.id] = wait_for("the old run", lambda: ids_of(fleet, uid))
        wait_for("the originals' removal", lambda: not find(originals, "*"))
        assert oracle.read_output(old.results()) == released
        fleet.command("delete", old.id)
        wait_for("every copy's removal", lambda: not any(files_of(it, "twice*", f"*{uid}") for it in fleet.workers))
        new.finish()


@pytest.mark.parametrize("is_other_going", [False, True])
def test_a_recovered_run_leaves_no_files_behind_if_it_had_reached_a_higher_epoch(tmp_path, is_other_going):
    with Cofounded(tmp_path, spares=1, members=1) as fleet:
        first, second = fleet.workers
        FedRun(fleet, tmp_path / "earlier")
        back_up_running(fleet.founders)
        fleet.replace_cofounder([second])
        old = FedRun(fleet, tmp_path / "old", "--id", "twice")
        old.advance(1)
        wait_for("a high epoch", lambda: resumed_epoch(fleet, old.id) >= 3)
        uid = old.advance(3)["uid"]
        released = oracle.read_output(old.results().rename(tmp_path / "before"))
        fleet.restore_founders()
        wait_for("an answer", lambda: "there is no run" in ask(fleet, [first], "status", old.id).stderr)
        new = FedRun(fleet, tmp_path / "new", "--id", "twice")
        if not is_other_going:
            fleet.command("cancel", new.id)
        old.data.rename(tmp_path / "away")
        second.start()
        [old.id] = wait_for("the old run", lambda: ids_of(fleet, uid))
        # The other run has only its first batch.
        wait_for("the originals' removal", lambda: not any(files_of(it, "twice", "0-*-3-*") for it in fleet.workers))
        assert oracle.read_output(old.results()) == released
        fleet.command("delete", old.id)
        wait_for("its removal", lambda: not any(files_of(it, "twice*", f"*{uid}") for it in fleet.workers))
        if is_other_going:
            new.finish()


@pytest.mark.parametrize(("least_epoch", "is_going"), [(1, True), (5, True), (5, False)])
def test_a_run_that_took_an_id_counts_its_own_attempts_and_keeps_its_own_files(least_epoch, is_going, tmp_path):
    """It has saved a version by the time that the other returns, and saves no more, as it waits for a batch."""
    with Cofounded(tmp_path, spares=2, members=1) as fleet:
        first, second, third = fleet.workers
        FedRun(fleet, tmp_path / "earlier")
        back_up_running(fleet.founders)
        fleet.replace_cofounder([second])
        old = FedRun(fleet, tmp_path / "old", "--id", "twice")
        if old.advance(1)["epoch"] < least_epoch:
            wait_for("a high epoch", lambda: resumed_epoch(fleet, old.id) >= least_epoch)
        uid = old.advance(3)["uid"]
        released = oracle.read_output(old.results().rename(tmp_path / "before"))
        fleet.restore_founders()
        third.start()
        wait_for("an answer", lambda: "there is no run" in ask(fleet, [first], "status", old.id).stderr)
        new = FedRun(fleet, tmp_path / "new", "--id", "twice")
        new.advance(1)
        if not is_going:
            fleet.command("pause", new.id)
        attempts = fleet.status(new.id)["epoch"]
        old.data.rename(tmp_path / "away")
        second.start()
        [old.id] = wait_for("the old run", lambda: ids_of(fleet, uid))
        wait_for("the originals' removal", lambda: not any(files_of(it, "twice", "0-*-3-*") for it in fleet.workers))
        assert oracle.read_output(old.results()) == released
        if not is_going:
            assert fleet.status(new.id)["epoch"] == attempts
            fleet.command("resume", new.id)
        new.finish()


def test_a_deleted_run_does_not_stay_under_its_recovered_id(tmp_path):
    with Cofounded(tmp_path, spares=2, members=1) as fleet:
        first, unaware, aware = fleet.workers
        FedRun(fleet, tmp_path / "earlier")
        back_up_running(fleet.founders)
        fleet.replace_cofounder([unaware])
        old = FedRun(fleet, tmp_path / "old", "--id", "twice")
        uid = old.advance(2)["uid"]
        aware.start()
        fleet.wait_for_workers()
        wait_for("three witnesses", lambda: len(enrolled(fleet)) == 3)
        unaware.kill()
        fleet.command("delete", old.id)
        fleet.restore_founders()
        wait_for("an answer", lambda: "there is no run" in ask(fleet, [first], "status", old.id).stderr)
        FedRun(fleet, tmp_path / "new", "--id", "twice")
        unaware.start()
        wait_for("the old run", lambda: ids_of(fleet, uid))
        aware.start()
        wait_for("its delete", lambda: ids_of(fleet, uid) == [])


COPY = """
loop: {iterations: 1}
inputs: {numbers: rows.parquet}
steps: {copy: "SELECT n, n * n AS square FROM numbers"}
sinks: {out: {from: copy}}
"""


# Its rows are those of its second version, which waits for a batch.
GATED_COPY = """
loop: {iterations: 2}
inputs: {numbers: rows.parquet, gate: "{iteration}/"}
steps: {copy: "SELECT n, n * n AS square FROM numbers CROSS JOIN gate WHERE batch = 2"}
sinks: {out: {from: copy}}
"""


def open_gate(folder, batch):
    (gate := folder / f"data/{batch}").mkdir()
    (gate / "gate.csv").write_text(f"batch\n{batch}\n")
    (gate / "_SUCCESS").touch()


def copy_many_rows(fleet, folder, text=COPY):
    """Submits a run whose output is so large that its files are spread over the fleet."""
    fleet.width = len(fleet.workers)
    (data := folder / "data").mkdir()
    pyarrow.parquet.write_table(pyarrow.table({"n": range(600_000)}), data / "rows.parquet", row_group_size=10_000)
    (workflow := folder / "copy.yaml").write_text(text)
    open_gate(folder, 1)
    return fleet.submit(workflow, data, "--id", "twice")


def files_of(worker, id, names="*"):
    return find(worker.dir, f"**/checkpoints*/{id}@*/{names}")


@pytest.mark.parametrize("witnesses", ["at once", "last", "alone with records"])
def test_a_run_whose_id_was_taken_gets_back_the_files_of_machines_that_were_not_its_witnesses(witnesses, tmp_path):
    with Cofounded(tmp_path, spares=11, members=1, threads=1) as fleet:
        first, *joined = fleet.workers
        FedRun(fleet, tmp_path / "earlier")
        back_up_running(fleet.founders)
        fleet.replace_cofounder(joined)
        fleet.wait_for_workers()
        uid = fleet.wait_for_phase(copy_many_rows(fleet, tmp_path), "finished")["uid"]
        fleet.restore_founders()
        wait_for("an answer", lambda: "there is no run" in ask(fleet, [first], "status", "twice").stderr)
        FedRun(fleet, tmp_path / "new", "--id", "twice")
        (tmp_path / "data").rename(tmp_path / "away")
        late = [it for it in joined if witnesses != "at once" and has_version(it, "twice")]
        early = [it for it in joined if it not in late]
        if witnesses == "alone with records":
            for worker in early:
                shutil.rmtree(worker.dir / "records-4", ignore_errors=True)
        start_early(fleet, early)
        start(late)
        [recovered] = wait_for("the old run", lambda: ids_of(fleet, uid))
        assert count_rows(fleet, recovered, tmp_path / "out") == 600_000


def has_version(worker, id):
    """Whether it was one of the run's witnesses, which keep the files of group 0."""
    return bool(files_of(worker, id, "0-*"))


def start_early(fleet, workers):
    """Gives them a few rounds of repair, in which files could be removed, once they have checked in."""
    start(workers)
    fleet.wait_for_workers()

    wait_for("their notes", lambda: all(note_of(fleet, it) for it in workers))
    time.sleep(5)


def count_rows(fleet, id, out):
    # A machine that has the only copy of a file may still be starting.
    wait_for("its rows", lambda: fleet.command("results", id, "--out", out, check=False).returncode == 0)
    return sum(pyarrow.parquet.read_metadata(it).num_rows for it in out.glob("**/*.parquet"))


def plant_garbage(worker, id):
    """Leaves a file that no record names, on a worker that is down."""
    [spare] = files_of(worker, id, "0-0-0-*")
    return shutil.copy(spare, spare.with_name(f"1{spare.name[1:]}"))


def test_old_files_wait_for_a_member_that_only_another_knows_of_until_it_is_forgotten(tmp_path):
    with Cofounded(tmp_path, spares=4, members=1) as fleet:
        first, holder, *sponsors, unknown = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        fleet.command("cancel", run.id)
        back_up_running(fleet.founders)
        fleet.replace_cofounder([holder])
        wait_for("the submission's spare", lambda: files_of(holder, run.id, "0-0-0-*"))
        start(sponsors)
        wait_for("four witnesses", lambda: len(enrolled(fleet)) == 4)
        holder.kill()
        garbage = plant_garbage(holder, run.id)
        unknown.start()
        wait_for("five witnesses", lambda: len(enrolled(fleet)) == 5)
        fleet.restore_founders()
        wait_for("an answer", lambda: ask(fleet, [first], "status", run.id).returncode == 0)
        start_early(fleet, [holder, *sponsors])
        assert garbage.exists()

        fleet.command("drain", holder.name, "--no-wait")
        reason = f"until the catalog has heard from {unknown.name}."
        wait_for("the reason", lambda: reason in ask(fleet, [first], "status", "--workers").stdout)
        assert garbage.exists() and files_of(holder, run.id, "0-0-0-*")
        fleet.command("forget", unknown.name)
        fleet.command("drain", holder.name)
        assert not garbage.exists()


@pytest.mark.parametrize("end", ["is forgotten", "returns"])
def test_the_list_of_workers_says_for_whom_a_deleted_runs_files_wait_until_it(end, tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        *holders, absent = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        absent.kill()
        run.advance(3)
        fleet.command("cancel", run.id)
        kill(fleet.members)
        fleet.members[0].wipe()
        start(fleet.members)
        wait_for("an answer", lambda: ask(fleet, holders, "status", run.id).returncode == 0)
        fleet.command("delete", run.id)

        def reasons():
            listed = map(json.loads, ask(fleet, holders, "status", "--workers").stdout.splitlines())
            return [worker["reason"] for worker in listed if worker["up"]]

        notice = (
            f"it keeps old files until the catalog has heard from {absent.name}. "
            "Start them, or run `baton forget WORKER` for each that is gone for good"
        )
        wait_for("the notices", lambda: reasons() == [notice, notice])
        assert all(files_of(worker, run.id) for worker in holders)
        if end == "returns":
            absent.start()
        else:
            fleet.command("forget", absent.name)
        up = [worker for worker in fleet.workers if worker.process]
        wait_for("the files to go", lambda: not any(files_of(worker, run.id) for worker in up))
        wait_for("the notices to go", lambda: reasons() == [None] * len(up))


def entry(fleet, key):
    """Its value without the seal, and etcd's numbers for its first and last write."""
    found = call_etcd(fleet, "range", {"key": base64.b64encode(f"baton/value/{key}".encode()).decode()}).get("kvs")
    return found and found[0] | {"value": base64.b64decode(found[0]["value"])[8:-4]}


def note_of(fleet, worker):
    note = entry(fleet, f"checked-in/{worker.name}")
    return note and worker.name.encode() in note["value"] and note


def test_a_worker_that_was_frozen_while_the_catalog_went_back_checks_in_only_after_giving_it_all(cache, tmp_path):
    with Cofounded(tmp_path, spares=2, members=1) as fleet:
        first, frozen, unknown = fleet.workers
        back_up_running(fleet.founders)
        fleet.replace_cofounder([frozen, unknown])
        fleet.wait_for_workers()
        state = frozen.dir / "records/witness-state"
        wait_for("the third's name", lambda: any(unknown.name.encode() in it.read_bytes() for it in state.glob("[01]")))
        wait_for("its first note", lambda: note_of(fleet, frozen))
        frozen.kill()
        listing = entry(fleet, f"members/{frozen.name}")["value"]
        # As a recovery withdraws it. The worker is then frozen just before it writes another.
        for family in ("value", "revision"):
            key = f"baton/{family}/checked-in/{frozen.name}"
            call_etcd(fleet, "deleterange", {"key": base64.b64encode(key.encode()).decode()})
        frozen.variables = preloaded(cache, "freeze_at") | {"FREEZE_AT": f'["{frozen.name}",{{ '}
        frozen.start()
        wait_for("it to freeze", lambda: os.waitid(os.P_PID, frozen.process.pid, os.WSTOPPED | os.WNOHANG))

        fleet.restore_founders(spared=[frozen])
        wait_for("the recovery", lambda: ask(fleet, [first], "status").returncode == 0)
        # As any worker does that has heard of it.
        write_entries(fleet, {f"members/{frozen.name}": listing})
        frozen.wake()
        note = wait_for("its note", lambda: note_of(fleet, frozen))
        given = entry(fleet, f"members/{unknown.name}")
        assert given and int(given["create_revision"]) < int(note["mod_revision"])


def test_old_files_do_not_wait_for_a_machine_that_is_merely_dead(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        holder, dead, _ = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        fleet.command("cancel", run.id)
        wait_for("the submission's spare", lambda: files_of(holder, run.id, "0-0-0-*"))
        wait_for("everyone's note", lambda: all(note_of(fleet, it) for it in fleet.workers))
        kill([holder, dead])
        garbage = plant_garbage(holder, run.id)
        holder.start()
        wait_for("its removal", lambda: not garbage.exists())


def test_a_worker_needs_a_name(tmp_path):
    """A note without a name is a blank one."""
    options = ["--dir", tmp_path, "--catalog", "etcd://127.0.0.1:1", "--listen", "127.0.0.1:0", "--name", ""]
    said = subprocess.run([BATON, "worker", *options], capture_output=True, text=True, timeout=30)
    assert said.returncode != 0 and "not empty" in said.stderr


def test_a_blank_note_counts_for_no_one(tmp_path):
    with Fleet(tmp_path, 2, spares=2, members=1) as fleet:
        holder, _, unheard, interrupted = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        fleet.command("cancel", run.id)
        wait_for("the submission's spare", lambda: files_of(holder, run.id, "0-0-0-*"))
        start([unheard, interrupted])
        fleet.wait_for_workers()
        wait_for("everyone's note", lambda: all(note_of(fleet, it) for it in fleet.workers))
        kill([unheard, interrupted])
        # As if one had died between its two writes after a recovery, and the other before them.
        blank = b'["",{"turn":0,"stage":"Witness"}]'
        write_entries(fleet, {f"checked-in/{interrupted.name}": blank})
        for family in ("value", "revision"):
            key = f"baton/{family}/checked-in/{unheard.name}"
            call_etcd(fleet, "deleterange", {"key": base64.b64encode(key.encode()).decode()})
        wait_for("it to be forgotten", lambda: fleet.command("forget", interrupted.name, check=False).returncode == 0)
        holder.kill()
        garbage = plant_garbage(holder, run.id)
        holder.start()

        def is_waiting():
            return f"has heard from {unheard.name}." in ask(fleet, [holder], "status", "--workers").stdout

        wait_for("a verdict", lambda: is_waiting() or not garbage.exists())
        assert garbage.exists()


def test_a_worker_takes_no_file_until_its_disk_has_the_members_names(tmp_path):
    with Fleet(tmp_path, 2, spares=1, members=1) as fleet:
        new = fleet.workers[2]
        (file := new.dir / "records/witness-state/0").parent.mkdir(parents=True)
        file.symlink_to(file)
        new.start()
        for old in fleet.workers[:2]:
            wait_for("its name", lambda old=old: new.name in ask(fleet, [old], "status", "--workers").stdout)
        run = FedRun(fleet, tmp_path / "run")
        run.advance(3)
        assert not files_of(new, run.id)
        file.unlink()
        wait_for("its copies", lambda: files_of(new, run.id))


def resumed_epoch(fleet, id):
    for order in ("pause", "resume"):
        ask(fleet, fleet.workers[:1], order, id)
    time.sleep(0.5)
    return fleet.status(id)["epoch"]


def test_a_run_that_was_cancelled_meanwhile_gets_back_the_files_of_machines_that_return_before_its_witnesses(tmp_path):
    with Cofounded(tmp_path, spares=12, members=1, threads=1) as fleet:
        first, *joined, new = fleet.workers
        id = copy_many_rows(fleet, tmp_path, GATED_COPY)
        fleet.command("pause", id)
        back_up_running(fleet.founders)
        fleet.replace_cofounder(joined)
        wait_for("twelve witnesses", lambda: len(enrolled(fleet)) == 12)
        open_gate(tmp_path, 2)
        fleet.command("resume", id)
        epoch = fleet.wait_for_phase(id, "finished")["epoch"]
        (tmp_path / "data").rename(tmp_path / "away")
        fleet.restore_founders()
        new.start()
        # The files of a later epoch than the record's are kept in any case.
        wait_for("as high an epoch", lambda: resumed_epoch(fleet, id) >= epoch)
        wait_for("the cancel", lambda: ask(fleet, [first], "cancel", id).returncode == 0)
        witnesses = [it for it in joined if has_version(it, id)]
        early = [it for it in joined if it not in witnesses]
        start_early(fleet, early)
        # They have written over their records by now.
        kill(early)
        start_early(fleet, early)
        start(witnesses)
        wait_for("the version", lambda: fleet.status(id)["saved_version"] == 2)
        assert count_rows(fleet, id, tmp_path / "out") == 600_000


@pytest.mark.parametrize("successor", ["returns last", "returns first", "has saved nothing"])
def test_a_deleted_run_does_not_return_once_the_witnesses_of_its_delete_have_taken_its_successor(successor, tmp_path):
    with Cofounded(tmp_path, spares=2, members=1) as fleet:
        first, unaware, aware = fleet.workers
        FedRun(fleet, tmp_path / "earlier")
        back_up_running(fleet.founders)
        fleet.replace_cofounder([unaware])
        old = FedRun(fleet, tmp_path / "old", "--id", "twice")
        uid = old.advance(2)["uid"]
        aware.start()
        fleet.wait_for_workers()
        wait_for("three witnesses", lambda: len(enrolled(fleet)) == 3)
        unaware.kill()
        fleet.command("delete", old.id)
        later = FedRun(fleet, tmp_path / "successor", "--id", "twice")
        if successor == "has saved nothing":
            fleet.command("cancel", later.id)
        else:
            later_uid = later.advance(2)["uid"]
        fleet.restore_founders()
        wait_for("an answer", lambda: "there is no run" in ask(fleet, [first], "status", old.id).stderr)
        FedRun(fleet, tmp_path / "new", "--id", "twice")
        if successor == "returns first":
            aware.start()
            wait_for("its successor", lambda: ids_of(fleet, later_uid))
            start_early(fleet, [unaware])
        else:
            unaware.start()
            wait_for("the old run", lambda: ids_of(fleet, uid))
            aware.start()
        if successor == "returns last":
            wait_for("its successor", lambda: ids_of(fleet, later_uid))
        wait_for("its delete", lambda: ids_of(fleet, uid) == [])


def reuse_id(fleet, folder, id):
    """More often than a record has room to name its predecessors."""
    for turn in range(9):
        FedRun(fleet, folder / f"turn-{turn}", "--id", id)
        fleet.command("delete", id)


def test_a_run_outlives_many_deletes_of_others_that_had_taken_its_id(tmp_path):
    with Cofounded(tmp_path, spares=1, members=1) as fleet:
        first, second = fleet.workers
        FedRun(fleet, tmp_path / "earlier")
        back_up_running(fleet.founders)
        fleet.replace_cofounder([second])
        old = FedRun(fleet, tmp_path / "old", "--id", "often")
        uid = old.advance(2)["uid"]
        released = oracle.read_output(old.results().rename(tmp_path / "before"))
        fleet.restore_founders()
        wait_for("an answer", lambda: "there is no run" in ask(fleet, [first], "status", old.id).stderr)
        reuse_id(fleet, tmp_path, old.id)
        old.data.rename(tmp_path / "away")
        second.start()
        [old.id] = wait_for("the old run", lambda: ids_of(fleet, uid))
        assert oracle.read_output(old.results()) == released


def test_a_deleted_run_does_not_return_with_a_witness_that_has_missed_many_successors(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        away = fleet.workers[2]
        old = FedRun(fleet, tmp_path / "old", "--id", "often")
        uid = old.advance(2)["uid"]
        # Of three witnesses only two must have a version, and repair gives it to the third.
        wait_for("its files", lambda: len(files_of(away, old.id)) > 1)
        away.kill()
        fleet.command("delete", old.id)
        reuse_id(fleet, tmp_path, old.id)
        away.start()
        wait_for("their removal", lambda: not files_of(away, f"{old.id}*"))
        assert wait_for("a list", lambda: (ids := ids_of(fleet, uid)) is not None and [ids]) == [[]]


def ids_of(fleet, uid):
    """The ids under which this run is listed, if there is an answer."""
    done = ask(fleet, fleet.workers[:1], "status")
    runs = map(json.loads, done.stdout.splitlines())
    return None if done.returncode else [run["id"] for run in runs if run["uid"] == uid]


def enrolled(fleet):
    return [worker for worker in fleet.workers if entry(fleet, f"enrolled/{worker.name}")]


def is_whole(status):
    """Until two machines have synced a record, a status has its count of orders, but withholds the rest and says so."""
    return not any(words in (status["reason"] or "") for words in ("before it is shown", "have yet to sync"))


@pytest.mark.parametrize(("order", "phase"), [("cancel", "cancelled"), ("pause", "paused")])
def test_a_witness_that_returns_with_an_order_brings_back_the_saved_versions_too(order, phase, tmp_path):
    with Cofounded(tmp_path, spares=1, members=1) as fleet:
        first, second = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        back_up_running(fleet.founders)
        fleet.replace_cofounder([second])
        run.advance(2)
        orders = json.loads(fleet.command(order, run.id, "--json").stdout)["orders"]
        released = oracle.read_output(run.results().rename(tmp_path / "before"))
        away = run.data.rename(tmp_path / "away")
        fleet.restore_founders()
        wait_for("an answer", lambda: ask(fleet, [first], "status", run.id).returncode == 0)
        second.start()

        def outcome():
            if (status := fleet.status(run.id))["orders"] >= orders:
                assert is_whole(status) or status["phase"] == "paused", status
                return is_whole(status) and status

        status = wait_for("the order", outcome)
        assert (status["phase"], status["saved_version"]) == (phase, 2)
        assert oracle.read_output(run.results()) == released
        if order == "pause":
            away.rename(run.data)
            fleet.command("resume", run.id)
            run.finish()


class StillWaiting(Exception):
    pass


@pytest.mark.xfail(raises=StillWaiting, reason="a known issue: N-catalog-a-power-cut-waits-for-a-dead-machine")
def test_runs_go_on_after_a_power_cut_from_which_one_machine_does_not_return(tmp_path):
    with Fleet(tmp_path, 4, members=1) as fleet:
        dead, *others = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        kill(fleet.nodes)
        start([*fleet.members, *others])
        deadline = time.time() + LATE_S

        def answer():
            answer = ask(fleet, others, "status", run.id)
            return (answer.returncode == 0 or (time.time() > deadline and dead.name in answer.stderr)) and answer

        if (last := wait_for("an answer", answer)).returncode != 0:
            raise StillWaiting(last.stderr)
        run.finish()
