"""Whatever fails, a Delta table gets every saved version once, and no commit that names a missing file."""

import os
import re
import shutil
import signal
import threading

import pytest
from deltalake import CommitProperties, DeltaTable, Transaction, write_deltalake

from harness import Cluster, wait_for
from harness.s3 import S3, Proxy
from harness.small_runs import SmallRuns
from test_backup import submit
from test_backup_commits import COUNTER, amend, feed
from test_delivery_histories import reach, take_over
from test_postgres import delivery, sink_writer, wait_for_reason

from .test_delta_sinks import read, to_table

DAYS = {"days": "days/{iteration}/"}


class Bucket:
    """A table in S3. The workers reach it through a proxy, and the test directly."""

    def __init__(self, s3, proxy):
        self.s3, self.proxy, self.name = s3, proxy, s3.new_bucket()
        self.path = f"s3://{self.name}/lake/a table"
        self.options = {"storage_options": proxy.environment | {"AWS_ENDPOINT": f"http://127.0.0.1:{s3.port}"}}
        self.options["storage_options"]["AWS_REGION"] = "us-east-1"

    def ids(self):
        return read(self.path, **self.options)["id"].to_pylist()

    def files(self):
        listed = self.s3.client.list_objects_v2(Bucket=self.name)["Contents"]
        return [it["Key"] for it in listed if "/part-" in it["Key"]]

    def hold(self, method, pattern):
        """The next such request waits before the store. Gives the events of its arrival and of its release."""
        arrived, released = threading.Event(), threading.Event()

        def fault(its_method, path):
            if its_method == method and re.search(pattern, path) and not arrived.is_set():
                arrived.set()
                released.wait(240)

        self.proxy.fault = fault
        return arrived, released


@pytest.fixture
def bucket():
    with S3() as s3, Proxy(s3) as proxy:
        yield Bucket(s3, proxy)


@pytest.fixture
def runs(bucket, tmp_path):
    with Cluster(
        tmp_path / "cluster", 3, "--allow-write", f"s3://{bucket.name}/lake", **bucket.proxy.environment
    ) as it:
        yield SmallRuns(it, tmp_path)


def step(runs, bucket, version):
    runs.batch(version, {"id": [version]})
    if version == 1:
        runs.submit(to_table("SELECT id FROM days", bucket.path, 5, inputs=DAYS), "--id", "live")


def test_a_writer_is_deposed_at_each_step_of_a_commit(runs, bucket):
    steps = [("PUT", r"0\.json", signal.SIGSTOP), ("PUT", "part-", signal.SIGKILL)]
    steps += [("HEAD", "part-", signal.SIGSTOP), ("PUT", r"4\.json", signal.SIGSTOP)]
    for version, (method, pattern, fault) in enumerate(steps, 1):
        arrived, released = bucket.hold(method, pattern)
        step(runs, bucket, version)
        assert arrived.wait(240)
        os.kill(victim := sink_writer(runs.cluster)["pid"], fault)
        reach(runs.cluster, version)
        released.set()
        if fault == signal.SIGKILL:
            runs.cluster.up()
        else:
            os.kill(victim, signal.SIGCONT)
    wait_for(
        "the late commit", lambda: sum(it[0] == "PUT" and it[1].endswith("04.json") for it in bucket.proxy.log) > 1
    )
    assert bucket.ids() == [1, 2, 3, 4]


def test_lost_answers_false_answers_an_outage_and_a_vacuum_of_staged_files(runs, bucket):
    faults = [(".json", "hang_up"), (".json", "hang_up"), (".json", "maintenance"), (".parquet", "maintenance")]
    for version, (ending, fault) in enumerate(faults, 1):
        left = [fault]
        bucket.proxy.fault = lambda method, path, ending=ending, left=left: (
            left.pop() if left and method == "PUT" and path.endswith(ending) else None
        )
        step(runs, bucket, version)
        reach(runs.cluster, version)
        assert (left, bucket.ids()) == ([], list(range(1, version + 1)))
    bucket.proxy.fault = lambda *_: 403
    wait_for_reason(runs.cluster, "live", "cannot be used")
    assert "not known to have" in runs.refusal("delete", "live")
    arrived, released = bucket.hold("HEAD", "part-")
    runs.batch(5, {"id": [5]})
    assert arrived.wait(240)
    assert DeltaTable(bucket.path, **bucket.options).vacuum(0, False, False, full=True)
    released.set()
    reach(runs.cluster, 5)
    assert bucket.ids() == [1, 2, 3, 4, 5]


