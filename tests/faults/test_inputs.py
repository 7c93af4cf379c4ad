"""Inputs that change stop a run, and inputs that one machine cannot see do not.

To give each worker a view of its own without privileges, the data root is `/proc/self/cwd/mount`. Each worker runs in a
folder of its own, where `mount` is a symbolic link that the test can point elsewhere.
"""

import mmap
import os
import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import oracle
from harness import Case, wait_for
from harness.client import Client
from harness.feed import FedRun
from harness.other_host import on_host

from . import trace
from .fleet import Fleet, fewest_survivors, kill, start

pytestmark = pytest.mark.on_disk

ROOT = "/proc/self/cwd/mount"
# Every version depends on all of `amounts`, and the stream shows in the sink only two versions later.
WORKFLOW = """
inputs: {amounts: amounts/, today: "days/{iteration}/"}
loop: {iterations: 8}
carry:
  seen:
    key: [day]
    start: SELECT 0 AS day, 0 AS cents
    update: SELECT $iteration AS day, sum(cents) AS cents FROM today
steps:
  total: SELECT sum(amount) AS total FROM amounts WHERE id >= $iteration - 9
  earlier: SELECT * FROM seen WHERE day < $iteration - 1
sinks: {total: {from: total}, earlier: {from: earlier}}
"""
AMOUNTS = "id,amount\n" + "".join(f"{row},100\n" for row in range(5000))
DAYS = "SELECT 1 + i % 8 AS batch, i AS cents FROM range(240) t(i)"
CASE = Case("inputs", WORKFLOW, {"days/{iteration}/": DAYS} | {f"amounts/{n}.csv": {"text": AMOUNTS} for n in range(3)})
# The fixed inputs here stand for those that are too large to be copied. `test_copied_inputs.py` has the others.
NO_COPIES = {"BATON_COPY_BYTES": "0"}


def rewrite(file, old=b"\n7,100\n", new=b"\n7,900\n", keep_time=True):
    """Changes one value in place. The file keeps its size, its inode and its last 16 KiB."""
    before = file.stat()
    with file.open("r+b") as opened:
        opened.seek(file.read_bytes().index(old))
        opened.write(new)
    if keep_time:
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


def mount(worker, folder):
    worker.cwd = worker.dir.with_suffix(".view")
    worker.cwd.mkdir(exist_ok=True)
    (worker.cwd / "next").symlink_to(folder)
    (worker.cwd / "next").rename(worker.cwd / "mount")


def wait_for_change(fleet, run, file):
    """A run with a stream is paused for a fixed input that has changed, and is not failed."""

    def is_verdict(status):
        return status["phase"] == "failed" or (status["phase"] == "paused" and "has changed" in status["reason"])

    status = fleet.wait_for_status(run, "a verdict", is_verdict)
    assert status["phase"] == "paused" and f"`{file}` has changed" in status["reason"]
    return status


def mounted_fleet(tmp_path, workers):
    fleet = Fleet(tmp_path, workers, members=1, **NO_COPIES)
    for worker in fleet.workers:
        mount(worker, tmp_path / "run/data")
    (tmp_path / "empty").mkdir()
    return fleet


def bad_copy(kind, tmp_path):
    if kind in ("empty", "missing"):
        return tmp_path / kind
    _, copy = CASE.write(tmp_path / kind)
    if kind == "stale":
        for file in copy.glob("amounts/*"):
            rewrite(file)
    elif kind == "partial":
        for file in [copy / "amounts/0.csv", *copy.glob("days/*/part-000.parquet")]:
            file.unlink()
    else:
        # An error of the system that, unlike a lack of permission, even root gets.
        shutil.rmtree(copy / "amounts")
        (copy / "amounts").symlink_to("amounts")
    return copy


