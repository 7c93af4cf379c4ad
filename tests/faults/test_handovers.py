"""A worker that gets SIGTERM exits with success only if its disk may go. Here that disk goes at once."""

import contextlib
import json
import shutil
import signal
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from harness import ROOT, baton, wait_for
from harness.command import TIMEOUT_S

from .fleet import Fleet, kill, start
from .test_replacements import begin, listed

SUCCESS = 0
# A run with a stream keeps its own copy of `rates`, which cannot be computed again.
WORKFLOW = """
params: {p: 0}
inputs: {today: "days/{iteration}/", rates: {path: rates.parquet%s}}
loop: {iterations: %d}
steps: {s: "SELECT n * rate + $p AS x FROM today, rates"}
sinks: {out: {from: s}}
"""


def small_fleet(folder, workers, spares=0):
    return Fleet(folder, workers, spares=spares, members=1, threads=1, BATON_CACHE_MEMORY="0", BATON_CACHE_DISK="0")


def up(fleet):
    """Those that run. Clients ask only them from now on."""
    workers = [worker for worker in fleet.workers if worker.process]
    fleet.addresses = ",".join(worker.address for worker in workers)
    return workers


def write_job(fleet, days=1, option=""):
    data = fleet.folder / "data"
    for day in range(1, days + 1):
        (batch := data / f"days/{day}").mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table({"n": [day]}), batch / "0.parquet")
        (batch / "_SUCCESS").touch()
    pq.write_table(pa.table({"rate": [3]}), data / "rates.parquet")
    (data / "workflow.yaml").write_text(WORKFLOW % (option, days))
    return data / "workflow.yaml", data


def files(workers):
    """By run and name, the path."""
    found = (file for worker in workers for file in worker.dir.glob("checkpoints*/*@*/*"))
    return {(file.parent.name, file.name): file for file in found if not file.name.endswith(".tmp")}


def save_runs(fleet, count):
    """Finishes so many runs, whose inputs are then gone. Gives each one's row."""
    workflow, data = write_job(fleet)
    values = ",".join(map(str, range(count)))
    swept = fleet.command("sweep", workflow, "--data", data, "--set", f"p={values}", "--json").stdout.splitlines()
    finished = lambda: fleet.command("status", "--json", "--phase", "finished").stdout.splitlines()  # noqa: E731
    wait_for("the runs to finish", lambda: len(finished()) == count)
    shutil.rmtree(data)
    return {json.loads(line)["id"]: 3 + p for p, line in enumerate(swept)}


def assert_whole(fleet, runs):
    """All can be read, and a new run finishes."""
    up(fleet)
    for run, row in runs.items():
        assert fleet.command("table", run, "sinks/out", "--format", "csv").stdout.splitlines()[1].endswith(str(row))
    fleet.wait_for_phase(fleet.submit(*write_job(fleet)), "finished")


def exit_codes(workers):
    codes = [worker.process.wait(TIMEOUT_S) for worker in workers]
    for worker in workers:
        worker.process = None
    return codes


def terminate(workers):
    for worker in workers:
        worker.signal(signal.SIGTERM)
    return exit_codes(workers)


def take_away(workers):
    assert terminate(workers) == [SUCCESS] * len(workers)
    for worker in workers:
        worker.wipe()


def wait_until_only_listed(fleet):
    workers = up(fleet)
    wait_for("the others to retire", lambda: listed(workers[0]) == {it.name: True for it in workers})


def down(fleet):
    page = fleet._get("metrics/cluster", up(fleet)[:1]).stdout.splitlines()
    return [line.split()[-1] for line in page if line.startswith('baton_workers{state="down"}')]


@pytest.mark.parametrize("size", [2, 3])
def test_each_stop_comes_before_the_last_leaver_has_retired(tmp_path, size):
    with small_fleet(tmp_path, size, spares=size) as fleet:
        runs = save_runs(fleet, 48)
        for leaver, successor in zip(fleet.workers[:size], fleet.workers[size:], strict=True):
            take_away([leaver])
            successor.start()
            wait_for("the successor to be listed", lambda it=successor: listed(it).get(it.name))
        wait_until_only_listed(fleet)
        assert_whole(fleet, runs)


def test_a_stop_finishes_the_drain_that_it_comes_amid(tmp_path):
    with small_fleet(tmp_path, 3, spares=3) as fleet:
        runs, old, new = save_runs(fleet, 48), fleet.workers[:3], fleet.workers[3:]
        begin(fleet, new)
        for worker in old:
            fleet.command("drain", worker.name, "--no-wait")
        take_away(old)
        wait_until_only_listed(fleet)
        assert_whole(fleet, runs)


