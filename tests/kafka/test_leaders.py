"""A broker that has lost its controller goes on answering as the leader, although the other has taken its place."""

import pytest
from confluent_kafka.admin import NewTopic

from faults.fleet import Fleet
from harness import wait_for
from harness.command import TIMEOUT_S
from harness.kafka import Kafka, SecondBroker

from .topics import Topic, rows_of


@pytest.fixture(scope="module")
def deposed(tmp_path_factory):
    """A fleet that knows only the old leader's address, and a topic of which that has only the first record."""
    folder = tmp_path_factory.mktemp("leaders")
    with Kafka(folder / "new") as new, SecondBroker(folder / "old", new) as old:
        topic = Topic(new, folder, 1)
        topic.name = "replicated"
        new.admin.create_topics([NewTopic(topic.name, 1, replica_assignment=[[2, 1]])])[topic.name].result(TIMEOUT_S)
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
