"""A mount that hangs or gives errors costs only time, and one machine's copy of an input is never believed alone."""

import errno
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import oracle
from harness import wait_for
from harness.client import Client
from harness.data import made_once
from harness.feed import FedRun

from .fleet import kill, start
from .test_inputs import CASE, ROOT, bad_copy, mount, mounted_fleet, rewrite, wait_for_refusal

HANGS = 0


def spoilable_fleet(tmp_path, cache, workers, at="amounts"):
    """`spoil` works on its workers, for the paths that contain `at`."""
    fleet = mounted_fleet(tmp_path, workers)
    make_spoilable(fleet.workers, cache, at)
    return fleet


def make_spoilable(workers, cache, at):
    def compile_into(folder):
        folder.mkdir()
        source = Path(__file__).with_name("bad_mount.c")
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", folder / "bad_mount.so"], check=True)

    library = made_once(cache / "bad-mount", compile_into) / "bad_mount.so"
    for worker in workers:
        worker.variables = {"LD_PRELOAD": str(library), "BAD_MOUNT_AT": at, "BAD_MOUNT_WHILE": str(flag_of(worker))}


def flag_of(worker):
    return worker.dir.with_suffix(".spoilt")


def spoil(worker, error):
    flag_of(worker).write_text(str(error))


@pytest.mark.parametrize("error", [HANGS, errno.EIO, errno.EACCES], ids=["hangs", "EIO", "EACCES"])
@pytest.mark.parametrize("at", ["amounts", "days"], ids=["before the loop", "in a stream"])
def test_a_run_does_without_a_worker_that_cannot_read(error, at, cache, tmp_path):
    with spoilable_fleet(tmp_path, cache, 3, at) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE, root=ROOT)
        coordinator = fleet.worker(run.advance(3)["coordinator"])
        spoil(coordinator, error)
        if at == "amounts":
            kill(fleet.workers)
            start(fleet.workers)
        run.finish()
        Client(coordinator.address, fleet.width).run(run.workflow, ROOT, tmp_path / "again")
        oracle.compare(run.want, tmp_path / "again")


@pytest.mark.parametrize("error", [HANGS, errno.EIO, errno.EACCES], ids=["hangs", "EIO", "EACCES"])
def test_a_run_waits_and_says_why_while_no_worker_can_read(error, cache, tmp_path):
    with spoilable_fleet(tmp_path, cache, 3) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE, root=ROOT)
        run.advance(3)
        kill(fleet.workers)
        for worker in fleet.workers:
            spoil(worker, error)
        start(fleet.workers)
        why = "does its mount hang?" if error == HANGS else f"os error {error}"
        fleet.wait_for_status(run.id, "a reason", lambda status: why in (status["reason"] or ""))
        for worker in fleet.workers:
            flag_of(worker).unlink()
        run.finish()


@pytest.mark.parametrize("partial", [1, 2])
def test_a_partial_copy_is_not_believed_because_the_other_machines_are_slow(partial, cache, tmp_path):
    with spoilable_fleet(tmp_path, cache, 2 * partial + 1) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE, root=ROOT)
        run.finish()
        taker, others = fleet.workers[0], fleet.workers[partial:]
        for worker in fleet.workers[:partial]:
            mount(worker, bad_copy("partial", tmp_path / worker.name))
        for worker in others:
            spoil(worker, HANGS)
        with ThreadPoolExecutor() as pool:
            again = pool.submit(Client(taker.address, fleet.width).run, run.workflow, ROOT, tmp_path / "again")
            time.sleep(5)
            for worker in others:
                flag_of(worker).unlink()
            again.result()
        oracle.compare(run.want, tmp_path / "again")


@pytest.mark.parametrize("trouble", ["have just come back", "cannot look"])
def test_a_second_store_is_not_believed_while_the_other_machines_are_up(trouble, cache, tmp_path):
    with spoilable_fleet(tmp_path, cache, 5) as fleet:
        workflow, _ = CASE.write(tmp_path / "run")
        taker, others, partial = Client(fleet.workers[0].address, 2), fleet.workers[2:], bad_copy("partial", tmp_path)
        workflow.write_text(
            "inputs: {amounts: amounts/}\nloop: {iterations: 1}\nsinks: {total: {from: total}}\n"
            "steps: {total: SELECT count(*) AS total FROM amounts}\n"
        )
        if trouble == "have just come back":
            taker.run(workflow, ROOT, tmp_path / "with all")
            kill(others)
            wait_for_refusal(fleet.workers[0], workflow)
            start(others)
            for worker in others:
                ask = Client(worker.address, 2).command
                wait_for(f"{worker.name} to answer", lambda ask=ask: ask("status", check=False).returncode == 0)
        for worker in fleet.workers[:2]:
            mount(worker, partial)
        for worker in others:
            spoil(worker, errno.EIO if trouble == "cannot look" else HANGS)
        with ThreadPoolExecutor() as pool:
            again = pool.submit(taker.run, workflow, ROOT, tmp_path / "again")
            time.sleep(2)
            for worker in others:
                flag_of(worker).unlink()
            again.result()
    assert oracle.read_output(tmp_path / "again")["sinks/total"]["total"].to_pylist() == [15_000]


def test_a_large_stale_copy_with_the_right_sizes_is_outvoted(tmp_path):
    workflow, data, stale, rows = tmp_path / "workflow.yaml", tmp_path / "run/data", tmp_path / "stale", 1_500_000
    workflow.write_text(
        "inputs: {amounts: amounts/}\nloop: {iterations: 2}\nsinks: {total: {from: total}}\n"
        "steps: {total: SELECT sum(amount) AS total FROM amounts WHERE amount >= $iteration - 9}\n"
    )
    (data / "amounts").mkdir(parents=True)
    amounts = pa.table({"amount": pa.array(range(rows), pa.int64())})
    for part in range(6):
        pq.write_table(amounts, data / f"amounts/{part}.parquet", compression="none", use_dictionary=False)
    shutil.copytree(data, stale)
    rewrite(stale / "amounts/4.parquet", *(value.to_bytes(8, "little") for value in (777, 778)))
    with mounted_fleet(tmp_path, 3) as fleet:
        mount(fleet.workers[0], stale)
        Client(fleet.workers[0].address, fleet.width).run(workflow, ROOT, tmp_path / "out")
    assert oracle.read_output(tmp_path / "out")["sinks/total"]["total"][0].as_py() == 6 * sum(range(rows))
    shutil.rmtree(data)
    shutil.rmtree(stale)