def test_a_successor_with_an_old_name_gets_its_copies(tmp_path):
    with small_fleet(tmp_path, 3) as fleet:
        runs = save_runs(fleet, 48)
        for leaver in fleet.workers * 2:
            take_away([leaver])
            one, other = (set(files([it])) for it in up(fleet))
            assert {run.split("@")[0] for run, _ in one & other} == set(runs)
            begin(fleet, [leaver])
        assert_whole(fleet, runs)


def test_a_stop_mends_the_damaged_copies_that_it_counts_on(tmp_path):
    with small_fleet(tmp_path, 3) as fleet:
        runs, (leaver, damaged, dying) = save_runs(fleet, 48), fleet.workers
        wait_for("the spare copies", lambda: all(files([it]).keys() == files(up(fleet)).keys() for it in up(fleet)))
        for file in files([damaged]).values():
            # It may be garbage, and go just now.
            with contextlib.suppress(FileNotFoundError), file.open("r+b") as opened:
                first = opened.read(1)
                opened.seek(0)
                opened.write(bytes([first[0] ^ 1]))
        take_away([leaver])
        dying.kill()
        dying.wipe()
        begin(fleet, [leaver, dying])
        assert_whole(fleet, runs)


@pytest.mark.parametrize(("size", "leavers", "successors"), [(2, 2, "before"), (4, 2, "after"), (5, 3, "after")])
def test_those_that_have_retired_are_not_waited_for(tmp_path, size, leavers, successors):
    with small_fleet(tmp_path, size, spares=leavers) as fleet:
        runs, new = save_runs(fleet, 2), fleet.workers[size:]
        if successors == "before":
            begin(fleet, new)
        take_away(fleet.workers[:leavers])
        begin(fleet, new)
        wait_until_only_listed(fleet)
        assert_whole(fleet, runs)


def test_nor_by_a_catalog_that_restarts_before_their_successors_have_come(tmp_path):
    with small_fleet(tmp_path, 4, spares=2) as fleet:
        runs = save_runs(fleet, 2)
        take_away(fleet.workers[:2])
        kill(fleet.members)
        start(fleet.members)
        begin(fleet, fleet.workers[4:])
        wait_until_only_listed(fleet)
        assert_whole(fleet, runs)


def test_a_whole_fleet_that_stops_waits_for_its_successors(tmp_path):
    with small_fleet(tmp_path, 2, spares=2) as fleet:
        runs, old = save_runs(fleet, 8), fleet.workers[:2]
        for worker in old:
            worker.signal(signal.SIGTERM)
        wait_for("them to hear it", lambda: fleet.logged("worker stops") == 2)
        start(fleet.workers[2:])
        assert exit_codes(old) == [SUCCESS] * 2
        wait_until_only_listed(fleet)
        assert_whole(fleet, runs)


@pytest.mark.parametrize("other_disk", ["returns", "is lost"])
def test_a_worker_that_could_not_finish_retires_once_its_files_are_verified(tmp_path, other_disk):
    with small_fleet(tmp_path, 2, spares=1) as fleet:
        runs, (leaver, other, successor) = save_runs(fleet, 8), fleet.workers
        other.kill()
        assert terminate([leaver]) == [1] and b"keep its disk" in leaver.log.read_bytes()
        if other_disk == "is lost":
            shutil.rmtree(next(other.dir.glob("checkpoints*")))
        start([other, successor])
        if other_disk == "is lost":
            wait_for("a try", lambda: fleet.logged("has files that cannot be verified"))
            assert listed(other)[leaver.name] is False
            begin(fleet, [leaver])
            assert terminate([leaver]) == [SUCCESS]
        leaver.wipe()
        wait_until_only_listed(fleet)
        assert {run.split("@")[0] for run, _ in files([successor])} == set(runs)
        assert_whole(fleet, runs)


@pytest.mark.parametrize("order", ["forget", "drain"])
def test_a_worker_that_has_left_is_not_down(tmp_path, order):
    with small_fleet(tmp_path, 4) as fleet:
        leaver, dying, *_ = fleet.workers
        if order == "drain":
            fleet.command("drain", leaver.name)
        leaver.kill()
        if order == "forget":
            wait_for("it to count as down", lambda: down(fleet) == ["1"])
            fleet.command("forget", leaver.name)
        wait_for("none to be down", lambda: down(fleet) == ["0"])
        dying.kill()
        wait_for("the next death to show", lambda: down(fleet) == ["1"])


