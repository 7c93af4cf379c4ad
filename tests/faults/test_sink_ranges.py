"""Faults while sinks are cut into ranges, so that their rows are in the files of many workers."""

import contextlib
import time
from collections import defaultdict

import pyarrow as pa
import pyarrow.parquet as pq

import oracle
from harness import find, wait_for
from harness.feed import FedRun

from .fleet import Fleet, full, kill, start

# Even the load's sinks of a few hundred rows have several ranges.
TINY_RANGES = {"BATON_SINK_BYTES_PER_WORKER": "8KiB"}
EXPORT = """
name: export
inputs: {claims: claims/}
loop: {iterations: ITERATIONS, in_flight: 2}
steps:
  rows: SELECT claim_id, region, amount_cents + $iteration AS cents FROM claims
sinks:
  out: {from: rows, order_by: [region]}
"""


def export(folder, iterations):
    (folder / "export.yaml").write_text(EXPORT.replace("ITERATIONS", str(iterations)))
    return folder / "export.yaml"


def sink_files(fleet):
    """Those of group 0 are Loop End's."""
    files = [file for worker in fleet.workers for file in worker.files()]
    return [file for file in files if file.parent.parent.name.startswith("checkpoints") and file.name[0] != "0"]


def test_workers_die_freeze_and_lose_their_disks_under_load(load, tmp_path):
    fleet = Fleet(tmp_path, **TINY_RANGES)
    with load(fleet) as trial:
        for choose in (trial.coordinator, trial.any_worker):
            victim = choose()
            with trial.fault("kill a worker and empty its disk"):
                victim.kill()
                victim.wipe()
                trial.outlast()
            victim.start()
            fleet.wait_for_workers()
        victim = trial.any_worker()
        with trial.fault("pause a worker"):
            victim.pause()
            trial.outlast()
        victim.wake()
        assert sink_files(fleet)


def test_the_files_of_dead_epochs_are_removed_and_lost_copies_made_again(claims, tmp_path):
    workflow = export(tmp_path, 40)
    with Fleet(tmp_path, members=1, BATON_SINK_BYTES_PER_WORKER="256KiB") as fleet:
        run = fleet.submit(workflow, claims)
        # The run takes about a second, and a `status` may take as long.
        victim, *_ = wait_for("a start", lambda: [it for it in fleet.workers if "epoch begins" in it.log.read_text()])
        wait_for("the first file", lambda: sink_files(fleet))
        victim.kill()
        victim.wipe()
        fleet.wait_for_phase(run, "finished")

        def is_tidy():
            epochs, copies = defaultdict(set), defaultdict(int)
            for file in sink_files(fleet):
                _, epoch, version, _ = file.name.split("-")
                epochs[version].add(epoch)
                copies[file.name] += 1
            return [len(of_version) for of_version in epochs.values()] == [1] * 40 and min(copies.values()) >= 3

        wait_for("one epoch's files for each version, on three machines", is_tidy)
        fleet.command("results", run, "--out", tmp_path / "got")
    oracle.run(oracle.Workflow.parse(workflow.read_text()), claims, tmp_path / "want", threads=2)
    oracle.compare(tmp_path / "want", tmp_path / "got")


def test_a_reader_goes_on_within_a_version_that_is_computed_again_in_other_ranges(claims, tmp_path):
    with Fleet(tmp_path, members=1, **TINY_RANGES) as fleet:
        run = fleet.submit(export(tmp_path, 2), claims)
        fleet.wait_for_phase(run, "finished")
        fleet.command("results", run, "--out", tmp_path / "before")
        # It has its page, and stops fetching while nobody reads its output.
        reader = fleet.stream("table", run, "sinks/out")
        batches = pa.ipc.open_stream(reader.stdout)

        kill(fleet.workers)
        for file in sink_files(fleet):
            file.unlink()
        start(fleet.workers[:3])
        want = pq.read_table(sorted(map(str, tmp_path.glob("before/sinks/out/*.parquet"))))
        assert batches.read_all().to_pylist() == want.to_pylist()
        assert reader.wait() == 0
        assert fleet.status(run)["epoch"] > 1


def test_a_client_that_reaches_only_one_worker_gets_every_row(namespaces, claims, tmp_path):
    with Fleet(tmp_path, members=1, network=namespaces, BATON_SINK_BYTES_PER_WORKER="64KiB") as fleet:
        run = fleet.submit(export(tmp_path, 2), claims)
        fleet.wait_for_phase(run, "finished")
        fleet.command("results", run, "--out", tmp_path / "direct")
        namespaces.drop([namespaces.CLIENTS], [worker.host for worker in fleet.workers[1:]])
        fleet.addresses = fleet.workers[0].address
        fleet.command("results", run, "--out", tmp_path / "relayed")
    oracle.compare(tmp_path / "direct", tmp_path / "relayed", exact=True)


def test_a_run_whose_workers_cannot_store_their_ranges_pauses_and_says_why(namespaces, tmp_path):
    fleet = Fleet(tmp_path, 3, members=1, network=namespaces, BATON_SINK_BYTES_PER_WORKER="1")
    disks = [fleet.network.mount_small_disk(worker.dir, 16) for worker in fleet.workers]
    with fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        assert find(disks[0], "checkpoints-*/*/[1-9]*")
        with contextlib.ExitStack() as stack:
            for disk in disks:
                stack.enter_context(full(disk))
            run.feed(3)
            assert "No space left" in fleet.wait_for_phase(run.id, "paused")["reason"]
            time.sleep(1)
            assert fleet.status(run.id)["saved_version"] == 2
        run.finish()
