"""The cache changes nothing but the time: a run takes little more memory after others have filled it."""

import urllib.request

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import oracle
from harness import Cluster, load_case, wait_for
from harness.client import is_settled

from .watch import Watch

WORKFLOW = """
inputs: {claims: claims.parquet}
loop: {iterations: 1}
steps: {totals: "SELECT COLUMNS FROM claims"}
sinks: {totals: {from: totals}}
"""


def totals(cluster, data, columns):
    """The one row of a run that has not had to go on without the cache."""
    (workflow := data / "totals.yaml").write_text(WORKFLOW.replace("COLUMNS", ", ".join(columns)))
    run = cluster.submit(workflow, data)
    status = cluster.wait_for_status(run, "the run to end", is_settled)
    assert status["phase"] == "finished" and "Planned again" not in cluster.command("explain", run).stdout, status
    cluster.command("results", run, "--out", data / run)
    (row,) = oracle.read_output(data / run)["sinks/totals"].to_pylist()
    return [value for name, value in row.items() if name != "_version"]


def beside_an_innocent_run(cluster, folder, work):
    case = load_case("loop/two_sinks_fed_by_day")
    folder.mkdir()
    workflow, data = case.write(folder)
    innocent = cluster.submit(workflow, data)
    result = work()
    cluster.command("results", innocent, "--follow", "--out", folder / "got")
    oracle.compare(case.answer(data, folder / "want"), folder / "got")
    return result


def test_a_wide_cached_column_is_not_joined_to_match_a_narrow_one(tmp_path):
    """The cached scans take 400 MiB, and one batch of the ids has all their rows."""
    scans = pa.array([row.to_bytes(4, "big") + bytes(70_000) for row in range(200)])
    schema = pa.schema([("claim_id", pa.int64()), ("scan", pa.binary())])
    options = {"compression": "zstd", "use_dictionary": False, "write_statistics": False}
    with pq.ParquetWriter(tmp_path / "claims.parquet", schema, **options) as writer:
        for first in range(0, 6000, 200):
            writer.write_table(pa.table({"claim_id": range(first, first + 200), "scan": scans}))
    with Cluster(tmp_path / "cluster", 2, "--memory", "1GiB") as cluster:
        assert totals(cluster, tmp_path, ["count(scan) AS scans"]) == [6000]
        both = ["count(scan) AS scans", "max(claim_id) AS newest"]
        with Watch(cluster, 900 << 20):
            found = beside_an_innocent_run(cluster, tmp_path / "innocent", lambda: totals(cluster, tmp_path, both))
        assert found == [6000, 5999]


def test_many_columns_on_disk_are_not_all_read_at_once(tmp_path):
    """The file is one small split. Each of its 36 columns takes 32 MB."""
    rates = np.repeat([0.25, 0.75], 100_000)
    group = pa.table({f"rate_{column}": rates + column for column in range(36)})
    with pq.ParquetWriter(tmp_path / "claims.parquet", group.schema) as writer:
        for _ in range(20):
            writer.write_table(group)

    def check(columns):
        sums = [f"sum(rate_{column}) AS total_{column}" for column in columns]
        assert totals(cluster, tmp_path, sums) == [(column + 0.5) * 4_000_000 for column in columns]

    def is_written():
        return all("baton_cache_unwritten_entries 0\n" in metrics(node) for node in cluster.nodes("worker"))

    with Cluster(tmp_path / "cluster", 2, "--memory", "512MiB") as cluster, Watch(cluster, 640 << 20):
        for first in range(0, 36, 6):
            check(range(first, first + 6))
            wait_for("the cache to be written", is_written)
        beside_an_innocent_run(cluster, tmp_path / "innocent", lambda: check(range(36)))


def metrics(node):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{node['address']}/metrics", timeout=60) as answer:
        return answer.read().decode()
