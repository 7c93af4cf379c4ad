"""Where a run begins in a topic, and which records it takes to be dated ahead."""

import itertools
import time

import pytest

from harness.command import TIMEOUT_S

from .topics import Topic, now_ms, rows_of

HOUR = 3_600_000


def outcome(cluster, topic, run):
    """The ids of the rows, and the places of the rejects."""
    cluster.wait_for_phase(run, "finished")
    rejects = sorted((it["partition"], it["offset"]) for it in topic.output(cluster, run, "bad"))
    return sorted(row["id"] for row in topic.output(cluster, run)), rejects


def test_records_dated_ahead_at_the_start_are_rejects_and_let_no_old_ones_in(cluster, topic):
    ahead = topic.now() + 2 * HOUR
    topic.send((0, 0), (1, ahead), (1, ahead), (2, -9), (2, ahead), (2, -8), (2, ahead), (2, 1), (2, -7))
    rejects = [(1, 0), (1, 1), (2, 1), (2, 3)]
    assert outcome(cluster, topic, topic.submit(cluster, 3, rejects=True)) == ([1, 8, 9], rejects)
    assert cluster.wait_for_phase(topic.submit(cluster, 3), "failed")["saved_version"] == 0


def test_one_that_has_old_records_behind_it_is_old_itself(cluster, topic):
    topic.send((0, -9 * HOUR), (0, 9000 * HOUR), (0, -8 * HOUR), (0, 0))
    cluster.wait_for_phase(run := topic.submit(cluster, 1), "finished")
    assert topic.output(cluster, run) == rows_of({4: 1})


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-N-kafka-an-old-record-dated-ahead-failed-every-run.md")
def test_unless_those_came_over_an_hour_late(cluster, topic):
    topic.start = now_ms()
    topic.send((0, 2 * HOUR), (0, -2 * HOUR), (0, 0))
    ended = cluster.wait_for_status(
        topic.submit(cluster, 1), "an end", lambda it: it["phase"] in ("failed", "finished")
    )
    assert "partition 0, offset 0" in (ended["reason"] or "")


def test_but_not_one_that_has_only_a_late_record_behind_it(cluster, topic):
    topic.start = now_ms()
    topic.send((0, 2 * HOUR), (0, -1))
    assert outcome(cluster, topic, topic.submit(cluster, 1, rejects=True)) == ([], [(0, 0)])
    assert "partition 0, offset 0" in cluster.wait_for_phase(topic.submit(cluster, 1), "failed")["reason"]


def test_in_any_order_each_record_from_the_start_on_is_one_row_or_one_reject(cluster, broker, tmp_path):
    orders = list(itertools.product([-2 * HOUR, -1, 0, 150, 9000 * HOUR], repeat=3))
    topic = Topic(broker, tmp_path, len(orders))
    sent = topic.send(*[(partition, at) for partition, order in enumerate(orders) for at in (*order, *order)])
    ids, rejects = outcome(cluster, topic, run := topic.submit(cluster, 3, rejects=True))
    assert rejects == sorted((it.partition, it.offset) for it in sent if it.time > HOUR)
    assert {it.id for it in sent if 0 <= it.time < HOUR} <= set(ids)
    topic.committed = [it for it in sent if it.time < HOUR]
    assert topic.output(cluster, run) == rows_of(topic.by_timestamps())

    fork = cluster.command("fork", run, "--at", 1, "--refresh", "live").stdout.strip()
    assert outcome(cluster, topic, fork)[0] == sorted(id for id, it in topic.by_timestamps().items() if it > 1)


def test_late_records_behind_one_dated_ahead_are_rows_of_a_live_first_batch(cluster, broker, tmp_path):
    # Nothing shows when the run has found its start. If the first late record is a row, it had.
    for wait_s in (1, 4, 16):
        topic = Topic(broker, tmp_path, 2)
        topic.start, topic.every = now_ms(), 3000 * wait_s
        run = topic.submit(cluster, 1, rejects=True)
        time.sleep(wait_s)
        topic.send((1, -60_000))
        topic.send((0, 2 * HOUR), (0, -60_000), (0, -60_000))
        was_in_time = topic.now() < topic.every
        if 1 in (got := outcome(cluster, topic, run))[0] and was_in_time:
            break
    assert got == ([1, 3, 4], [(0, 0)])


def test_nor_do_they_vanish_where_a_fork_begins_in_a_new_topic(cluster, broker, topic):
    topic.send((0, 0))
    cluster.wait_for_version(run := topic.submit(cluster, rejects=True), 1)
    cluster.command("pause", run)
    version = cluster.wait_for_phase(run, "paused")["saved_version"]
    broker.delete(topic.name)
    broker.create(3, topic.name)
    topic.producer, ahead = broker.producer(), topic.now() + 2 * HOUR
    topic.send((0, ahead), (0, 50), (0, ahead), (0, version * topic.every), (1, ahead))
    workflow = topic.workflow(version + 1, rejects=True)
    fork = cluster.command("fork", run, "--at", version, "--refresh", "live", "--file", workflow).stdout.strip()
    assert outcome(cluster, topic, fork) == ([5], [(0, 0), (0, 2), (1, 0)])


