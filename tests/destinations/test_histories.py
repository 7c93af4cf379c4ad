"""One table of histories, for every kind of destination: what is called delivered is there, once."""

import contextlib
import json
import shutil

import pytest

from harness import Cluster, wait_for
from harness.command import TIMEOUT_S
from harness.kafka import Kafka
from harness.small_runs import SmallRuns
from kafka.test_sinks import group_of, read, set_mark
from test_postgres import wait_for_reason

from .kinds import KINDS
from .scene import scene_of


@contextlib.contextmanager
def between_commits(scene):
    """The next version follows at once, while the writer still remembers the last."""
    yield
    scene.feed()


@contextlib.contextmanager
def amid_a_commit(scene):
    with scene.destination.path.holding(scene.destination.is_commit) as await_arrival:
        scene.feed()
        await_arrival()
        yield


def advance(scene):
    scene.feed()
    scene.await_delivery()


def dropped(scene, moment):
    advance(scene)
    with moment(scene):
        scene.destination.drop()

    def is_noticed():
        return all(it["reason"] and "baton redeliver" in it["reason"] for it in scene.deliveries().values())

    wait_for("every run to miss its mark", is_noticed)
    scene.destination.create()
    assert len(scene.check(may_order=True)) == len(scene.deliveries())


def made_anew(scene, moment):
    advance(scene)
    with moment(scene):
        scene.destination.drop()
        scene.destination.create()
    assert len(scene.check(may_order=True)) == len(scene.deliveries())


def restored(scene, moment):
    """The writer's connections stay open, if the server's own do."""
    saved = scene.destination.save()
    advance(scene)
    # A restore is not atomic, so nothing may be committed meanwhile.
    with moment(scene), scene.destination.path.holding(scene.destination.is_commit):
        scene.destination.restore(saved)
    scene.check()


def failed_over(scene, moment):
    """The server goes away, and one that has lagged takes its address."""
    saved = scene.destination.save()
    advance(scene)
    with moment(scene):
        scene.destination.path.cut()
        scene.destination.restore(saved)
    scene.destination.path.mend()
    scene.check()


def cut_off(scene, moment):
    with moment(scene):
        scene.destination.path.cut()
    wait_for("a reason for each run", lambda: all(it["reason"] for it in scene.deliveries().values()))
    scene.destination.path.mend()
    scene.check()


def answering_late(scene, moment):
    late = scene.destination.path.delay(scene.destination.is_late)
    advance(scene)
    [arrive] = wait_for("the request that is late", lambda: late)
    with moment(scene):
        arrive()
    scene.check()


HISTORIES = [dropped, made_anew, restored, failed_over, cut_off, answering_late]


@pytest.mark.long
@pytest.mark.parametrize("runs", [1, 20])
@pytest.mark.parametrize("kind", KINDS)
def test_every_history(kind, runs, tmp_path):
    with scene_of(KINDS[kind], tmp_path) as scene:
        scene.start(runs)
        for history in HISTORIES:
            for moment in between_commits, amid_a_commit:
                print(history.__name__, moment.__name__)
                history(scene, moment)


@pytest.mark.parametrize("kind", KINDS)
def test_a_backlog_of_a_thousand_versions_is_cut_off_and_then_lost(kind, tmp_path):
    with scene_of(KINDS[kind], tmp_path) as scene:
        path, destination = scene.destination.path, scene.destination
        scene.start(1)
        with path.holding(destination.is_commit) as await_arrival:
            scene.count_to(1000)
            await_arrival()
            path.cut()
        path.mend()
        scene.check()
        made_anew(scene, amid_a_commit)


@pytest.mark.parametrize("request_kind", [0, 24], ids=["Produce", "AddPartitionsToTxn"])
def test_a_topic_is_dropped_while_its_rows_are_on_their_way(request_kind, tmp_path):
    @contextlib.contextmanager
    def amid_the_rows(scene):
        with scene.destination.path.holding(lambda it: it[4:6] == bytes([0, request_kind])) as await_arrival:
            scene.feed()
            await_arrival()
            yield

    with scene_of(KINDS["kafka"], tmp_path) as scene:
        scene.start(3)
        dropped(scene, amid_the_rows)


@pytest.mark.parametrize(("partitions", "is_refilled"), [(1, False), (1, True), (3, True)])
def test_a_partition_of_rows_goes_back_and_that_of_the_marks_does_not(partitions, is_refilled, tmp_path):
    with scene_of(KINDS["kafka"], tmp_path) as scene:
        broker, path, cluster = scene.destination.server, scene.destination.path, scene.cluster
        if partitions > 1:
            broker.grow("flags", partitions)
        scene.destination.sink["kafka"]["key"] = ["id"]
        scene.start(1)
        [run], last = scene.streams, None
        # A new leader that has lost nothing is no reason to wait.
        broker.kill()
        broker.start()
        while last != partitions - 1:
            saved = shutil.copytree(broker.folder / f"data/flags-{partitions - 1}", tmp_path / f"at-{scene.version}")
            advance(scene)
            [last] = [it.partition for it in read(broker, "flags") if it.value["_version"] == scene.version]
        path.cut()
        broker.kill()
        shutil.rmtree(folder := broker.folder / f"data/flags-{last}")
        saved.rename(folder)
        broker.start()
        if is_refilled:
            producer = broker.producer()
            for _ in range(20):
                producer.produce("flags", json.dumps({"_run": "other", "_version": 0}), partition=last)
            assert producer.flush(TIMEOUT_S) == 0
        path.mend()
        wait_for_reason(cluster, run, f"partition {last} of `flags` has lost messages")
        scene.feed()
        cluster.wait_for_version(run, scene.version)
        assert wait_for_reason(cluster, run, "has lost messages")["version"] < scene.version
        set_mark(broker, group_of(cluster, run), "flags", scene.version - 2)
        scene.await_delivery()
        found = sorted(version for of, version in scene.destination.rows() if of == run)
        assert found == list(range(1, scene.version + 1))


def test_the_offsets_of_many_partitions_do_not_fit_one_batch(tmp_path):
    with Kafka(tmp_path / "broker", settings=["log.index.size.max.bytes=4096", "message.max.bytes=140000"]) as broker:
        sink = {"from": "r", "kafka": {"connection": "bus", "topic": broker.create(520, "t" * 234), "key": ["id"]}}
        with Cluster(tmp_path / "cluster", 2, threads=1, BATON_KAFKA_BUS=broker.address) as cluster:
            run = SmallRuns(cluster, tmp_path).submit({"steps": {"r": "SELECT 1 AS id"}, "sinks": {"out": sink}})
            wait_for("the delivery", lambda: cluster.status(run)["deliveries"][0]["version"])
