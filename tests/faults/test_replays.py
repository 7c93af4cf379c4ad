"""A finished run's files are lost while most machines are down or lack the data. Its readers get it, or the reason."""

import shutil
import time
from contextlib import contextmanager

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import oracle
from harness import Case, wait_for
from harness.client import Client
from harness.feed import FedRun

from .fleet import kill, start
from .test_inputs import CASE, DAYS, ROOT, mount, mounted_fleet
from .test_pauses import lose_saved_files, set_memory

# With millions of cents in a row, the first would take days, and the second gigabytes.
DISTANCES = """
inputs: {today: "days/{iteration}/"}
loop: {iterations: 8}
steps:
  apart: SELECT sum(levenshtein(repeat('a', cents), repeat('b', cents))) AS letters FROM today
sinks: {apart: {from: apart}}
"""
GROUPS = """
inputs: {today: "days/{iteration}/"}
loop: {iterations: 8}
steps:
  pairs: SELECT cents, unnest(range(cents)) AS v FROM today
  counts: SELECT (cents * 7919 + v * 1000000007 + $iteration) * 977 AS k, count(*) AS n FROM pairs GROUP BY 1
  summary: SELECT count(*) AS groups, max(n) AS most FROM counts
sinks: {summary: {from: summary}}
"""
# With millions of cents in a row, it takes minutes, but fits in memory and is not halted.
PAIRS = """
inputs: {today: "days/{iteration}/"}
loop: {iterations: 8}
steps:
  v: SELECT unnest(range(CASE WHEN cents > 1000000 THEN 100000 ELSE 3 END)) AS v FROM today
  pairs: SELECT count(*) AS n FROM v a JOIN v b ON (a.v * 31 + b.v) % 1009 = 7
sinks: {pairs: {from: pairs}}
"""


@contextmanager
def lost_run(tmp_path, machines, case=CASE, width=None):
    """The data has also a copy, which no machine has voted on."""
    with mounted_fleet(tmp_path, machines) as fleet:
        fleet.width = width or machines
        run = FedRun(fleet, tmp_path / "run", case=case, root=ROOT)
        run.feed(run.last)
        fleet.wait_for_phase(run.id, "finished")
        copy = shutil.copytree(run.data, tmp_path / "copy")
        lose_saved_files(fleet)
        start(fleet.workers)
        fleet.wait_for_workers()
        wait_for("a list of runs", lambda: fleet.command("status", check=False).returncode == 0)
        yield fleet, run, copy


def set_cents(batch, first):
    for file in batch.glob("*.parquet"):
        rows = pq.read_table(file)
        place = rows.schema.get_field_index("cents")
        pq.write_table(rows.set_column(place, "cents", pa.array(range(first, first + len(rows)))), file)


def read(run, worker, seconds):
    options = ["--out", run.folder / "got", "--timeout", seconds]
    return Client(worker.address, 2).command("results", run.id, *options, check=False)


def assert_is_read(run, worker):
    done = read(run, worker, 120)
    assert done.returncode == 0, done.output
    oracle.compare(run.want, run.folder / "got")


def wait_until_told(run, worker, words):
    def is_told():
        refused = read(run, worker, 2)
        assert refused.returncode
        return words in refused.output

    wait_for(f"a reader to be told `{words}`", is_told)


def test_a_replay_needs_no_majority_for_its_batches(tmp_path):
    with lost_run(tmp_path, 5) as (fleet, run, copy):
        kill(fleet.workers[2:])
        for worker in fleet.workers[:2]:
            mount(worker, copy)
        assert_is_read(run, fleet.workers[0])


def test_a_replay_goes_on_when_a_batch_is_back_on_a_minority(tmp_path):
    with lost_run(tmp_path, 5) as (fleet, run, copy):
        kill(fleet.workers[2:])
        shutil.rmtree(run.batches / "4")
        wait_until_told(run, fleet.workers[0], "is no longer there")
        for worker in fleet.workers[:2]:
            mount(worker, copy)
        assert_is_read(run, fleet.workers[0])


