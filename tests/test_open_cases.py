"""Open bugs of restored runs and of lifted restrictions."""

import pytest
from deltalake import write_deltalake

from harness import Cluster, baton, wait_for
from harness.postgres import Postgres
from harness.secured import SecuredCluster
from test_backup import submit
from test_backup_commits import feed
from test_delivery_histories import begin, reach, take_over
from test_postgres import delivery
from test_real_sources import REFUSED, ROWS, people, reading


def known(bug):
    return pytest.mark.xfail(strict=True, reason=f"journal/bugs/{bug}")


OVER_DELTA = """
inputs: {t: delta/}
loop: {iterations: endless}
state: {s: {start: SELECT 1 AS a, next: SELECT a + 1 FROM s}}
steps: {q: "SELECT unit, a FROM t, s"}
sinks: {o: {from: q}}
"""


@known("R2-N-lake-an-empty-log-folder-fails-a-run.md")
def test_a_restored_run_waits_for_the_files_of_an_empty_log_folder(tmp_path):
    write_deltalake((data := tmp_path / "data") / "delta", ROWS)
    with Cluster(tmp_path / "a", 2) as a:
        submit(a, tmp_path, OVER_DELTA, "live", data)
        a.wait_for_version("live", 1)
        a.command("backup", "--to", tmp_path / "place")
    data.rename(tmp_path / "real")
    (data / "delta/_delta_log").mkdir(parents=True)
    with Cluster(tmp_path / "b", 2) as b:
        b.command("restore", "--from", tmp_path / "place")
        wait_for("a stop", lambda: b.status("live")["phase"] in ("paused", "failed"))
        assert (status := b.status("live"))["phase"] == "paused", status["reason"]


@known("R2-B3-a-restored-run-with-retain-never-delivered.md")
def test_a_restored_run_with_retain_delivers_without_copies_of_its_receipt(tmp_path):
    def step(cluster):
        feed(tmp_path, version := len(list(tmp_path.glob("days/*"))) + 1)
        return cluster.wait_for_version("live", version)

    def is_settled():
        return (now := delivery(b, "live"))["version"] == last or "cannot be compared" in (now["reason"] or "")

    with Postgres() as database:
        with Cluster(tmp_path / "a", 2, BATON_POSTGRES_CLAIMS=database.url) as a:
            begin(a, tmp_path, "retain: {versions: 4}")
            wait_for("versions to go", lambda: step(a)["oldest_version"] > 1)
            a.command("backup", "--to", tmp_path / "place")
            reach(a, step(a)["saved_version"])
        # a42355aa kept no such copies.
        database.query("DELETE FROM baton_progress WHERE starts_with(uid, 'receipts ')")
        with Cluster(tmp_path / "b", 2, BATON_POSTGRES_CLAIMS=database.url) as b:
            take_over(b, tmp_path)
            last = step(b)["saved_version"]
            wait_for("a delivery or a refusal", is_settled)
            assert (now := delivery(b, "live"))["version"] == last, now["reason"]


@known("R2-N-security-a-lifted-restriction-opened-its-runs.md")
def test_a_lifted_restriction_opens_no_run_from_before_it(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        insider, _ = people(cluster, tmp_path)
        for folder in "siu", "other":
            insider.put(f"open/{folder}/a.parquet", ROWS)
        run = insider.finish(reading("siu/"))
        options = list(cluster.options)
        for folder in "siu", "other":
            baton("down", "--dir", cluster.folder)
            cluster.options = [*options, "--restrict-data", f"{cluster.data}/open/{folder}=siu"]
            cluster.up()
            assert REFUSED in people(cluster, tmp_path)[1].refusal("status", run)
