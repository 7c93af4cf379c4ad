"""Reusing fixed keys, and streaming sorted groups, change no answer; and fixed columns cross the network only once."""

import json
from pathlib import Path

import pytest

import oracle
from harness import Cluster

ROOT = Path(__file__).parent.parent
RULES = "reuse-fixed-keys,stream-sorted-groups"
# The claims can be sharded by only one of the two keys.
TWO_KEYS = """
name: two_keys
inputs: {claims: claims/}
loop: {iterations: 30}
steps:
  large: SELECT * FROM claims WHERE (claim_id + $iteration) % 5 > 0
  first: SELECT max((day + $iteration) % 7) AS most FROM large GROUP BY policy_id, amount_cents
  second: SELECT max((day + $iteration) % 7) AS most FROM large GROUP BY diagnosis_code, claim_id
  totals: SELECT sum(most) AS total FROM (SELECT * FROM first UNION ALL SELECT * FROM second)
sinks: {totals: {from: totals}}
"""


@pytest.fixture(scope="module")
def plain(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("plain"), 3, BATON_DISABLED_RULES=RULES) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def reusing(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("reusing"), 3) as cluster:
        yield cluster


def network_bytes(cluster, workflow, data, out):
    """Runs a workflow, and gives the bytes that its rows took on the network."""
    run = out.parent.name
    cluster.command("run", workflow, "--data", data, "--out", out, "--id", run, "--workers", 3)
    edges = json.loads(cluster.command("explain", run, "--json").stdout)["edges"]
    return sum(edge["network_bytes"] for edge in edges)


def compare(plain, reusing, workflow, data, folder):
    """Gives the bytes with the rules, as a share of those without."""
    want = network_bytes(plain, workflow, data, folder / "want")
    got = network_bytes(reusing, workflow, data, folder / "got")
    oracle.compare(folder / "want", folder / "got", exact=True)
    return got / want


@pytest.mark.parametrize("workflow", ["examples/rings", "examples/bursts", "bench/workflows/reach"])
def test_the_answer_is_the_same(workflow, plain, reusing, claims, tmp_path):
    compare(plain, reusing, ROOT / f"{workflow}.yaml", claims, tmp_path)


def test_only_values_cross_the_network(claims, tmp_path):
    """The cheapest first plan would send the rows to the coordinator, and too few are left to repay a better one."""
    (tmp_path / "two_keys.yaml").write_text(TWO_KEYS)
    with (
        Cluster(tmp_path / "plain", 3, BATON_STRATEGY="shuffle", BATON_DISABLED_RULES=RULES) as plain,
        Cluster(tmp_path / "reusing", 3, BATON_STRATEGY="shuffle") as reusing,
    ):
        assert compare(plain, reusing, tmp_path / "two_keys.yaml", claims, tmp_path) < 0.6
