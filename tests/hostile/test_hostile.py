"""Each case runs on a real cluster beside an innocent run. No worker dies, the innocent run is right, and the hostile
one is refused, ends or pauses, with a reason, within a minute. An endless one runs until it is cancelled."""

import contextlib
import json
import re
import select
import socket
import time
import urllib.error
import urllib.request

import pytest

import oracle
from harness import Cluster, load_case, wait_for
from harness.client import waits_for_disks
from harness.postgres import Postgres

from .case import load_hostile_cases
from .watch import Watch

WORKERS, THREADS, BUDGET = 2, 2, "512MiB"
# What the machine has for a worker and its child processes together.
MACHINE_BYTES = 1536 << 20
PROMISED_S = 60
SETTLED = ("finished", "failed", "paused")


@pytest.fixture(scope="session")
def innocent(tmp_path_factory):
    """A workflow, its data, and the right answer."""
    case, folder = load_case("loop/two_sinks_fed_by_day"), tmp_path_factory.mktemp("innocent")
    workflow, data = case.write(folder)
    return workflow, data, case.answer(data, folder / "want")


@pytest.mark.parametrize(
    "case", [pytest.param(case, marks=[pytest.mark.quiet] * case.quiet) for case in load_hostile_cases()]
)
def test_a_hostile_case_harms_no_one_else(case, innocent, claims, tmp_path, request):
    if case.known_bug:
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=case.known_bug))
    workflow, data = case.write(tmp_path, claims)
    with contextlib.ExitStack() as stack:
        variables = {"BATON_POSTGRES_DB": stack.enter_context(Postgres()).url} if case.delivery else {}
        cluster = Cluster(tmp_path / "cluster", WORKERS, "--memory", BUDGET, threads=THREADS, **variables)
        most_bytes = case.most_mib << 20 if case.most_mib else MACHINE_BYTES
        watch = stack.enter_context(Watch(stack.enter_context(cluster), most_bytes))

        def check_innocent(name):
            cluster.run(*innocent[:2], tmp_path / name)
            oracle.compare(innocent[2], tmp_path / name)

        beside = cluster.submit(*innocent[:2])
        outcome, reason = submit_and_settle(cluster, watch, workflow, data, {*SETTLED, case.outcome})
        assert outcome == case.outcome, reason
        for pattern in case.mentions:
            assert re.search(pattern, reason), f"`{pattern}` is not in: {reason[:2000]}"
        cluster.command("results", beside, "--follow", "--out", tmp_path / "beside")
        oracle.compare(innocent[2], tmp_path / "beside")

        if case.falls_back is not None:
            assert ("; the run goes on with" in cluster.command("explain", "bad").stdout) == case.falls_back
        if case.expect:
            cluster.command("results", "bad", "--out", tmp_path / "got")
            tables = oracle.read_output(tmp_path / "got")
            for name, rows in case.expect.items():
                assert [[row.pop("_version"), *row.values()] for row in tables[name].to_pylist()] == rows
        for flood in case.floods:
            with flooded(cluster, watch, **flood):
                check_innocent(f"flooded-{case.floods.index(flood)}")
        for asked in case.requests:
            for node in cluster.nodes("worker"):
                check_request(node["address"], **asked)
        if case.delivery:
            wait_for(f"a delivery with `{case.delivery}`", lambda: is_delivery(cluster, case.delivery), PROMISED_S)
        if case.resume_and_cancel:
            cluster.command("resume", "bad")
        if case.resume_and_cancel or outcome == "running":
            # By then an endless run has compiled its rules, and has every thread that it can get.
            at_work = watch.processor_seconds() + (1 if case.resume_and_cancel else 10)
            wait_for("the run to be at work", lambda: watch.processor_seconds() > at_work)
            began = time.monotonic()
            check_innocent("meanwhile")
            assert time.monotonic() < began + PROMISED_S, "the innocent run was kept waiting"
            assert cluster.status("bad")["phase"] == "running"
            check_cancel(cluster, watch)
        check_innocent("afterwards")


def test_pages_that_nobody_reads_keep_out_no_other_reader(claims, tmp_path):
    (case,) = (case for case in load_hostile_cases() if case.name == "requests/pages_that_nobody_reads")
    cluster = Cluster(tmp_path / "cluster", WORKERS, "--memory", BUDGET, threads=THREADS)
    with cluster, Watch(cluster, MACHINE_BYTES) as watch:
        outcome, reason = submit_and_settle(cluster, watch, *case.write(tmp_path, claims), SETTLED)
        assert outcome == "finished", reason
        with flooded(cluster, watch, case.floods[0]["path"], 20):
            cluster.command("results", "bad", "--out", tmp_path / "got", "--timeout", 10)


def submit_and_settle(cluster, watch, workflow, data, phases):
    """Gives the outcome, and what the analyst is told of it."""
    deadline = time.monotonic() + PROMISED_S
    submitted = cluster.command("submit", workflow, "--data", data, "--workers", WORKERS, "--id", "bad", check=False)
    assert time.monotonic() < deadline, "the submission was not answered in time"
    if submitted.returncode:
        return "refused", submitted.output

    def settled():
        assert watch.all_live(), "a worker has died"
        return (status := cluster.status("bad"))["phase"] in phases and not waits_for_disks(status) and status

    status = wait_for("the hostile run to end or pause", settled, deadline - time.monotonic())
    return status["phase"], status["reason"] or ""


def check_request(address, path, status, mentions=""):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        answer = opener.open(f"http://{address}{path}", timeout=PROMISED_S)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    with answer:
        body = answer.read().decode()
    assert answer.status == status and re.search(mentions, body), f"{path}: {answer.status} {body[:2000]}"


@contextlib.contextmanager
def flooded(cluster, watch, path, count, hangs_up=False):
    """Makes one request many times of every worker, and reads no answer. Work for clients that hang up must end."""
    with contextlib.ExitStack() as stack:
        waiting = select.poll()
        for node in cluster.nodes("worker"):
            host, port = node["address"].split(":")
            for _ in range(count):
                connection = stack.enter_context(socket.create_connection((host, int(port))))
                connection.sendall(f"GET {path} HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
                waiting.register(connection, select.POLLIN)
        answers = 1 if hangs_up else WORKERS * count
        wait_for("the answers to begin", lambda: len(waiting.poll(0)) >= answers, PROMISED_S)
        if hangs_up:
            stack.close()
            wait_for("the workers to be idle", lambda: is_idle(watch), PROMISED_S)
        yield


def is_idle(watch):
    before = watch.processor_seconds()
    time.sleep(1)
    return watch.processor_seconds() - before < 0.2


def is_delivery(cluster, pattern):
    return re.search(pattern, json.dumps(cluster.status("bad")["deliveries"]))


def check_cancel(cluster, watch):
    """The measure is processor time, which a busy host does not stretch: under a second for each worker."""
    cluster.command("cancel", "bad")
    before = watch.processor_seconds()
    time.sleep(3)
    assert watch.processor_seconds() - before < WORKERS
