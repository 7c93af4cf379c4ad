"""A client moves between nodes, and misses and repeats nothing."""

import contextlib
import json
import os
import signal
import subprocess
import urllib.error
import urllib.request

import pyarrow.parquet as pq
import pytest

import oracle
from harness import BATON, Case, Cluster, baton, find, wait_for
from harness.feed import FedRun


@contextlib.contextmanager
def start(*arguments):
    """A command in the background. It is waited for, unless the test has failed: a follower might never end."""
    with subprocess.Popen([BATON, *map(str, arguments)], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        except BaseException:
            process.kill()
            raise
        # To close the pipe first would end the command, whatever it was going to exit with.
        process.stdout.read()


def versions_of(lines):
    return [json.loads(line)["version"] for line in lines]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_followers_leave_a_failed_node(fault, tmp_path):
    with Cluster(tmp_path / "cluster", 3) as cluster:
        run = FedRun(cluster, tmp_path)
        workers = cluster.nodes("worker")
        addresses = ",".join(node["address"] for node in workers)
        with (
            start("state", run.id, "--cluster", addresses, "--follow", "--json") as state,
            start("results", run.id, "--cluster", addresses, "--follow", "--out", tmp_path / "got") as results,
        ):
            run.advance(4)
            lines = [state.stdout.readline() for _ in range(4)]
            os.kill(workers[0]["pid"], fault)
            baton("status", run.id, "--cluster", addresses)
            run.feed(run.last)
            lines += state.stdout.readlines()
        assert state.returncode == results.returncode == 0
    assert versions_of(lines) == list(range(1, run.last + 1))
    oracle.compare(run.want, tmp_path / "got")


def test_a_follower_waits_out_a_restart_while_other_commands_give_up(tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        run = FedRun(cluster, tmp_path)
        with start("state", run.id, "--cluster", cluster.file, "--follow", "--json") as state:
            run.advance(4)
            lines = [state.stdout.readline() for _ in range(4)]
            baton("down", "--dir", cluster.folder)
            refused = cluster.command("status", run.id, check=False)
            cluster.up()
            run.feed(run.last)
            lines += state.stdout.readlines()
    assert refused.returncode != 0 and "baton up" in refused.stderr
    assert state.returncode == 0 and versions_of(lines) == list(range(1, run.last + 1))


def files_in(folder):
    """With those that are being written."""
    return len(find(folder, "*/*/*"))


def test_results_carry_on_after_kills(cluster, tmp_path):
    run = FedRun(cluster, tmp_path)
    got = tmp_path / "got"
    for version in range(2, run.last + 1):
        before = files_in(got)
        with start("results", run.id, "--cluster", cluster.file, "--follow", "--out", got) as results:
            run.feed(version)
            # No pause between the looks, so that the kill comes between one table's file and another's.
            while results.poll() is None and files_in(got) == before:
                pass
            results.kill()
    oracle.compare(run.want, run.results("--follow"))


def test_results_refuse_the_folder_of_a_deleted_run_with_the_same_id(cluster, tmp_path):
    first = FedRun(cluster, tmp_path / "first", "--id", "twice")
    first.advance(2)
    got = first.results()
    cluster.command("cancel", first.id)
    cluster.command("delete", first.id)
    second = FedRun(cluster, tmp_path / "second", "--id", "twice")
    second.advance(second.last)
    refused = cluster.command("results", second.id, "--out", got, check=False)
    assert refused.returncode != 0 and "another run" in refused.stderr


def test_a_refused_run_leaves_the_output_that_it_was_to_replace(cluster, tmp_path):
    def run(query):
        path = tmp_path / "replacing.yaml"
        path.write_text(f"loop: {{iterations: 1}}\nsteps: {{s: {query}}}\nsinks: {{s: {{from: s}}}}")
        done = cluster.command("run", path, "--data", tmp_path, "--out", tmp_path / "out", "--overwrite", check=False)
        return done.returncode, [pq.read_table(file)["x"].to_pylist() for file in tmp_path.glob("out/sinks/s/*")]

    assert run("SELECT 1 AS x") == (0, [[1]])
    assert run("SELECT mistyped AS x") == (1, [[1]])
    assert run("SELECT 2 AS x") == (0, [[2]])


@pytest.mark.parametrize(
    ("own", "code"),
    [
        ("decisions.csv", 0),
        ("reviewed/monday.xlsx", 0),
        ("2024-01.parquet", 1),
        ("old/a.parquet", 1),
        (".backup/a.parquet", 0),
        ("export.parquet/note.txt", 1),
    ],
)
def test_overwriting_leaves_the_users_files_in_a_tables_folder(own, code, cluster, tmp_path):
    def run(value):
        path = tmp_path / "replacing.yaml"
        path.write_text(f"loop: {{iterations: 1}}\nsteps: {{s: SELECT {value} AS x}}\nsinks: {{s: {{from: s}}}}")
        done = cluster.command("run", path, "--data", tmp_path, "--out", tmp_path / "out", "--overwrite", check=False)
        return done.returncode, [pq.read_table(file)["x"].to_pylist() for file in tmp_path.glob("out/sinks/s/0*")]

    assert run(1) == (0, [[1]])
    file = tmp_path / "out/sinks/s" / own
    file.parent.mkdir(exist_ok=True)
    file.write_text("mine")
    assert run(2) == (code, [[1]] if code else [[2]])
    assert file.read_text() == "mine"


def test_a_file_that_overwriting_has_left_does_not_stop_the_next_run(cluster, tmp_path):
    path, note = tmp_path / "renamed.yaml", tmp_path / "out/sinks/first/.backup/a.parquet"
    for sink in ("first", "second", "second"):
        path.write_text(f"loop: {{iterations: 1}}\nsteps: {{s: SELECT 1 AS x}}\nsinks: {{{sink}: {{from: s}}}}")
        cluster.command("run", path, "--data", tmp_path, "--out", tmp_path / "out", "--overwrite")
        note.parent.mkdir(exist_ok=True)
        note.touch()
        (note.parent.parent / "note.txt").touch()


def test_a_proxy_in_the_environment_is_not_used(cluster):
    proxies = {name: "http://127.0.0.1:9" for name in ("http_proxy", "HTTP_PROXY", "all_proxy")}
    baton("status", "--cluster", cluster.file, env=os.environ | proxies | {"no_proxy": "", "NO_PROXY": ""})


def ask(cluster, method, path, body=None):
    url = f"http://{cluster.nodes('worker')[0]['address']}{path}"
    request = urllib.request.Request(url, body, {"content-type": "application/json"}, method=method)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
            return answer.status, json.load(answer)
    except urllib.error.HTTPError as refusal:
        return refusal.code, json.load(refusal)


def test_any_http_client_can_read_the_state(cluster, tmp_path):
    run = FedRun(cluster, tmp_path)
    run.advance(run.last)
    _, page = ask(cluster, "GET", f"/v1/runs/{run.id}/state?from=11")
    assert page["versions"][0] == {"version": 11, "tables": {"knob": [{"k": 42}]}}
    wait_for("the end", lambda: ask(cluster, "GET", f"/v1/runs/{run.id}")[1]["phase"] == "finished")


@pytest.mark.parametrize(
    "method, path, body, status",
    [
        ("POST", "/v1/runs", b"{", 400),
        ("POST", "/v1/runs", b'{"id": "a/b", "workflow": "", "data": "/", "owner": "me"}', 400),
        ("POST", "/v1/runs", b'{"id": "a", "workflow": "[", "data": "/", "owner": "me"}', 422),
        ("POST", "/v1/runs/x/explode", None, 400),
        ("GET", "/v1/runs/x/state?from=0", None, 400),
        ("GET", "/v1/runs/x/state?from=-1", None, 400),
        ("GET", "/v1/runs/x/state?from=18446744073709551615", None, 404),
        ("GET", "/v2", None, 400),
    ],
)
def test_a_bad_request_gets_a_refusal(method, path, body, status, cluster):
    assert ask(cluster, method, path, body)[0] == status
    assert ask(cluster, "GET", "/health")[0] == 200


def test_large_versions_are_read_ahead_and_come_once_and_in_order(tmp_path):
    """Versions 4 and 5 are small, so the page that has them also has one that was asked for ahead. The second
    reader loses its node, most likely with requests open."""
    case = Case.parse(
        "large_versions",
        """
name: large_versions
inputs: {t: t/}
loop: {iterations: 9}
steps:
  out: >
    SELECT id, repeat('x', 1000) || CAST(id * $iteration AS VARCHAR) AS words
    FROM t WHERE id < 5 OR $iteration NOT IN (4, 5)
sinks:
  out: {from: out, order_by: [id]}
---
data: {t/: SELECT i AS id FROM range(9000) r(i)}
""",
    )
    workflow, data = case.write(tmp_path)
    with Cluster(tmp_path / "cluster", 3) as cluster:
        run = cluster.submit(workflow, data)
        cluster.command("results", run, "--follow", "--out", tmp_path / "followed")
        workers = cluster.nodes("worker")
        addresses = ",".join(node["address"] for node in workers)
        with start("results", run, "--cluster", addresses, "--out", tmp_path / "fetched") as results:
            wait_for("the first page", (tmp_path / "fetched/.baton/run.json").exists)
            os.kill(workers[0]["pid"], signal.SIGKILL)
        assert results.returncode == 0
    want = case.answer(data, tmp_path / "want")
    oracle.compare(want, tmp_path / "followed")
    oracle.compare(want, tmp_path / "fetched")