@pytest.mark.parametrize(
    ("kind", "count"), [("empty", 3), ("empty", 2), ("missing", 1), ("partial", 1), ("stale", 1), ("looping", 1)]
)
def test_workers_that_restart_with_a_bad_mount_cost_only_time(kind, count, tmp_path):
    with mounted_fleet(tmp_path, 5) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE, root=ROOT)
        coordinator = fleet.worker(run.advance(3)["coordinator"])
        kill(fleet.workers)
        copy = bad_copy(kind, tmp_path)
        lacking = sorted(fleet.workers, key=lambda worker: worker is not coordinator)[:count]
        for worker in lacking:
            mount(worker, copy)
        start(fleet.workers)
        fleet.wait_for_workers()
        if count == 3:
            # The three may have moved to another store, so the two must not decide. One more mount is enough.
            run.feed(4)
            status = fleet.wait_for_status(run.id, "the reason", lambda it: "mounted on them" in (it["reason"] or ""))
            assert status["saved_version"] == 3
            mount(lacking[-1], run.data)
        run.finish()
        Client(coordinator.address, fleet.width).run(run.workflow, ROOT, tmp_path / "again")
        oracle.compare(run.want, tmp_path / "again")


def test_a_coordinator_that_loses_its_mount_does_not_wait_for_a_batch_that_others_see(tmp_path):
    with mounted_fleet(tmp_path, 3) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE, root=ROOT)
        mount(fleet.worker(run.advance(3)["coordinator"]), tmp_path / "empty")
        run.finish()


def test_a_run_waits_and_says_why_while_no_machine_has_its_mount(tmp_path):
    with mounted_fleet(tmp_path, 3) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE, root=ROOT)
        run.advance(3)
        kill(fleet.workers)
        for worker in fleet.workers:
            mount(worker, tmp_path / "empty")
        start(fleet.workers)
        epoch = fleet.wait_for_status(run.id, "a reason", lambda it: "is it mounted?" in (it["reason"] or ""))["epoch"]
        fleet.wait_for_status(run.id, "more attempts", lambda it: it["epoch"] > epoch + 2)
        fleet.wait_for_status(
            run.id, "a pause", lambda it: it["phase"] == "paused" and "no worker sees" in it["reason"]
        )
        for worker in fleet.workers:
            mount(worker, run.data)
        run.finish()


def test_a_run_waits_too_if_the_missing_mount_is_a_folder_in_its_data_root(tmp_path):
    with Fleet(tmp_path, 3, members=1, BATON_CACHE_DISK="0", **NO_COPIES) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE)
        run.advance(3)
        kill(fleet.workers)
        (run.data / "amounts").rename(tmp_path / "unmounted")
        start(fleet.workers)
        status = fleet.wait_for_status(run.id, "a verdict", lambda it: it["phase"] in ("paused", "failed"))
        assert status["phase"] == "paused", status["reason"]
        (tmp_path / "unmounted").rename(run.data / "amounts")
        run.finish()


def test_a_run_waits_too_if_the_mount_point_has_a_stray_file(tmp_path):
    with Fleet(tmp_path, 3, members=1, BATON_CACHE_DISK="0", **NO_COPIES) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE)
        run.advance(3)
        kill(fleet.workers)
        (run.data / "amounts").rename(tmp_path / "unmounted")
        (run.data / "amounts").mkdir()
        (run.data / "amounts/NOT_MOUNTED").touch()
        start(fleet.workers)

        def verdict():
            status = fleet.status(run.id)
            return (status["phase"] == "failed" or "no worker sees" in (status["reason"] or "")) and status

        status = wait_for("a verdict", verdict, timeout=30)
        assert status["phase"] == "paused", status["reason"]
        shutil.rmtree(run.data / "amounts")
        (tmp_path / "unmounted").rename(run.data / "amounts")
        run.finish()


