"""Floods and web pages get nowhere at any port, and a node's files are its user's alone. See docs/security.md."""

import contextlib
import http.client
import os
import ssl
import stat

import pytest

from faults.fleet import Fleet
from harness import Cluster, find, wait_for
from harness.feed import FedRun
from harness.flood import flood, open_files, resident_mib
from harness.secured import SecuredCluster, request

HALF_A_BODY = b"POST %s HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 2000000\r\n\r\n" + b" " * 400_000
FLOODS = {
    "nothing": b"",
    "half a small head": b"GET / HTTP/1.1\r\nX: " + b"x" * 30_000,
    "half a large head": b"GET / HTTP/1.1\r\nX: " + b"x" * 400_000,
    "half a submission": HALF_A_BODY % b"/v1/runs",
    "half a write to the catalog": HALF_A_BODY % b"/catalog/v3",
    "answers never read": b"GET /openapi.yaml HTTP/1.1\r\n\r\n" * 3,
    "half a peer's hello": b"\xb7baton",
}
CONNECTIONS = 1500
MOST_GROWTH_MIB = 150
MOST_NEW_FILES = 1100


def withstands(cluster, run, role, names, ca=None):
    """Floods the first node of that role. Meanwhile the run goes on, and a new client of that worker is answered."""
    node, only_first = cluster.nodes(role)[0], cluster.nodes("worker")[0]["address"]
    size, files = resident_mib(node["pid"]), open_files(node["pid"])
    token = cluster.token("ann") if isinstance(cluster, SecuredCluster) else None
    for name in names:
        with flood(node["address"], FLOODS[name], CONNECTIONS, ca):
            status = request(only_first, "GET", f"/v1/runs/{run.id}", ca=token and cluster.ca, token=token).json
            run.advance(min(status["saved_version"] + 1, run.last - 1))
            assert resident_mib(node["pid"]) - size < MOST_GROWTH_MIB, name
            assert open_files(node["pid"]) - files < MOST_NEW_FILES, name
    return status


