"""A backup of a working cluster, and the new cluster that is made of it."""

import json
import os
import shutil

import pytest

import oracle
from harness import Cluster, baton, wait_for
from harness.postgres import Postgres
from harness.seaweed import Seaweed
from harness.secured import SecuredCluster, request, token_of_no_cluster
from test_postgres import delivery, fed_run, wait_for_reason

# Its sink is in files of several parts, and it keeps replacing the files of its carried table.
BULKY = """
inputs: {claims: claims/}
loop: {iterations: 100000}
carry:
  seen:
    key: [claim_id]
    start: SELECT claim_id, 0 AS times FROM claims
    update: SELECT claim_id, times + claim_id % 7 AS times FROM seen
steps:
  few: SELECT sum(times) AS total FROM seen
  many: SELECT claim_id, notes, digest(notes || claim_id, 'sha256') AS noise FROM claims WHERE $iteration = 2
sinks: {few: {from: few}, many: {from: many}}
"""
FAILING = "loop: {iterations: 3}\nsteps: {s: SELECT 1 // (2 - $iteration) AS n}\nsinks: {out: {from: s}}"


def submit(cluster, folder, workflow, id, data="synthetic:claims=60000,seed=1"):
    (folder / f"{id}.yaml").write_text(workflow)
    cluster.submit(folder / f"{id}.yaml", data, "--id", id)


def answer(cluster, *command, **more):
    return json.loads(cluster.command(*command, "--json", **more).stdout)


def rows(cluster, run, sink, through):
    header, *lines = cluster.command("table", run, f"sinks/{sink}", "--format", "csv").stdout.splitlines()
    at = header.lstrip("\ufeff").split(",").index("_version")
    return [line for line in lines if int(line.split(",")[-1 if at else 0]) <= through]


def test_a_working_cluster_is_restored_from_s3_with_what_it_had_saved(tmp_path):
    with Seaweed(tmp_path) as s3, Cluster(tmp_path / "old", 3) as old, Cluster(tmp_path / "new", 2) as new:
        place, env = "s3://lake/nightly", os.environ | s3.environment
        submit(old, tmp_path, BULKY, "bulky")
        submit(old, tmp_path, FAILING, "failing")
        failed = old.wait_for_phase("failing", "failed")
        before = old.wait_for_version("bulky", 3)["saved_version"]
        baton("backup", "--to", place, "--cluster", old.file, env=env)
        baton("backup", "--to", place, "--keep", 1, "--cluster", old.file, env=env)
        baton("restore", "--from", place, "--cluster", new.file, env=env)

        restored = new.status("bulky")["saved_version"]
        assert restored >= before
        for cluster in (old, new):
            cluster.wait_for_version("bulky", restored + 3)
            cluster.command("cancel", "bulky")
        for sink, count in ("few", restored + 3), ("many", 60000):
            want = rows(old, "bulky", sink, restored + 3)
            assert rows(new, "bulky", sink, restored + 3) == want and len(want) == count
        assert new.status("failing") == failed | {"workers": []}


def test_a_second_backup_copies_only_what_is_new_and_damage_costs_only_its_run(tmp_path):
    place = tmp_path / "backups"
    with SecuredCluster(tmp_path, 2) as old:
        eve, ann = token_of_no_cluster(old.authority, "eve"), old.token("ann")
        old.command("revoke", "eve")
        submit(old, tmp_path, FAILING, "first", old.data)
        old.wait_for_phase("first", "failed")
        assert answer(old, "backup", "--to", place)["copied_bytes"] > 0
        assert answer(old, "backup", "--to", place) == {"backup": 2, "runs": 1, "copied_bytes": 0, "failures": {}}
        blobs = set(place.glob("blobs/*/*"))
        submit(old, tmp_path, FAILING + "\n# a mark", "second", old.data)
        old.command("backup", "--to", place)
        assert "only an admin" in old.analyst("bob").command("backup", "--to", place, check=False).stderr
        assert "has been used" in old.command("restore", "--from", place, check=False).stderr
        assert "from 1 to 3" in old.command("restore", "--from", place, "--backup", 9, check=False).stderr
        old.command("results", "first", "--out", tmp_path / "want", check=False)

        baton("down", "--dir", old.folder)
        for node in old.nodes():
            shutil.rmtree(node["dir"])
        (new := old).up()
        (blob,) = (blob for blob in set(place.glob("blobs/*/*")) - blobs if b"# a mark" in blob.read_bytes())
        blob.write_bytes((intact := blob.read_bytes()).replace(b"a mark", b"a marc"))
        outcome = answer(new, "restore", "--from", place, check=False)
        assert outcome["runs"] == 1 and "is damaged" in outcome["failures"]["second"]
        blob.write_bytes(intact)
        assert answer(new, "restore", "--from", place)["runs"] == 2
        change = {"id": "late", "workflow": FAILING, "data": str(new.data), "owner": "eve"}
        assert "eve" in new.request("GET", "/v1/backup", new.token("op", "--admin")).json["revoked"]
        assert new.request("POST", "/v1/runs", eve, change).status == new.request("GET", "/v1/runs", eve).status == 401

        new.command("results", "first", "--out", tmp_path / "got", check=False)
        oracle.compare(tmp_path / "want", tmp_path / "got")
        assert "another cluster" in new.request("GET", "/v1/runs", ann).json["unauthenticated"]
        assert "another cluster" in new.command("backup", "--to", place, check=False).stderr


