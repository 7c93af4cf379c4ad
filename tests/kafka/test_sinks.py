"""Sinks that go to topics: what a consumer of committed messages finds there, whatever fails, and what is refused."""

import itertools
import json
import os
import re
import signal
import uuid
from collections import namedtuple

import pytest
from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaError, TopicPartition
from confluent_kafka.admin import OffsetSpec

from harness import Cluster, baton, wait_for
from harness.command import TIMEOUT_S
from harness.secured import SecuredCluster
from harness.small_runs import SmallRuns
from test_backup import submit
from test_backup_commits import COUNTER, amend, feed
from test_delivery_histories import reach, take_over
from test_manual_examples import fragment
from test_postgres import sink_writer, wait_for_reason

Message = namedtuple("Message", "partition key value")
DAYS = {"days": "days/{iteration}/"}
IDS = "SELECT value AS id FROM range(3)"
# The last messages of a transaction wait for a second, and the others go at once.
LINGERING = "?linger.ms=1000&batch.num.messages=50"


def to_topic(query, topic, iterations=1, key=(), connection="bus", **more):
    sink = {"from": "rows", "kafka": {"connection": connection, "topic": topic, "key": key}}
    return {"loop": {"iterations": iterations}, "steps": {"rows": query}, "sinks": {"out": sink}} | more


def ends(broker, topic):
    """With the messages of open and aborted transactions."""
    partitions = broker.admin.list_topics(topic).topics[topic].partitions
    found = broker.admin.list_offsets({TopicPartition(topic, it): OffsetSpec.latest() for it in partitions})
    return {key.partition: it.result(TIMEOUT_S).offset for key, it in found.items()}


def read(broker, topic, is_settled=True):
    """The committed messages, in each partition's order."""
    if is_settled:
        wait_for("the transactions to end", lambda: broker.is_stable(topic, ends(broker, topic)))
    settings = {"bootstrap.servers": broker.address, "group.id": "reader", "enable.auto.commit": False, "log_level": 0}
    settings |= {"isolation.level": "read_committed", "enable.partition.eof": True, "fetch.wait.max.ms": 10}
    consumer, left, messages = Consumer(settings | {"fetch.queue.backoff.ms": 1}), set(ends(broker, topic)), []
    consumer.assign([TopicPartition(topic, it, 0) for it in left])
    while left:
        for it in consumer.consume(10_000, 0.05):
            if it.error() and it.error().code() == KafkaError._PARTITION_EOF:
                left.discard(it.partition())
            elif not it.error():
                messages.append(Message(it.partition(), it.key(), json.loads(it.value())))
    consumer.close()
    return sorted(messages, key=lambda it: it.partition)


def values(broker, topic, name="id"):
    """In the sink's order, which each partition must have kept."""
    messages = read(broker, topic)
    places = [(it.partition, it.value["_version"], it.value["_row"]) for it in messages]
    assert places == sorted(places)
    return [it.value[name] for it in sorted(messages, key=lambda it: (it.value["_version"], it.value["_row"]))]


def deliver(runs, workflow, *options):
    run = runs.submit(workflow, *options)
    runs.cluster.command("status", run, "--follow")
    return run


def group_of(cluster, run):
    return f"baton-{cluster.status(run)['uid']}-kafka.bus"


def set_mark(broker, group, topic, version, metadata=""):
    wanted = ConsumerGroupTopicPartitions(group, [TopicPartition(topic, 0, version, metadata)])
    assert not broker.admin.alter_consumer_group_offsets([wanted])[group].result(TIMEOUT_S).topic_partitions[0].error


@pytest.fixture
def runs(cluster, tmp_path):
    return SmallRuns(cluster, tmp_path)


def test_the_manuals_sink_without_a_cluster(broker, tmp_path):
    broker.create(3, "flags")
    runs, steps = SmallRuns(None, tmp_path), {"flagged": "SELECT 7 AS claim_id, 0.5::DOUBLE AS score"}
    file = runs.file(fragment("kafka", "topic: flags") | {"steps": steps, "loop": {"iterations": 1}})
    env = os.environ | {"BATON_KAFKA_BUS": broker.secure()}
    baton("run", file, "--data", runs.data, "--out", tmp_path / "out", env=env)
    [(_, key, value)] = read(broker, "flags")
    assert re.fullmatch("[0-9a-f]{32}", value.pop("_uid")) and value.pop("_run")
    assert (key, value) == (b"7", {"_version": 1, "_row": 1, "claim_id": 7, "score": 0.5})


