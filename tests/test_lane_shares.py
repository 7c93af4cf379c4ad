"""A lane sends only its share of a ranking's first rows, and the answer is the same wherever those lie."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import oracle
from harness import Cluster

WORKFLOW = """
inputs: {sales: sales/}
loop: {iterations: 14, in_flight: 3}
steps:
  # Keys that change keep any plan from sharding the files' rows beforehand.
  priced: SELECT id, shop + $iteration AS shop, town + $iteration AS town, score + $iteration AS score FROM sales
  totals: SELECT shop, count(*) AS n FROM priced GROUP BY shop HAVING min(score) % 59 <> 0
  queue: >
    SELECT * FROM (
      SELECT p.id, p.town, t.n, row_number() OVER (PARTITION BY town ORDER BY score DESC, t.n, id) AS place
      FROM priced p JOIN totals t USING (shop)
    ) WHERE place <= 12
sinks: {queue: {from: queue}}
"""
FILES, ROWS = 12, 40_000


def test_first_rows_that_crowd_together_or_tie_or_are_few(tmp_path):
    """The first rows of town 0 are in one split, those of town 1 tie in crowds, and towns from 90 on are small."""
    (tmp_path / "sales").mkdir()
    for file in range(FILES):
        ids = np.arange(file * ROWS, (file + 1) * ROWS)
        town = np.where(ids % ROWS < 8, 90 + (ids + file) % 16, ids % 7)
        score = ids * 7919 % 100_003
        score = np.select([town == 0, town == 1], [score + 200_000 * (ids < 1000), score // 500], score)
        columns = {"id": ids, "shop": ids * 31 % 5003, "town": town, "score": score}
        pq.write_table(pa.table(columns), tmp_path / f"sales/{file}.parquet")
    (workflow := tmp_path / "workflow.yaml").write_text(WORKFLOW)
    oracle.run(oracle.Workflow.parse(WORKFLOW), tmp_path, tmp_path / "want")
    # This seed gives each lane half of the limit.
    with Cluster(tmp_path / "cluster", 4, threads=1, BATON_STRATEGY="11", BATON_SPLIT_BYTES="1") as cluster:
        run = cluster.submit(workflow, tmp_path)
        cluster.command("results", run, "--follow", "--out", tmp_path / "got")
        assert "first 6 rows (13 after a miss)" in cluster.command("explain", run).output
    oracle.compare(tmp_path / "want", tmp_path / "got")
