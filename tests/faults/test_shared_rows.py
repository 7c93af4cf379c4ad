"""Workers that are ahead run rows of one that is behind. Each row counts once, and the copies are only cache."""

import json

import pytest

import oracle
from harness import wait_for
from harness.data import write_data

from .blows import slowed
from .fleet import Fleet

ROWS, WORKERS = 2_400_000, 4
BORROWED, COPIED = "baton_cache_borrowed_rows_total", "baton_cache_copied_bytes_total"
LOOP = """
inputs: {{sales: sales/}}
loop: {{iterations: {iterations}, in_flight: {in_flight}}}
state:
  limits:
    start: SELECT 5000 AS most
    next: SELECT 5000 + (most - 4900) % 300 FROM limits
sinks:
  totals: {{from: totals, order_by: [region]}}
steps:
"""
# Each has the count and the sum of its rows, so that a piece which has run twice or never would show.
STEPS = {
    "every row": """
  totals: >
    SELECT shop % 7 AS region, count(*) AS n, sum(strpos(CAST(id + most AS VARCHAR), '7')) AS total
    FROM sales CROSS JOIN limits GROUP BY 1
""",
    "rows in doubt": """
  totals: >
    SELECT shop % 7 AS region, count(*) AS n, sum(id) AS total
    FROM sales CROSS JOIN limits WHERE cents < most GROUP BY 1
""",
    "rows that meet their group's sum": """
  near: SELECT id, shop, (id + most) % 90001 AS cell FROM sales CROSS JOIN limits WHERE (id * most + cents) % 50 = 0
  cells: SELECT cell, sum(id) AS ids FROM near GROUP BY 1
  totals: >
    SELECT n.shop % 7 AS region, count(*) AS n, sum(c.ids % 1000) AS total
    FROM near n JOIN cells c USING (cell) GROUP BY 1
""",
}
SETTINGS = {"BATON_SPLIT_BYTES": "16KiB", "BATON_PACE_MS": "100000000"}


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("data")
    sales = f"SELECT i AS id, i * 7 % 500 AS shop, i * 37 % 10007 AS cents FROM range({ROWS}) t(i)"
    write_data(folder, {"sales/": sales}, files=64)
    return folder


def text(steps, iterations=1_000_000, in_flight=1):
    return LOOP.format(iterations=iterations, in_flight=in_flight) + STEPS[steps].lstrip("\n")


def submit(fleet, data, workflow):
    (fleet.folder / "workflow.yaml").write_text(workflow)
    return fleet.submit(fleet.folder / "workflow.yaml", data)


def wait_for_borrowing(fleet, run):
    """Until helpers have run more rows, and a version with those is saved."""
    before = fleet.metric(BORROWED)
    wait_for("borrowed rows", lambda: fleet.metric(BORROWED) > before + ROWS / 100)
    fleet.wait_for_version(run, fleet.status(run)["saved_version"] + 6)


def cancel_and_check(fleet, run, data, steps):
    """The state has a period of three, so the first versions that follow from it stand for all."""
    fleet.command("cancel", run)
    got, want = fleet.folder / f"got-{run}", fleet.folder / f"want-{run}"
    fleet.command("results", run, "--out", got, check=False)
    oracle.run(oracle.Workflow.parse(text(steps, iterations=4)), data, want, threads=2)
    limits = {row["_version"]: row["most"] for row in oracle.read_output(want)["state/limits"].to_pylist()}
    right = {}
    for row in oracle.read_output(want)["sinks/totals"].to_pylist():
        right[limits[row.pop("_version")], row["region"]] = row
    limits = {row["_version"]: row["most"] for row in oracle.read_output(got)["state/limits"].to_pylist()}
    rows = oracle.read_output(got)["sinks/totals"].to_pylist()
    assert len(rows) == 7 * fleet.status(run)["saved_version"]
    for row in rows:
        assert right[limits[row.pop("_version")], row["region"]] == row
    assert not fleet.logged("twice or never")


@pytest.mark.parametrize("steps", ["every row", "rows that meet their group's sum"])
def test_a_slow_workers_rows_count_once_though_it_and_a_helper_die(data, tmp_path, steps):
    with Fleet(tmp_path, WORKERS, members=1, threads=2, BATON_SHARING="always", **SETTINGS) as fleet:
        slow, helper, *_ = fleet.workers
        with slowed(slow):
            run = submit(fleet, data, text(steps, in_flight=3))
            wait_for_borrowing(fleet, run)
            helper.kill()
            fleet.wait_for_status(run, "an epoch without it", lambda status: helper.name not in status["workers"])
            wait_for_borrowing(fleet, run)
        helper.start()
        fleet.wait_until_ready()
        slow.kill()
        status = fleet.wait_for_status(run, "an epoch without it", lambda status: slow.name not in status["workers"])
        fleet.wait_for_version(run, status["saved_version"] + 4)
        cancel_and_check(fleet, run, data, steps)


def test_rows_count_once_while_workers_begin_to_skip_them(data, tmp_path):
    with Fleet(tmp_path, WORKERS, members=1, BATON_SHARING="always", **SETTINGS) as fleet, slowed(fleet.workers[0]):
        run = submit(fleet, data, text("rows in doubt", in_flight=3))

        def has_skipped():
            stages = json.loads(fleet.command("explain", run, "--json", check=False).stdout or "{}").get("stages")
            return any(stage["settling_rows"] for stage in stages or ())

        wait_for("a pass that settles rows", has_skipped)
        fleet.wait_for_version(run, fleet.status(run)["saved_version"] + 30)
        cancel_and_check(fleet, run, data, "rows in doubt")


def test_only_a_long_loop_that_waits_copies_rows_and_the_next_run_finds_them(data, tmp_path):
    with (
        Fleet(tmp_path, WORKERS, members=1, threads=1, BATON_SHARING="auto", **SETTINGS) as fleet,
        slowed(fleet.workers[0]),
    ):
        fleet.wait_for_phase(submit(fleet, data, text("every row", iterations=8)), "finished")
        assert fleet.metric(COPIED) == 0
        run = submit(fleet, data, text("every row"))
        wait_for_borrowing(fleet, run)
        cancel_and_check(fleet, run, data, "every row")
        borrowed, copied = fleet.metric(BORROWED), fleet.metric(COPIED)
        fleet.wait_for_phase(submit(fleet, data, text("every row", iterations=8)), "finished")
        assert fleet.metric(BORROWED) > borrowed and fleet.metric(COPIED) == copied