def test_values_and_keys(broker, runs):
    query = """SELECT value AS id, nullif('é "' || value, 'é "2') AS t, 9007199254740993 AS big,
        1.10 AS exact, 'NaN'::DOUBLE AS x, DATE '2024-02-29' AS day, TIMESTAMP '2024-01-01 00:00:00.5' AS at,
        [1, NULL] AS list, {'a': chr(10)} AS s FROM range(1, 3)"""
    topics = {broker.create(1): key for key in ([], ["t"], ["id", "t"])}
    sinks = {f"s{len(key)}": to_topic("", topic, key=key)["sinks"]["out"] for topic, key in topics.items()}
    run = deliver(runs, to_topic(query, "") | {"sinks": sinks})
    assert [[it.key and it.key.decode() for it in read(broker, topic)] for topic in topics] == [
        [None, None],
        ['é "1', None],
        ['{"id":1,"t":"é \\"1"}', '{"id":2,"t":null}'],
    ]
    added = {"_run": run, "_uid": runs.cluster.status(run)["uid"], "_version": 1, "_row": 2}
    own = {"id": 2, "t": None, "big": 9007199254740993, "exact": 1.1, "x": "NaN", "day": "2024-02-29"}
    own |= {"at": "2024-01-01T00:00:00.500", "list": [1, None], "s": {"a": "\n"}}
    assert read(broker, topic := next(iter(topics)))[1].value == added | own
    assert f"s0 is in the topic {topic} on bus up to version 1" in runs.cluster.command("status", run).stdout


def test_a_key_has_the_partition_that_javas_clients_give_it_and_baton_reads_the_topic(broker, runs):
    topic, theirs, producer = broker.create(5), broker.create(5), broker.producer(partitioner="murmur2")
    deliver(runs, to_topic("SELECT value % 20 AS id FROM range(40) WHERE $iteration % 3 > 0", topic, 9, ["id"]))
    for id in range(20):
        producer.produce(theirs, "{}", key=str(id))
    assert producer.flush(TIMEOUT_S) == 0
    assert {it[:2] for it in read(broker, topic)} == {it[:2] for it in read(broker, theirs)}
    assert values(broker, topic, "_version") == [it for it in range(1, 10) if it % 3 for _ in range(40)]
    live = {"kafka": {"connection": "bus", "topic": topic, "from": "earliest", "every": "3s"}, "columns": {"id": "INT"}}
    back = {"inputs": {"live": live}, "loop": {"iterations": 1}, "sinks": {"out": {"from": "live"}}}
    assert set(runs.column(runs.submit(back), "id")) == set(range(20))


def test_forks_and_sweeps_write_only_when_told(broker, runs):
    workflow = to_topic("SELECT $n AS n", topic := broker.create(1), 2, params={"n": 0})
    run = deliver(runs, workflow)
    assert runs.cluster.wait_for_phase(runs.fork(run, 1, "--set", "n=1"), "finished")["deliveries"] == []
    runs.cluster.command("sweep", runs.file(workflow), "--data", runs.data, "--set", "n=2,3")
    runs.cluster.command("status", runs.fork(run, 1, "--set", "n=4", "--deliver"), "--follow")
    assert [(it.value["_version"], it.value["n"]) for it in read(broker, topic)] == [(1, 0), (2, 0), (2, 4)]


def test_delivery_waits_for_a_topic_that_is_missing_or_refuses_a_message(broker, runs):
    query = "SELECT value AS id, repeat('x', CASE WHEN value = 99 THEN 2000000 ELSE 1 END) AS t FROM range(100)"
    run = runs.finish(to_topic(query, topic := uuid.uuid4().hex))
    wait_for_reason(runs.cluster, run, f"no topic `{topic}`")
    broker.create(1, topic, cleanup_policy="compact", compression_type="uncompressed")
    wait_for_reason(runs.cluster, run, "if there is no key")
    broker.configure(topic, cleanup_policy="delete")
    wait_for_reason(runs.cluster, run, "max.message.bytes")
    assert read(broker, topic, is_settled=False) == [] and "may never get" in runs.refusal("delete", run)
    broker.configure(topic, max_message_bytes="3000000")
    runs.cluster.command("status", run, "--follow")
    assert sorted(values(broker, topic)) == list(range(100))