@pytest.mark.parametrize("removed", ["ids.parquet", "days/1/0.csv"])
def test_the_removal_of_an_inputs_only_file_pauses_the_run_though_its_folder_is_there(removed, tmp_path):
    """Iteration 1 never ends in time."""
    workflow, data = tmp_path / "workflow.yaml", tmp_path / "data"
    workflow.write_text(
        'inputs: {today: {path: "days/{iteration}/", columns: {width: BIGINT}}, ids: ids.parquet}\n'
        "loop: {iterations: 1}\nsinks: {total: {from: total}}\n"
        "steps:\n  few: SELECT id FROM ids, today WHERE id < width\n"
        "  total: SELECT sum(sin(a.id * b.id)) AS total FROM few a, few b\n"
    )
    (data / "days/1").mkdir(parents=True)
    (data / "days/1/0.csv").write_text("width\n200000\n")
    (data / "days/1/_SUCCESS").touch()
    pq.write_table(pa.table({"id": range(200_000)}), data / "ids.parquet")
    with Fleet(tmp_path, 2, members=1, threads=1, BATON_CACHE_DISK="0", **NO_COPIES) as fleet:
        run = fleet.submit(workflow, data)
        kill(fleet.workers)
        (data / removed).unlink()
        start(fleet.workers)
        assert removed in fleet.wait_for_pause(run, "no worker sees")["reason"]


def test_a_mount_that_comes_and_goes_under_load(load, claims, tmp_path):
    fleet = Fleet(tmp_path)
    (tmp_path / "empty").mkdir()
    for worker in fleet.workers:
        mount(worker, claims)
    with load(fleet, root=ROOT) as trial:
        for restarts in (True, False):
            worker = trial.coordinator()
            with trial.fault("missing mount"):
                kill([worker] if restarts else [])
                mount(worker, tmp_path / "empty")
                worker.start()
                trial.outlast()
                mount(worker, claims)


@pytest.mark.parametrize("how", ["swapped_folder", "fast_clock", "kept_time", "removed"])
def test_an_input_that_changes_before_the_recovery_pauses_a_stream_until_it_is_back(how, cache, tmp_path):
    _, other = CASE.write(tmp_path / "other")
    rewrite(other / "amounts/1.csv", keep_time=False)
    fleet = Fleet(tmp_path, 3, members=1, **NO_COPIES)
    for worker in fleet.workers:
        worker.variables = on_host(cache, "first", 120 * (how == "fast_clock"))
    with fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE)
        run.advance(3)
        kill(fleet.workers)
        if how == "swapped_folder":
            (run.data / "amounts").rename(tmp_path / "old")
            (other / "amounts").rename(run.data / "amounts")
        elif how == "removed":
            (run.data / "amounts/1.csv").unlink()
        else:
            rewrite(run.data / "amounts/1.csv", keep_time=how == "kept_time")
        # One machine stays down, and the verdict does not wait for it.
        for worker in fleet.workers[1:]:
            worker.variables = on_host(cache, "first" if how == "kept_time" else "second")
            worker.start()
        run.feed(run.last)
        if how == "removed":
            paused = fleet.wait_for_pause(run.id, "no worker sees")
        else:
            paused = wait_for_change(fleet, run.id, "amounts/1.csv")
        assert paused["saved_version"] == 3 and "amounts/1.csv" in paused["reason"]
        (run.data / "amounts/1.csv").write_text(AMOUNTS)
        run.finish()


@pytest.mark.parametrize("how", ["kept_time", "removed"])
def test_an_input_that_changes_before_the_recovery_stops_a_run_without_a_stream(how, tmp_path):
    workflow, data = CASE.write(tmp_path / "run")
    workflow.write_text(
        "inputs: {amounts: amounts/}\nloop: {iterations: 100000000}\nsinks: {total: {from: total}}\n"
        "steps: {total: SELECT sum(amount) AS total FROM amounts WHERE id % 7 = $iteration % 7}\n"
    )
    with Fleet(tmp_path, 3, members=1, BATON_CACHE_DISK="0") as fleet:
        fleet.wait_for_version(run := fleet.submit(workflow, data), 1)
        kill(fleet.workers)
        (rewrite if how == "kept_time" else os.unlink)(data / "amounts/1.csv")
        start(fleet.workers[1:])
        if how == "removed":
            assert "amounts/1.csv" in fleet.wait_for_pause(run, "no worker sees")["reason"]
            (data / "amounts/1.csv").write_text(AMOUNTS.replace("1", "2"))
        assert "`amounts/1.csv` has changed" in fleet.wait_for_phase(run, "failed")["reason"]


