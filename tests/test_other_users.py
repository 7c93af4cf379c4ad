"""Another user of the host gets nowhere at an open cluster. See docs/security.md."""

import os
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import BATON, Cluster, baton, wait_for
from harness.by_hand import kill, start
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


def assert_a_squatter_gets_nothing(address, dial):
    with subprocess.Popen(["perl", "-e", SQUATTER, address], stdout=subprocess.PIPE, **STRANGER) as squatter:

        def has_been_dialled():
            dial()
            return squatter.poll() is not None

        try:
            wait_for("three connections", has_been_dialled)
        finally:
            squatter.kill()
        assert squatter.stdout.read() == "000"


def curl(url, *options, user="nobody"):
    command = ["curl", "--silent", "--insecure", "--max-time", "60", *options, url]
    return subprocess.run(command, capture_output=True, **STRANGER | {"user": user}).stdout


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
        assert_a_squatter_gets_nothing(
            dead["address"], lambda: request(cluster.nodes("worker")[0]["address"], "GET", "/v1/workers")
        )


def test_an_insecure_cluster_is_for_everyone(tmp_path):
    with Cluster(tmp_path, 2, "--insecure") as cluster:
        assert curl(f"http://{cluster.nodes('worker')[0]['address']}/v1/runs") == "[]"


def test_up_remembers_whether_it_is_insecure(tmp_path):
    def up(*options, **variables):
        return baton("up", "--dir", tmp_path, *options, env=cluster.processes.env | variables, check=False)

    with Cluster(tmp_path, 2, "--insecure") as cluster:
        kill(cluster.nodes("worker")[0])
        up()
        assert curl(runs_url(cluster)) == "[]"
        assert "`baton down` first" in up(BATON_INSECURE="false").stderr
        baton("down", "--dir", tmp_path)
        up(BATON_INSECURE="false")
        assert "`baton down` first" in up("--insecure").stderr
        assert REFUSAL in curl(runs_url(cluster))


def runs_url(cluster):
    return f"http://{cluster.nodes('worker')[0]['address']}/v1/runs"


@pytest.fixture
def shared():
    """A cluster that is not up, and a way to run `baton` on it as any user. They share its temporary folder."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o1777)
        cluster, binary = Cluster(Path(folder, "cluster"), 2, TMPDIR=folder, HOME=folder), shutil.copy(BATON, folder)

        def run(user, *words, within=()):
            command = list(map(str, [*within, binary, *words, "--dir", cluster.folder]))
            subprocess.run(command, user=user, cwd="/", env=cluster.processes.env, check=True)

        yield cluster, run
        cluster.processes.kill()


def test_a_cluster_is_handed_from_one_plain_user_to_another(shared):
    cluster, run = shared
    for owner, other in (42001, 42002), (42002, 42001), (42001, 42002):
        run(owner, "up", *cluster.options, "--etcd", 1)
        assert curl(runs_url(cluster), user=owner) == curl(runs_url(cluster), user=0) == "[]"
        assert REFUSAL in curl(runs_url(cluster), user=other)
        run(owner, "down")
        subprocess.run(["chown", "-R", str(other), cluster.folder], check=True)
    assert len(list(cluster.folder.parent.glob(".baton-etcd-*"))) == 2


def test_a_node_whose_user_is_unmapped_refuses_other_unmapped_users(shared):
    cluster, run = shared
    if subprocess.run(["unshare", "--user", "true"], user=42001, cwd="/").returncode:
        pytest.skip("this host gives plain users no user namespaces")
    run(42001, "up", *cluster.options, within=["unshare", "--user"])
    assert REFUSAL in curl(runs_url(cluster), user=42002)


def test_no_etcd_is_started_by_hand_that_another_user_could_reach_unasked(tmp_path):
    with Cluster(tmp_path / "cluster", 2, "--etcd", 1) as cluster:
        baton("down", "--dir", cluster.folder)
        address = cluster.nodes("catalog")[0]["address"]
        command = [BATON, "catalog", "--dir", tmp_path / "member", "--listen", address, "--members", address]

        def answers():
            return "etcdserver" in curl(f"http://{address}/version")

        start(cluster, command)
        wait_for("its end", lambda: cluster.by_hand[-1].poll() is not None or ports_of(cluster.processes))
        assert cluster.by_hand[-1].poll() == 1 and "or --insecure" in (cluster.folder / "logs/by-hand.log").read_text()
        start(cluster, [*command, "--insecure"])
        wait_for("etcd", answers)


@pytest.mark.parametrize("by_address", [False, True])
def test_a_client_sends_nothing_to_a_user_who_takes_a_workers_port(by_address, tmp_path):
    with Cluster(tmp_path, 2) as cluster:
        baton("down", "--dir", cluster.folder)
        address = cluster.nodes("worker")[0]["address"]
        words = "status", "--timeout", 1, "--cluster", address if by_address else cluster.folder
        assert_a_squatter_gets_nothing(address, lambda: baton(*words, check=False))


def test_a_client_asks_another_users_worker_only_if_it_is_insecure(shared):
    cluster, run = shared
    run(42001, "up", *cluster.options)
    words = "status", "--timeout", 1, "--cluster", cluster.nodes("worker")[0]["address"]
    assert "only --insecure trusts it" in baton(*words, check=False).stderr
    baton(*words, "--insecure")
    baton(*words, env=os.environ | {"BATON_INSECURE": "true"})
