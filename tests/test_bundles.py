"""Rows that go through a grid's relays take no credit, so they must be few."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import oracle
from harness import Cluster

WORKFLOW = """
inputs: {today: "days/{iteration}/"}
loop: {iterations: 1}
steps:
  chosen: QUERY
  out: SELECT count(CASE WHEN left(note, n) LIKE 'a%' THEN 1 END) AS n FROM chosen
sinks: {out: {from: out}}
"""
BUNDLED = "SELECT note, count(*) OVER (PARTITION BY id) AS n FROM today"
THINNED = "SELECT note, id % 2 + 1 AS n FROM (SELECT * FROM today ORDER BY id LIMIT 5500)"


@pytest.mark.parametrize(("query", "wanted"), [(BUNDLED, 12_000), (THINNED, 2000)], ids=["bundled", "thinned"])
def test_a_relay_does_not_multiply_a_text_that_rows_share(query, wanted, tmp_path):
    """Four files repeat two long texts. Joined to the rows of the others, each row would have its own copy."""
    (batch := tmp_path / "days/1").mkdir(parents=True)
    ids = np.arange(6000)
    repeated = pa.DictionaryArray.from_arrays(pa.array(ids % 2, pa.int32()), ["a" * 8000, "b" * 8000])
    for file in range(9):
        table = pa.table({"id": ids, "note": repeated if file % 2 else [f"z{id}" for id in ids]})
        options = {"use_dictionary": file % 2 == 1, "store_schema": False, "write_statistics": False}
        pq.write_table(table if file % 2 else table.slice(0, 300), batch / f"{file}.parquet", **options)
    (batch / "_SUCCESS").touch()
    (tmp_path / "workflow.yaml").write_text(WORKFLOW.replace("QUERY", query))
    settings = {"BATON_ROUTING": "grid", "BATON_STRATEGY": "shuffle", "BATON_SPLIT_BYTES": "1", "BATON_TRACE": "1"}
    with Cluster(
        tmp_path / "cluster", 9, "--memory", "512MiB", threads=1, BATON_CREDIT_BYTES="1MiB", **settings
    ) as cluster:
        cluster.run(tmp_path / "workflow.yaml", tmp_path, tmp_path / "got")
    assert oracle.read_output(tmp_path / "got")["sinks/out"]["n"].to_pylist() == [wanted]
    events = [json.loads(line) for file in cluster.folder.glob("*/trace.jsonl") for line in file.open()]
    assert max(event.get("most_held_bytes", 0) for event in events) < 3 << 20
