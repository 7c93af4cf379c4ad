"""What docs/operations.md says an operator can see, and what it says is refused."""

import contextlib
import http.server
import json
import os
import re
import signal
import socket
import subprocess
import threading
import time

import pytest
from prometheus_client.parser import text_string_to_metric_families

from harness import BATON, ROOT, Cluster, Processes, baton, wait_for
from harness.feed import FedRun
from harness.postgres import reserve_port
from harness.secured import SecuredCluster, request


def scrape(cluster, path, worker=0):
    """{(name, label, ...): value}, with the labels' values in the order of their names."""
    cluster.scraper = getattr(cluster, "scraper", None) or cluster.token("prometheus")
    text = cluster.request("GET", path, cluster.scraper, worker=worker).content.decode()
    samples = [sample for family in text_string_to_metric_families(text) for sample in family.samples]
    return {(sample.name, *dict(sorted(sample.labels.items())).values()): sample.value for sample in samples}


def test_metrics_and_logs_follow_a_run_through_a_pause(tmp_path):
    with SecuredCluster(tmp_path, 2, "--memory", "1GiB", BATON_LOG_FORMAT="json") as cluster:
        run = FedRun(cluster.analyst("ann"), cluster.data / "run")
        run.advance(3)
        own = [scrape(cluster, "/metrics", worker) for worker in (0, 1)]
        assert sum(metrics["baton_saved_versions_total",] for metrics in own) == 3
        assert own[0]["baton_compute_seconds_total", "ann"] > 0
        assert own[0]["baton_worker_runs",] == own[0]["baton_worker_joined",] == 1
        assert own[0]["baton_memory_budget_bytes",] == 1 << 30 > own[0]["process_resident_memory_bytes",] > 1 << 20
        assert 819 < (own[0]["baton_certificate_expiry_timestamp_seconds",] - time.time()) / 86400 < 820

        os.kill(cluster.nodes("worker")[1]["pid"], signal.SIGKILL)
        wait_for("a pause", lambda: scrape(cluster, "/metrics/cluster")["baton_runs", "paused"])
        fleet = scrape(cluster, "/metrics/cluster")
        assert fleet["baton_workers", "up"] == fleet["baton_workers", "down"] == fleet["baton_catalog_quorum",] == 1
        assert fleet["baton_run_saved_version", "ann", "paused", run.id] == 3
        table = (ROOT / "docs/operations.md").read_text().split("| metric |")[1].split("\n\n")[0]
        documented = set(re.findall(r"`((?:baton|process)_\w+)", table))
        # Only a run that reads a topic has this one, so tests/kafka demands it.
        documented.remove("baton_run_lag_seconds")
        # Likewise for a run that delivers, and test_delivery_waits.py.
        documented.remove("baton_delivery_lag_versions")
        assert {name for name, *_ in own[0] | fleet} == documented

        cluster.up()
        run.finish()
        assert sum(scrape(cluster, "/metrics", worker)["baton_restarts_total",] for worker in (0, 1)) >= 1
        os.kill(cluster.nodes("catalog")[0]["pid"], signal.SIGKILL)
        wait_for("no quorum", lambda: scrape(cluster, "/metrics/cluster") == {("baton_catalog_quorum",): 0})
        assert cluster.request("GET", "/metrics").status == 401
        assert scrape(cluster, "/metrics")["baton_http_responses_total", "401"] == 1

    lines = [json.loads(line) for line in cluster.logs().splitlines()]
    assert all({"timestamp", "level", "target", "message"} <= line.keys() for line in lines)
    phases = {line["phase"]: line for line in lines if line.get("run") == run.id and "phase" in line}
    assert "too few workers" in phases["paused"]["reason"] and phases["finished"]["saved"] == run.last
    assert [line["by"] for line in lines if (line["target"], line["message"]) == ("baton::audit", "change")] == ["ann"]


