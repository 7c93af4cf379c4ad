"""Which records a batch has."""

import random

from jsonschema import validate

from harness.command import TIMEOUT_S
from harness.experiments import answers
from test_descriptions import API

from .topics import cuts_of, lags_of, now_ms, rows_of


def test_the_timestamps_decide_the_batches_in_every_compression(cluster, broker, topic):
    chance = random.Random(1)
    topic.send((0, -500), (0, 10), (0, -400), (1, 99), (1, 100), (1, 0))
    for turn, codec in enumerate(["none", "gzip", "snappy", "lz4", "zstd"]):
        topic.producer = broker.producer(compression_type=codec, linger_ms=100)
        topic.send(*[(chance.choice([0, 0, 0, 1]), 600 * turn + at + chance.randrange(-150, 50)) for at in range(400)])
    cluster.wait_for_phase(run := topic.submit(cluster, 30), "finished")
    assert topic.output(cluster, run) == rows_of(topic.by_timestamps())
    cuts = cuts_of(cluster, run)
    assert [cut["version"] for cut in cuts] == list(range(1, 31))
    assert [part["start"] for part in cuts[0]["partitions"]] == [1, 0, 0]
    assert answers(cluster, "show", run)[0]["cuts"] == cuts[-20:]
    assert "offsets" in cluster.command("show", run).stdout


def test_a_cut_is_as_the_api_describes_it(cluster, topic):
    topic.send((0, 0), (0, 100))
    cluster.wait_for_phase(run := topic.submit(cluster, 2), "finished")
    validate(cuts_of(cluster, run)[1], API["components"]["schemas"]["TopicCut"])


def test_large_batches_are_cut_on_several_threads_as_on_one(cluster, topic):
    topic.send(*[(number % 7 % 3, number // 100) for number in range(30_000)])
    cluster.wait_for_phase(run := topic.submit(cluster, 4), "finished")
    assert topic.output(cluster, run) == rows_of(topic.by_timestamps())


def test_only_committed_records_count(cluster, broker, topic):
    first, second = (broker.producer(transactional_id=topic.name + it, transaction_timeout_ms=600_000) for it in "ab")
    for producer in (first, second):
        producer.init_transactions(TIMEOUT_S)
        producer.begin_transaction()
    # If the aborted record ended a batch, the committed one after it would be in the ninth.
    topic.send((0, 850), (1, 10), by=first)
    topic.committed += topic.send((0, 20), (0, 120), by=second)
    second.commit_transaction(TIMEOUT_S)
    # All that is stable in this partition is aborted, and the marker which says so lies behind an open transaction.
    second.begin_transaction()
    undecided = topic.send((1, 30), by=second)
    first.abort_transaction(TIMEOUT_S)
    topic.send((0, 220), (2, 230))
    broker.await_stable(topic.name, {0: 6, 1: 1})
    topic.send((1, 140))
    run = topic.submit(cluster, 10)
    assert cluster.wait_for_status(run, "a wait", has_settled)["saved_version"] == 0

    second.commit_transaction(TIMEOUT_S)
    topic.committed += undecided
    cluster.wait_for_phase(run, "finished")
    assert topic.output(cluster, run) == rows_of(before := topic.by_timestamps())

    second.begin_transaction()
    (late,) = topic.send((1, 30), by=second)
    second.commit_transaction(TIMEOUT_S)
    fork = cluster.command("fork", run, "--at", 1, "--file", topic.workflow(12)).stdout.strip()
    cluster.wait_for_phase(fork, "finished")
    assert topic.output(cluster, fork) == rows_of(before | {late.id: 11}, after=1)


def has_settled(status):
    return status["saved_version"] or "transaction" in (status["reason"] or "")


def test_idle_and_added_partitions_late_records_and_what_a_fork_makes_of_them(cluster, broker, topic):
    topic.start = now_ms()
    cluster.wait_for_version(run := topic.submit(cluster), 3)
    [late] = topic.send((1, 0))
    [early] = topic.send((0, topic.now() + 500))
    topic.await_all(cluster, run)
    broker.grow(topic.name, 5)
    topic.producer = broker.producer()
    topic.send((4, 0), (4, topic.now()), (0, topic.now()))
    last = topic.await_all(cluster, run)
    cluster.wait_for_version(run, last + 3)
    cluster.command("cancel", run)
    batches = topic.by_cuts(cuts := cuts_of(cluster, run))
    assert batches[late.id] > 3 and batches[early.id] > early.time // 100
    assert (len(cuts[0]["partitions"]), len(cuts[-1]["partitions"])) == (3, 5)
    assert topic.output(cluster, run) == rows_of(batches)

    # Cut anew, the late records would be in the first batch.
    fork = cluster.command("fork", run, "--at", 1, "--file", topic.workflow(last)).stdout.strip()
    assert {"id": late.id} in answers(cluster, "preview", run, "live", "--at", batches[late.id])
    cluster.command("delete", run)
    cluster.wait_for_phase(fork, "finished")
    assert cuts_of(cluster, fork) == cuts[1:last]
    assert topic.output(cluster, fork) == rows_of(batches)


def test_status_and_metrics_say_how_far_a_run_lags(cluster, topic):
    topic.start, topic.every = now_ms() - 5_400_000, 3_600_000
    assert cluster.wait_for_version(hourly := topic.submit(cluster), 1)["lag_ms"] == 0
    topic.every = 10
    cluster.command("pause", behind := topic.submit(cluster))
    before, status, after = topic.now(), cluster.status(behind), topic.now()
    assert before <= status["lag_ms"] + 10 * (status["saved_version"] + 1) <= after
    assert "s behind Kafka" in cluster.command("status", behind).stdout
    lags = lags_of(cluster)
    assert lags[hourly] == 0 and lags[behind] >= status["lag_ms"] / 1000
    for run in (hourly, behind):
        cluster.command("cancel", run)
        assert cluster.status(run)["lag_ms"] is None
