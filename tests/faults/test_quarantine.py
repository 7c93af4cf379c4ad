"""A run that crashes workers is found out and paused, and no other run is. `tripwire.c` supplies the crashes."""

import dataclasses
import signal
import subprocess
import threading
import time
from datetime import datetime
from pathlib import Path

import pytest

from harness import load_case, wait_for
from harness.data import made_once
from harness.feed import FedRun
from harness.postgres import Postgres

from .fleet import Fleet, kill, start

PLAIN = load_case("loop/two_sinks_fed_by_day")
# Only a row of the third batch gives these words. The last `||` has a lane copy them with `memcpy`, as their text is
# too long to be held inline.
ROW = "DEADLY-302 WORDS"
LOUD = "  loud: SELECT upper('deadly-' || id || ' words') || '!' AS words FROM today\n"
DEADLY = dataclasses.replace(
    PLAIN,
    workflow=PLAIN.workflow.replace("  total: ", LOUD + "  total: ") + "  loud: {from: loud}\n",
)
QUARANTINED = "it crashes workers"


class WiredFleet(Fleet):
    """Five workers that die when `thread` handles `words`, once the wire is armed. Only `restart` brings them back."""

    def __init__(self, folder, cache, thread, words, threads=1, **variables):
        def compile_into(built):
            built.mkdir()
            source = Path(__file__).with_name("tripwire.c")
            subprocess.run(["cc", "-shared", "-fPIC", "-fno-builtin", source, "-o", built / "tripwire.so"], check=True)

        super().__init__(folder / "fleet", 5, members=1, threads=threads, **variables)
        self.wire, self.how, self.deaths = folder / "wire", None, []
        for worker in self.workers:
            worker.arguments += ["--memory", "512MiB"]
            worker.variables = {
                "LD_PRELOAD": str(made_once(cache / "tripwire", compile_into) / "tripwire.so"),
                "TRIPWIRE_FILE": str(self.wire),
                "TRIPWIRE_THREAD": thread,
                "TRIPWIRE_WORDS": words,
            }

    def fed_run(self, name, case):
        (self.folder.parent / name).mkdir()
        run = FedRun(self, self.folder.parent / name, case=case)
        run.advance(1)
        return run

    def arm(self, how):
        self.how = how
        self._write_at_once(self.wire, how)

    def _write_at_once(self, file, text):
        draft = self.wire.with_suffix(".draft")
        draft.write_text(text)
        draft.rename(file)

    def count_deaths(self):
        """Gives the signals by which workers have died so far."""
        for worker in self.workers:
            if worker.process and worker.process.poll() is not None:
                self.deaths.append(-worker.process.returncode)
                worker.process = None
                if self.how == "kernel":
                    self._write_at_once(self.wire.with_suffix(".vmstat"), f"oom_kill {len(self.deaths)}\n")
        return self.deaths

    def restart(self):
        self.count_deaths()
        start(self.workers)

    def wait_for_quarantine(self, run, meanwhile=lambda: None):
        def probe():
            meanwhile()
            done = self.command("status", run.id, "--json", "--timeout", 1, check=False)
            return QUARANTINED in done.stdout

        wait_for("the quarantine", probe)
        status = self.status(run.id)
        assert status["phase"] in ("paused", "finished")
        return status

    def resume_harmless(self, run):
        self.wire.unlink()
        self.restart()
        self.command("resume", run.id)
        run.finish()


@pytest.mark.parametrize(
    ("thread", "words", "how", "fatal"),
    [
        pytest.param("compute", ROW, "overflow", signal.SIGSEGV, id="evaluating"),
        pytest.param("baton-io", "waiting for _SUCCESS in days/4/", "abort", signal.SIGABRT, id="coordinating"),
        pytest.param("mount", "{}/bad/data/days/4/_SUCCESS", "abort", signal.SIGABRT, id="pinning"),
    ],
)
def test_a_run_that_crashes_workers_is_paused_after_two_though_none_restarts(
    tmp_path, cache, thread, words, how, fatal
):
    with WiredFleet(tmp_path, cache, thread, words.format(tmp_path)) as fleet:
        bad, innocent = fleet.fed_run("bad", DEADLY), fleet.fed_run("innocent", PLAIN)
        innocent.advance(5)
        fleet.arm(how)
        bad.feed(3)
        status = fleet.wait_for_quarantine(bad)
        innocent.finish()
        assert fleet.count_deaths() == [fatal, fatal]
        assert all(worker.name in status["reason"] for worker in fleet.workers if not worker.process)
        fleet.resume_harmless(bad)


@pytest.mark.parametrize("killer", ["kernel", "oomd"])
def test_a_run_for_which_workers_are_killed_for_memory_is_paused_after_two(tmp_path, cache, killer):
    with WiredFleet(tmp_path, cache, "compute", ROW) as fleet:
        bad, innocent = fleet.fed_run("bad", DEADLY), fleet.fed_run("innocent", PLAIN)
        fleet.arm(killer)
        bad.feed(3)
        assert "out of memory" in fleet.wait_for_quarantine(bad, meanwhile=fleet.restart)["reason"]
        innocent.finish()
        assert fleet.count_deaths() == [signal.SIGKILL] * 2
        fleet.resume_harmless(bad)


def crash_in_planning(fleet, bad, how="abort"):
    # New processes have not planned it yet.
    fleet.command("pause", bad.id)
    kill(fleet.workers)
    fleet.restart()
    fleet.wait_for_workers()
    fleet.arm(how)
    # Every worker may die before one has answered. The quarantine shows that the order took effect.
    fleet.command("resume", bad.id, check=False)
    fleet.wait_for_quarantine(bad, meanwhile=fleet.restart)