@pytest.mark.parametrize("differs", [False, True])
def test_a_restored_cluster_delivers_only_on_request_and_only_after_the_same_rows(differs, tmp_path):
    with Postgres() as database:
        with Cluster(tmp_path / "old", 2, BATON_POSTGRES_CLAIMS=database.url) as old:
            run = fed_run(old, tmp_path / "run")
            run.advance(2)
            wait_for("the delivery", lambda: delivery(old, run.id)["version"] == 2)
            old.command("backup", "--to", tmp_path / "backups")
            run.advance(4)
            wait_for("the delivery", lambda: delivery(old, run.id)["version"] == 4)
        query = "SELECT _version, id, cents FROM queue ORDER BY _version, _row"
        before = database.query(query)
        if differs:
            for old_name, new_name in ("3", "x"), ("4", "3"), ("x", "4"):
                (run.batches / old_name).rename(run.batches / new_name)

        with Cluster(tmp_path / "new", 2, BATON_POSTGRES_CLAIMS=database.url) as new:
            new.command("restore", "--from", tmp_path / "backups")
            run.cluster = new
            run.advance(run.last)
            wait_for_reason(new, run.id, "baton allow-delivery")
            assert database.query(query) == before
            new.command("allow-delivery")
            if differs:
                assert wait_for_reason(new, run.id, "differs")["version"] == 2
                assert database.query(query) == before
                database.query("DELETE FROM queue; DELETE FROM totals; DELETE FROM baton_progress WHERE version >= 0")
                wait_for_reason(new, run.id, "baton redeliver")
                new.command("redeliver", run.id)
            else:
                run.finish()
            new.command("status", run.id, "--follow")
            assert len(database.query(query)) == len(rows(new, run.id, "queue", run.last)) > len(before)


def test_old_backups_are_removed_with_the_blobs_that_no_other_needs(tmp_path):
    place = tmp_path / "backups"

    def has(mark):
        return any(mark.encode() in blob.read_bytes() for blob in place.glob("blobs/*/*"))

    with Cluster(tmp_path / "old", 2) as old, Cluster(tmp_path / "new", 2) as new:
        for run in "first", "second", "third":
            submit(old, tmp_path, f"{FAILING}\n# mark of {run}", run)
            old.wait_for_phase(run, "failed")
        for run in "first", "second":
            old.command("backup", "--to", place)
            old.command("delete", run)

        (other := place / "locks" / "0.shared").touch()
        assert "another backup" in old.command("backup", "--to", place, "--keep", 2, check=False).stderr
        assert has("mark of first")
        os.utime(other, (0, 0))
        assert answer(old, "backup", "--to", place, "--keep", 2)["removed_backups"] == [1]
        assert not has("mark of first") and not list(place.glob("locks/*"))
        assert "from 2 to 3" in new.command("restore", "--from", place, "--backup", 1, check=False).stderr
        assert answer(new, "restore", "--from", place, "--backup", 2)["runs"] == 2
        assert rows(new, "second", "out", 1) == rows(old, "third", "out", 1) != []

        new.command("delete", "second")
        again = answer(new, "restore", "--from", place, "--backup", 2)
        assert (again["runs"], again["deleted_runs"]) == (1, ["second"])
        assert "there is no run" in new.command("status", "second", check=False).stderr


def test_a_pin_holds_up_no_drain_and_goes_by_itself(tmp_path):
    endless = "loop: {iterations: 100000000}\nsteps: {s: SELECT $iteration AS n}\nsinks: {out: {from: s}}"
    with Cluster(tmp_path, 3) as cluster:
        submit(cluster, tmp_path, endless, "run")
        cluster.wait_for_version("run", 1)
        cluster.command("pause", "run")
        address, pin = cluster.nodes("worker")[0]["address"], "/v1/backup/runs/run/pin?holder=1"
        assert request(address, "POST", pin).status == 200
        version = cluster.status("run")["saved_version"]

        def pinned_files():
            return {file.name for file in cluster.folder.glob(f"worker-*/checkpoints-*/run@*/0-*-{version}-*")}

        before = pinned_files()
        cluster.command("resume", "run")
        cluster.wait_for_version("run", version + 1)
        cluster.command("cancel", "run")
        drain = cluster.stream("drain", "worker-1")
        wait_for("the drain", lambda: request(address, "PUT", pin) and drain.poll() is not None)
        assert drain.communicate() and drain.returncode == 0 and pinned_files() == before
        wait_for("the replaced head to go", lambda: pinned_files() < before)
