"""Joins before the loop that fetch their matches by key, on real workers."""

import json
import os
import signal

import pytest

import oracle
from harness import Cluster
from harness.cases import Case
from harness.feed import FedRun

# `shops` is sorted by its key, and has gaps. `tags` repeats its keys, which are texts. `codes` is in no order.
CHAIN = """
name: chain
inputs: {sales: sales/, shops: shops/, tags: tags/, codes: codes/, today: "days/{iteration}/"}
loop: {iterations: 6, in_flight: 2}
steps:
  joined: >
    SELECT s.id, s.cents, h.size, h.town, t.weight, s.code IN (SELECT code FROM codes WHERE code % 3 = 0) AS is_listed
    FROM sales s
    LEFT JOIN shops h ON h.shop = s.shop
    JOIN tags t ON t.tag = coalesce(h.town, 'town 1') AND t.weight <> s.id % 7
    WHERE NOT EXISTS (SELECT 1 FROM codes c WHERE c.code = s.code + 1)
  out: >
    SELECT size % 10 AS kind, is_listed, count(*) AS sales, count(town) AS towns,
           sum(id + cents * weight * extra) AS total
    FROM joined CROSS JOIN (SELECT sum(extra) AS extra FROM today) GROUP BY 1, 2
sinks: {out: {from: out}}
---
data:
  sales/: >
    SELECT i AS id, CASE WHEN i % 11 > 0 THEN (i * i) % 900001 END AS shop, i % 997 AS cents, i * 31 % 5003 AS code
    FROM range(200000) t(i)
  shops/a.parquet: SELECT i AS shop, i % 89 AS size, 'town ' || i % 500 AS town FROM range(400000) t(i)
  shops/b.parquet: SELECT i AS shop, i % 83 AS size, 'town 7' AS town FROM range(420000, 600000) t(i) WHERE i % 10 > 0
  shops/c.parquet: SELECT i AS shop, i % 79 AS size, 'town 9' AS town FROM range(600000, 850000) t(i)
  tags/: SELECT 'town ' || i % 450 AS tag, i % 7 AS weight FROM range(1000) t(i)
  codes/: SELECT i * 7919 % 5003 AS code FROM range(900) t(i)
  days/{iteration}/: SELECT 1 + i AS batch, i * i AS extra FROM range(6) t(i)
"""

FETCHING = {"BATON_STRATEGY": "fetch", "BATON_SPLIT_BYTES": "100000"}

WIDE_MATCHES = """
name: wide_matches
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  out: >
    SELECT count(*) AS pairs, sum(length(b.notes) - a.day) AS total, max(a.notes > b.notes) AS any_greater
    FROM claims a JOIN claims b ON b.claim_id = a.claim_id - 1
sinks: {out: {from: out}}
"""


def fetches(cluster, run):
    stages = json.loads(cluster.command("explain", run, "--json").stdout)["stages"]
    return [operator for stage in stages for operator in stage["operators"] if "fetching" in operator["line"]]


@pytest.mark.parametrize("settings", [{}, {"BATON_ROUTING": "grid"}], ids=["mesh", "grid"])
def test_a_chain_of_fetches_is_right_and_survives_the_death_of_a_holder(settings, tmp_path):
    with Cluster(tmp_path / "cluster", 4, threads=1, **FETCHING, **settings) as cluster:
        run = FedRun(cluster, tmp_path / "run", case=Case.parse("chain", CHAIN))
        status = run.advance(2)
        holders = {it["line"].split("matches from ")[1][:5] for it in fetches(cluster, run.id) if it["fetch_bytes"]}
        assert holders == {"where", "their"}, "both ranges and shards are fetched from"
        victim = next(node for node in cluster.nodes("worker") if node["name"] != status["coordinator"])
        os.kill(victim["pid"], signal.SIGKILL)
        run.finish()


def test_a_table_that_is_too_large_to_fetch_from_is_shuffled(tmp_path):
    (tmp_path / "wide.yaml").write_text(WIDE_MATCHES)
    data = "synthetic:claims=3000000"
    with Cluster(tmp_path / "cluster", 2, "--memory", "256MiB", BATON_STRATEGY="fetch") as cluster:
        run = cluster.submit(tmp_path / "wide.yaml", data)
        assert cluster.wait_for_phase(run, "finished")["epoch"] == 2
        assert not fetches(cluster, run)
        cluster.command("results", run, "--out", tmp_path / "got")
    assert oracle.read_output(tmp_path / "got")["sinks/out"]["pairs"].to_pylist() == [2_999_999]
