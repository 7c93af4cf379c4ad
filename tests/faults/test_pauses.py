"""A run that cannot go on gives the true reason, is not tried again in vain, and goes on by itself when it can."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oracle
from harness import baton, wait_for
from harness.feed import FedRun

from .fleet import Fleet, fewest_survivors, kill, start

# Its one aggregate has `fan` groups for each claim, which the planner does not foresee.
PAIRS = """
inputs: {{claims: claims/}}
loop: {{iterations: {iterations}}}
steps:
  pairs: SELECT claim_id, unnest(range({fan} + day * 0)) AS v FROM claims
  counts: SELECT (claim_id * 7919 + v * 1000000007 + $iteration) * 977 AS k, count(*) AS n FROM pairs GROUP BY 1
  summary: SELECT count(*) AS groups, max(n) AS most FROM counts
sinks: {{summary: {{from: summary}}}}
"""
# The same with a second sink, whose rows fit only if its filter is moved.
FILTERED_LATE = PAIRS.replace(
    "sinks: {{",
    """  many: SELECT claim_id, unnest(range(2000 + day * 0)) AS v FROM claims
  groups: SELECT claim_id, v, least(v, $iteration) AS w, count(*) AS n FROM many GROUP BY 1, 2, 3
  few: SELECT max(n) AS most FROM groups WHERE claim_id < 10
