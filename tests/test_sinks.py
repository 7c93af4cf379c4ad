"""Sinks that are cut into ranges: the same rows as from one range, evenly shared, and read in every way."""

import json
import re
import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import yaml

import oracle
from harness import Cluster, find, wait_for
from harness.postgres import Postgres
from harness.secured import SecuredCluster, request

WORKERS = 5
RANGES = {"BATON_SINK_BYTES_PER_WORKER": "16KiB"}
ONE_RANGE = {"BATON_SINK_BYTES_PER_WORKER": "1TiB"}
ODD_FLOATS = """
    CASE claim_id % 6 WHEN 0 THEN CAST('NaN' AS DOUBLE) WHEN 1 THEN 0.0 * CAST(0 - amount_cents AS DOUBLE)
    WHEN 2 THEN CAST(0 AS DOUBLE) WHEN 3 THEN CAST('-inf' AS DOUBLE) WHEN 4 THEN NULL ELSE amount_cents / 7.0 END
"""

# Each is a query, and its sink's `order_by`.
SHAPES = {
    "uneven keys": ("SELECT region, claim_id, channel, notes FROM claims", ["region"]),
    "in order already": ("SELECT claim_id, amount_cents + $iteration AS cents FROM claims", ["claim_id"]),
    "one key has most rows": ("SELECT claim_id, greatest(amount_cents, 400000) AS k FROM claims", ["k"]),
    "all rows are equal": ("SELECT 'same' AS a, claim_id * 0 AS b FROM claims", ["a"]),
    "few distinct rows": ("SELECT channel, confirmed_fraud FROM claims", ["confirmed_fraud"]),
    "odd floats": (f"SELECT {ODD_FLOATS} AS x, claim_id % 2 AS y FROM claims", ["x"]),
    "lists first": ("SELECT make_array(line_items, region) AS l, diagnosis_code FROM claims", ["l"]),
    "one worker makes all rows": ("SELECT claim_id, day FROM claims ORDER BY amount_cents, claim_id LIMIT 60000", []),
}


def write_workflow(folder, query, order_by, iterations=1, **sink):
    workflow = {
        "name": "ranges",
        "inputs": {"claims": "claims/"},
        "loop": {"iterations": iterations},
        "steps": {"rows": query},
        "sinks": {"out": {"from": "rows", "order_by": order_by} | sink},
    }
    (folder / "workflow.yaml").write_text(yaml.safe_dump(workflow))
    return folder / "workflow.yaml"


def finish(cluster, workflow, data):
    run = cluster.submit(workflow, data)
    cluster.wait_for_phase(run, "finished")
    return run


def sink_files(cluster, run):
    """The files that the workers have written for the run. Those of Loop End are of group 0."""
    folders = [cluster.folder / node["dir"] for node in cluster.nodes("worker")]
    return [file for folder in folders for file in find(folder, f"checkpoints-*/{run}@*/[1-9]*")]


def rows_of(out):
    return pq.read_table(sorted(map(str, out.glob("sinks/out/*.parquet"))))


@pytest.fixture(scope="module")
def ranged(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("ranged"), WORKERS, **RANGES) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def one_range(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("one-range"), 2, **ONE_RANGE) as cluster:
        yield cluster


@pytest.mark.parametrize("shape", SHAPES)
def test_the_rows_are_the_same_and_no_worker_sorts_twice_its_share(shape, ranged, one_range, claims, tmp_path):
    workflow = write_workflow(tmp_path, *SHAPES[shape])
    run = finish(ranged, workflow, claims)
    ranged.command("results", run, "--out", tmp_path / "got")
    one_range.run(workflow, claims, tmp_path / "want")
    oracle.compare(tmp_path / "want", tmp_path / "got", exact=True)

    explained = json.loads(ranged.command("explain", run, "--json").stdout)
    shares = [worker["sorted_rows"] for worker in explained["in_loop"]["workers"]]
    assert sum(shares) == rows_of(tmp_path / "got").num_rows
    assert max(shares) < 2 * sum(shares) / WORKERS, shares


def test_a_small_sink_has_no_files_of_its_own(cluster, claims, tmp_path):
    workflow = write_workflow(tmp_path, "SELECT claim_id, region FROM claims WHERE claim_id % 30 = 0", ["region"], 3)
    assert not sink_files(cluster, finish(cluster, workflow, claims))