@pytest.mark.parametrize("removed", [2, 3])
def test_a_from_whose_records_were_removed_is_refused_whatever_the_retention(removed, cluster, broker, topic):
    broker.configure(topic.name, retention_ms=str(7 * 24 * HOUR))
    topic.send((0, 0), (0, 100), (0, 200))
    broker.expire(topic.name, 0, before=removed)
    refused = cluster.command("submit", topic.workflow(3), "--data", topic.folder, check=False)
    assert "give a later `from`" in refused.stderr


def test_an_emptied_partition_allows_a_from_after_its_last_record(cluster, broker, topic):
    topic.send((0, 0), (1, -1))
    broker.expire(topic.name, 1, before=1)
    assert outcome(cluster, topic, topic.submit(cluster, 1, rejects=True)) == ([1], [])


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-N-kafka-an-emptied-partition-refused-any-past-from.md")
def test_also_once_the_brokers_cannot_tell_the_date_of_that(cluster, broker, topic):
    topic.send((1, -1), (1, 0))
    broker.expire(topic.name, 1, before=1)
    assert cluster.command("submit", topic.workflow(1), "--data", topic.folder, check=False).returncode == 0


def test_a_late_record_does_not_vouch_for_a_removed_one_whose_date_the_brokers_know(cluster, broker, topic):
    topic.send((0, 0), (0, -1))
    broker.expire(topic.name, 0, before=1)
    refused = cluster.command("submit", topic.workflow(1), "--data", topic.folder, check=False)
    assert "give a later `from`" in refused.stderr


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-A6-a-from-with-removed-records-was-accepted.md")
def test_nor_for_one_whose_date_they_do_not_tell(cluster, broker, topic):
    topic.send((0, 0), (0, -1), (0, 1))
    broker.expire(topic.name, 0, before=1)
    assert cluster.command("submit", topic.workflow(1), "--data", topic.folder, check=False).returncode


def after_an_outage(cluster, topic, records):
    """`records` is given a time that is over an hour ahead of the run's last batch, and no longer of the clock."""
    topic.start = now_ms() + 3000
    run = topic.submit(cluster, 3, rejects=True)
    cluster.command("pause", run, check=False)
    if cluster.wait_for_status(run, "a halt", lambda it: it["phase"] in ("paused", "finished"))["saved_version"]:
        return after_an_outage(cluster, topic, records)  # The host was too slow to pause it in time.
    ahead = max(topic.now(), 300) + 1000 + HOUR
    topic.send(*records(ahead))
    time.sleep(max(0, ahead - HOUR + 100 - topic.now()) / 1000)
    cluster.command("resume", run)
    return outcome(cluster, topic, run)


def test_an_outage_does_not_let_a_record_dated_ahead_hold_back_its_partition(cluster, topic):
    def records(ahead):
        return (0, 0), (0, ahead), (0, ahead), (0, 1), (0, ahead), (0, 250), (1, ahead), (1, 2)

    assert after_an_outage(cluster, topic, records) == ([1, 4, 6, 8], [(0, 1), (0, 2), (0, 4), (1, 0)])


def test_nor_does_it_decide_about_one_that_is_the_last_of_its_partition(cluster, topic):
    assert after_an_outage(cluster, topic, lambda ahead: [(0, 0), (0, ahead)]) == ([1], [(0, 1)])


def test_quiet_hours_and_disorder_in_a_topics_past_make_no_rejects(cluster, topic):
    topic.every = HOUR
    topic.send((0, 0), (0, 5 * HOUR), (1, 4 * HOUR), (1, 1), (1, 2 * HOUR))
    assert outcome(cluster, topic, topic.submit(cluster, 6, rejects=True)) == ([1, 2, 3, 4, 5], [])


def test_a_transaction_may_stay_open_for_longer_than_brokers_may_be_silent(cluster, broker, topic):
    stuck = broker.producer(transactional_id=topic.name, transaction_timeout_ms=600_000)
    stuck.init_transactions(TIMEOUT_S)
    stuck.begin_transaction()
    topic.send((0, 0), by=stuck)
    topic.send((0, 10), (0, 110), (0, 210))
    run = topic.submit(cluster, 3)
    for _ in range(36):
        assert "do not answer" not in (cluster.status(run)["reason"] or "")
        time.sleep(0.5)
    stuck.abort_transaction(TIMEOUT_S)
    cluster.wait_for_phase(run, "finished")
    assert topic.output(cluster, run) == rows_of(topic.by_timestamps())