sinks: {{few: {{from: few}}, """,
)
TOTAL = """
inputs: {{claims: claims/}}
loop: {{iterations: {iterations}}}
steps: {{total: SELECT sum(amount_cents % $iteration) AS cents FROM claims}}
sinks: {{total: {{from: total}}}}
"""
CLAIMS = "synthetic:claims=100000"
# The reconcilers of a small fleet go round several times in so long.
QUIET_S = 8


def fleet_with(memory, folder, workers, **options):
    fleet = Fleet(folder, workers, members=1, **options)
    set_memory(fleet.workers, memory)
    return fleet


def set_memory(workers, memory):
    for worker in workers:
        if "--memory" not in worker.arguments:
            worker.arguments += ["--memory", memory]
        worker.arguments[worker.arguments.index("--memory") + 1] = memory


def write(folder, text, **values):
    (path := folder / "workflow.yaml").write_text(text.format(**values))
    return path


def wait_for_reason(fleet, run, words):
    return fleet.wait_for_status(run, f"`{words}`", lambda status: words in (status["reason"] or ""))


def assert_rests(fleet, run):
    epoch = fleet.status(run)["epoch"]
    time.sleep(QUIET_S)
    assert fleet.status(run)["epoch"] == epoch


def lose_saved_files(fleet):
    """Kills the workers, and gives each file with its contents. Those of epoch 0 are spare copies of submissions."""
    kill(fleet.workers)
    files = [file for worker in fleet.workers for file in worker.files() if not file.name.startswith("0-0-")]
    lost = {file: file.read_bytes() for file in files if file.parent.parent.name.startswith("checkpoints")}
    for file in lost:
        file.unlink()
    return lost


def wait_until_readers_are_told(fleet, run, words):
    def is_told():
        options = ["--out", fleet.folder / "refused", "--timeout", 2]
        refused = fleet.command("results", run, *options, check=False)
        assert refused.returncode
        return "cannot be computed again" in refused.output and words in refused.output

    wait_for("a reader to be told", is_told)


@fewest_survivors
def test_a_run_that_lacked_room_goes_on_when_its_workers_return(survivors, tmp_path):
    with fleet_with("512MiB", tmp_path, 8) as fleet:
        kill(fleet.workers[survivors:])
        run = fleet.submit(write(tmp_path, PAIRS, fan=300 * survivors, iterations=1), CLAIMS)
        assert wait_for_reason(fleet, run, "too little room")["phase"] == "paused"
        assert_rests(fleet, run)
        start(fleet.workers)
        fleet.wait_for_phase(run, "finished")


def test_a_run_that_lacked_room_beside_others_goes_on_when_they_end(tmp_path):
    with fleet_with("512MiB", tmp_path, 2) as fleet:
        workflow = write(tmp_path, PAIRS, fan=100, iterations=10**8)
        runs = [fleet.submit(workflow, CLAIMS) for _ in range(8)]

        def crowded_out():
            statuses = map(fleet.status, runs)
            return next((it for it in statuses if it["epoch"] and it["phase"] in ("queued", "paused")), None)

        stopped = wait_for("a run to lack room", crowded_out)
        for other in set(runs) - {stopped["id"]}:
            fleet.command("cancel", other)
        fleet.wait_for_version(stopped["id"], fleet.status(stopped["id"])["saved_version"] + 1)


def test_a_crowded_run_is_tried_again_though_its_plainest_plan_does_not_fit_alone(tmp_path):
    with fleet_with("512MiB", tmp_path, 2) as fleet:
        workflow = write(tmp_path, FILTERED_LATE, fan=100, iterations=10**8)
        runs = [fleet.submit(workflow, CLAIMS) for _ in range(8)]

        def plainest():
            logs = "".join(log.read_text() for log in (fleet.folder / "logs").glob("*.log"))
            lines = [line for line in logs.splitlines() if "NoRules" in line]
            return next((run for run in runs if any(run in line for line in lines)), None)

        run = wait_for("a run to come to its plainest plan", plainest)
        with ThreadPoolExecutor(len(runs)) as pool:
            list(pool.map(lambda other: fleet.command("cancel", other), set(runs) - {run}))
        # The workers have forgotten the others by the time that plan runs out of room.
        kill(fleet.workers)
        start(fleet.workers)
        fleet.wait_for_version(run, fleet.status(run)["saved_version"] + 1)


def test_runs_that_have_not_begun_name_an_outage_and_not_the_queue(tmp_path):
    with fleet_with("1MiB", tmp_path, 4) as fleet:
        workflow = write(tmp_path, TOTAL, iterations=10**8)
        runs = [fleet.submit(workflow, f"synthetic:claims={9000 + number}") for number in range(4)]
        fleet.wait_for_status(runs[-1], "a place in the queue", lambda status: status["place"])
        last, *frozen = fleet.workers
        for worker in frozen:
            worker.pause()

        def names_the_outage():
            listed = baton("status", "--json", "--cluster", last.address).stdout.splitlines()
            return all("too few workers" in (json.loads(line)["reason"] or "") for line in listed)

        wait_for("every run to name the outage", names_the_outage)
        until = time.monotonic() + QUIET_S
        while time.monotonic() < until:
            assert names_the_outage()

        # Those that had not been admitted do not all begin at once.
        for worker in frozen:
            worker.wake()
        wait_for("a queue", lambda: sum(bool(fleet.status(run)["place"]) for run in runs) == len(runs) - 1)


@pytest.mark.parametrize(
    ("loss", "remedy"), [("changed", "a copy"), ("changed", "a resume"), ("a later batch", None), ("unmounted", None)]
)
def test_a_finished_run_that_cannot_be_computed_again_tells_its_readers(loss, remedy, tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.feed(run.last)
        fleet.wait_for_phase(run.id, "finished")
        lost = lose_saved_files(fleet)
        folder = run.data if loss == "unmounted" else run.batches / "2"
        original = folder.rename(tmp_path / "original")
        if loss == "changed":
            shutil.copytree(run.batches / "3", folder)
        elif loss == "unmounted":
            folder.mkdir()
        start(fleet.workers)

        words = {"changed": "an input has changed", "a later batch": "is no longer there", "unmounted": "input `"}[loss]
        wait_until_readers_are_told(fleet, run.id, words)
        if loss != "unmounted":
            status = fleet.status(run.id)
            assert status["phase"] == "finished" and words in status["reason"]
            assert_rests(fleet, run.id)

        if remedy == "a copy":
            kill(fleet.workers)
            for file, contents in lost.items():
                file.parent.mkdir(exist_ok=True)
                file.write_bytes(contents)
            start(fleet.workers)
        else:
            shutil.rmtree(folder, ignore_errors=True)
            original.rename(folder)
        if remedy == "a resume":
            fleet.command("resume", run.id)
        oracle.compare(run.want, run.results("--follow"))
        wait_for("the reason to go", lambda: not fleet.status(run.id)["reason"])


def test_a_replay_that_lacks_a_batch_pauses_until_that_is_back(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(4)
        lose_saved_files(fleet)
        original = (run.batches / "2").rename(tmp_path / "original")
        start(fleet.workers)
        status = wait_for_reason(fleet, run.id, "cannot be computed again")
        assert (status["phase"], status["coordinator"]) == ("paused", None) and "/2" in status["reason"]
        assert_rests(fleet, run.id)
        original.rename(run.batches / "2")
        run.finish()


def test_a_replay_that_runs_out_of_memory_waits_for_more(tmp_path):
    with fleet_with("4GiB", tmp_path, 2) as fleet:
        run = fleet.submit(write(tmp_path, PAIRS, fan=600, iterations=1), CLAIMS)
        fleet.wait_for_phase(run, "finished")
        lose_saved_files(fleet)
        set_memory(fleet.workers, "512MiB")
        start(fleet.workers)
        wait_until_readers_are_told(fleet, run, "too little room")
        assert_rests(fleet, run)

        kill(fleet.workers)
        set_memory(fleet.workers, "4GiB")
        start(fleet.workers)
        fleet.command("results", run, "--follow", "--out", tmp_path / "got")
    assert oracle.read_output(tmp_path / "got")["sinks/summary"]["groups"].to_pylist() == [60_000_000]
