"""Another user of the host gets nowhere at an open cluster. See docs/security.md."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness import BATON, Cluster, wait_for
from harness.by_hand import kill
from harness.command import Processes
from harness.feed import FedRun
from harness.secured import request

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="only root can act as another user")

STRANGER = {"user": "nobody", "cwd": "/", "env": {"PATH": "/usr/bin:/bin"}, "text": True}
REFUSAL = "only for the user who started it"
SQUATTER = """
use IO::Socket::INET;
my $listener = IO::Socket::INET->new(LocalAddr => $ARGV[0], Listen => 9, ReuseAddr => 1) or die;
for (1 .. 3) { sysread($listener->accept, my $bytes, 99); print length($bytes); }
"""


def curl(url, *options):
    command = ["curl", "--silent", "--insecure", "--max-time", "60", *options, url]
    return subprocess.run(command, capture_output=True, **STRANGER).stdout


def ports_of(processes):
    """Every TCP address at which one of them listens."""
    lines = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    own = set(processes.alive())
    for pid in list(own):
        own |= set(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))
    return [line.split()[3] for line in lines if own & set(map(int, re.findall(r"pid=(\d+)", line)))]


@pytest.mark.parametrize("catalog, ports", [([], 3), (["--etcd", 1], 5)], ids=["embedded", "etcd"])
def test_no_port_of_baton_up_answers_another_user(catalog, ports, tmp_path):
    with Cluster(tmp_path / "cluster", 2, *catalog) as cluster:
        addresses, run = ports_of(cluster.processes), FedRun(cluster, tmp_path / "run")
        assert len(addresses) == ports
        for address in addresses:
            assert curl(f"https://{address}/members") == ""
        assert sum(REFUSAL in curl(f"http://{address}/v1/runs") for address in addresses) == ports - bool(catalog)
        run.finish()


def test_nor_does_one_of_baton_run(tmp_path):
    (tmp_path / "w.yaml").write_text("loop: {iterations: 1000000}\nstate: {s: {start: SELECT 1 AS n}}")
    command = [BATON, "run", tmp_path / "w.yaml", "--data", tmp_path, "--out", tmp_path / "out", "--workers", "2"]
    processes = Processes(BATON_INSECURE="true")
    with subprocess.Popen(command, env=processes.env) as run:
        try:
            wait_for("its ports", lambda: len(ports_of(processes)) == 3)
            assert all(REFUSAL in curl(f"http://{address}/v1/runs") for address in ports_of(processes))
        finally:
            run.terminate()


def test_an_order_is_not_taken_from_a_user_who_has_hung_up(tmp_path):
    """The kernel calls a closed socket root's."""
    with Cluster(tmp_path / "cluster", 2) as cluster:
        run, worker = FedRun(cluster, tmp_path / "run"), cluster.nodes("worker")[0]
        order = rf"POST /v1/runs/{run.id}/cancel HTTP/1.1\r\nHost: localhost\r\n\r\n"
        os.kill(worker["pid"], signal.SIGSTOP)
        script = f"printf '{order}{order}' >/dev/tcp/{worker['address'].replace(':', '/')}"
        subprocess.run(["bash", "-c", script], check=True, **STRANGER)
        os.kill(worker["pid"], signal.SIGCONT)
        run.finish()


@pytest.mark.parametrize("role", ["worker", "catalog"])
def test_nothing_is_sent_to_a_user_who_takes_the_port_of_a_dead_node(role, tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        kill(dead := cluster.nodes(role)[-1])
        command = ["perl", "-e", SQUATTER, dead["address"]]
        with subprocess.Popen(command, stdout=subprocess.PIPE, **STRANGER) as squatter:

            def has_been_dialled():
                request(cluster.nodes("worker")[0]["address"], "GET", "/v1/workers")
                return squatter.poll() is not None

            try:
                wait_for("three connections", has_been_dialled)
            finally:
                squatter.kill()
            assert squatter.stdout.read() == "000"


def test_an_insecure_cluster_is_for_everyone(tmp_path):
    with Cluster(tmp_path, 2, "--insecure") as cluster:
        assert curl(f"http://{cluster.nodes('worker')[0]['address']}/v1/runs") == "[]"