@pytest.mark.long
def test_floods_on_a_secured_cluster(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        run = FedRun(cluster.analyst("ann"), cluster.data / "run")
        run.advance(1)
        withstands(cluster, run, "worker", ["half a small head", "half a large head", "half a submission"], cluster.ca)
        withstands(cluster, run, "worker", ["answers never read"], cluster.ca)
        for role in ("worker", "catalog"):
            withstands(cluster, run, role, ["nothing", "half a peer's hello"])
        run.finish()
        assert len(cluster.logs()) < 100_000


def test_floods_on_an_open_cluster(tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        run = FedRun(cluster, tmp_path / "run")
        run.advance(1)
        withstands(cluster, run, "worker", ["half a large head", "half a submission", "half a peer's hello"])
        withstands(cluster, run, "catalog", ["half a large head", "half a write to the catalog"])
        run.finish()


def test_a_body_that_is_too_large_gets_the_reason(cluster):
    for path, sent, most in ("/v1/runs", 13, 12), ("/v1/queries", 13, 12), ("/v1/runs/none/pause", 8, 2):
        answer = request(cluster.nodes("worker")[0]["address"], "POST", path, body={"workflow": " " * (sent << 20)})
        assert answer.status == 400 and f"at most {most << 20} bytes" in answer.json["invalid"]


def test_a_web_page_neither_writes_nor_reads_the_embedded_catalog(tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        run = FedRun(cluster, tmp_path / "run")
        run.advance(2)
        address = cluster.nodes("catalog")[0]["address"]

        def ask(body, **headers):
            return request(address, "POST", "/catalog/v3", body=body, headers=headers)

        list_all, write = b"\0\1\0\1\xff\0\0", b"\1\0\1\0\5proof\1x\7"
        rebound = f"rebound.example:{address.split(':')[1]}"
        for headers in [
            {"Origin": "http://other.example"},
            {"Origin": "null"},
            {"Origin": f"http://{address}"},
            {"Host": rebound},
            {"Host": rebound, "Origin": f"http://{rebound}"},
        ]:
            assert ask(list_all, **headers).status == ask(write, **headers).status == 403, headers
        everything = ask(list_all).content
        assert run.id.encode() in everything and b"proof" not in everything
        assert ask(write).status == 200 and b"proof" in ask(list_all).content
        run.finish()


def test_a_head_has_at_most_32_kib(tmp_path):
    with Cluster(tmp_path, 2) as cluster:
        address = cluster.nodes("worker")[0]["address"]
        answers = [request(address, "GET", "/health", headers={"X": "x" * size}) for size in (32_000, 32_768)]
        assert [answer.status for answer in answers] == [200, 431]


def test_a_web_page_does_not_read_an_open_etcd(tmp_path):
    """It is started by hand, without --refuse-browsers."""
    with Fleet(tmp_path, 2, members=1) as fleet:

        def ask(**headers):
            return request(fleet.members[0].address, "POST", "/v3/kv/range", body={"key": "AA=="}, headers=headers)

        assert (ask().status, ask(Host="rebound.example").status) == (200, 421)
        assert "Access-Control-Allow-Origin" not in ask(Origin="http://other.example").headers


def test_a_web_page_does_not_write_to_an_open_etcd(tmp_path):
    with Fleet(tmp_path, 2, members=1) as fleet:
        address, entry = fleet.members[0].address, b'{"key": "eA=="}'
        headers = {"Origin": "http://other.example", "Content-Type": "text/plain"}
        request(address, "POST", "/v3/kv/put", body=entry, headers=headers)
        found = request(address, "POST", "/v3/kv/range", body=entry, headers={"Host": "[baton]"}).json
        host, port = address.split(":")
        with pytest.raises(ssl.SSLCertVerificationError):
            http.client.HTTPSConnection(host, int(port) + 1).connect()
    assert "kvs" not in found


def test_a_web_page_gets_nowhere_at_the_etcd_of_a_local_cluster(tmp_path):
    with Cluster(tmp_path, 2, "--etcd", 3) as cluster:
        run = FedRun(cluster, tmp_path / "run")
        for member in cluster.nodes("catalog"):
            host, port = member["address"].split(":")
            for name in (host, "localhost", "rebound.example"):
                headers = {"Host": f"{name}:{port}", "Origin": "http://other.example", "Content-Type": "text/plain"}
                for call in ("kv/range", "kv/put", "kv/deleterange", "cluster/member/add", "maintenance/alarm"):
                    body = b'{"key": "AA==", "range_end": "AA=="}'
                    assert request(member["address"], "POST", f"/v3/{call}", body=body, headers=headers).status == 421
            # With this a page would learn the ids that Raft's messages need.
            peers = f"{host}:{int(port) + 1}"
            with contextlib.suppress(ConnectionError, http.client.BadStatusLine):
                assert request(peers, "GET", "/members").status == 400
            with pytest.raises(ssl.SSLCertVerificationError):
                http.client.HTTPSConnection(peers).connect()
        run.finish()


@pytest.mark.parametrize("kind", ["secured", "insecure"])
def test_other_sites_are_refused_beyond_loopback_too(kind, tmp_path):
    if kind == "secured":
        cluster = SecuredCluster(tmp_path, 2)
    else:
        cluster = Cluster(tmp_path, 2, "--insecure", BATON_ALLOW_HOST="proxy.example")
    with cluster:

        def status(**headers):
            address, ca = cluster.nodes("worker")[0]["address"], getattr(cluster, "ca", None)
            return request(address, "GET", "/health", ca=ca, headers=headers).status

        assert status(Origin="https://other.example") == 403
        assert status(Host="proxy.example", Origin="https://proxy.example") == 200
        assert kind == "secured" or status(Host="rebound.example") == 403


def test_every_file_of_a_node_is_private(tmp_path):
    earlier = os.umask(0)
    try:
        with SecuredCluster(tmp_path, 2, "--etcd", 1, BATON_TRACE="1") as cluster:
            FedRun(cluster, cluster.data / "run").finish()
            wait_for("etcd's log", lambda: find(cluster.folder, "**/*.wal"))
    finally:
        os.umask(earlier)
    folders = [cluster.folder / "logs", *(cluster.folder / node["name"] for node in cluster.nodes())]
    paths = [path for folder in folders for path in (folder, *folder.rglob("*"))]
    assert len(paths) > 20 and not [path for path in paths if stat.S_IMODE(path.stat().st_mode) & 0o077]