def test_a_changed_input_is_found_out_after_most_machines_have_been_drained(tmp_path):
    with Fleet(tmp_path, 5, members=1, BATON_CACHE_DISK="0", **NO_COPIES) as fleet:
        staying = fleet.workers[:2]
        for worker in fleet.workers[2:]:
            fleet.command("drain", worker.name)
            worker.stop()
        run = FedRun(fleet, tmp_path / "run", case=CASE)
        run.advance(3)
        kill(staying)
        rewrite(run.data / "amounts/1.csv")
        start(staying)
        run.feed(run.last)
        wait_for_change(fleet, run.id, "amounts/1.csv")


def test_a_failure_does_not_decide_which_contents_of_a_replaced_batch_are_read(tmp_path):
    """With the batch that it first finds, iteration 2 is too long ever to be saved."""
    workflow, data = tmp_path / "workflow.yaml", tmp_path / "data"
    workflow.write_text(
        'inputs: {today: {path: "days/{iteration}/", columns: {width: BIGINT}}, ids: ids.parquet}\n'
        "loop: {iterations: 2}\nsinks: {total: {from: total}}\n"
        "steps:\n  few: SELECT id FROM ids, today WHERE id < width\n"
        "  total: SELECT sum(sin(a.id * b.id)) AS total FROM few a, few b\n"
    )
    for day, width in [(1, 1), (2, 200_000)]:
        (data / f"days/{day}").mkdir(parents=True)
        (data / f"days/{day}/0.csv").write_text(f"width\n{width}\n")
    pq.write_table(pa.table({"id": range(200_000)}), data / "ids.parquet")
    (data / "days/1/_SUCCESS").touch()
    with Fleet(tmp_path, 2, members=1, threads=1, BATON_TRACE="1") as fleet:
        run = fleet.submit(workflow, data)
        fleet.wait_for_version(run, 1)
        (data / "days/2/_SUCCESS").touch()
        wait_for("version 2", lambda: any(it["version"] == 2 for it in trace.events(fleet.workers, run, "opened")))
        kill(fleet.workers)
        (data / "days/2/0.csv").write_text("width\n2\n")
        start(fleet.workers)
        status = fleet.wait_for_status(run, "its end", lambda it: it["phase"] in ("finished", "failed"))
        assert (status["phase"], status["saved_version"]) == ("failed", 1)
        assert "`days/2/` has changed" in status["reason"]


def test_a_changed_batch_is_found_out_though_it_has_only_reached_a_carried_table(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE)
        run.advance(4)
        kill(fleet.workers)
        for worker in fleet.workers:
            worker.wipe()
        shutil.rmtree(run.batches / "4")
        shutil.copytree(run.batches / "2", run.batches / "4")
        start(fleet.workers)
        run.feed(run.last)
        status = fleet.wait_for_status(run.id, "a halt", lambda it: "has changed" in (it["reason"] or ""))
        assert status["saved_version"] == 4


@pytest.mark.parametrize("rows", [5000, 1_500_000], ids=["small", "large_enough_to_be_shared_out"])
def test_a_file_that_keeps_its_size_time_and_footer_gives_a_new_run_the_new_answer(rows, tmp_path):
    workflow, data = tmp_path / "workflow.yaml", tmp_path / "data"
    workflow.write_text(
        "inputs: {amounts: amounts/}\nloop: {iterations: 2}\nsinks: {total: {from: total}}\n"
        "steps: {total: SELECT sum(amount) AS total FROM amounts WHERE amount >= $iteration - 9}\n"
    )
    (data / "amounts").mkdir(parents=True)
    amounts = pa.table({"amount": pa.array(range(rows), pa.int64())})
    for part in range(6):
        pq.write_table(amounts, data / f"amounts/{part}.parquet", compression="none", use_dictionary=False)

    def total(name):
        fleet.run(workflow, data, tmp_path / name)
        return oracle.read_output(tmp_path / name)["sinks/total"]["total"][0].as_py()

    with Fleet(tmp_path, 3, members=1) as fleet:
        before = total("cold")
        assert total("warm") == before
        rewrite(data / "amounts/4.parquet", *(value.to_bytes(8, "little") for value in (777, 778)))
        assert total("after") == before + 1
    shutil.rmtree(data)


