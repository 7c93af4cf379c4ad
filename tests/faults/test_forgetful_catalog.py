"""The catalog comes back old or empty, at the worst moments. No order is undone, and PostgreSQL gets nothing twice."""

import base64
import contextlib
import json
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
from test_backup import submit
from test_backup_commits import COUNTER, amend, feed
from test_postgres import TABLES, check_tables, fed_run

from .fleet import Fleet, kill, pause, start
from .test_full_catalog import etcd
from .test_large_fleet import call_etcd

# Longer than any worker has ever waited for witnesses before it went on without them.
LATE_S = 14
IDS = {"pause": "run-2", "cancel": "run-9", "delete": "run-13", "submit": "run-23"}


def ask(fleet, workers, *arguments):
    cluster = ",".join(worker.address for worker in workers)
    return baton(*arguments, "--json", "--timeout", 2, "--cluster", cluster, check=False, binary=fleet.binary)


def back_up_running(members):
    """As a snapshot of the volume does: the members go on afterwards, without a restart."""
    pause(members)
    for member in members:
        member.back_up()
    for member in members:
        member.wake()


@pytest.mark.parametrize("machines", [pytest.param(4, marks=pytest.mark.two_survivors), 5])
def test_a_cancel_outlives_a_backup_in_which_a_commit_was_pending(machines, namespaces, tmp_path):
    with Fleet(tmp_path, machines, members=1, network=namespaces) as fleet:
        fleet.width = 2
        run = FedRun(fleet, tmp_path / "run")
        worker_group = [fleet.worker(name) for name in run.advance(3)["workers"]]
        others = [worker for worker in fleet.workers if worker not in worker_group]
        # Frozen, they cannot take the run over before the backup is made.
        pause(others)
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
        late = [
            it for it in fleet.workers if any(b'"cancelled"' in file.read_bytes() for file in find(it.dir, "mirror/*"))
        ]
        assert len(late) >= 3
        early = [worker for worker in fleet.workers if worker not in late] or [late.pop()]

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


@pytest.mark.two_survivors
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
        wait_for_refusal(fleet, [alive], f"would know: {second.name}.", "status", run.id)
        fleet.command("forget", second.name)
        run.advance(6)

        # They stay forgotten.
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
        file = unlucky.dir / "mirror/head-0"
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
            return f"It waits for {dead.name}." in answer.stderr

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

        # A roster never has one machine, so the backup's still has the forgotten one.
        unheard = cause == "the other was forgotten" and f"would know: {forgotten.name}."
        for command in (["status"], ["status", run.id], ["state", run.id], ["resume", run.id]):
            wait_for_refusal(fleet, [first], unheard or ONE_MACHINE, *command)
        # Nor does just any second machine do, if it knows how many there are.
        new.arguments[new.arguments.index("--bootstrap-expect") + 1] = "3"
        new.start()
        wait_for_refusal(fleet, [first, new], unheard or "Start at least 1 more", "status", run.id)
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
        originals = max(files_of(second, "twice")).parent
        fleet.restore_founders()
        wait_for("an answer", lambda: "there is no run" in ask(fleet, [first], "status", old.id).stderr)
        new = FedRun(fleet, tmp_path / "new", "--id", "twice")
        old.data.rename(tmp_path / "away")
        second.start()
        [old.id] = wait_for("the old run", lambda: ids_of(fleet, uid))
        wait_for("the originals' removal", lambda: not find(originals, "*"))
        assert oracle.read_output(old.results()) == released
        fleet.command("delete", old.id)
        wait_for("every copy's removal", lambda: not any(files_of(it, old.id) for it in fleet.workers))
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
        wait_for("its removal", lambda: not any(files_of(it, old.id) for it in fleet.workers))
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
inputs: {numbers: rows.parquet, gate: {path: "{iteration}/", columns: {batch: BIGINT}}}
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


@pytest.mark.parametrize("witnesses", ["at once", "last"])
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
        start_early(fleet, early)
        start(late)
        [recovered] = wait_for("the old run", lambda: ids_of(fleet, uid))
        # A mirror that had not got the last batch may be the first to put it back.
        fleet.wait_for_phase(recovered, "finished")
        assert count_rows(fleet, recovered, tmp_path / "out") == 600_000


def has_version(worker, id):
    """Whether it was one of the run's witnesses, which keep the files of group 0."""
    return bool(files_of(worker, id, "0-*"))


def start_early(fleet, workers):
    """Gives them a few rounds of repair, in which files could be removed, once they answer."""
    start(workers)
    fleet.wait_for_workers()
    wait_for("their answers", lambda: all(ask(fleet, [it], "status").returncode == 0 for it in workers))
    time.sleep(5)


def count_rows(fleet, id, out):
    # A machine that has the only copy of a file may still be starting.
    wait_for("its rows", lambda: fleet.command("results", id, "--out", out, check=False).returncode == 0)
    return sum(pyarrow.parquet.read_metadata(it).num_rows for it in out.glob("**/*.parquet"))


