"""Restored runs that must wait: for their files, or for a step by hand."""

import shutil

from deltalake import write_deltalake

from harness import Cluster, wait_for
from harness.postgres import Postgres
from test_backup import submit
from test_backup_commits import feed
from test_delivery_histories import begin, reach, table, take_over
from test_postgres import wait_for_reason
from test_real_sources import ROWS

OVER_DELTA = """
inputs: {t: delta/}
loop: {iterations: endless}
state: {s: {start: SELECT 1 AS a, next: SELECT a + 1 FROM s}}
steps: {q: "SELECT unit, a FROM t, s"}
sinks: {o: {from: q}}
"""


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
        # A copy brings the log first.
        shutil.copytree(tmp_path / "real/delta/_delta_log", data / "delta/_delta_log", dirs_exist_ok=True)
        epoch = b.wait_for_pause("live", "no worker sees")["epoch"]
        waiting = b.wait_for_status("live", "more attempts", lambda it: it["epoch"] > epoch + 1)
        shutil.copytree(tmp_path / "real", data, dirs_exist_ok=True)
        b.wait_for_version("live", waiting["saved_version"] + 1)


def test_a_restored_run_with_retain_waits_for_a_step_by_hand_without_copies_of_its_receipt(tmp_path):
    def step(cluster):
        feed(tmp_path, version := len(list(tmp_path.glob("days/*"))) + 1)
        return cluster.wait_for_version("live", version)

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
            wait_for_reason(b, "live", "cannot be compared")
            database.query("DELETE FROM baton_progress WHERE uid = %s", f"receipt {b.status('live')['uid']}")
            reach(b, last)
            assert table(database) == list(range(last))
