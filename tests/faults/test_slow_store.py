"""A slow store is no fault: its work is never thrown away, and one run's late reads hold up no other."""

import contextlib
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import wait_for
from harness.slow_store import BUCKET, Store

from .fleet import Fleet
from .test_standstills import SUMS, column, submit

FILES, GROUPS, GROUP_ROWS = 20, 4, 10_000
CENTS = np.random.default_rng(1).integers(1 << 40, size=(FILES, GROUPS * GROUP_ROWS))
TOTALS = [int((CENTS % (iteration + 7)).sum()) for iteration in (1, 2)]
ONE_OBJECT = "giant/claims/3.parquet"


@pytest.fixture
def store(tmp_path):
    for root in "giant", "other":
        (folder := tmp_path / "lake" / root / "claims").mkdir(parents=True)
        for number, cents in enumerate(CENTS):
            options = {"row_group_size": GROUP_ROWS, "use_dictionary": False, "compression": "none"}
            pq.write_table(pa.table({"cents": cents}), folder / f"{number}.parquet", **options)
    with Store(tmp_path / "lake") as store:
        yield store


@contextlib.contextmanager
def readers(store, folder, workers=4, **variables):
    """A split is about one file."""
    variables |= {"BATON_SPLIT_BYTES": "320KiB", "BATON_REPLAN": "never", "BATON_PACE_MS": "9999999"}
    fleet = Fleet(folder, workers, members=1, threads=1, **variables)
    for worker in fleet.workers:
        worker.variables = store.environment(worker.name)
    with fleet:
        yield fleet


def begin(fleet, root="giant"):
    return submit(fleet, SUMS % 2, f"s3://{BUCKET}/{root}")


def of_rows(read):
    """A submission reads only footers."""
    return read.key.startswith("giant") and not read.is_footer


def first_read(store, is_wanted):
    return wait_for("a read", lambda: next(filter(is_wanted, list(store.reads)), None))


def assert_ends(fleet, run, epoch):
    assert column(fleet, run, "total", "cents") == TOTALS
    assert fleet.status(run)["epoch"] == epoch


def test_an_object_that_nobody_can_read_is_no_workers_fault(store, tmp_path):
    store.holds = is_late = lambda read: of_rows(read) and read.key == ONE_OBJECT
    with readers(store, tmp_path) as fleet:
        run, first = begin(fleet), first_read(store, is_late)
        time.sleep(75)
        assert ONE_OBJECT.removeprefix("giant/") in fleet.status(run)["reason"]
        store.holds = lambda read: False
        assert_ends(fleet, run, 1)
    assert not first.given_up


@pytest.mark.parametrize("fault", ["holds", "refuses"])
def test_a_worker_that_alone_cannot_read_an_object_is_left_out(fault, store, tmp_path):
    def is_lost(read):
        unlucky = next((it.worker for it in store.reads if of_rows(it) and it.key == ONE_OBJECT), None)
        return "InternalError" if of_rows(read) and (read.key, read.worker) == (ONE_OBJECT, unlucky) else None

    setattr(store, fault, is_lost)
    with readers(store, tmp_path) as fleet:
        run, unlucky = begin(fleet), first_read(store, is_lost).worker
        assert column(fleet, run, "total", "cents") == TOTALS
        assert unlucky not in fleet.status(run)["workers"] and fleet.logged("though another worker can read it")


def test_a_worker_that_is_cut_off_from_a_slow_store_is_left_out(store, tmp_path):
    """No read of rows ends until then, so the proof cannot be one."""

    def is_long(read):
        return of_rows(read) and read.end - read.start > 1

    def cut(read):
        other.holds_listings |= of_rows(read)
        return other.holds_listings

    with Store(tmp_path / "lake") as other:
        fleet = Fleet(tmp_path, 4, members=1, threads=1, BATON_SPLIT_BYTES="320KiB")
        unlucky, store.holds, other.holds = fleet.workers[2], is_long, cut
        for worker in fleet.workers:
            worker.variables = (other if worker is unlucky else store).environment(worker.name)
        with fleet:
            run = begin(fleet)
            wait_for("the proof", lambda: fleet.logged("though another worker can read it"))
            store.holds = lambda read: False
            assert column(fleet, run, "total", "cents") == TOTALS
            assert unlucky.name not in fleet.status(run)["workers"]


@pytest.mark.parametrize("fault", ["silent", "overloaded"])
def test_a_store_that_serves_nobody_for_a_while_ends_no_epoch(fault, store, tmp_path):
    """Not even a listing is answered."""
    store.holds = of_rows
    with readers(store, tmp_path) as fleet:
        run, first = begin(fleet), first_read(store, of_rows)
        if fault == "silent":
            store.holds_listings = True
        else:
            store.listing_refusal, store.refuses = "SlowDown", lambda read: "SlowDown"
        time.sleep(35)
        store.holds, store.refuses = lambda read: False, lambda read: None
        store.holds_listings, store.listing_refusal = False, None
        assert_ends(fleet, run, 1)
    assert not first.given_up


def test_a_run_whose_reads_fill_every_window_holds_up_no_other(store, tmp_path):
    store.holds = of_rows
    with readers(store, tmp_path, BATON_S3_WINDOW="2MiB") as fleet:
        giant = begin(fleet)
        wait_for("all to be stuck", lambda: len({it.worker for it in list(store.reads) if of_rows(it)}) == 4)
        assert_ends(fleet, begin(fleet, "other"), 1)
        store.holds = lambda read: False
        assert_ends(fleet, giant, 1)


@pytest.mark.parametrize("is_coordinator", [False, True])
def test_no_survivor_loses_a_read_to_the_end_of_an_epoch(is_coordinator, store, tmp_path):
    """Every other row group is held back, so no split is finished before two workers have died."""
    store.holds = is_held = lambda read: of_rows(read) and read.start // (8 * GROUP_ROWS) % 2 == 1
    with readers(store, tmp_path, 5, BATON_S3_HEDGES="0") as fleet:
        run, dead = begin(fleet), set()
        wait_for("all to be stuck", lambda: len({it.worker for it in list(store.reads) if is_held(it)}) == 5)
        for _ in range(2):
            status = fleet.status(run)
            living = (worker for worker in fleet.workers if worker.name not in dead)
            victim = next(worker for worker in living if (worker.name == status["coordinator"]) == is_coordinator)
            victim.kill()
            dead.add(victim.name)
            fleet.wait_for_status(run, "the next epoch", lambda it: it["workers"] and dead.isdisjoint(it["workers"]))
        store.holds = lambda read: False
        assert column(fleet, run, "total", "cents") == TOTALS
    of_survivors = [read for read in store.reads if of_rows(read) and read.worker not in dead]
    for place in {(read.key, read.start) for read in of_survivors}:
        first, *copies = (read for read in of_survivors if (read.key, read.start) == place)
        # Only an overdue read is sent again.
        assert all(copy.asked > first.asked + 9 and is_held(first) for copy in copies), place
        assert first.answered or any(copy.answered and copy.worker == first.worker for copy in copies), place
