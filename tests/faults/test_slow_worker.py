"""A worker that is stopped most of the time gives up shards, and the answer is none the worse for it."""

import contextlib
import os
import re
import signal
import threading
import time

import oracle
from harness import Cluster, baton, wait_for
from harness.data import write_data

from .fleet import Fleet

# Three workers of four threads get four shards each, which is the fewest that are ever moved. The rows
# are grouped and shuffled, or the one worker that read these small files would have all the work. That is
# work on texts, so that an iteration waits for the slow worker's threads, and not just for its next waking moment.
ROWS = 750_000
WORKFLOW = """
inputs:
  sales: sales/
loop:
  iterations: {iterations}
  in_flight: 3
state:
  knob:
    start: SELECT 1 AS k
    next: SELECT (k + total) % 1009 + 1 FROM knob CROSS JOIN totals
steps:
  shops: >
    SELECT id % 5003 AS shop, sum(strpos(CAST(id * k + cents AS VARCHAR), '7')) AS total FROM sales, knob GROUP BY 1
  totals: SELECT count(*) AS shops, sum(total % 1000) AS total FROM shops
sinks:
  totals: {{from: totals}}
"""


@contextlib.contextmanager
def slowed(pid, stopped_s=0.03):
    def stutter():
        while not is_over.is_set():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(stopped_s)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.002)

    is_over, thread = threading.Event(), threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def test_shards_move_off_a_slow_worker(tmp_path):
    data, workflow = tmp_path / "data", tmp_path / "endless.yaml"
    write_data(data, {"sales/": f"SELECT i AS id, i * 37 % 10007 AS cents FROM range({ROWS}) t(i)"})
    workflow.write_text(WORKFLOW.format(iterations=1_000_000))
    with Cluster(tmp_path / "cluster", 3, threads=4, BATON_STRATEGY="shuffle") as cluster:
        run = cluster.submit(workflow, data)
        coordinator = cluster.wait_for_version(run, 1)["coordinator"]
        slow = next(node for node in cluster.nodes("worker") if node["name"] != coordinator)

        def has_moved():
            logs = "".join(log.read_text() for log in (cluster.folder / "logs").glob("*.log"))
            return re.search(f"shards move to a standby.*relieved=.*{slow['name']}", logs)

        with slowed(slow["pid"]):
            epoch = cluster.status(run)["epoch"]
            wait_for("shards to move", has_moved)
            moved = cluster.wait_for_status(run, "a new epoch", lambda status: status["epoch"] > epoch)
            assert slow["name"] in cluster.wait_for_version(run, moved["saved_version"] + 5)["workers"]
            cluster.command("cancel", run)
        saved = cluster.status(run)["saved_version"]
        cluster.command("results", run, "--out", tmp_path / "got", check=False)
    oracle.run(oracle.Workflow.parse(WORKFLOW.format(iterations=saved)), data, tmp_path / "want", threads=2)
    oracle.compare(tmp_path / "want", tmp_path / "got")


def test_splits_that_stay_where_they_are_read_move_too_and_are_not_read_again(tmp_path):
    data, workflow = tmp_path / "data", tmp_path / "endless.yaml"
    write_data(data, {"sales/": f"SELECT i AS id, i * 37 % 10007 AS cents FROM range({ROWS}) t(i)"}, files=48)
    workflow.write_text(WORKFLOW.format(iterations=1_000_000))
    with Fleet(tmp_path, 3, members=1, threads=4, BATON_SPLIT_BYTES="128KiB") as fleet:
        run = fleet.submit(workflow, data)
        status = fleet.wait_for_version(run, 1)
        slow = next(worker for worker in fleet.workers if worker.name != status["coordinator"])

        def has_moved():
            logs = "".join(log.read_text() for log in (tmp_path / "logs").glob("worker*.log"))
            return re.search(f"(?s)relieved=[^\\n]*{slow.name}.*the standby is ready[^\\n]*copied=[1-9]", logs)

        with slowed(slow.process.pid):
            epoch = fleet.status(run)["epoch"]
            wait_for("splits to move", has_moved)
            moved = fleet.wait_for_status(run, "a new epoch", lambda status: status["epoch"] > epoch)
            fleet.wait_for_version(run, moved["saved_version"] + 5)
            fleet.command("cancel", run)
        assert fleet.metric("baton_scan_source_values_total") == 2 * ROWS
        saved = fleet.status(run)["saved_version"]
        fleet.command("results", run, "--out", tmp_path / "got", check=False)
    oracle.run(oracle.Workflow.parse(WORKFLOW.format(iterations=saved)), data, tmp_path / "want", threads=2)
    oracle.compare(tmp_path / "want", tmp_path / "got")


def test_the_list_of_workers_names_the_slow_one(tmp_path):
    with Cluster(tmp_path, 3, "--memory", "1GiB") as cluster:
        asked, slow, _ = cluster.nodes("worker")

        def is_named():
            lines = baton("status", "--workers", "--cluster", asked["address"]).stdout.splitlines()
            return next((line for line in lines if slow["name"] in line and "it is slow" in line), None)

        with slowed(slow["pid"]):
            row = wait_for("its name", is_named)
        speed, load, resident = map(int, re.search(r"(\d+)% +(\d+)% +(\d+)/1024 MiB", row).groups())
        assert speed < 65 and load == 0 and 0 < resident < 1024
        wait_for("it to recover", lambda: not is_named())


