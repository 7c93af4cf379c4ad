"""Skipping settled rows changes no answer and no failure. `--seeds SEED` replays one random workflow."""

import json
from pathlib import Path

import pytest

import oracle
from generator import random_scoring
from generator.scorings import READERS
from harness import Case, Cluster

ROOT = Path(__file__).parent.parent
# All rows of the low keys are in doubt, so a lane's first batches are the table's own and end where a key ends. The
# groups of the high keys have both settled rows and rows in doubt.
STREAMING = """name: streaming
inputs: {events: events/}
loop: {iterations: 16, in_flight: 1}
steps:
  groups: SELECT k, count(*) AS n, sum(a) AS total FROM events WHERE a > 960 - $iteration GROUP BY k
  sizes: SELECT n, count(*) AS groups, sum(total) AS total, sum(k) AS keys FROM groups GROUP BY n
sinks: {sizes: {from: sizes}}
---
data:
  events/: |
    SELECT i // 8 AS k, CAST(CASE WHEN i < 300000 THEN 951 + i % 3 ELSE hash(i) % 1000 END AS BIGINT) AS a
    FROM range(1500000) t(i) ORDER BY hash(i, 1)
"""
# One row in 150 has 32 * 32 * 4 matches.
FAN_OUT = """name: fan_out
inputs: {events: events/}
loop: {iterations: 12}
state:
  many: {start: "SELECT 0 AS g, id AS n, id / 2e0 AS w FROM events WHERE id < 32", next: SELECT * FROM many}
  few: {start: "SELECT 0 AS g, id AS n, id / 2e0 AS w FROM events WHERE id < 4", next: SELECT * FROM few}
steps:
  total: >
    SELECT sum(e.x * a.w + b.w * c.w) AS total, count(*) AS n
    FROM events e JOIN many a ON a.g = e.id % 150
    JOIN many b ON b.g = e.id % 150 AND b.n + e.p > a.n JOIN few c ON c.g = e.id % 150 AND c.n + e.p > b.n
sinks: {total: {from: total}}
---
data:
  events/: SELECT i AS id, i % 997 AS p, i % 64 / 4e0 AS x FROM range(48000) t(i)
"""


def pytest_generate_tests(metafunc):
    if "seed" in metafunc.fixturenames:
        first, _, end = metafunc.config.getoption("seeds").partition(":")
        metafunc.parametrize("seed", range(int(first), int(end or int(first) + 1), 3))


@pytest.fixture(scope="module")
def skipping(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("skipping"), 2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def not_skipping(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("not-skipping"), 2, BATON_DISABLED_RULES="skip-settled-rows") as cluster:
        yield cluster


def outcome(cluster, workflow, data, out):
    """How the run ends, and the share of its prepared rows that it ran. Its output goes to `out`."""
    run = out.parent.name
    # One worker, so that it has rows enough for boxes within boxes.
    cluster.command("run", workflow, "--data", data, "--out", out, "--id", run, "--workers", 1, check=False)
    status = cluster.status(run)
    stages = json.loads(cluster.command("explain", run, "--json").stdout)["stages"]
    scans = [stage for stage in stages if stage["skipping"]]
    share = sum(stage["rows"] for stage in scans) / max(1, sum(stage["operators"][0]["rows_in"] for stage in scans))
    return (status["phase"], status["saved_version"]), share


def compare(skipping, not_skipping, workflow, data, folder):
    want, _ = outcome(not_skipping, workflow, data, folder / "want")
    got, share = outcome(skipping, workflow, data, folder / "got")
    assert got == want and want[0] in ("finished", "failed")
    oracle.compare(folder / "want", folder / "got", exact=True, partial=want[0] == "failed")
    print(f"{got}; it ran {share:.2f} of the rows")
    return share


def test_a_hazardous_scoring_ends_as_it_does_without_skipping(seed, skipping, not_skipping, tmp_path):
    case = Case.parse(f"scoring/{seed}", random_scoring(seed, rows=100_000, hazards=True))
    print(case.workflow)
    compare(skipping, not_skipping, *case.write(tmp_path, files=1 + seed % 5), tmp_path)


@pytest.mark.parametrize("number", range(len(READERS)))
def test_each_kind_of_reader_gets_the_same_rows(number, skipping, not_skipping, tmp_path):
    """A random workflow often has one reader that keeps all rows in doubt, and then says nothing of the others."""
    case = Case.parse(f"reader/{number}", random_scoring(1, reader=READERS[number]))
    print(case.workflow)
    compare(skipping, not_skipping, *case.write(tmp_path), tmp_path)


def test_a_streaming_aggregate_gets_each_group_once(skipping, not_skipping, tmp_path):
    """A punctuation would finish the settled groups before their rows in doubt have come."""
    share = compare(skipping, not_skipping, *Case.parse("streaming", STREAMING).write(tmp_path), tmp_path)
    assert "(streaming)" in skipping.command("explain", tmp_path.name).stdout and share < 0.7


def test_a_chain_of_joins_with_many_matches_is_proved_in_bounded_memory(not_skipping, tmp_path):
    with Cluster(tmp_path / "cluster", 2, "--memory", "256MiB", threads=1) as small:
        compare(small, not_skipping, *Case.parse("fan-out", FAN_OUT).write(tmp_path), tmp_path)
        nodes = json.loads((small.folder / "cluster.json").read_text())["nodes"]
        statuses = [Path(f"/proc/{node['pid']}/status").read_text() for node in nodes if node["role"] == "worker"]
        assert max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) < 400 << 10


@pytest.mark.parametrize(
    "workflow",
    ["examples/calibrate", "bench/workflows/variants/case_when", "bench/workflows/variants/logistic_weights"],
)
def test_most_claims_are_skipped_however_the_score_is_worded(workflow, skipping, not_skipping, claims, tmp_path):
    assert compare(skipping, not_skipping, ROOT / f"{workflow}.yaml", claims, tmp_path) < 0.3


def test_long_batches_of_rows_in_doubt_give_the_same_answer(skipping, not_skipping, tmp_path):
    """The widest box leaves rows enough for several, and the narrower ones are made from slices of those."""
    assert compare(skipping, not_skipping, ROOT / "examples/calibrate.yaml", "synthetic:claims=4000000", tmp_path) < 0.3


def test_long_batches_of_a_sorted_table_give_what_the_plain_kernels_do(tmp_path):
    workflow = tmp_path / "logistic.yaml"
    workflow.write_text((ROOT / "examples/logistic.yaml").read_text().replace("iterations: 80", "iterations: 16"))
    with (
        Cluster(tmp_path / "fast", 2, BATON_SPLIT_BYTES="64MiB") as fast,
        Cluster(tmp_path / "plain", 2, BATON_KERNELS="plain") as plain,
    ):
        compare(fast, plain, workflow, "synthetic:claims=1200000", tmp_path)
