"""`baton why` agrees with the run's own output, and knows nothing that is not saved."""

import json

import pytest

import oracle
from harness.command import ROOT
from harness.feed import FedRun


@pytest.fixture(scope="module")
def calibrated(cluster, claims, tmp_path_factory):
    """A finished run of calibrate, and its output as lists of rows."""
    run, out = cluster.submit(ROOT / "examples/calibrate.yaml", claims), tmp_path_factory.mktemp("calibrated")
    cluster.command("results", run, "--out", out, "--follow")
    return run, {name: table.to_pylist() for name, table in oracle.read_output(out).items()}


def why(cluster, run, sink, *key):
    return [json.loads(line) for line in cluster.command("why", run, sink, *key, "--json").stdout.splitlines()]


def rows_of(output, table, version, **values):
    rows = [dict(row) for row in output[table] if row["_version"] == version and values.items() <= row.items()]
    return [row for row in rows if row.pop("_version")]


def test_why_gives_the_versions_the_threshold_and_the_rules(cluster, calibrated):
    run, output = calibrated
    versions = {}
    for row in output["sinks/review_queue"]:
        versions.setdefault(row["claim_id"], []).append(row["_version"])
    claim = min(claim for claim, seen in versions.items() if 5 < len(seen) < 20)

    appearances = why(cluster, run, "review_queue", claim)
    assert [appearance["version"] for appearance in appearances] == versions[claim]
    for appearance in appearances:
        version, (thresholds, rules) = appearance["version"], appearance["in_force"]
        (row,) = rows_of(output, "sinks/review_queue", version, claim_id=claim)
        assert (appearance["found"]["rows"], appearance["carried"]) == ([row], [])
        assert thresholds["table"]["rows"] == rows_of(output, "state/thresholds", version, region=row["region"])
        assert thresholds["table"]["rows"][0]["cutoff"] == row["cutoff"] < row["score"]
        shown = rules["table"]["rows"]
        assert sorted(shown, key=lambda rule: rule["rule_id"]) == rows_of(output, "state/rules", version)
        assert [rule["rule_id"] for rule in shown[: rules["hits"]]] == row["reasons"]

    text = cluster.command("why", run, "review_queue", claim, "--at", versions[claim][0]).stdout
    assert f"claim_id = {claim} is in review_queue in {len(versions[claim])} of 100 saved versions" in text
    assert f"thresholds, in force in version {versions[claim][0]}, for the row's region" in text


def test_a_key_may_have_several_columns(cluster, calibrated):
    run, output = calibrated
    want = [row for row in output["sinks/review_queue"] if (row["region"], row["place"]) == (0, 1)]
    got = why(cluster, run, "review_queue", "region=0", "place=1")
    assert [{"_version": one["version"]} | row for one in got for row in one["found"]["rows"]] == want


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["review_queue", "-1"], "has no row with claim_id = -1 in any of the 100 saved versions"),
        (["queue", "1"], "has no sink `queue`; it has: review_queue"),
        (["review_queue", "claim=1"], "has no column `claim`; it has: region, place"),
        (["review_queue", "seven"], "`seven` is no value of `claim_id`"),
        (["review_queue", "reasons=1"], "cannot be a key"),
    ],
)
def test_why_says_what_is_wrong(cluster, calibrated, arguments, message):
    done = cluster.command("why", calibrated[0], *arguments, check=False)
    assert done.returncode == 1 and message in done.stderr


def test_why_sees_only_saved_versions(cluster, tmp_path):
    run = FedRun(cluster, tmp_path)
    rows = oracle.read_output(run.want)["sinks/so_far"].to_pylist()
    column = list(rows[0])[1]
    key = f"{column}={rows[0][column]}"
    want = sorted({row["_version"] for row in rows if row[column] == rows[0][column]})
    assert want[-1] > 3
    run.advance(3)
    assert [one["version"] for one in why(cluster, run.id, "so_far", key)] == [v for v in want if v <= 3]
    assert "also depends on the carried totals" in cluster.command("why", run.id, "so_far", key).stdout
    run.finish()
    assert [one["version"] for one in why(cluster, run.id, "so_far", key)] == want
