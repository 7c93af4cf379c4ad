"""What happens to a lake table's log, folder or files behind the writer's back."""

import json
import os
import signal

import pytest
from deltalake import DeltaTable

from harness import Cluster, baton, by_hand, wait_for
from harness.breakable import BreakablePath
from harness.small_runs import SmallRuns
from test_postgres import delivery, sink_writer, wait_for_reason

from .kinds import Delta, Iceberg
from .scene import scene_of
from .test_histories import advance, amid_a_commit


def objects(destination, bucket, part):
    listed = destination.server.client.list_objects_v2(Bucket=bucket).get("Contents", [])
    return {it["Key"] for it in listed if part in it["Key"]}


def test_a_log_that_a_drop_has_left_without_its_start_takes_no_more_rows(tmp_path):
    with scene_of(Delta, tmp_path) as scene:
        scene.start(1)
        [run], destination = scene.streams, scene.destination
        listed = destination.save()
        advance(scene)
        destination.restore(destination.save() - listed)
        scene.feed()
        wait_for_reason(scene.cluster, run, "lost its start")
        assert "lost its start" in scene.deliveries()[run]["reason"]
        assert "may never get" in scene.runs.refusal("delete", run)
        destination.drop()
        scene.check(may_order=True)


@pytest.mark.parametrize("goes_on", [True, False], ids=["a further version", "only a look"])
def test_a_dead_writers_commit_lands_in_a_table_that_is_made_anew(goes_on, tmp_path):
    with scene_of(Delta, tmp_path) as scene:
        scene.start(1)
        destination = scene.destination
        advance(scene)
        late = destination.path.delay(destination.is_commit)
        with destination.path.holding(destination.is_commit):
            scene.feed()
            [arrive] = wait_for("the commit", lambda: late)
            scene.cluster.processes.kill()
            destination.drop()
            destination.create()
            made = destination.save()
            arrive()
            wait_for("it to land", lambda: destination.save() > made)
        scene.cluster.up()
        if goes_on:
            scene.feed()
        scene.check(may_order=True)


@pytest.mark.parametrize("is_new", [False, True], ids=["a table that is there", "a new table"])
def test_a_writer_without_its_mount_gives_way(is_new, tmp_path):
    (lake := tmp_path / "lake").mkdir()
    (own := tmp_path / "own").mkdir()
    with Cluster(tmp_path / "cluster", 3, "--allow-write", lake, threads=1) as cluster:
        runs = SmallRuns(cluster, tmp_path)

        def night(day, table):
            sinks = {"out": {"from": "rows", "delta": {"path": str(lake / table)}}}
            return runs.finish({"steps": {"rows": f"SELECT {day} AS day"}, "sinks": sinks})

        cluster.command("status", night(1, "scores"), "--follow")
        writer = sink_writer(cluster)
        others = [it["pid"] for it in cluster.nodes("worker") if it != writer]
        mount = "unshare", "-rm", "sh", "-c", 'mount --bind "$0" "$1" && shift && exec "$@"', own, lake
        by_hand.start(cluster, [*mount, *by_hand.kill(writer)])
        wait_for("its return", lambda: baton("status", "--cluster", writer["address"], check=False).returncode == 0)
        for pid in others:
            os.kill(pid, signal.SIGSTOP)
        wait_for("its lease", lambda: "this worker delivers" in (cluster.folder / "logs/by-hand.log").read_text())
        for pid in others:
            os.kill(pid, signal.SIGCONT)
        cluster.command("status", night(2, table := "new" if is_new else "scores"), "--follow")
        assert sorted(DeltaTable(lake / table).to_pyarrow_table()["day"].to_pylist()) == [1, 2][is_new:]
        assert not list(own.glob("*/_delta_log/*.json"))


def test_a_mark_that_a_person_sets_back_amid_a_commit_counts_and_nothing_comes_twice(tmp_path):
    with scene_of(Iceberg, tmp_path) as scene:
        scene.start(1)
        table, name = scene.destination.save, f"baton.{scene.cluster.status(*scene.streams)['uid']}.iceberg.1"
        good = table().current_snapshot().snapshot_id
        for _ in range(2):
            advance(scene)
            table().manage_snapshots().set_current_snapshot(snapshot_id=good).commit()
            with amid_a_commit(scene):
                table().transaction().set_properties({name: "1"}).commit_transaction()
            scene.check()


