"""The bytes that a client downloads hold the rows of the output, and no other value of the input."""

import struct

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import yaml

from harness import Cluster
from harness.secured import request

ROWS, ROW = 200, 7
NUMBER, AMOUNT, NAME, OFFICE = 0x1122334455667788, 1234.5678, "Margaret Hidden-Witness", "The Hidden Office"
SMALL = struct.unpack("<f", b"hide")[0]
HIDDEN = [struct.pack("<q", NUMBER), struct.pack("<d", AMOUNT), b"hide", NAME.encode(), OFFICE.encode()]


def column(usual, hidden, type=None):
    return pa.array([hidden if row == ROW else usual(row) for row in range(ROWS)], type)


CLAIMS = {
    "id": pa.array(range(ROWS)),
    # These are so far apart that they are written whole.
    "number": column(lambda row: row * (1 << 55), NUMBER),
    "amount": column(float, AMOUNT),
    "small": column(float, SMALL, pa.float32()),
    "name": column(lambda row: f"the claimant number {row}", NAME),
    "office": column(lambda row: f"the office number {row % 3}", OFFICE),
    "names": column(lambda row: [f"a witness of claim {row}"], [NAME]),
}
MASKED = ", ".join(f"nullif({name}, (SELECT {name} FROM claims WHERE id = {ROW})) AS {name}" for name in CLAIMS)
QUERIES = {
    "masked": f"SELECT {MASKED} FROM claims",
    "nested": "SELECT id, named_struct('name', name, 'amounts', [amount], 'small', small) AS nested "
    f"FROM (SELECT {MASKED} FROM claims)",
    "filtered": f"SELECT * FROM claims WHERE id <> least({ROW}, {ROW} * $iteration)",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), 2) as cluster:
        yield cluster


@pytest.mark.parametrize("query", QUERIES)
@pytest.mark.parametrize("place", ["sink", "state"])
def test_a_download_has_no_value_that_its_rows_do_not_show(cluster, place, query, tmp_path):
    pq.write_table(pa.table(CLAIMS), tmp_path / "claims.parquet")
    start = QUERIES[query].replace("$iteration", "1")
    outputs = {
        "sink": {"sinks": {"out": {"from": "shown"}}},
        "state": {"state": {"kept": {"start": start, "next": "SELECT * FROM shown"}}},
    }
    workflow = {"inputs": {"claims": "claims.parquet"}, "loop": {"iterations": 2}, "steps": {"shown": QUERIES[query]}}
    workflow |= outputs[place]
    (tmp_path / "workflow.yaml").write_text(yaml.safe_dump(workflow))
    run = cluster.submit(tmp_path / "workflow.yaml", tmp_path)
    cluster.wait_for_phase(run, "finished")
    page = request(cluster.nodes("worker")[0]["address"], "GET", f"/v1/runs/{run}/page?from=1&sinks=true").content
    assert b"the claimant number 8" in page
    assert [value for value in HIDDEN if value in page] == []
