"""Rows that some worker has are copied, and not made again."""

import signal
import threading

import pytest

from harness import wait_for
from harness.s3 import Proxy

from .fleet import Fleet, kill, start
from .test_cache import FETCHING, FILES, SALES, SHOPS, SMALL_SPLITS, Runs, data, held_up, loading
from .test_kept_work import COUNTED

__all__ = ["data"]

# It ends only if some version has not found every sale exactly once in the shards.
SHARDED = f"""
inputs: {{sales: sales/}}
loop:
  iterations: 1000000
  until: SELECT n <> {SALES} OR cents <> {sum(i * 37 % 10007 for i in range(SALES))} FROM tally
state:
  tally:
    start: SELECT 0 AS n, 0 AS cents
    next: SELECT CAST(n AS BIGINT), CAST(cents AS BIGINT) FROM totals
steps:
  keyed: SELECT id % 30011 AS k, count(*) AS n, sum(cents) AS cents FROM sales GROUP BY 1
  totals: SELECT sum(n) AS n, sum(cents) AS cents FROM keyed WHERE (k + $iteration) % 40000 + n > 0
sinks:
  totals: {{from: totals}}
"""
SPLIT_VALUES = 4 * SALES // FILES


@pytest.mark.parametrize("is_coordinator", [False, True])
def test_a_leaver_hands_its_finished_splits_over_while_the_run_loads(s3, data, tmp_path, is_coordinator):
    with loading(s3, data, tmp_path, COUNTED) as (runs, run):
        fleet = runs.fleet
        wait_for("the other splits", lambda: runs.values()[0] >= 4 * SALES - SPLIT_VALUES)
        coordinator = fleet.status(run)["coordinator"]
        leaver = next(worker for worker in fleet.workers if (worker.name == coordinator) == is_coordinator)
        leaver.signal(signal.SIGTERM)
        wait_for("the copies", lambda: fleet.logged("a leaver has handed finished splits over"))
        leaver.process.kill()
        leaver.process.wait()
        leaver.process = None
        before = runs.values()[0]
    assert runs.final_values[0] - before <= 3 * SPLIT_VALUES, "of the leaver's twelve or so"


def test_workers_that_return_during_the_load_get_finished_splits_from_their_readers(s3, proxy, data, tmp_path):
    bucket = s3.new_bucket()
    s3.upload(data, bucket, "data")
    last = min(sorted((data / "sales").iterdir(), reverse=True), key=lambda file: file.stat().st_size).name
    with Fleet(tmp_path, 7, members=1, threads=1, **SMALL_SPLITS, **proxy.environment) as fleet:
        runs = Runs(fleet, data, f"s3://{bucket}/data")
        kill(away := fleet.workers[3:])
        with held_up(fleet, proxy, last):
            run = runs.submit(COUNTED)
            wait_for("the other splits", lambda: runs.values()[0] >= 4 * SALES - SPLIT_VALUES)
            start(away)
            fleet.wait_for_status(run, "the larger group", lambda now: len(now["workers"]) == 7)
        runs.check(run, COUNTED)
        assert runs.values()[0] <= 4 * SALES + 2 * SPLIT_VALUES


@pytest.mark.parametrize("is_coordinator", [False, True])
def test_a_death_in_a_long_loop_makes_no_one_scan_for_the_lost_shards(data, tmp_path, is_coordinator):
    with Fleet(tmp_path, 4, members=1, BATON_STRATEGY="shuffle", **SMALL_SPLITS) as fleet:
        runs = Runs(fleet, data)
        run = runs.submit(SHARDED)
        wait_for("the copies", lambda: fleet.logged("shards have second copies"))
        status = fleet.wait_for_version(run, 1)
        next(it for it in fleet.workers if (it.name == status["coordinator"]) == is_coordinator).kill()
        before = runs.values()
        status = fleet.wait_for_status(run, "the recovery", lambda now: len(now["workers"]) == 3)
        status = fleet.wait_for_version(run, status["saved_version"] + 5)
        assert (status["phase"], runs.values()) == ("running", before)


def test_after_a_death_the_larger_table_is_asked_for_while_the_joined_one_is_late(s3, data, tmp_path):
    bucket, text = (
        s3.new_bucket(),
        FETCHING.format(value="region + cents", join="JOIN", table="shops", on="s.shop = h.shop"),
    )
    s3.upload(data, bucket, "data")
    may_go, is_restarted, is_asked = threading.Event(), threading.Event(), threading.Event()

    def hold(_, path):
        is_of_later_epoch = is_restarted.is_set()
        if "/data/s" in path and fleet.logged("an epoch begins"):
            if "/sales/" in path and is_of_later_epoch:
                is_asked.set()
            may_go.wait()

    variables = {"BATON_STRATEGY": "fetch", **SMALL_SPLITS}
    with Proxy(s3) as proxy, Fleet(tmp_path, 4, members=1, **variables, **proxy.environment) as fleet:
        runs, proxy.fault = Runs(fleet, data, f"s3://{bucket}/data"), hold
        try:
            fleet.wait_for_status(run := runs.submit(text), "its epoch", lambda now: now["epoch"] == 1)
            # Then no request is left over from the first epoch.
            kill(fleet.workers)
            start(fleet.workers[:1])
            is_restarted.set()
            start(fleet.workers[1:])
            wait_for("a request for sales", is_asked.is_set)
        finally:
            may_go.set()
        runs.check(run, text)
        assert runs.values()[0] <= 2 * SALES + 2 * SHOPS