def test_a_file_that_a_vacuum_takes_around_its_commit_is_written_again(runs, bucket):
    step(runs, bucket, 1)
    reach(runs.cluster, 1)
    # A vacuum need not tell the log, so all that shows of it is that a file has gone.
    before, (arrived, released) = set(bucket.files()), bucket.hold("PUT", r"2\.json")
    step(runs, bucket, 2)
    assert arrived.wait(240)
    [staged] = set(bucket.files()) - before
    bucket.s3.client.delete_object(Bucket=bucket.name, Key=staged)
    released.set()
    wait_for("the file", lambda: staged in bucket.files())
    reach(runs.cluster, 2)
    assert bucket.ids() == [1, 2]
    # This one has chosen its files before the commit, and removes them after the writer's death.
    before = set(bucket.files())
    step(runs, bucket, 3)
    reach(runs.cluster, 3)
    os.kill(sink_writer(runs.cluster)["pid"], signal.SIGKILL)
    bucket.s3.client.delete_object(Bucket=bucket.name, Key=(set(bucket.files()) - before).pop())
    wait_for("the file", lambda: len(bucket.files()) == 3)
    assert bucket.ids() == [1, 2, 3]
    # What was rightly removed stays away.
    DeltaTable(bucket.path, **bucket.options).delete("id = 2")
    DeltaTable(bucket.path, **bucket.options).vacuum(0, False, False)
    step(runs, bucket, 4)
    reach(runs.cluster, 4)
    assert (bucket.ids(), staged in bucket.files()) == ([1, 3, 4], False)


def test_a_file_is_not_written_again_with_the_rows_of_a_partition_that_looks_alike(runs, bucket):
    query = "SELECT (value + $iteration) % 2 AS part, value AS id FROM range(2)"
    workflow = to_table(query, bucket.path, 2)
    workflow["sinks"]["out"] |= {"order_by": ["id"], "delta": {"path": bucket.path, "partition_by": ["part"]}}
    # Both versions must share their files.
    bucket.proxy.fault = lambda method, _: 403 if method == "PUT" else None
    run = runs.finish(workflow)
    bucket.proxy.fault = lambda *_: None
    runs.cluster.command("status", run, "--follow")

    def contents():
        return {it: bucket.s3.client.get_object(Bucket=bucket.name, Key=it)["Body"].read() for it in bucket.files()}

    before = contents()
    assert len(before) == 2 and len(set(map(len, before.values()))) == 1
    for name in before:
        bucket.s3.client.delete_object(Bucket=bucket.name, Key=name)
    wait_for("the files", lambda: set(bucket.files()) == set(before))
    assert contents() == before


def test_a_missing_file_that_cannot_be_written_again_is_reported(runs, bucket):
    step(runs, bucket, 1)
    reach(runs.cluster, 1)
    bucket.proxy.fault = lambda method, path: 403 if method == "PUT" and "part-" in path else None
    bucket.s3.client.delete_object(Bucket=bucket.name, Key=bucket.files()[0])
    assert wait_for_reason(runs.cluster, "live", "cannot be written again")["version"] == 0
    runs.cluster.command("cancel", "live")
    assert "may never get" in runs.refusal("delete", "live")
    DeltaTable(bucket.path, **bucket.options).repair(dry_run=False)
    reach(runs.cluster, 1)


def test_a_worker_that_can_commit_takes_over_and_retries_leave_no_files(bucket, tmp_path):
    options = "--allow-write", f"s3://{bucket.name}/lake"
    with Cluster(tmp_path / "cluster", 2, *options, **bucket.proxy.environment) as cluster, Proxy(bucket.s3) as other:
        step(runs := SmallRuns(cluster, tmp_path), bucket, 1)
        reach(cluster, 1)
        bucket.proxy.fault = lambda method, path: 403 if method == "PUT" and "_delta_log" in path else None
        step(runs, bucket, 2)
        wait_for("some retries", lambda: sum(it[2] == 403 for it in bucket.proxy.log) > 4)
        assert len(bucket.files()) == 2
        cluster.processes.env |= other.environment
        cluster.options[1] = 3
        cluster.up()
        reach(cluster, 2)
        assert bucket.ids() == [1, 2]


def test_a_store_that_would_replace_a_commit_gets_none(runs, bucket):
    bucket.proxy.fault = lambda *_: "ignore_conditions"
    wait_for_reason(runs.cluster, runs.finish(to_table("SELECT 1 AS id", bucket.path)), "ignores If-None-Match")
    assert [it["Key"] for it in bucket.s3.client.list_objects_v2(Bucket=bucket.name)["Contents"]] == [
        "lake/a table/_baton_probe"
    ]