def test_a_refresh_is_no_restart(tmp_path):
    with small_fleet(tmp_path, 2) as fleet:
        status = fleet.wait_for_phase(fleet.submit(*write_job(fleet, 20, ", refresh: 1")), "finished")
        # A busy host can cost an epoch or two.
        assert status["epoch"] >= 20 and fleet.metric("baton_restarts_total") < 10


def test_the_main_job_keeps_its_digest_while_every_machine_is_replaced(tmp_path, claims):
    data, workflow = tmp_path / "data", ROOT / "examples/calibrate.yaml"
    write_deltalake(data / "claims", pq.read_table(claims / "claims"))
    for table in ("policies", "providers"):
        shutil.copytree(claims / table, data / table)

    def digest(run, name):
        fleet.wait_for_phase(run, "finished")
        fleet.command("results", run, "--out", tmp_path / name)
        return baton("digest", tmp_path / name).stdout.split()[0]

    with Fleet(tmp_path, 3, spares=3, members=1, threads=1) as fleet:
        up(fleet)
        runs = [fleet.submit(workflow, data)]
        calm = digest(runs[0], "calm")
        for leaver, successor in zip(fleet.workers[:3], fleet.workers[3:], strict=True):
            runs.append(fleet.submit(workflow, data))
            fleet.wait_for_version(runs[-1], 1)
            take_away([leaver])
            successor.start()
            up(fleet)
        assert [digest(run, f"amid-{run}") for run in runs[1:]] == [calm] * 3
        wait_until_only_listed(fleet)
        shutil.rmtree(data)
        kill(fleet.nodes)
        start(fleet.members + fleet.workers[3:])
        assert [digest(run, f"after-{run}") for run in runs] == [calm] * 4


def test_a_worker_that_has_only_just_started_hands_over_too(tmp_path):
    with small_fleet(tmp_path, 3) as fleet:
        runs, leaver = save_runs(fleet, 2), fleet.workers[0]
        leaver.kill()
        # Nothing can handle a signal as early as this, and nor may that pass for success.
        leaver.start()
        assert (terminate([leaver]) == [SUCCESS]) == bool(fleet.logged("worker stops"))
        for _ in range(5):
            leaver.log.write_bytes(b"")
            leaver.start()
            while b"worker starts" not in leaver.log.read_bytes():
                leaver.assert_alive()
            assert terminate([leaver]) == [SUCCESS] and b"worker stops" in leaver.log.read_bytes()
        assert_whole(fleet, runs)


@pytest.mark.parametrize("way", ["stop", "drain"])
def test_a_follower_goes_on_after_a_quick_replacement_of_the_fleet(tmp_path, way):
    with small_fleet(tmp_path, 2, spares=4) as fleet:
        workflow, data = write_job(fleet, 2)
        (last := data / "days/2/_SUCCESS").unlink()
        addresses, run = ",".join(it.address for it in up(fleet)), fleet.submit(workflow, data)
        command = [fleet.binary, "results", run, "--follow", "--out", tmp_path / "out", "--cluster", addresses]
        follower = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            wait_for("its first rows", lambda: any((tmp_path / "out").rglob("*.parquet")))
            for first in (0, 2):
                leavers = fleet.workers[first : first + 2]
                begin(fleet, fleet.workers[first + 2 : first + 4])
                if way == "stop":
                    take_away(leavers)
                else:
                    for leaver in leavers:
                        fleet.command("drain", leaver.name)
                    kill(leavers)
                up(fleet)
            last.touch()
            fleet.wait_for_phase(run, "finished")
            assert follower.wait(TIMEOUT_S) == 0
        finally:
            follower.kill()
            follower.wait()


def test_workers_that_were_replaced_do_not_open_a_lost_catalog_by_themselves(tmp_path):
    with small_fleet(tmp_path, 4, spares=3) as fleet:
        old = fleet.workers[:3]
        terminate(old)
        begin(fleet, fleet.workers[4:])
        wait_until_only_listed(fleet)
        run = fleet.submit(*write_job(fleet))
        kill(fleet.nodes)
        fleet.members[0].wipe()
        start(fleet.members + old)
        up(fleet)

        def answer():
            said = fleet.command("status", run, "--timeout", 10, check=False).stderr
            return ("there is no run" in said or "would know: worker-3." in said) and said

        assert "there is no run" not in wait_for("an answer", answer)
