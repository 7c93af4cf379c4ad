"""A stage decodes its first splits while it waits for the table that it joins them to. Nothing may show that it has."""

import json

import pytest

import oracle
from harness import Cluster

CLAIMS = 3_000_000

# The pairs take a while to count, and meanwhile the claims wait. Their ids count up, so the cache keeps them unread.
WAITING = """
name: waiting
inputs: {claims: claims/, providers: providers/}
loop: {iterations: 2}
state:
  turn: {start: SELECT 0 AS n, next: SELECT n + 1 AS n FROM turn}
steps:
  slow: >
    SELECT a.provider_id, count(*) AS others
    FROM providers a JOIN providers b ON (a.provider_id * b.provider_id) % 7 < 7
    GROUP BY 1
  out: >
    SELECT n, count(*) AS claims, sum(claim_id) AS ids, sum(others) AS pairs
    FROM claims JOIN slow USING (provider_id) CROSS JOIN turn WHERE (claim_id + n) % 2 = 0 GROUP BY n
sinks: {out: {from: out}}
"""


@pytest.mark.parametrize(
    "settings",
    [{}, {"BATON_STRATEGY": "fetch", "BATON_ROUTING": "grid"}, {"BATON_CACHE_MEMORY": "0", "BATON_CACHE_DISK": "0"}],
    ids=["broadcast", "fetch", "no cache"],
)
def test_each_split_is_read_once_and_gives_all_its_rows(settings, tmp_path):
    (tmp_path / "waiting.yaml").write_text(WAITING)
    with Cluster(tmp_path / "cluster", 4, "--machines", 2, BATON_SPLIT_BYTES="4MB", **settings) as cluster:
        run = cluster.submit(tmp_path / "waiting.yaml", f"synthetic:claims={CLAIMS}")
        cluster.command("results", run, "--follow", "--out", tmp_path / "got")
        stages = json.loads(cluster.command("explain", run, "--json").stdout)["stages"]
    assert max(stage["scanned"]["source"]["values"] for stage in stages) == 2 * CLAIMS
    assert all(stage["scanned"]["memory"]["values"] < CLAIMS // 100 for stage in stages)
    rows = sorted(oracle.read_output(tmp_path / "got")["sinks/out"].to_pylist(), key=lambda row: row["n"])
    got = [(row["claims"], row["ids"], row["pairs"]) for row in rows]
    assert got == [(CLAIMS // 2, sum(range(n, CLAIMS, 2)), CLAIMS // 2 * (CLAIMS // 1000)) for n in (0, 1)]