def test_a_wide_run_leaves_a_machine_out_that_all_others_wait_for(tmp_path):
    data, workflow = tmp_path / "data", tmp_path / "endless.yaml"
    write_data(data, {"sales/": f"SELECT i AS id, i * 37 % 10007 AS cents FROM range({3 * ROWS}) t(i)"})
    workflow.write_text(WORKFLOW.format(iterations=1_000_000))
    with Fleet(tmp_path, 8, members=1, threads=4, BATON_STRATEGY="shuffle", BATON_REPLAN="never") as fleet:
        run = fleet.submit(workflow, data)
        status = fleet.wait_for_version(run, 1)
        slow = next(worker for worker in fleet.workers if worker.name != status["coordinator"])
        fleet.addresses = fleet.worker(status["coordinator"]).address
        # On a busy host all are slow, and shorter stops would only cost this one a part of its share.
        with slowed(slow.process.pid, stopped_s=0.15):
            moved = fleet.wait_for_status(run, "a group without it", lambda now: slow.name not in now["workers"])
            assert len(moved["workers"]) == 7 and not fleet.logged("cause=Lost")
            assert slow.name not in fleet.wait_for_version(run, moved["saved_version"] + 10)["workers"]
            fleet.command("cancel", run)
        saved = fleet.status(run)["saved_version"]
        fleet.command("results", run, "--out", tmp_path / "got", check=False)
    oracle.run(oracle.Workflow.parse(WORKFLOW.format(iterations=saved)), data, tmp_path / "want", threads=2)
    oracle.compare(tmp_path / "want", tmp_path / "got")


def test_a_machine_that_is_held_still_is_left_out_however_few_the_rows(tmp_path):
    data, workflow = tmp_path / "data", tmp_path / "endless.yaml"
    write_data(data, {"sales/": "SELECT i AS id, i * 37 % 10007 AS cents FROM range(8000) t(i)"}, files=16)
    workflow.write_text(WORKFLOW.format(iterations=1_000_000))
    settings = {"BATON_STRATEGY": "shuffle", "BATON_REPLAN": "never", "BATON_SPLIT_BYTES": "1KiB"}
    with Fleet(tmp_path, 8, members=1, threads=1, **settings) as fleet:
        run = fleet.submit(workflow, data)
        status = fleet.wait_for_version(run, 1)
        slow = next(worker for worker in fleet.workers if worker.name != status["coordinator"])
        fleet.addresses = fleet.worker(status["coordinator"]).address
        with slowed(slow.process.pid, stopped_s=0.15):
            wait_for("it to be left out", lambda: fleet.logged(f'is left out run="{run}" worker="{slow.name}"'))
            moved = fleet.wait_for_status(run, "a group without it", lambda now: slow.name not in now["workers"])
            assert slow.name not in fleet.wait_for_version(run, moved["saved_version"] + 10)["workers"]
            fleet.command("cancel", run)


def test_the_next_run_gives_fewer_splits_to_a_worker_that_was_slow(tmp_path):
    workflow = tmp_path / "endless.yaml"
    for seed in 1, 2:
        rows = f"SELECT i AS id, i * 37 % 10007 + {seed} AS cents FROM range({2 * ROWS}) t(i)"
        write_data(tmp_path / f"data-{seed}", {"sales/": rows}, files=128)
    workflow.write_text(WORKFLOW.format(iterations=1_000_000))
    settings = {"BATON_ROUTING": "grid", "BATON_SPLIT_BYTES": "16KiB", "BATON_REPLAN": "never"}
    settings["BATON_LOG"] = "info,baton_coordinator::target::pace=debug"
    # With two workers on each machine, none can be left out.
    with Fleet(tmp_path, 8, machines=4, members=1, threads=3, **settings) as fleet:
        first = fleet.submit(workflow, tmp_path / "data-1")
        status = fleet.wait_for_version(first, 1)
        slow = next(worker for worker in fleet.workers if worker.name != status["coordinator"])
        fleet.addresses = fleet.worker(status["coordinator"]).address

        def is_known():
            logs = "".join(log.read_text() for log in (tmp_path / "logs").glob("worker*.log"))
            return re.search(rf"know who is slow.*\({status['workers'].index(slow.name)}, 0\.[0-2]", logs)

        def scanned():
            lines = (
                re.search(r"^baton_scan_source_values_total (\S+)", fleet.scrape(it), re.M) for it in fleet.workers
            )
            return [float(line[1]) for line in lines]

        with slowed(slow.process.pid, stopped_s=0.15):
            wait_for("the workers to know", is_known)
            fleet.command("cancel", first)
        before = scanned()
        fleet.wait_for_version(second := fleet.submit(workflow, tmp_path / "data-2"), 1)
        read = [now - then for now, then in zip(scanned(), before, strict=True)]
        fleet.command("cancel", second)
    assert read[fleet.workers.index(slow)] < 0.85 * sum(read) / 8