def plant_garbage(worker, id):
    """Leaves a file that no record names, on a worker that is down."""
    file, *_ = files_of(worker, id)
    return shutil.copy(file, file.with_name(f"1-0-0-{file.name.rsplit('-', 1)[1]}"))


def test_a_deleted_runs_files_go_once_a_lost_catalog_has_done_without_an_absent_worker(tmp_path):
    with Fleet(tmp_path, 4, members=1) as fleet:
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
        wait_for("the files to go", lambda: not any(files_of(worker, run.id) for worker in holders))
        absent.start()
        wait_for("its files to go", lambda: not files_of(absent, run.id))


def entry(fleet, key):
    """Its value without the seal, and etcd's numbers for its first and last write."""
    found = call_etcd(fleet, "range", {"key": base64.b64encode(f"baton/value/{key}".encode()).decode()}).get("kvs")
    return found and found[0] | {"value": base64.b64decode(found[0]["value"])[8:-4]}


def test_old_files_do_not_wait_for_a_machine_that_is_merely_dead(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        holder, dead, _ = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        run.advance(1)
        fleet.command("cancel", run.id)
        wait_for("its files", lambda: files_of(holder, run.id))
        kill([holder, dead])
        garbage = plant_garbage(holder, run.id)
        holder.start()
        wait_for("its removal", lambda: not garbage.exists())


def test_a_worker_needs_a_name(tmp_path):
    options = ["--dir", tmp_path, "--catalog", "etcd://127.0.0.1:1", "--listen", "127.0.0.1:0", "--name", ""]
    said = subprocess.run([BATON, "worker", *options], capture_output=True, text=True, timeout=30)
    assert said.returncode != 0 and "not empty" in said.stderr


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


@pytest.mark.parametrize("catalog", ["kept", "wiped"])
def test_runs_go_on_after_a_power_cut_from_which_one_machine_does_not_return(catalog, tmp_path):
    with Fleet(tmp_path, 4, members=1) as fleet:
        _, *others = fleet.workers
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        kill(fleet.nodes)
        if catalog == "wiped":
            fleet.members[0].wipe()
        start([*fleet.members, *others])
        wait_for("an answer", lambda: ask(fleet, others, "status", run.id).returncode == 0, timeout=LATE_S)
        run.finish()


@pytest.mark.parametrize("end", ["one returns", "they are forgotten"])
def test_a_sudden_loss_of_all_but_two_of_five_machines_pauses_a_run_until(end, tmp_path):
    with Fleet(tmp_path, 5, members=1, BATON_REFERENCE_MACHINES="machine-3,machine-4") as fleet:
        dead = fleet.workers[:3]
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        kill(dead)
        run.feed(3)
        words = "3 machines must have a change on disk before it is shown. It waits for worker-0, worker-1, worker-2."
        status = fleet.wait_for_status(
            run.id, "the pause", lambda it: it["phase"] == "paused" and words in it["reason"]
        )
        assert status["saved_version"] == 2
        if end == "one returns":
            dead[0].start()
        else:
            fleet.command("forget", *(it.name for it in dead))
        run.finish()


def test_a_copy_of_many_pages_outlives_the_catalog(tmp_path):
    """Its submissions take several segments and transactions, and one copy is damaged."""
    with Fleet(tmp_path, 3, members=1) as fleet:
        workflow, data = load_case("loop/in_flight_3").write(tmp_path / "case")
        workflow.write_text(workflow.read_text() + "# a long comment\n" * 3000)
        runs = [fleet.submit(workflow, data) for _ in range(60)]
        before = {run: fleet.wait_for_phase(run, "finished")["uid"] for run in runs}
        kill(fleet.nodes)
        fleet.members[0].wipe()
        max(find(fleet.workers[2].dir, "mirror/????????*-1")).write_bytes(b"rotten")
        start(fleet.nodes)
        assert {run: fleet.status(run)["uid"] for run in runs} == before
        assert json.loads(fleet.command("show", runs[0], "--json").stdout)["workflow"] == workflow.read_text()


@contextlib.contextmanager
def gone_on_without_an_amendment(tmp_path, through):
    """A fleet whose `run` has got so far on old disks. Only its second worker, which is down, has the amendment."""
    with Cofounded(tmp_path, spares=1, members=1) as fleet:
        first, second = fleet.workers
        feed(tmp_path, 1)
        submit(fleet, tmp_path, COUNTER, "run", tmp_path)
        fleet.wait_for_version("run", 1)
        back_up_running(fleet.founders)
        fleet.replace_cofounder([second])
        amend(fleet, tmp_path, "run")
        fleet.restore_founders()
        feed(tmp_path, *range(2, through + 1))
        wait_for("that version", lambda: f'"saved_version":{through}' in ask(fleet, [first], "status", "run").stdout)
        yield fleet


def test_a_run_that_has_gone_on_without_an_amendment_stops_and_says_so_when_its_witness_returns(tmp_path):
    with gone_on_without_an_amendment(tmp_path, through=3) as fleet:
        fleet.workers[1].start()
        fleet.wait_for_pause("run", "an amendment may be lost")
