"""A broker that has lost its controller goes on answering as the leader, although the other has taken its place."""

import signal

import pytest
from confluent_kafka.admin import AdminClient, NewTopic

from faults.fleet import Fleet
from harness import wait_for
from harness.command import TIMEOUT_S
from harness.kafka import Kafka, SecondBroker

from .topics import Topic, now_ms, rows_of


def replicated(broker, folder, replicas, least_in_sync=1):
    topic = Topic(broker, folder, 1)
    topic.name = "replicated"
    wanted = NewTopic(topic.name, 1, replica_assignment=[replicas], config={"min.insync.replicas": least_in_sync})
    broker.admin.create_topics([wanted])[topic.name].result(TIMEOUT_S)
    return topic


@pytest.fixture(scope="module")
def deposed(tmp_path_factory):
    """A fleet that knows only the old leader's address, and a topic of which that has only the first record."""
    folder = tmp_path_factory.mktemp("leaders")
    with Kafka(folder / "new") as new, SecondBroker(folder / "old", new) as old:
        topic = replicated(new, folder, [2, 1])
        topic.send((0, 0))
        new.path_to_controller.cut()
        wait_for(
            "the election", lambda: new.producer().list_topics(topic.name).topics[topic.name].partitions[0].leader == 1
        )
        topic.producer = new.producer()
        topic.send((0, 1), (0, 100), (0, 200))
        with Fleet(folder / "fleet", 2, members=1, BATON_KAFKA_BUS=old.address) as fleet:
            yield fleet, topic


def test_a_deposed_leader_hides_no_record(deposed):
    fleet, topic = deposed
    for run in [topic.submit(fleet, 3) for _ in range(8)]:
        fleet.wait_for_phase(run, "finished")
        assert topic.output(fleet, run) == rows_of(topic.by_timestamps())


def test_nor_does_its_short_log_fail_a_run_that_has_read_further(deposed):
    fleet, topic = deposed
    fleet.wait_for_version(run := topic.submit(fleet), 3)
    for _ in range(6):
        fleet.command("pause", run)
        saved = fleet.wait_for_phase(run, "paused")["saved_version"]
        fleet.command("resume", run)
        fleet.wait_for_version(run, saved + 1)
    fleet.command("cancel", run)
    assert topic.output(fleet, run) == rows_of(topic.by_timestamps())


def test_nor_does_it_deny_a_newer_topic(deposed):
    fleet, topic = deposed
    admin = AdminClient({"bootstrap.servers": topic.broker.address, "log_level": 0})
    admin.create_topics([NewTopic("newer", 1)])["newer"].result(TIMEOUT_S)
    wait_for("the topic", lambda: "newer" in admin.list_topics().topics)
    for _ in range(4):
        workflow = topic.write(topic.workflow(1).read_text().replace(topic.name, "newer"))
        fleet.wait_for_phase(fleet.submit(workflow, topic.folder), "finished")


def test_a_silent_replica_in_sync_is_waited_for_and_named(tmp_path):
    """It may lead by now, and the other may not know that `min.insync.replicas` was lowered."""
    with Kafka(tmp_path / "leader", session_ms=3_600_000) as leader, SecondBroker(tmp_path / "other", leader) as other:
        topic = replicated(leader, tmp_path, [1, 2], least_in_sync=2)
        topic.start = now_ms()
        with Fleet(tmp_path / "fleet", 2, members=1, BATON_KAFKA_BUS=leader.address) as fleet:
            fleet.wait_for_version(run := topic.submit(fleet), 1)
            other.process.send_signal(signal.SIGSTOP)
            waiting = fleet.wait_for_status(run, "the reason", lambda it: "broker 2 is in sync" in (it["reason"] or ""))
            other.process.send_signal(signal.SIGCONT)
            fleet.wait_for_version(run, waiting["saved_version"] + 1)