def test_a_replay_reads_a_batch_that_most_machines_have_removed(tmp_path):
    with lost_run(tmp_path, 5) as (fleet, run, copy):
        shutil.rmtree(run.batches / "4")
        for worker in fleet.workers[3:]:
            mount(worker, copy)
        assert_is_read(run, fleet.workers[0])


def test_a_replay_from_a_stale_copy_is_not_believed_and_waits_for_the_vote(tmp_path):
    with lost_run(tmp_path, 5) as (fleet, run, copy):
        kill(fleet.workers[2:])
        shutil.rmtree(copy / "days/4")
        shutil.copytree(copy / "days/5", copy / "days/4")
        for worker in fleet.workers[:2]:
            mount(worker, copy)
        wait_until_told(run, fleet.workers[0], "baton forget")
        wait_until_told(run, fleet.workers[0], "came out differently")
        start(fleet.workers[2:])
        assert_is_read(run, fleet.workers[0])


@pytest.mark.parametrize("workflow, words", [(DISTANCES, "halted"), (GROUPS, "too little room")], ids=["time", "room"])
def test_a_replay_that_a_stale_copy_has_stopped_goes_on_after_the_vote(tmp_path, workflow, words):
    """The run wants only two workers, so those that return bring it no more room."""
    with lost_run(tmp_path, 5, Case("costly", workflow, {"days/{iteration}/": DAYS}), width=2) as (fleet, run, copy):
        kill(fleet.workers)
        set_memory(fleet.workers, "512MiB")
        set_cents(copy / "days/4", 5_000_000)
        for worker in fleet.workers[:2]:
            mount(worker, copy)
        start(fleet.workers[:2])
        wait_until_told(run, fleet.workers[0], words)
        start(fleet.workers[2:])
        assert_is_read(run, fleet.workers[0])


def test_a_replay_finds_the_right_copy_beside_a_stale_coordinator(tmp_path):
    with lost_run(tmp_path, 5) as (fleet, run, copy):
        kill(fleet.workers[3:])
        set_cents(copy / "days/4", 1000)
        mount(fleet.workers[0], copy)
        for worker in fleet.workers[1:3]:
            mount(worker, shutil.copytree(run.data, tmp_path / f"copy-of-{worker.name}"))
        done = read(run, fleet.workers[0], 20)
        assert done.returncode == 0, done.output
        oracle.compare(run.want, run.folder / "got")


@pytest.mark.parametrize("stale", [1, 2])
def test_a_replay_finds_the_right_copy_also_if_its_workers_share_out_each_batch(stale, tmp_path):
    """The two with the right copy cannot read the coordinator's. A stale pair does without them, and one cannot."""
    with lost_run(tmp_path, 5) as (fleet, run, copy):
        kill(fleet.workers)
        set_cents(copy / "days/4", 1000)
        for worker in fleet.workers[:stale]:
            mount(worker, copy)
        for worker in (up := fleet.workers[: stale + 2]):
            worker.variables = {"BATON_SPLIT_BYTES": "16"}
        for worker in up[stale:]:
            mount(worker, shutil.copytree(run.data, tmp_path / f"copy-of-{worker.name}"))
        start(up)
        assert_is_read(run, fleet.workers[0])


def start_with_own_copies(fleet, run, cents):
    """Only the first workers are up, each with these cents in its fourth batch. `None` leaves the batch right."""
    kill(fleet.workers)
    for worker, first in zip(fleet.workers, cents, strict=False):
        mount(worker, copy := shutil.copytree(run.data, run.folder / f"copy-of-{worker.name}"))
        if first is not None:
            set_cents(copy / "days/4", first)
    start(fleet.workers[: len(cents)])


@pytest.mark.parametrize(
    "cents", [[1000, None], [1000, 1000, None], [1000, 2000, None]], ids=["one", "alike", "unlike"]
)
def test_a_replay_finds_a_right_copy_that_only_one_machine_has(cents, tmp_path):
    """An epoch needs a second machine, so one with a stale copy must be in it."""
    with lost_run(tmp_path, 5) as (fleet, run, _):
        start_with_own_copies(fleet, run, cents)
        assert_is_read(run, fleet.workers[0])


