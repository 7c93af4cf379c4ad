"""What the passes over a box have settled outlives an epoch and a run, and serves only the stage that made it."""

import json

import pytest

import oracle
from harness.data import write_data

from .fleet import Fleet

ROWS, WORKERS = 480_000, 8
# The limit swings within a narrow range, so one box serves all iterations but the first.
WORKFLOW = """
inputs: {{sales: sales/, shops: {shops}}}
loop: {{iterations: {iterations}, in_flight: 2}}
state:
  limits:
    start: SELECT {start} AS most
    next: SELECT {start} + (most + 1) % 3 FROM limits
steps:
  totals: >
    SELECT region, count(*) AS n, sum(id) AS ids
    FROM sales JOIN shops USING (shop) CROSS JOIN limits WHERE cents {test} most GROUP BY region
sinks:
  totals: {{from: totals, order_by: [region]}}
"""
SETTINGS = {"BATON_SPLIT_BYTES": "16KiB", "BATON_PACE_MS": "100000000"}


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("data")
    sales = f"SELECT i AS id, i * 7 % 500 AS shop, i * 37 % 10007 AS cents FROM range({ROWS}) t(i)"
    shops = "SELECT i AS shop, i % {} AS region FROM range(500) t(i)"
    write_data(folder, {"sales/": sales, "a.parquet": shops.format(7), "b.parquet": shops.format(5)}, files=128)
    return folder


def text(iterations=40, start=5000, test="<", shops="a.parquet"):
    return WORKFLOW.format(iterations=iterations, start=start, test=test, shops=shops)


def submit(fleet, data, workflow):
    (fleet.folder / "workflow.yaml").write_text(workflow)
    return fleet.submit(fleet.folder / "workflow.yaml", data)


def rows_in_passes(fleet, run):
    return sum(stage["settling_rows"] for stage in json.loads(fleet.command("explain", run, "--json").stdout)["stages"])


def check(fleet, run, data, workflow):
    got, want = fleet.folder / f"got-{run}", fleet.folder / f"want-{run}"
    fleet.command("results", run, "--out", got, check=False)
    oracle.run(oracle.Workflow.parse(workflow), data, want, threads=2)
    oracle.compare(want, got)


def test_a_second_run_makes_no_pass_over_the_table_unless_something_differs(data, tmp_path):
    with Fleet(tmp_path, 2, members=1, **SETTINGS) as fleet:

        def run(**changes):
            run = submit(fleet, data, text(**changes))
            fleet.wait_for_phase(run, "finished")
            check(fleet, run, data, text(**changes))
            return rows_in_passes(fleet, run)

        assert run() >= ROWS
        assert run() < ROWS / 4
        for changes in ({"start": 2000}, {"test": ">"}, {"shops": "b.parquet"}):
            assert run(**changes) >= ROWS, changes


def test_runs_that_go_at_once_share_their_boxes_unless_something_differs(data, tmp_path):
    with Fleet(tmp_path, 2, members=1, **SETTINGS) as fleet:
        runs = []
        for changes in ({}, {}, {"start": 7000}, {"shops": "b.parquet"}):
            runs.append(run := submit(fleet, data, text(iterations=1_000_000, **changes)))
            status = fleet.wait_for_status(run, "the plan that makes passes", lambda status: status["epoch"] > 1)
            fleet.wait_for_version(run, status["saved_version"] + 30)
            if len(runs) > 1:
                fleet.command("cancel", run)
        fleet.command("cancel", runs[0])
        assert [rows_in_passes(fleet, run) >= ROWS / 4 for run in runs] == [True, False, True, True]
        for run in runs[:2]:
            fleet.command("results", run, "--out", tmp_path / run)
        own, shared = (oracle.read_output(tmp_path / run)["sinks/totals"].to_pylist() for run in runs[:2])
        assert len(shared) >= 30 * 7 and shared[: len(own)] == own[: len(shared)]


def test_the_survivors_of_a_death_keep_their_boxes_and_run_the_rows_that_they_gain(data, tmp_path):
    with Fleet(tmp_path, WORKERS, members=1, threads=1, **SETTINGS) as fleet:
        run = submit(fleet, data, text(iterations=1_000_000))
        # Its first plan makes no passes, and gives way to a better one after however many versions that takes to find.
        status = fleet.wait_for_status(run, "the second plan", lambda status: status["epoch"] > 1)
        status = fleet.wait_for_version(run, status["saved_version"] + 30)
        assert len(status["workers"]) == WORKERS
        before = rows_in_passes(fleet, run)
        next(worker for worker in fleet.workers if worker.name != status["coordinator"]).kill()
        status = fleet.wait_for_status(run, "a smaller worker group", lambda status: len(status["workers"]) < WORKERS)
        fleet.wait_for_version(run, status["saved_version"] + 30)
        fleet.command("cancel", run)
        # The figures of the dead worker have gone with it.
        assert before >= ROWS and rows_in_passes(fleet, run) < before * (WORKERS - 1) / WORKERS + ROWS / 2
        check(fleet, run, data, text(iterations=fleet.status(run)["saved_version"]))


def test_a_newcomer_settles_its_rows_before_the_loop_has_to_wait_for_it(data, tmp_path):
    # With one split each, none is stolen, and the leaver's goes to the newcomer alone.
    third = sum(file.stat().st_size for file in (data / "sales").iterdir()) // 3
    with Fleet(
        tmp_path, 4, members=1, threads=1, **SETTINGS | {"BATON_SPLIT_BYTES": f"{third // 1024 + 32}KiB"}
    ) as fleet:
        (workflow := tmp_path / "workflow.yaml").write_text(text(iterations=1_000_000))
        run = fleet.command("submit", workflow, "--data", data, "--workers", 3).stdout.strip()
        status = fleet.wait_for_status(run, "the second plan", lambda status: status["epoch"] > 1)
        status = fleet.wait_for_version(run, status["saved_version"] + 30)
        before = rows_in_passes(fleet, run)
        leaver = fleet.worker(next(name for name in status["workers"] if name != status["coordinator"]))
        leaver.stop()
        status = fleet.wait_for_status(run, "its successor", lambda status: leaver.name not in status["workers"])
        fleet.wait_for_version(run, status["saved_version"] + 30)
        fleet.command("cancel", run)
        # The leaver's figures have gone with it, and a standby has none.
        assert len(status["workers"]) == 3 and before >= ROWS
        assert rows_in_passes(fleet, run) < before * 2 / 3 + ROWS / 6
        check(fleet, run, data, text(iterations=fleet.status(run)["saved_version"]))
