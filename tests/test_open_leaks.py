"""Leaks that are still open. Each test demands the right behaviour, and fails at its last line."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import lightgbm
import pandas as pd
import pytest

from harness import Cluster, baton
from harness.command import dying, find, wait_for
from harness.other_host import on_host
from harness.secured import SecuredCluster
from harness.small_runs import SmallRuns

NAMES = ["Quentin Zabrowski", "Xenia Vandeleur"]


def still_open(entry):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/R2-{entry}.md")


revived = still_open("S9-a-revoked-token-works-again")
in_the_catalog = still_open("S11-values-of-rows-reach-the-catalog")


def reading(source, query="SELECT count(*) AS n FROM t"):
    return {"inputs": {"t": source}, "loop": {"iterations": 2}, "steps": {"s": query}, "sinks": {"out": {"from": "s"}}}


def stored(cluster, role):
    contents = b""
    for file in (file for node in cluster.nodes(role) for file in find(node["dir"], "**")):
        with contextlib.suppress(OSError):
            contents += file.read_bytes()
    return contents


def has_a_name(cluster, role):
    return NAMES[0].encode() in stored(cluster, role)


def kill(node):
    """Gives its command line."""
    command = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
    with dying(node["name"], [node["pid"]]):
        os.kill(node["pid"], signal.SIGKILL)
    return command


def start(cluster, command):
    subprocess.Popen(command, env=cluster.processes.env, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def verdict(cluster, token, method="GET", body=None):
    """The first worker's, once it can give one."""

    def ask():
        with contextlib.suppress(OSError):
            return (status := cluster.request(method, "/v1/runs", token, body).status) != 503 and status

    return wait_for("an answer", ask)