def test_a_run_that_crashes_every_worker_in_planning_does_so_once_and_then_costs_one_worker_a_resume(tmp_path, cache):
    with WiredFleet(tmp_path, cache, "compute", "deadly-") as fleet:
        bad, innocent = fleet.fed_run("bad", DEADLY), fleet.fed_run("innocent", PLAIN)
        crash_in_planning(fleet, bad)
        wait_for("every worker to be back", lambda: fleet.restart() or len(fleet.ask_each("status", bad.id)) == 5)
        innocent.finish()
        deaths = len(fleet.count_deaths())
        assert 2 <= deaths <= 5

        fleet.command("resume", bad.id)
        fleet.wait_for_quarantine(bad)
        wait_for("the worker to be gone", lambda: len(fleet.count_deaths()) > deaths)
        assert len(fleet.deaths) == deaths + 1
        fleet.resume_harmless(bad)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/R2-K32-a-wide-run-crashes-many-workers-at-once.md"
)
def test_the_first_attempt_of_such_a_run_costs_two_workers_at_most(tmp_path, cache):
    with WiredFleet(tmp_path, cache, "compute", "deadly-") as fleet:
        crash_in_planning(fleet, fleet.fed_run("bad", DEADLY), "late")
        assert fleet.logged("doomed") <= 2


def test_a_finished_run_that_crashes_whoever_delivers_it_is_held_back_until_a_resume(tmp_path, cache):
    def to_table(table):
        sink = f"{{from: total, postgres: {{connection: claims, table: {table}}}}}"
        return dataclasses.replace(PLAIN, workflow=PLAIN.workflow.replace("{from: total}", sink))

    def delivered(run):
        return fleet.status(run.id)["deliveries"][0]["version"]

    def took_over_at(worker):
        lines = [line for line in worker.log.read_text().splitlines() if "this worker delivers" in line]
        return datetime.fromisoformat(lines[-1].split()[0]).timestamp()

    def crashed_at(worker):
        return (worker.dir / ".crash").stat().st_mtime

    def note_end(worker):
        worker.process.wait()
        ended_at[worker] = time.time()

    ended_at = {}
    copy = 'COPY "deadly" (_run, _uid, _version, _row, "id", "cents") FROM STDIN'
    with (
        Postgres() as database,
        WiredFleet(tmp_path, cache, "baton-io", copy, BATON_POSTGRES_CLAIMS=database.url) as fleet,
    ):
        bad, innocent = fleet.fed_run("bad", to_table("deadly")), fleet.fed_run("innocent", to_table("harmless"))
        wait_for("the first delivery", lambda: delivered(bad) == 1)
        for worker in fleet.workers:
            threading.Thread(target=note_end, args=[worker], daemon=True).start()
        with database.connect() as session:
            session.execute("BEGIN; LOCK TABLE deadly")
            bad.finish()
            fleet.arm("abort")
            # Under the lock, or a `COPY` that was sent before the wire was armed would go through.
            assert fleet.wait_for_quarantine(bad)["phase"] == "finished"
        innocent.finish()
        wait_for("the innocent run's rows", lambda: delivered(innocent) == innocent.last)
        assert fleet.count_deaths() == [signal.SIGABRT] * 2 and delivered(bad) == 1
        # A sink writer that knows of one crash gives the last writer time to report another, or that would cost a third
        # worker. A process that has ended within 2 s of its crash has not given up on its report.
        first, second = sorted((worker for worker in fleet.workers if not worker.process), key=crashed_at)
        if ended_at[first] < min(crashed_at(first) + 2, took_over_at(second)):
            assert crashed_at(second) - took_over_at(second) > 4
        fleet.resume_harmless(bad)
        wait_for("the resumed run's rows", lambda: delivered(bad) == bad.last)


def test_busy_runs_that_are_on_the_same_workers_when_memory_runs_out_are_not_paused(tmp_path, cache, claims):
    with WiredFleet(tmp_path, cache, "compute", ROW, threads=2) as fleet:
        bad, endless = fleet.fed_run("bad", DEADLY), tmp_path / "endless.yaml"
        endless.write_text(Path(__file__).with_name("heavy.yaml").read_text().replace(": 200", ": 1000000"))
        busy = [fleet.submit(endless, claims) for _ in range(2)]
        for run in busy:
            fleet.wait_for_version(run, 1)
        fleet.arm("oomd")
        bad.feed(3)
        fleet.wait_for_quarantine(bad, meanwhile=fleet.restart)
        for run in busy:
            fleet.wait_for_version(run, fleet.status(run)["saved_version"] + 1)
            assert fleet.status(run)["phase"] != "paused"
            fleet.command("cancel", run)
        assert len(fleet.count_deaths()) == 2


def test_workers_that_are_killed_in_a_runs_work_are_not_held_against_it(tmp_path, cache):
    with WiredFleet(tmp_path, cache, "compute", ROW) as fleet:
        run = fleet.fed_run("run", DEADLY)
        fleet.arm("kill")
        run.feed(3)
        wait_for("four deaths", lambda: fleet.restart() or len(fleet.deaths) >= 4)
        fleet.wire.unlink()

        def has_gone_on():
            fleet.restart()
            return [status["saved_version"] for status in fleet.ask_each("status", run.id)] == [3] * 5

        wait_for("the run to go on", has_gone_on)
        run.finish()
        assert not fleet.logged("crashed") and not fleet.logged(QUARANTINED)