def test_every_reader_sees_across_the_batches(ranged, claims, tmp_path):
    run = finish(ranged, write_workflow(tmp_path, "SELECT claim_id, region FROM claims", ["region"], 2), claims)
    ranged.command("results", run, "--out", tmp_path / "got")
    written = rows_of(tmp_path / "got")
    rows = written.slice(100_000).drop_columns("_version").to_pylist()

    def get(path):
        return request(ranged.nodes("worker")[1]["address"], "GET", f"/v1/runs/{run}/sinks/out{path}").json

    for offset in (*range(0, 10_000, 999), 99_990, 200_000):
        shown = get(f"?version=2&offset={offset}")["table"]
        assert (shown["total"], shown["rows"]) == (100_000, rows[offset : offset + 1000])
    for column, value in [("claim_id", rows[54_321]["claim_id"]), ("region", rows[50_000]["region"])]:
        wanted = [row for row in rows if row[column] == value]
        found = [appearance["found"] for appearance in get(f"/why?key={column}%3D{value}")["appearances"]]
        assert [(it["total"], it["rows"]) for it in found] == [(len(wanted), wanted[:1000])] * 2

    stream = ranged.stream("table", run, "sinks/out")
    assert pa.ipc.open_stream(stream.stdout).read_all().to_pylist() == written.to_pylist()
    assert stream.wait() == 0

    assert sink_files(ranged, run)
    ranged.command("delete", run)
    wait_for("the files to go", lambda: not sink_files(ranged, run))


def test_the_files_count_towards_the_quota(claims, tmp_path):
    workflow = write_workflow(tmp_path, "SELECT claim_id, amount_cents FROM claims", [], 1000)
    with Cluster(tmp_path / "cluster", 2, "--max-run-output", "1MiB", **RANGES) as cluster:
        status = cluster.wait_for_own_pause(cluster.submit(workflow, claims))
        assert "over its quota" in status["reason"]


def test_postgres_gets_each_version_whole_and_numbered_in_order(claims, tmp_path):
    query = "SELECT claim_id, region FROM claims WHERE claim_id % 10 = $iteration"
    workflow = write_workflow(tmp_path, query, ["region"], 2, postgres={"connection": "db"})
    with Postgres() as database, Cluster(tmp_path / "cluster", 3, BATON_POSTGRES_DB=database.url, **RANGES) as cluster:
        cluster.run(workflow, claims, tmp_path / "got")
        delivered = database.query("SELECT _version, claim_id, region, _row FROM out ORDER BY _version, _row")
        assert [row[:3] for row in delivered] == [tuple(row.values()) for row in rows_of(tmp_path / "got").to_pylist()]
        assert [row[3] for row in delivered] == [*range(1, 10_001)] * 2
        assert database.query("SELECT count(DISTINCT xmin::text) FROM out") == [(2,)]


def test_each_holder_checks_access_and_audits_what_it_serves(claims, tmp_path):
    options = ["--restrict-data", f"{tmp_path}/data/siu=siu"]
    shutil.copytree(claims / "claims", tmp_path / "data/siu/claims")
    with SecuredCluster(tmp_path, 3, *options, BATON_LOG_FORMAT="json", **RANGES) as cluster:
        ann, bob = cluster.analyst("ann", "--groups", "siu"), cluster.token("bob")
        run = finish(ann, write_workflow(tmp_path, "SELECT claim_id FROM claims", []), cluster.data / "siu")
        ann.addresses = cluster.workers()[0]
        ann.command("results", run, "--out", tmp_path / "got")

        path, uid = f"/v1/runs/{run}/rows", ann.status(run)["uid"]
        for worker in cluster.nodes("worker"):
            lines = map(json.loads, (cluster.folder / f"logs/{worker['name']}.log").read_text().splitlines())
            served = [line["query"] for line in lines if (line.get("by"), line.get("path")) == ("ann", path)]
            assert served, f"{worker['name']} was not asked for its own rows"

        def status(token, query, uid=uid):
            return cluster.request("GET", f"{path}?uid={uid}&{query}", token, worker=2).status

        query = served[0]
        assert [status(token, query) for token in (ann.token, bob, None)] == [200, 403, 401]
        assert status(ann.token, query, uid="another") == 404
        assert status(ann.token, re.sub(r"-1-(\w+)$", r"-2-\1", query)) == 503

        # A wrong name is only a wrong hint. It must not make the cluster believe that a file is lost.
        wrong = re.sub(r"-\w+$", "-abc", query)
        assert [status(ann.token, wrong) for _ in range(3)] == [200] * 3
        assert status(ann.token, re.sub(r"offset=\d+", "offset=100000", wrong)) == 400
        assert ann.status(run)["epoch"] == 1
        ann.command("delete", run)
        assert status(ann.token, query) == 404
