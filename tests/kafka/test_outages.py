"""What a run makes of the records that came while it was down for hours, or while its cluster was upgraded."""

import pytest

from faults.fleet import Fleet, kill, start
from harness import BATON
from harness.other_host import on_host

from .test_faults import traffic
from .test_positions import HOUR, outcome
from .topics import Topic, cuts_of, now_ms, rows_of, seen

LATE = HOUR // 2
# Each is a partition. All dates may be true.
HISTORIES = [
    [2 * HOUR],
    [2 * HOUR, LATE],
    [2 * HOUR, 2 * HOUR, LATE],
    [0, 2 * HOUR, LATE, LATE, LATE],
]


@pytest.fixture(scope="module")
def after_three_hours(broker, tmp_path_factory):
    """The topic, its run's rows and the places of its rejects. The last partition has a date that is still ahead."""
    folder = tmp_path_factory.mktemp("outage")
    topic = Topic(broker, folder, len(HISTORIES) + 1)
    topic.start, topic.every = now_ms() - 3 * HOUR, HOUR // 4
    fleet = Fleet(folder / "fleet", 3, members=1, BATON_KAFKA_BUS=broker.address)
    for worker in fleet.workers:
        worker.variables = on_host(folder, worker.name, -3 * 3600)
    with fleet:
        run = topic.submit(fleet, 11, rejects=True)
        kill(fleet.workers)
        histories = [*HISTORIES, [3 * HOUR + 55 * 60_000, 0]]
        topic.send(*[(partition, at) for partition, history in enumerate(histories) for at in history])
        for worker in fleet.workers:
            worker.variables = on_host(folder, worker.name)
        start(fleet.workers)
        fleet.wait_for_workers()
        _, rejects = outcome(fleet, topic, run)
        return topic, topic.output(fleet, run), rejects


def test_late_records_make_no_rejects_of_sound_ones(after_three_hours):
    topic, rows, rejects = after_three_hours
    assert set(rejects) <= {(len(HISTORIES), 0)}
    kept = [it for it in topic.committed if (it.partition, it.offset) not in rejects]
    assert rows == rows_of({it.id: 9 if it.time else 1 for it in kept})


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-A20-an-outage-decided-what-was-rejected.md")
def test_a_false_date_that_has_come_meanwhile_is_a_reject_as_without_the_outage(after_three_hours):
    assert (0, 0) in after_three_hours[2]


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-A20-an-outage-decided-what-was-rejected.md")
def test_one_that_was_never_an_hour_ahead_is_no_reject_as_without_the_outage(after_three_hours):
    assert (len(HISTORIES), 0) not in after_three_hours[2]


def test_a_stream_goes_on_through_an_upgrade(earlier, broker, topic, tmp_path):
    topic.start = now_ms()
    odd = Topic(broker, tmp_path, 3)
    odd.send(*[(partition, at) for partition in range(3) for at in (9000 * HOUR, -1, 0)])
    fleet = Fleet(tmp_path / "fleet", 3, members=1, BATON_KAFKA_BUS=broker.address)
    for worker in fleet.workers:
        worker.binary = earlier
    with fleet:
        run = topic.submit(fleet)
        with traffic(topic):
            for worker in fleet.workers:
                sent = len(topic.committed)
                fleet.wait_for_status(
                    run, "more records", lambda it, n=sent: it["saved_version"] and seen(fleet, run) > n
                )
                worker.stop()
                worker.binary = BATON
                worker.start()
                fleet.wait_until_ready([worker])
        topic.await_all(fleet, run)
        fleet.command("cancel", run)
        assert topic.output(fleet, run) == rows_of(topic.by_cuts(cuts_of(fleet, run)))
        assert outcome(fleet, odd, odd.submit(fleet, 1, rejects=True)) == ([3, 6, 9], [(0, 0), (1, 0), (2, 0)])