def test_a_mark_is_renewed_and_a_lost_one_waits(broker, runs):
    run = deliver(runs, to_topic("SELECT $iteration AS id", topic := broker.create(1), 2))
    mark = broker.metadata_of(group := group_of(runs.cluster, run), topic)
    set_mark(broker, group, topic, 2, json.dumps(mark | {"written_at_s": 1}))
    renewed = wait_for("a renewal", lambda: (it := broker.metadata_of(group, topic))["written_at_s"] > 1 and it)
    assert (renewed["receipt"], values(broker, topic)) == (mark["receipt"], [1, 2])
    wait_for("the group to go", lambda: not broker.admin.delete_consumer_groups([group])[group].exception())
    assert f"{group} in {topic}:0" in wait_for_reason(runs.cluster, run, "baton redeliver")["reason"]
    set_mark(broker, group, topic, 1)
    runs.cluster.command("status", run, "--follow")
    assert [it.value["id"] for it in read(broker, topic)] == [1, 2, 2]
    broker.delete(topic)
    wait_for_reason(runs.cluster, run, "baton redeliver")
    broker.create(1, topic)
    runs.cluster.command("redeliver", run)
    runs.cluster.command("status", run, "--follow")
    assert values(broker, topic) == [1, 2]


class Stream:
    """The run `live`, on a cluster with `LINGERING` connections."""

    ROWS = 301

    def __init__(self, broker, cluster, folder, topic):
        self.broker, self.runs, self.topic, self.version = broker, SmallRuns(cluster, folder), topic, 0
        self.feed()
        workflow = to_topic("SELECT id FROM days", topic, "endless", ["id"], inputs=DAYS)
        workflow["sinks"]["out"]["order_by"] = ["id"]
        self.runs.submit(workflow, "--id", "live")
        reach(cluster, 1)

    def feed(self):
        self.version += 1
        self.runs.batch(self.version, {"id": range((self.version - 1) * self.ROWS, self.version * self.ROWS)})

    def stop_writer_in_a_transaction(self):
        """Gives the process, which has sent a part of a version."""

        def attempt():
            wait_for(
                "the transactions to end", lambda: self.broker.is_stable(self.topic, ends(self.broker, self.topic))
            )
            before, victim = ends(self.broker, self.topic), sink_writer(self.runs.cluster)["pid"]
            self.feed()
            wait_for("some messages", lambda: ends(self.broker, self.topic) != before)
            os.kill(victim, signal.SIGSTOP)
            if sum(ends(self.broker, self.topic).values()) - sum(before.values()) < self.ROWS:
                return victim
            os.kill(victim, signal.SIGCONT)
            reach(self.runs.cluster, self.version)

        return wait_for("an open transaction", attempt)

    def check(self):
        reach(self.runs.cluster, self.version)
        assert values(self.broker, self.topic) == list(range(self.version * self.ROWS))


def test_a_writer_freezes_or_dies_in_a_transaction(broker, tmp_path):
    with Cluster(tmp_path / "cluster", 3, BATON_KAFKA_BUS=broker.address + LINGERING) as cluster:
        stream = Stream(broker, cluster, tmp_path, broker.create(2))
        victim = stream.stop_writer_in_a_transaction()
        stream.check()
        os.kill(victim, signal.SIGCONT)
        os.kill(stream.stop_writer_in_a_transaction(), signal.SIGKILL)
        stream.check()


def test_a_transaction_that_takes_too_long_shows_nothing_and_comes_again(broker, tmp_path):
    connection = f"{broker.address}{LINGERING}&transaction.timeout.ms=8000"
    with Cluster(tmp_path / "cluster", 2, BATON_KAFKA_BUS=connection) as cluster:
        stream = Stream(broker, cluster, tmp_path, topic := broker.create(2))
        everyone = {stream.stop_writer_in_a_transaction()} | {it["pid"] for it in cluster.nodes("worker")}
        for pid in everyone:
            os.kill(pid, signal.SIGSTOP)
        shown = values(broker, topic)
        for pid in everyone:
            os.kill(pid, signal.SIGCONT)
        assert shown == list(range(len(shown))) and len(shown) % stream.ROWS == 0
        stream.check()


def test_a_worker_that_can_write_takes_over_from_one_that_can_only_read(broker, tmp_path):
    with Cluster(tmp_path / "cluster", 2, BATON_KAFKA_BUS=f"{broker.address}?transaction.timeout.ms=999000") as cluster:
        run = SmallRuns(cluster, tmp_path).finish(to_topic(IDS, topic := broker.create(1)))
        wait_for_reason(cluster, run, "transaction.max.timeout.ms")
        cluster.processes.env["BATON_KAFKA_BUS"], cluster.options[1] = broker.address, 3
        cluster.up()
        cluster.command("status", run, "--follow")
        assert sorted(values(broker, topic)) == [0, 1, 2]