def test_a_write_through_a_memory_mapping_gives_a_new_run_the_new_answer(tmp_path):
    """Only the first write to a mapped page moves the file's times."""
    workflow, file, rows = tmp_path / "workflow.yaml", tmp_path / "data/amounts.parquet", 9_000_000
    workflow.write_text(
        "inputs: {amounts: amounts.parquet}\nloop: {iterations: 1}\nsinks: {total: {from: total}}\n"
        "steps: {total: SELECT sum(amount) AS total FROM amounts}\n"
    )
    file.parent.mkdir()
    pq.write_table(pa.table({"amount": pa.arange(0, rows)}), file, compression="none", use_dictionary=False)
    with (
        Fleet(tmp_path, 2, members=1) as fleet,
        file.open("r+b") as opened,
        mmap.mmap(opened.fileno(), 0) as mapped,
    ):
        at = mapped.find((777).to_bytes(8, "little"))
        for more in (0, 1):
            mapped[at : at + 8] = (777 + more).to_bytes(8, "little")
            fleet.run(workflow, file.parent, tmp_path / f"out-{more}")
            total = oracle.read_output(tmp_path / f"out-{more}")["sinks/total"]["total"][0].as_py()
            assert total == rows * (rows - 1) // 2 + more
    file.unlink()


def test_five_machines_that_share_a_partial_store_do_not_outvote_six_by_answering_first(tmp_path):
    """The five need not read their files to agree. Each submission asks the others in another order."""
    with mounted_fleet(tmp_path, 11) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE, root=ROOT)
        run.finish()
        partial = bad_copy("partial", tmp_path)
        for worker in fleet.workers[:5]:
            mount(worker, partial)
        for turn in range(16):
            Client(fleet.workers[0].address, fleet.width).run(run.workflow, ROOT, tmp_path / f"again-{turn}")
            oracle.compare(run.want, tmp_path / f"again-{turn}")


def write_count(tmp_path, path):
    """A workflow that counts the rows at `path`. Its input has three, of which the store `lagging` lacks one."""
    for store, files in [("run/data", 3), ("lagging", 2)]:
        folder = tmp_path / store / path.format(iteration=1)
        folder.mkdir(parents=True)
        for number in range(files):
            pq.write_table(pa.table({"n": [number]}), folder / f"{number}.parquet")
        (folder / "_SUCCESS").touch()
    (tmp_path / "workflow.yaml").write_text(
        f'inputs: {{t: "{path}"}}\nloop: {{iterations: 1}}\nsinks: {{total: {{from: total}}}}\n'
        "steps: {total: SELECT count(*) AS total FROM t}\n"
    )
    return tmp_path / "workflow.yaml"


def totals(out):
    return oracle.read_output(out)["sinks/total"]["total"].to_pylist()


def refusal(worker, workflow):
    said = Client(worker.address, 2).command("submit", workflow, "--data", ROOT, "--timeout", 5, check=False)
    assert said.returncode != 0, "the submission was accepted"
    return said.stderr


def wait_until_awaited(fleet, run, folder, absent, saved):
    """The run pauses at this saved version, and names the machines of all `absent` workers."""
    machines = ", ".join(sorted(worker.machine for worker in absent))

    def is_verdict(status):
        is_named = f"No answer from {machines}:" in (status["reason"] or "")
        return status["saved_version"] > saved or (status["phase"] == "paused" and is_named)

    status = fleet.wait_for_status(run, "a verdict", is_verdict)
    assert status["saved_version"] == saved and f"too few workers confirm what is in `{folder}`" in status["reason"]


