"""What becomes of a record, and of a workflow or a connection that is wrong."""

import os
from datetime import UTC, date, datetime
from decimal import Decimal

import oracle
from harness import Processes, baton
from harness.postgres import PASSWORD, make_certificate

from .topics import cuts_of, moment, rows_of

UNREADABLE = [b"", b"{", b"[1]", b'{"id": 1} 2', b'{"id": "\xff"}', b'{"id": 1.5}', b'{"id": 9223372036854775808}']
UNREADABLE += [b'{"id": "x"}', b'{"id": ' + b"[" * 100_000, None]


def test_fields_get_their_declared_types(cluster, topic):
    topic.send(
        (0, 0, r'{"n": 1, "t": "a\n\u00e9", "d": 12.5, "f": 1e-3, "b": true, "day": "2027-01-02", "more": {"n": [7]}}'),
        (0, 0, '{"n": "2", "t": "", "d": "-10e-2", "f": null, "at": "2027-01-02T03:04:05+01:00"}'),
        (0, 0, '{"n": 9, "t": "gone", "d": 0.001, "f": 1}'),
        (0, 0, r'{"\u006e": 3.0, "t": {"a": [1]}, "d": 1.2E7}'),
    )
    workflow = f"""
    inputs:
      live:
        kafka: {{connection: bus, topic: {topic.name}, from: "{moment(topic.start)}", every: 1h}}
        columns: {{n: INTEGER, t: VARCHAR, d: "DECIMAL(12, 2)", f: DOUBLE, b: BOOLEAN, day: DATE, at: TIMESTAMPTZ}}
        rejects: bad
    loop: {{iterations: 1}}
    sinks: {{rows: {{from: live}}}}
    """
    cluster.wait_for_phase(run := cluster.submit(topic.write(workflow), topic.folder), "finished")
    assert [{key: it for key, it in row.items() if it is not None} for row in topic.output(cluster, run)] == [
        {"_version": 1, "n": 1, "t": "a\né", "d": Decimal("12.5"), "f": 0.001, "b": True, "day": date(2027, 1, 2)},
        {"_version": 1, "n": 2, "t": "", "d": Decimal("-0.1"), "at": datetime(2027, 1, 2, 2, 4, 5, tzinfo=UTC)},
        {"_version": 1, "n": 3, "t": '{"a": [1]}', "d": Decimal(12_000_000)},
    ]


def test_a_record_that_cannot_be_read_fails_its_iteration_or_is_a_reject(cluster, topic):
    topic.send((1, 0), (1, 100), (2, 210))
    bad = topic.send(*[(1, 200, value) for value in UNREADABLE], (1, topic.now() + 7_200_000, '{"id": 0}'))
    topic.send((1, 250), (1, 300))
    status = cluster.wait_for_phase(topic.submit(cluster, 5), "failed")
    assert status["saved_version"] == 2 and "partition 1, offset 2" in status["reason"]

    cluster.wait_for_phase(run := topic.submit(cluster, 5, rejects=True), "finished")
    assert topic.output(cluster, run) == rows_of(topic.by_timestamps())
    rejects = topic.output(cluster, run, "bad")
    assert [(it["_version"], it["partition"], it["offset"]) for it in rejects] == [(3, 1, it.offset) for it in bad]
    assert rejects[5]["value"] == '{"id": 1.5}' and "`id` is 1.5" in rejects[5]["error"]
    assert "ahead of the clock" in rejects[-1]["error"]
    assert cuts_of(cluster, run)[2]["partitions"][1]["dated_ahead"] == 1


def refusal(topic, workflow, connection):
    env = os.environ | {"BATON_KAFKA_BUS": connection}
    done = baton("check", workflow, "--data", topic.folder, env=env, check=False)
    assert done.returncode and PASSWORD not in done.output
    return done.output


def test_tls_and_sasl(broker, topic, tmp_path):
    topic.send((0, 0), (1, 100), (2, 200))
    workflow = topic.workflow(3)
    for mechanism in ("SCRAM-SHA-512", "PLAIN"):
        with Processes(BATON_KAFKA_BUS=broker.secure(mechanism)) as processes:
            baton("run", workflow, "--data", tmp_path, "--out", tmp_path / mechanism, "--workers", 2, env=processes.env)
        assert oracle.read_output(tmp_path / mechanism)["sinks/rows"].to_pylist() == rows_of(topic.by_timestamps())
    assert "refuse the login in BATON_KAFKA_BUS" in refusal(topic, workflow, broker.secure(password=PASSWORD + "x"))
    assert "TLS has failed" in refusal(topic, workflow, broker.secure(authority=make_certificate(tmp_path, "other")))
    assert "`sasl.pasword` is unknown" in refusal(topic, workflow, f"{broker.address}?sasl.pasword={PASSWORD}")


def test_mistakes_in_the_workflow_are_named(broker, topic):
    right = topic.workflow(rejects=True).read_text()
    for written, wrong, message in [
        ("connection: bus", "connection: tram", "BATON_KAFKA_TRAM"),
        (topic.name, "absent", "is no topic"),
        (topic.name, broker.create(1, cleanup_policy="compact,delete"), "is compacted"),
        (topic.name, "a/b", "`topic` cannot be `a/b`"),
        ("+00:00", "", "with its offset"),
        ("every: 100ms", "every: 100", "`every` cannot be `100`"),
        ("every: 100ms", "every: 0s", "`every` cannot be `0s`"),
        ("every: 100ms, ", "", "`kafka` has no `every`"),
        ("columns: {id: BIGINT}", "", "`live` has no `columns`"),
        ("rejects: bad", "rejects: rows", "already the name"),
        ("rejects: bad", "path: claims/", "only one source"),
        ("kafka: {", "path: x.csv # {", "only an input with `kafka`"),
    ]:
        assert message in refusal(topic, topic.write(right.replace(written, wrong)), broker.address)