def test_a_holder_dies_while_it_writes_its_files(runs, bucket):
    runs.put("t.parquet", {"id": range(1_000_000)}, row_group_size=100_000)
    arrived, released = bucket.hold("PUT", "part-")
    query = "SELECT id, sqrt(id) AS x, ln(id + 1) AS y FROM t"
    run = runs.finish(to_table(query, bucket.path, inputs={"t": "t.parquet"}))
    assert arrived.wait(240)
    victim = next(it for it in runs.cluster.nodes("worker") if it != sink_writer(runs.cluster))
    os.kill(victim["pid"], signal.SIGKILL)
    released.set()
    runs.cluster.command("status", run, "--follow")
    assert bucket.ids() == list(range(1_000_000))


def test_a_worker_that_may_write_takes_over_from_one_that_may_not(tmp_path):
    (lake := tmp_path / "lake").mkdir()
    with Cluster(tmp_path / "cluster", 2) as cluster:
        runs = SmallRuns(cluster, tmp_path)
        runs.batch(1, {"id": [1]})
        runs.submit(to_table("SELECT id FROM days", lake / "t", 2, inputs=DAYS), "--id", "live")
        reach(cluster, 1)
        before = sink_writer(cluster)
        # One worker keeps its rights, and sleeps until the other has the lease again.
        [other] = (it for it in cluster.nodes("worker") if it != before)
        os.kill(other["pid"], signal.SIGSTOP)
        os.kill(before["pid"], signal.SIGKILL)
        text = cluster.file.read_text()
        cluster.file.write_text(re.sub(r'"allow_write": \[\]', '"allow_write": ["s3://other"]', text))
        threading.Timer(3, os.kill, [other["pid"], signal.SIGCONT]).start()
        cluster.up()
        runs.batch(2, {"id": [2]})
        reach(cluster, 2)
        assert (sink_writer(cluster)["name"], read(lake / "t")["id"].to_pylist()) == (other["name"], [1, 2])


def delivered(path, more=""):
    return COUNTER.replace("4", "endless").replace("from: s", f"from: s, delta: {{path: '{path}'}}") + more


def test_a_table_that_goes_back_gets_the_rest_and_one_that_is_gone_waits(tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        feed(tmp_path, 1)
        submit(cluster, tmp_path, delivered(path := tmp_path / "table"), "live", tmp_path)
        reach(cluster, 1)
        shutil.copytree(path, tmp_path / "copy")
        feed(tmp_path, 2)
        reach(cluster, 2)
        path.rename(tmp_path / "newer")
        wait_for_reason(cluster, "live", "baton redeliver")
        assert not path.exists()
        (tmp_path / "copy").rename(path)
        reach(cluster, 2)
        assert read(path)["c"].to_pylist() == [0, 1]
        path.rename(tmp_path / "again")
        wait_for_reason(cluster, "live", "baton redeliver")
        cluster.command("redeliver", "live")
        reach(cluster, 2)
        DeltaTable(path).delete("c = 0")
        feed(tmp_path, 3)
        reach(cluster, 3)
        assert read(path)["c"].to_pylist() == [1, 2]


@pytest.mark.parametrize(("differs", "more"), [(False, ""), (True, ""), (False, "retain: {versions: 4}")])
def test_a_restored_run_goes_on_only_if_it_has_the_rows_that_its_original_delivered(differs, more, tmp_path):
    def advance(cluster):
        feed(tmp_path, version := len(list(tmp_path.glob("days/*"))) + 1)
        return cluster.wait_for_version("live", version)

    with Cluster(tmp_path / "a", 2) as a:
        feed(tmp_path, 1)
        submit(a, tmp_path, delivered(path := tmp_path / "table", more), "live", tmp_path)
        wait_for("versions to go", lambda: advance(a)["oldest_version"] > 1 or not more)
        a.command("backup", "--to", tmp_path / "place")
        if differs:
            amend(a, tmp_path, "live")
        reach(a, [advance(a) for _ in range(3)][-1]["saved_version"])
    with Cluster(tmp_path / "b", 2) as b:
        take_over(b, tmp_path)
        last = advance(b)["saved_version"]
        if differs:
            reason = wait_for_reason(b, "live", "differs")["reason"]
            app, sound = re.search(r"appId `(.*)` and the version (\d+)$", reason).groups()
            DeltaTable(path).delete(f"_version > {sound}")
            mark = CommitProperties(app_transactions=[Transaction(app, int(sound))])
            write_deltalake(path, read(path).slice(0, 0), mode="append", commit_properties=mark)
        reach(b, last)
        assert (read(path)["c"].to_pylist(), delivery(b, "live")["reason"]) == (list(range(last)), None)