def wait_for_refusal(worker, workflow):
    wait_for("the reason", lambda: "baton forget" in refusal(worker, workflow))


@pytest.mark.parametrize("machines", [5, 4])
def test_two_machines_alone_take_no_submission_over_files_that_only_they_have_seen(machines, tmp_path):
    workflow = write_count(tmp_path, "rows/")
    with mounted_fleet(tmp_path, machines) as fleet:
        wait_for("a list of runs", lambda: fleet.command("status", check=False).returncode == 0)
        for worker in fleet.workers[:2]:
            mount(worker, tmp_path / "lagging")
        kill(fleet.workers[2:])
        wait_for_refusal(fleet.workers[0], workflow)
        for worker in fleet.workers[:2]:
            mount(worker, tmp_path / "run/data")
        taker = Client(fleet.workers[0].address, 2)
        for worker in fleet.workers[2:]:
            taker.command("forget", worker.name)
        taker.run(workflow, ROOT, tmp_path / "got")
    assert totals(tmp_path / "got") == [3]


def test_two_machines_alone_take_no_submission_even_over_the_very_files_that_most_have_shared(tmp_path):
    """The second store is mounted below the data root."""
    workflow, data = write_count(tmp_path, "rows/"), tmp_path / "run/data"
    with mounted_fleet(tmp_path, 5) as fleet:
        taker = Client(fleet.workers[0].address, 2)
        taker.run(workflow, ROOT, tmp_path / "first")
        kill(fleet.workers[2:])
        wait_for_refusal(fleet.workers[0], workflow)
        (data / "rows").rename(tmp_path / "unmounted")
        (data / "rows").symlink_to(tmp_path / "lagging/rows")
        wait_for_refusal(fleet.workers[0], workflow)


@fewest_survivors
def test_a_first_batch_that_only_two_machines_have_seen_is_not_read_if_most_see_another(survivors, tmp_path):
    workflow = write_count(tmp_path, "days/{iteration}/")
    with mounted_fleet(tmp_path, 2 * survivors + 1) as fleet:
        wait_for("a list of runs", lambda: fleet.command("status", check=False).returncode == 0)
        for worker in fleet.workers[:survivors]:
            mount(worker, tmp_path / "lagging")
        kill(fleet.workers[survivors:])
        run = Client(fleet.workers[0].address, 2).submit(workflow, ROOT)
        fleet.wait_for_status(run, "the reason", lambda it: "baton forget" in (it["reason"] or ""))
        start(fleet.workers[survivors:])
        status = fleet.wait_for_phase(run, "failed")
    assert status["saved_version"] == 0 and "most machines see other files" in str(status)


@pytest.mark.parametrize("stores", [2, 1])
@fewest_survivors
def test_two_machines_that_see_a_batch_empty_do_not_outvote_three_that_are_down(stores, survivors, tmp_path):
    """A tool that copies in the order of the names brings `_SUCCESS` first. The two machines have so many `stores`."""
    workflow, data = tmp_path / "workflow.yaml", tmp_path / "run/data"
    workflow.write_text(
        'inputs: {today: "days/{iteration}/"}\nloop: {iterations: 2}\nsinks: {total: {from: total}}\n'
        "steps: {total: SELECT count(*) AS total FROM today}\n"
    )
    for day in (1, 2):
        (data / f"days/{day}").mkdir(parents=True)
        (data / f"days/{day}/part.csv").write_text("n\n1\n")
        (data / f"days/{day}/_SUCCESS").touch()
    for store in range(stores):
        (tmp_path / f"lagging-{store}/days/2").mkdir(parents=True)
        (tmp_path / f"lagging-{store}/days/2/_SUCCESS").touch()
        (tmp_path / f"lagging-{store}/days/1").symlink_to(data / "days/1")
    with mounted_fleet(tmp_path, 2 * survivors + 1) as fleet:
        wait_for("a list of runs", lambda: fleet.command("status", check=False).returncode == 0)
        for number, worker in enumerate(fleet.workers[:survivors]):
            mount(worker, tmp_path / f"lagging-{number % stores}")
        kill(fleet.workers[survivors:])
        run = Client(fleet.workers[0].address, 2).submit(workflow, ROOT)
        wait_until_awaited(fleet, run, "days/1/", fleet.workers[survivors:], saved=0)
        start(fleet.workers[survivors:])
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    assert oracle.read_output(tmp_path / "got")["sinks/total"]["total"].to_pylist() == [1, 1]


