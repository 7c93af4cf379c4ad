"""A fixed input's columns are pinned only if the workflow can read them, and are cached each by its own contents."""

from urllib.request import ProxyHandler, build_opener

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import oracle
from harness import Cluster

ROWS = 70_000
RULES = """state:
  rules:
    start: SELECT 1 AS rule_id, 'id > 5' AS predicate, 1 AS weight
    next: SELECT rule_id, 'no' || 'tes LIKE ''%7''' AS predicate, weight FROM rules
"""
WAYS = {
    "unread": ("", "SELECT sum(id) AS x FROM t"),
    "named": ("", "SELECT max(right(notes, 9)) AS x FROM t"),
    "by a star": ("", "SELECT * FROM t WHERE id % 9999 = 0"),
    "by a later rule": (RULES, "SELECT sum(rule_score(rules)) AS x FROM t"),
}


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    """A file of over 64 MiB, which is both a fixed input and every batch of a stream."""
    root = tmp_path_factory.mktemp("bulky")
    table = pa.table({"id": range(ROWS), "notes": [f"{row:01000}" for row in range(ROWS)]})
    pq.write_table(table, root / "t.parquet", compression="none", use_dictionary=False, row_group_size=10_000)
    for batch in (root / "days/1", root / "days/2"):
        batch.mkdir(parents=True)
        (batch / "t.parquet").hardlink_to(root / "t.parquet")
        (batch / "_SUCCESS").touch()
    return root


@pytest.mark.parametrize("path", ["t.parquet", "days/{iteration}/"])
def test_a_bulky_column_is_there_by_whatever_way_it_is_read(path, data, tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        for way, (state, query) in WAYS.items():
            workflow = tmp_path / f"{way}.yaml"
            workflow.write_text(
                f'inputs: {{t: "{path}"}}\nloop: {{iterations: 2}}\n{state}'
                f"steps:\n  out: {query}\nsinks: {{out: {{from: out}}}}\n"
            )
            cluster.run(workflow, data, tmp_path / way / "got")
            oracle.run(oracle.Workflow.parse(workflow.read_text()), data, tmp_path / way / "want")
            oracle.compare(tmp_path / way / "want", tmp_path / way / "got")


def values_from_source(cluster):
    get = build_opener(ProxyHandler({})).open
    pages = [get(f"http://{worker['address']}/metrics").read().decode() for worker in cluster.nodes("worker")]
    lines = [line for page in pages for line in page.splitlines()]
    return sum(float(line.split()[-1]) for line in lines if line.startswith("baton_scan_source_values_total "))


def test_workflows_share_cached_columns_until_those_change(tmp_path):
    """The change leaves the footer and the other columns as they are."""
    data, rows = tmp_path / "data", 200_000
    data.mkdir()

    def write(middle):
        b = [*range(rows // 2), middle, *range(rows // 2 + 1, rows)]
        table = pa.table({"aa": range(rows), "bb": b, "cc": range(rows), "dd": range(rows)})
        pq.write_table(table, data / "t.parquet", compression="none", use_dictionary=False, write_statistics=False)

    def columns_read(name, total):
        workflow, before = tmp_path / f"{name}.yaml", values_from_source(cluster)
        workflow.write_text(
            "inputs: {t: t.parquet}\nloop: {iterations: 1}\nsinks: {out: {from: out}}\n"
            f"steps:\n  out: SELECT sum({total}) AS x FROM t\n"
        )
        cluster.run(workflow, data, tmp_path / name / "got")
        oracle.run(oracle.Workflow.parse(workflow.read_text()), data, tmp_path / name / "want")
        oracle.compare(tmp_path / name / "want", tmp_path / name / "got")
        return (values_from_source(cluster) - before) / rows

    with Cluster(tmp_path / "cluster", 2) as cluster:
        write(7)
        assert columns_read("first", "aa + bb") == 2
        assert columns_read("wider", "aa + bb + cc") == 1
        write(8)
        assert columns_read("changed", "aa + bb") == 1