@contextlib.contextmanager
def worker(folder, catalog, *options):
    """One worker, as an operator starts it. Gives its address."""
    reserved = reserve_port()
    address = f"127.0.0.1:{reserved.getsockname()[1]}"
    command = [BATON, "worker", "--dir", folder, "--catalog", catalog, "--listen", address, *options]
    with reserved, Processes() as processes, subprocess.Popen(command, env=processes.env) as process:
        try:
            wait_for("its port", lambda: not socket.socket().connect_ex(("127.0.0.1", int(address.split(":")[1]))))
            yield address
        finally:
            process.kill()


def test_a_worker_without_a_catalog_is_alive_but_not_ready(tmp_path):
    with worker(tmp_path, "embedded://127.0.0.1:1") as address:
        assert [request(address, "GET", path).status for path in ("/health", "/ready")] == [200, 503]


def test_a_node_of_another_release_is_refused_in_words(tmp_path):
    """Whoever calls the worker `other` seems to it to speak another version, as a relay changes the hello."""

    def relay(source, target, change=bytes):
        with contextlib.suppress(OSError):
            target.sendall(change(source.recv(4096)))
            while chunk := source.recv(4096):
                target.sendall(chunk)

    def serve(listener, address):
        with contextlib.suppress(OSError):
            while True:
                caller, called = listener.accept()[0], socket.create_connection(address.split(":"))
                for ends in [(caller, called, lambda hello: hello[:6] + b"\xe7\x03" + hello[8:]), (called, caller)]:
                    threading.Thread(target=relay, args=ends, daemon=True).start()

    with Cluster(tmp_path / "cluster", 2) as cluster, socket.create_server(("127.0.0.1", 0)) as listener:
        options = ["--name", "other", "--advertise", f"127.0.0.1:{listener.getsockname()[1]}"]
        with worker(tmp_path / "other", json.loads(cluster.file.read_text())["catalog"], *options) as address:
            threading.Thread(target=serve, args=(listener, address), daemon=True).start()
            wait_for("it to join", lambda: "other" in cluster.command("status", "--workers").stdout)
            words = r"other .* down .* speaks protocol version \d+ and its caller version 999; run the same release"
            assert re.search(words, cluster.command("status", "--workers").stdout)


def test_a_client_of_another_release_says_so():
    class Later(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(b"HTTP/1.0 200 OK\r\nBaton-Api: 999\r\n\r\n[]")

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Later) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        done = baton("status", "--cluster", f"127.0.0.1:{server.server_port}", "--timeout", 0, check=False)
        server.shutdown()
    assert done.returncode == 1 and "has version 999 of Baton's API" in done.stderr


@pytest.mark.parametrize("node", ["worker-0", "catalog-0"])
def test_a_folder_of_another_release_is_refused_and_left_alone(node, tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        run = FedRun(cluster, tmp_path)
        run.advance(2)
        baton("down", "--dir", cluster.folder)
        (stamp,) = (cluster.folder / node).glob(".format=*")
        other = stamp.rename(stamp.with_name(".format=999"))
        before = {file: file.read_bytes() for file in stamp.parent.rglob("*") if file.is_file()}
        done = cluster.up(check=False)
        assert done.returncode == 1 and "written by a release of Baton with disk format 999" in done.stderr
        assert before == {file: file.read_bytes() for file in stamp.parent.rglob("*") if file.is_file()}
        other.rename(stamp)
        cluster.up()
        run.finish()


def test_a_folder_from_before_format_8_is_refused_with_the_way_to_its_results(tmp_path):
    (tmp_path / ".format=7").touch()
    done = baton("catalog", "--dir", tmp_path, "--listen", "127.0.0.1:0", check=False)
    assert done.returncode == 1 and "that release's `baton results RUN --out DIR`" in done.stderr
    assert [stamp.name for stamp in tmp_path.glob(".format=*")] == [".format=7"]


def test_an_etcd_member_does_not_change_to_tls(tmp_path):
    with Cluster(tmp_path / "cluster", 2, "--etcd", 1) as cluster:
        (member,) = cluster.nodes("catalog")
    baton("certs", "--dir", tmp_path / "keys", "127.0.0.1")
    options = ["--dir", member["dir"], "--listen", member["address"], "--members", member["address"]]
    done = baton("catalog", *options, "--tls", tmp_path / "keys/machines/127.0.0.1", check=False)
    assert "was started without --tls" in done.stderr