@pytest.mark.parametrize("second_store", ["from the start", "mounted later", None])
def test_two_machines_wait_for_a_third_also_on_the_store_that_most_had_at_submission(second_store, tmp_path):
    """The second store has the same first batch, and only the `_SUCCESS` of the next."""
    workflow, data, lagging = tmp_path / "workflow.yaml", tmp_path / "run/data", tmp_path / "lagging"
    workflow.write_text(
        'inputs: {today: "days/{iteration}/"}\nloop: {iterations: 2}\nsinks: {total: {from: total}}\n'
        "steps: {total: SELECT count(*) AS total FROM today}\n"
    )
    for store in (data, lagging):
        (store / "days/2").mkdir(parents=True)
        (store / "days/1").mkdir()
        (store / "days/1/part.csv").write_text("n\n1\n")
        (store / "days/1/_SUCCESS").touch()
    (data / "days/2/part.csv").write_text("n\n1\n")
    with mounted_fleet(tmp_path, 5) as fleet:
        for worker in fleet.workers[:2] if second_store == "from the start" else []:
            mount(worker, lagging)
        run = Client(fleet.workers[0].address, 5).submit(workflow, ROOT)
        fleet.wait_for_version(run, 1)
        kill(fleet.workers[2:])
        for worker in fleet.workers[:2] if second_store else []:
            mount(worker, lagging)
        for store in (data, lagging):
            (store / "days/2/_SUCCESS").touch()
        wait_until_awaited(fleet, run, "days/2/", fleet.workers[2:], saved=1)
        start(fleet.workers[2:])
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    assert oracle.read_output(tmp_path / "got")["sinks/total"]["total"].to_pylist() == [1, 1]


def test_each_of_several_streams_is_read_as_most_machines_see_it(tmp_path):
    """Each worker has a stray file in the batches of another stream. All see the last stream alike."""
    streams, data, workflow = "abcd", tmp_path / "run/data", tmp_path / "workflow.yaml"
    inputs = ", ".join(f'{stream}: {{path: "{stream}/{{iteration}}/", columns: {{n: BIGINT}}}}' for stream in streams)
    union = " UNION ALL ".join(f"SELECT n FROM {stream}" for stream in streams)
    workflow.write_text(
        f"inputs: {{{inputs}}}\nloop: {{iterations: 8, in_flight: 4}}\nsinks: {{total: {{from: total}}}}\n"
        f"steps: {{every: {union}, total: SELECT sum(n) AS total FROM every}}\n"
    )
    for power, stream in enumerate(streams):
        for version in range(1, 9):
            (data / f"{stream}/{version}").mkdir(parents=True)
            (data / f"{stream}/{version}/0.csv").write_text(f"n\n{version * 10**power}\n")
            (data / f"{stream}/{version}/_SUCCESS").touch()
    with mounted_fleet(tmp_path, 3) as fleet:
        for worker, own in zip(fleet.workers, streams, strict=False):
            view = tmp_path / f"with-own-{own}"
            shutil.copytree(data / own, view / own)
            for batch in (view / own).iterdir():
                (batch / "stray.csv").write_text("n\n1000000\n")
            for shared in set(streams) - {own}:
                (view / shared).symlink_to(data / shared)
            mount(worker, view)
        fleet.wait_for_workers()
        Client(fleet.workers[0].address, fleet.width).run(workflow, ROOT, tmp_path / "out")
    totals = oracle.read_output(tmp_path / "out")["sinks/total"]["total"].to_pylist()
    assert sorted(totals) == [1111 * version for version in range(1, 9)]