@pytest.fixture
def runs(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        yield SmallRuns(cluster, tmp_path)


@still_open("S6-other-users-of-the-host-read-through-up")
def test_another_user_of_the_host_gets_nothing_from_a_plain_cluster(tmp_path):
    assert os.getuid() == 0, "only root can act as another user"
    with Cluster(tmp_path / "cluster", 2) as cluster:
        host, port = cluster.nodes("worker")[0]["address"].split(":")
        ask = rf"exec 3<>/dev/tcp/{host}/{port}; printf 'GET /v1/runs HTTP/1.0\r\nHost: {host}\r\n\r\n' >&3; cat <&3"
        answer = subprocess.run(["bash", "-c", ask], user="nobody", cwd="/", capture_output=True, text=True).stdout
        assert "200 OK" not in answer


@still_open("S8-a-worker-without-a-restriction-lets-outsiders-in")
def test_a_restriction_holds_at_a_worker_that_was_started_without_it(tmp_path):
    (tmp_path / "data/siu").mkdir(parents=True)
    with SecuredCluster(tmp_path, 2, "--restrict-data", f"{tmp_path}/data/siu=siu") as cluster:
        runs, outsider = SmallRuns(cluster, tmp_path), cluster.token("bob")
        runs.put("siu/a.parquet", {"name": NAMES})
        command = kill(cluster.nodes("worker")[0])
        at = command.index("--restrict-data")
        start(cluster, command[:at] + command[at + 2 :])
        body = {"id": "his", "workflow": runs.file(reading("siu/")).read_text(), "data": str(runs.data)}
        assert verdict(cluster, outsider, "POST", body) == 403


def revoked_token_of_no_cluster(cluster, env=None):
    """Leaves the cluster down."""
    baton("down", "--dir", cluster.folder)
    token = baton("token", "eve", "--dir", cluster.authority, env=env, check=False).stdout.strip()
    cluster.up()
    cluster.command("revoke", "eve")
    baton("down", "--dir", cluster.folder)
    return token


@revived
def test_a_token_stays_revoked_on_empty_folders(runs):
    token = revoked_token_of_no_cluster(cluster := runs.cluster)
    for node in cluster.nodes():
        shutil.rmtree(node["dir"])
    cluster.up()
    assert verdict(cluster, token) == 401


@revived
def test_a_token_from_a_fast_clock_stays_revoked_when_its_date_comes(runs):
    later = on_host(runs.folder, socket.gethostname(), 3600)
    token = revoked_token_of_no_cluster(cluster := runs.cluster, os.environ | later)
    cluster.processes.env |= later
    cluster.up()
    assert verdict(cluster, token) == 401


@revived
def test_a_token_stays_revoked_when_the_workers_that_knew_it_are_forgotten(tmp_path):
    with SecuredCluster(tmp_path, 4, BATON_SPARE_MACHINES="0") as cluster:
        token, [catalog], workers = cluster.token("eve"), cluster.nodes("catalog"), cluster.nodes("worker")
        commands = [kill(node) for node in workers[:2]]
        wait_for("the revocation", lambda: cluster.command("revoke", "eve", check=False).returncode == 0)
        commands.append([kill(node) for node in (catalog, *workers[2:])][0])
        shutil.rmtree(catalog["dir"])
        for command in commands:
            start(cluster, command)
        forget = "forget", *(node["name"] for node in workers[2:])
        group = wait_for("a refusal", lambda: re.search(r"recovery-\w+", cluster.command(*forget, check=False).output))
        admin = cluster.analyst("op", "--admin", "--days", 1, "--groups", group[0])
        wait_for("`forget`", lambda: admin.command(*forget, check=False).returncode == 0)
        wait_for("the catalog to open", lambda: verdict(cluster, admin.token) == 200)
        assert verdict(cluster, token) == 401


@in_the_catalog
def test_the_catalog_has_no_category_of_a_model(runs):
    runs.put("t.parquet", {"name": ["Joe"]})
    rows = lightgbm.Dataset(pd.DataFrame({"name": pd.Categorical(NAMES * 100)}), [1, 0] * 100)
    lightgbm.train({"verbose": -1, "num_threads": 1}, rows, 3).save_model(runs.data / "model.txt")
    runs.finish(reading("t.parquet", "SELECT predict(m, name) AS risk FROM t") | {"models": {"m": "model.txt"}})
    assert not has_a_name(runs.cluster, "catalog")


@in_the_catalog
def test_the_catalog_has_no_key_of_a_why_not(runs):
    runs.put("t.parquet", {"name": NAMES, "n": [2, 1]})
    run = runs.finish(reading("t.parquet", "SELECT * FROM t WHERE n % 2 = 1"))
    runs.cluster.command("why", run, "out", f"name={NAMES[0]}", "--not")
    assert not has_a_name(runs.cluster, "catalog")


@in_the_catalog
def test_the_catalog_has_no_first_row_of_a_csv_file(runs):
    (runs.data / "t.csv").write_text("".join(f"{name},arson\n" for name in NAMES))
    runs.cluster.command("submit", runs.file(reading("t.csv")), "--data", runs.data, check=False)
    assert not has_a_name(runs.cluster, "catalog")


@in_the_catalog
def test_the_catalog_has_no_extreme_of_a_column(runs):
    def varint(number):
        return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)

    most = 987_654_321_500
    runs.put("t.parquet", {"cents": [most - 500, most, most - 400]})
    runs.finish(reading("t.parquet", f"SELECT count(*) AS n FROM t WHERE cents > {most - 150}"))
    contents, near = stored(runs.cluster, "catalog"), range(most - 20, most + 21)
    assert not [n for n in near if any(it in contents for it in (varint(2 * n), n.to_bytes(8), b"%d" % n))]


@still_open("S14-the-cache-keeps-rows-of-deleted-runs")
def test_cached_rows_leave_the_disks_with_the_last_run_that_used_them(runs):
    runs.put("t/a.parquet", {"name": NAMES})
    run = runs.finish(reading("t/", "SELECT max(length(name)) AS n FROM t"))
    wait_for("the cache to be written", lambda: has_a_name(runs.cluster, "worker"))
    runs.cluster.command("delete", run)
    wait_for("the rows to go", lambda: not has_a_name(runs.cluster, "worker"), timeout=10)