def test_an_iceberg_mark_in_one_property_is_still_understood(tmp_path):
    with scene_of(Iceberg, tmp_path) as scene:
        scene.start(1)
        table, name = scene.destination.save(), f"baton.{scene.cluster.status(*scene.streams)['uid']}.iceberg.1"
        mark = json.loads(table.properties[second := table.properties[name]])
        old = json.dumps({it: mark[it] for it in ("version", "receipt", "adjusted")})
        table.transaction().set_properties({name: old}).remove_properties(second).commit_transaction()
        scene.feed()
        scene.check()
        assert json.loads(scene.destination.save().properties[second])["receipt"]["after"] == 0


def test_a_writer_that_reaches_the_catalog_but_not_the_store_gives_way(tmp_path):
    with scene_of(Iceberg, tmp_path) as scene, BreakablePath(scene.destination.server.port) as path:
        cluster = scene.cluster
        direct, cluster.processes.env["AWS_ENDPOINT"] = (
            cluster.processes.env["AWS_ENDPOINT"],
            f"http://127.0.0.1:{path.port}",
        )
        cluster.processes.kill()
        cluster.up()
        scene.count_to(1)
        scene.check()
        cluster.processes.env["AWS_ENDPOINT"], cluster.options[1] = direct, 3
        cluster.up()
        path.cut()
        scene.count_to(1)
        scene.check()


@pytest.mark.parametrize(("kind", "bucket"), [(Delta, "lake"), (Iceberg, "warehouse")])
def test_files_are_looked_for_once_more_before_their_run_goes(kind, bucket, tmp_path):
    with scene_of(kind, tmp_path) as scene:
        destination, run = scene.destination, scene.count_to(2)
        scene.check()
        scene.cluster.processes.kill()
        # So many that a worker which takes over does not watch the run's own.
        for version in range(len(objects(destination, bucket, ".json")), 70 if kind is Delta else 0):
            key = f"flags/_delta_log/{version:020}.json"
            destination.server.client.put_object(Bucket=bucket, Key=key, Body='{"commitInfo": {"timestamp": 0}}')
        for key in objects(destination, bucket, "/part-"):
            destination.server.client.delete_object(Bucket=bucket, Key=key)
        scene.cluster.up()
        wait_for("the deletion", lambda: scene.cluster.command("delete", run, check=False).returncode == 0)
        assert sorted(destination.rows()) == [(run, 1), (run, 2)]


def test_a_removal_of_orphans_takes_all_the_files_of_a_commit_on_its_way(tmp_path):
    with scene_of(Iceberg, tmp_path) as scene:
        scene.start(1)
        destination, before = scene.destination, objects(scene.destination, "warehouse", "flags/")
        with amid_a_commit(scene):
            for key in objects(destination, "warehouse", "flags/") - before:
                destination.server.client.delete_object(Bucket="warehouse", Key=key)
        scene.await_delivery()
        scene.cluster.command("cancel", *scene.streams)
        wait_for("the last look", lambda: not delivery(scene.cluster, *scene.streams)["reason"])
        scene.check()


def test_a_failing_catalog_gets_no_new_files_and_a_lost_commit_leaves_no_manifests(tmp_path):
    with scene_of(Iceberg, tmp_path) as scene:
        scene.start(1)
        destination, attempts, terms = scene.destination, [], scene.terms()
        destination.gateway.fault = lambda _: attempts.append(objects(destination, "warehouse", "flags/")) or 503
        scene.feed()
        wait_for("some attempts", lambda: len(attempts) > 3)
        assert len(set(map(frozenset, attempts[:4]))) <= 1 + scene.terms() - terms
        with destination.path.holding(destination.is_commit) as await_arrival:
            await_arrival()
            destination.gateway.fault = lambda _: None
            destination.save().append(destination.save().scan().to_arrow().slice(0, 0))
        scene.check()
        snapshots = len(destination.save().snapshots())
        most = snapshots + scene.terms() - terms
        wait_for("the manifests to go", lambda: len(objects(destination, "warehouse", "/snap-")) <= most)