@pytest.mark.parametrize(("differs", "more"), [(False, ""), (True, ""), (False, "retain: {versions: 4}")])
def test_a_restored_run_goes_on_only_if_it_has_the_rows_that_its_original_delivered(differs, more, broker, tmp_path):
    topic, versions = broker.create(1), itertools.count(1)

    def advance(cluster):
        feed(tmp_path, version := next(versions))
        return cluster.wait_for_version("live", version)

    sink = f"from: s, kafka: {{connection: bus, topic: '{topic}'}}"
    with Cluster(tmp_path / "a", 2, BATON_KAFKA_BUS=broker.address) as a:
        feed(tmp_path, next(versions))
        submit(a, tmp_path, COUNTER.replace("4", "endless").replace("from: s", sink) + more, "live", tmp_path)
        wait_for("versions to go", lambda: advance(a)["oldest_version"] > 1 or not more)
        a.command("backup", "--to", tmp_path / "place")
        if differs:
            amend(a, tmp_path, "live")
        reach(a, [advance(a) for _ in range(3)][-1]["saved_version"])
    theirs = values(broker, topic, "c")
    with Cluster(tmp_path / "b", 2, BATON_KAFKA_BUS=broker.address) as b:
        take_over(b, tmp_path)
        last = advance(b)["saved_version"]
        if differs:
            wait_for_reason(b, "live", "differs")
            assert values(broker, topic, "c") == theirs
            set_mark(broker, group_of(b, "live"), topic, len(theirs))
        reach(b, last)
        assert values(broker, topic, "c") == [*theirs, last - 1]


def test_rows_go_only_to_the_named_topics_and_where_as_few_may_read_them(broker, tmp_path):
    (tmp_path / "data/siu").mkdir(parents=True)
    (tmp_path / "data/open").mkdir()
    topic, variables = broker.create(1), {f"BATON_KAFKA_{it}": broker.address for it in ("BUS", "CASES", "FEED")}
    options = ["--restrict-data", f"{tmp_path / 'data/siu'}=siu", "--restrict-postgres", "cases=siu"]
    options += ["--allow-write", f"kafka://bus/{topic}", "--allow-write", "kafka://cases"]
    with SecuredCluster(tmp_path, 2, *options, **variables) as cluster:
        ann, bob = (SmallRuns(cluster.analyst(*who), tmp_path) for who in (("ann", "--groups", "siu"), ("bob",)))
        ann.put("siu/a.parquet", {"id": [7]})
        restricted = {"query": "SELECT id FROM t", "topic": topic, "inputs": {"t": "siu/"}}
        for who, workflow, words in [
            (bob, to_topic(IDS, f"{topic}2"), "--allow-write"),
            (bob, to_topic(IDS, topic, connection="feed"), "--allow-write"),
            (bob, to_topic(IDS, topic, connection="other"), "BATON_KAFKA_OTHER"),
            (bob, to_topic(IDS, topic, connection="cases"), "only for the group siu"),
            (ann, to_topic(**restricted), "more groups may read"),
        ]:
            assert words in who.refusal("submit", who.file(workflow), "--data", who.data / ("open" * (who is bob)))
        deliver(ann, to_topic(**restricted, connection="cases"))
        bob.root = bob.data / "open"
        deliver(bob, to_topic(IDS, topic))
        assert sorted(it.value["id"] for it in read(broker, topic)) == [0, 1, 2, 7]


def test_a_secured_cluster_writes_to_no_topic_by_default(broker, tmp_path):
    with SecuredCluster(tmp_path, 2, BATON_KAFKA_BUS=broker.address) as cluster:
        runs = SmallRuns(cluster, tmp_path)
        assert "--allow-write" in runs.refusal("submit", runs.file(to_topic(IDS, "flags")), "--data", runs.data)


def test_a_refused_login_is_explained_and_not_quoted(broker, tmp_path):
    with Cluster(tmp_path / "cluster", 2, BATON_KAFKA_BUS=broker.secure(password="hunter2")) as cluster:
        wait_for_reason(cluster, SmallRuns(cluster, tmp_path).finish(to_topic(IDS, "flags")), "refuse the login")
    assert not any("hunter2" in log.read_text() for log in tmp_path.glob("cluster/logs/*"))


@pytest.mark.parametrize(
    ("workflow", "words"),
    [
        (to_topic(IDS, "a b"), "cannot go to the topic"),
        (to_topic(IDS, "__consumer_offsets"), "Kafka's own"),
        (to_topic(IDS, "t", connection="host:9092"), "not a connection's name"),
        (to_topic(IDS, "t", key=["ID2"]), "ID2"),
        (to_topic("SELECT 1 AS _row", "t"), "`_row`"),
        (to_topic(IDS, "t", sinks={it: to_topic("", "t")["sinks"]["out"] for it in "ab"}), "goes to `t` already"),
    ],
)
def test_mistakes_are_found_before_a_run(workflow, words, tmp_path):
    runs = SmallRuns(None, tmp_path)
    refused = baton("check", runs.file(workflow), "--data", runs.data, check=False)
    assert refused.returncode and words in refused.stderr