@pytest.mark.parametrize("cents", [[None, 1000, 1000], [None, 1000, 2000]], ids=["alike", "unlike"])
def test_a_replay_comes_back_to_a_right_copy_that_two_machines_have_refused(cents, tmp_path):
    with lost_run(tmp_path, 5) as (fleet, run, _):
        for worker in fleet.workers:
            worker.variables = {"BATON_SPLIT_BYTES": "16"}
        start_with_own_copies(fleet, run, cents)
        assert_is_read(run, fleet.workers[0])


def test_a_replay_finds_a_right_copy_beside_a_stale_one_that_lacks_room(tmp_path):
    """The run has fewer workers than it wants, so the lack looks like one that will pass."""
    with lost_run(tmp_path, 5, Case("costly", GROUPS, {"days/{iteration}/": DAYS})) as (fleet, run, _):
        kill(fleet.workers)
        set_memory(fleet.workers, "512MiB")
        for worker in fleet.workers:
            worker.variables = {**(worker.variables or {}), "BATON_SPLIT_BYTES": "16"}
        start_with_own_copies(fleet, run, [5_000_000, None, None])
        assert_is_read(run, fleet.workers[0])


def test_a_replay_prefers_two_right_copies_to_a_stale_one_that_is_slow(tmp_path):
    with lost_run(tmp_path, 5, Case("costly", PAIRS, {"days/{iteration}/": DAYS})) as (fleet, run, _):
        for worker in fleet.workers:
            worker.variables = {"BATON_SPLIT_BYTES": "16"}
        start_with_own_copies(fleet, run, [5_000_000, None, None])
        assert_is_read(run, fleet.workers[0])


@pytest.mark.parametrize("second", [5_000_000, None], ids=["one right copy", "two"])
def test_a_lone_right_copy_does_not_wait_for_a_stale_one_that_is_slow(second, tmp_path):
    with lost_run(tmp_path, 5, Case("costly", PAIRS, {"days/{iteration}/": DAYS})) as (fleet, run, _):
        start_with_own_copies(fleet, run, [5_000_000, second, None])
        done = read(run, fleet.workers[0], 15)
        assert done.returncode == 0, done.output
        oracle.compare(run.want, run.folder / "got")


@pytest.mark.parametrize("second", [6_000_000, 500_000], ids=["slow", "quick"])
def test_nor_for_two_that_differ_though_it_takes_seconds_itself(second, tmp_path):
    workflow = PAIRS.replace("100000 ELSE", "900000 WHEN cents = 3 AND $iteration = 4 THEN 25000 ELSE")
    with lost_run(tmp_path, 5, Case("costly", workflow, {"days/{iteration}/": DAYS})) as (fleet, run, _):
        start_with_own_copies(fleet, run, [5_000_000, second, None])
        assert_is_read(run, fleet.workers[0])


def test_a_replay_comes_to_rest_if_all_copies_are_stale_and_differ(tmp_path):
    with lost_run(tmp_path, 5) as (fleet, run, _):
        for worker in fleet.workers:
            worker.variables = {"BATON_SPLIT_BYTES": "16"}
        start_with_own_copies(fleet, run, [1000, 2000])
        wait_until_told(run, fleet.workers[0], "came out differently")

        def is_at_rest():
            epoch = fleet.status(run.id)["epoch"]
            time.sleep(5)
            return fleet.status(run.id)["epoch"] == epoch

        wait_for("the last epoch", is_at_rest)
        start(fleet.workers[2:])
        assert_is_read(run, fleet.workers[0])


def test_readers_are_told_that_a_replay_waits_for_a_second_machine(tmp_path):
    with lost_run(tmp_path, 3) as (fleet, run, _):
        kill(fleet.workers[1:])
        wait_until_told(run, fleet.workers[0], "a run needs two machines")
        start(fleet.workers[1:])
        assert_is_read(run, fleet.workers[0])
