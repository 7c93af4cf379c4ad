"""Each thing that docs/security.md says is refused, is. The data roots are in test_data_roots.py."""

import base64
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BATON, Cluster, Processes, baton, wait_for
from harness.feed import FedRun
from harness.other_host import on_host
from harness.s3 import S3, Proxy
from harness.secured import SecuredCluster, request, token_of_no_cluster


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    with SecuredCluster(tmp_path_factory.mktemp("secured"), 3, "--etcd", 3) as cluster:
        yield cluster


@pytest.fixture
def folder(secured, request):
    return secured.data / request.node.name


@pytest.fixture
def stranger(tmp_path):
    """A machine of another fleet, at the same address."""
    baton("certs", "--dir", tmp_path / "other", "127.0.0.1")
    return tmp_path / "other/machines/127.0.0.1"


def refusal(done):
    assert done.returncode == 1, done.output
    return done.stderr


def test_a_run_belongs_to_its_token_and_only_the_owner_or_an_admin_steers_it(secured, folder):
    ann, bob = secured.analyst("ann"), secured.analyst("bob")
    ann.env["BATON_OWNER"] = "bob"
    run = FedRun(ann, folder)
    run.advance(2)
    for verb in ("pause", "resume", "cancel", "delete"):
        assert "is ann's; only they or an admin" in refusal(bob.command(verb, run.id, check=False))
    again = bob.command("submit", run.workflow, "--data", run.data, "--id", run.id, check=False)
    assert "is taken by a run of ann's" in refusal(again)
    assert (bob.status(run.id)["owner"], bob.status(run.id)["phase"]) == ("ann", "running")

    for steering in (ann, secured):
        steering.command("pause", run.id)
        steering.command("resume", run.id)
    run.finish()
    secured.command("delete", run.id)
    ann.command("cancel", ann.submit(run.workflow, run.data), check=False)
    assert f'by="bob" method=DELETE path="/v1/runs/{run.id}" status=403' in secured.logs()


def test_only_an_admin_drains_and_revokes(secured):
    ann = secured.analyst("ann")
    assert "only an admin may drain" in refusal(ann.command("drain", "worker-0", check=False))
    assert "only an admin may declare" in refusal(ann.command("forget", "worker-0", check=False))
    assert "only an admin may revoke" in refusal(ann.command("revoke", "admin", check=False))
    caller = secured.request("GET", "/v1/whoami", ann.token).json
    assert caller == {"name": "ann", "admin": False, "groups": [], "now_ms": caller["now_ms"]}


def test_bad_tokens(secured, stranger):
    claims, signature = secured.token("ann").removeprefix("baton_").split(".")
    promoted = json.loads(base64.urlsafe_b64decode(claims + "==")) | {"admin": True}
    promoted = base64.urlsafe_b64encode(json.dumps(promoted).encode()).decode().rstrip("=")
    foreign = token_of_no_cluster(stranger.parents[1], "ann", admin=True)
    for token, why in [
        (None, "needs a token"),
        ("secret", "not one of this fleet's"),
        (foreign, "not one of this fleet's"),
        (f"baton_{promoted}.{signature}", "not one of this fleet's"),
        (f"baton_{claims}.", "not one of this fleet's"),
        (secured.token("ann", "--days", 0), "expired"),
    ]:
        for method, path in [("GET", "/v1/runs"), ("DELETE", "/v1/runs/x"), ("GET", "/v1/nothing"), ("POST", "/")]:
            answer = secured.request(method, path, token)
            assert (answer.status, answer.headers["WWW-Authenticate"]) == (401, "Bearer")
            assert why in answer.json["unauthenticated"]


def test_a_revoked_token_stays_so_though_the_catalog_loses_its_disk(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        ann, bob = cluster.analyst("ann"), cluster.analyst("bob")
        ann.command("status")
        cluster.command("revoke", "ann")
        for worker in (0, 1):
            assert (
                "revoked" in cluster.request("DELETE", "/v1/runs/x", ann.token, worker=worker).json["unauthenticated"]
            )
        baton("down", "--dir", cluster.folder)
        shutil.rmtree(cluster.folder / "catalog-0")
        shutil.rmtree(cluster.folder / "worker-1")
        cluster.up()
        # The first has it on its disk, and the second hears of it from the first.
        assert cluster.request("GET", "/v1/runs", ann.token, worker=0).status == 401
        wait_for("the news", lambda: cluster.request("GET", "/v1/runs", ann.token, worker=1).status == 401, timeout=30)
        bob.command("status")
        cluster.analyst("ann").command("status")


def test_a_submission_that_waits_is_neither_carried_out_nor_answered_after_a_revocation(tmp_path):
    """The submissions are held while their input is listed. The second has an error, which would name a column."""
    (tmp_path / "t").mkdir()
    (tmp_path / "t/a.csv").write_text("amount\n1\n")
    held, is_revoked = set(), threading.Event()

    def hold(_, path):
        held.update(name for name in ("sound", "faulty") if name in path)
        is_revoked.wait()

    with S3() as s3, Proxy(s3) as proxy, ThreadPoolExecutor() as pool:
        bucket = s3.new_bucket()
        with SecuredCluster(tmp_path, 2, more_roots=[f"s3://{bucket}"], threads=4, **proxy.environment) as cluster:
            eve, answers, proxy.fault = cluster.token("eve"), [], hold
            for name, column in ("sound", "amount"), ("faulty", "amont"):
                s3.upload(tmp_path / "t", bucket, name)
                workflow = f"inputs: {{t: {name}/}}\nloop: {{iterations: 1}}\nsteps: {{s: SELECT {column} FROM t}}"
                body = {"id": name, "workflow": workflow, "data": f"s3://{bucket}"}
                answers.append(pool.submit(cluster.request, "POST", "/v1/runs", eve, body))
            try:
                wait_for("both listings", lambda: len(held) == 2)
                cluster.command("revoke", "eve")
                time.sleep(1)
            finally:
                is_revoked.set()
            assert [answer.result().status for answer in answers] == [401, 401]
            assert cluster.request("GET", "/v1/runs", cluster.token("ann")).json == []


def test_an_admin_whose_clock_is_slow_revokes_the_newest_token_too(secured, cache):
    admin, token = secured.analyst("root", "--admin"), secured.token("sly")
    admin.env |= on_host(cache, "laptop", -120)
    admin.command("revoke", "sly")
    assert secured.request("DELETE", "/v1/runs/x", token).status == 401
    assert secured.request("GET", "/v1/runs", secured.token("sly")).status == 200


def test_a_token_that_was_made_by_a_fast_clock_is_revoked_too(secured, cache):
    env = os.environ | on_host(cache, "laptop", 3600)
    token = baton("token", "early", "--dir", secured.authority, env=env).stdout.strip()
    secured.analyst("root", "--admin").command("revoke", "early")
    assert secured.request("DELETE", "/v1/runs/x", token).status == 401


def test_nor_does_it_come_to_life_at_its_date(secured, cache):
    admin = secured.analyst("root", "--admin")
    env = os.environ | on_host(cache, "laptop", 8)
    token = baton("token", "earlier", "--dir", secured.authority, env=env).stdout.strip()
    admin.command("revoke", "earlier")
    time.sleep(8)
    assert secured.request("DELETE", "/v1/runs/x", token).status == 401


def test_a_follower_is_cut_off_when_its_token_is_revoked(secured, folder):
    eve = secured.analyst("eve")
    run = FedRun(secured, folder)
    command = [BATON, "state", run.id, "--follow", "--json", "--cluster", eve.addresses]
    with subprocess.Popen(command, env=eve.env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as follower:
        follower.stdout.readline()
        secured.command("revoke", "eve")
        time.sleep(1)
        run.finish()
        later, errors = follower.communicate()
    assert (follower.returncode, later) == (1, "") and "revoked" in errors


def test_a_waiting_request_is_refused_by_a_worker_that_nobody_else_asks(tmp_path):
    with SecuredCluster(tmp_path, 3) as cluster, ThreadPoolExecutor() as pool:
        eve, admin = cluster.token("eve"), cluster.analyst("root", "--admin")
        admin.addresses = cluster.workers()[0]
        run = FedRun(admin, cluster.data / "run")
        run.advance(1)
        waiting = pool.submit(cluster.request, "GET", f"/v1/runs/{run.id}/state?from=2&wait_ms=60000", eve, worker=2)
        time.sleep(0.5)
        admin.command("revoke", "eve")
        time.sleep(1)
        run.feed(2)
        assert waiting.result().status == 401


def test_without_a_quorum_an_analyst_is_still_told_why(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        ann = cluster.analyst("ann")
        run = FedRun(ann, cluster.data / "run")
        run.advance(2)
        os.kill(cluster.nodes("catalog")[0]["pid"], signal.SIGKILL)
        assert "quorum" in ann.wait_for_phase(run.id, "paused")["reason"]
        cluster.up()
        run.finish()


@pytest.mark.parametrize("dead", [(), (0, 1), (0, 1, 2, 3)], ids=str)
def test_without_a_quorum_a_revoked_token_is_told_nothing_of_a_run(dead, tmp_path):
    with SecuredCluster(tmp_path, 5) as cluster:
        eve, admin = cluster.token("eve"), cluster.analyst("root", "--admin")
        admin.addresses = cluster.workers()[0]
        run = FedRun(admin, cluster.data / "run")
        run.advance(2)
        admin.command("revoke", "eve")
        os.kill(cluster.nodes("catalog")[0]["pid"], signal.SIGKILL)
        admin.wait_for_phase(run.id, "paused")
        for worker in dead:
            os.kill(cluster.nodes("worker")[worker]["pid"], signal.SIGKILL)
        time.sleep(1)
        for worker in sorted(set(range(5)) - set(dead)):
            answer = cluster.request("GET", f"/v1/runs/{run.id}", eve, worker=worker)
            assert answer.status == 401 or (answer.status == 503 and "quorum" in str(answer.json))


def test_a_client_and_a_worker_that_disagree_about_tls(secured, cluster, stranger):
    def ask(address, **variables):
        variables = {f"BATON_{name}": str(value) for name, value in variables.items()}
        return refusal(baton("status", "--cluster", address, "--timeout", 0, env=os.environ | variables, check=False))

    address, token = secured.workers()[0], secured.token("ann")
    assert "speaks only TLS" in ask(address)
    assert "sent only over TLS" in ask(address, TOKEN=token)
    assert "needs a token" in ask(address, CA=secured.ca)
    assert "not from this fleet's authority" in ask(address, CA=stranger / "ca.pem", TOKEN=token)
    assert "does not speak TLS" in ask(cluster.nodes("worker")[0]["address"], CA=secured.ca, TOKEN=token)
    # What is meant for a fleet does not spoil a cluster on the laptop.
    baton("status", "--cluster", cluster.file, env=secured.analyst("ann").env)


def is_heard(address, offset, greeting, ca=None, machine=None, protocol=None):
    """Whether anything but a refusal of the connection comes back."""
    host, port = address.split(":")
    try:
        connection = socket.create_connection((host, int(port) + offset), timeout=60)
        if ca:
            context = ssl.create_default_context(cafile=ca)
            context.set_alpn_protocols([protocol] if protocol else [])
            if machine:
                context.load_cert_chain(machine / "node.pem", machine / "node.key")
            connection = context.wrap_socket(connection, server_hostname=host)
        with connection:
            connection.sendall(greeting)
            answer = connection.recv(4096)
    except OSError:
        return False
    return b" 200 OK" in answer or b"protocol version" in answer


def test_every_port_between_nodes_takes_only_the_fleets_machines(secured, stranger, tmp_path):
    def get(path):
        return f"GET {path} HTTP/1.1\r\nHost: x\r\n\r\n".encode()

    hello = b"\xb7baton\xff\xff\0\0"
    with SecuredCluster(tmp_path, 2) as embedded:
        member, read = secured.nodes("catalog")[0]["address"], b"\r\nContent-Length: 7\r\n\r\n\0\1\0\1\xff\0\0"
        for cluster, address, offset, greeting, protocol in [
            (secured, secured.workers()[0], 0, hello, "baton-peer"),
            (secured, member, 0, get("/version"), None),
            (secured, member, 1, get("/version"), None),
            (secured, member, 2, get("/member"), None),
            (embedded, embedded.nodes("catalog")[0]["address"], 0, b"POST /catalog/v3 HTTP/1.1" + read, None),
        ]:
            own = cluster.authority / "machines/127.0.0.1"
            assert is_heard(address, offset, greeting, cluster.ca, own, protocol)
            assert not is_heard(address, offset, greeting, cluster.ca, stranger, protocol)
            assert not is_heard(address, offset, greeting, cluster.ca, None, protocol)
            assert not is_heard(address, offset, greeting)
    # What comes in by the clients' door is HTTP, whatever it says.
    assert not is_heard(secured.workers()[0], 0, hello, secured.ca)


def test_a_worker_of_another_fleet_does_not_join(secured, stranger, tmp_path):
    catalog = json.loads(secured.file.read_text())["catalog"]
    options = ["--catalog", catalog, "--listen", "127.0.0.1:0", "--name", "spy", "--allow-data", secured.data]
    log = tmp_path / "log"
    with Processes() as processes, log.open("w") as output:
        command = [BATON, "worker", "--dir", tmp_path / "spy", "--tls", stranger, *options]
        with subprocess.Popen(command, stderr=output, env=processes.env) as spy:
            try:
                wait_for("the reason", lambda: "not from this fleet's authority" in log.read_text(), timeout=60)
            finally:
                spy.kill()
    assert "spy" not in secured.command("status", "--workers").stdout


def test_a_node_does_not_start_with_credentials_that_nobody_would_accept(tmp_path):
    baton("certs", "--dir", tmp_path, "elsewhere.example,10.1.2.3")
    baton("certs", "--dir", tmp_path, "127.0.0.1", "--days", 0)
    time.sleep(1.1)
    for machine, why in [
        ("elsewhere.example", "not valid for name"),
        ("127.0.0.1", "expired"),
        ("none", "cannot read"),
    ]:
        options = ["--dir", tmp_path / "node", "--listen", "127.0.0.1:0", "--tls", tmp_path / "machines" / machine]
        assert why in refusal(baton("catalog", *options, check=False))
        assert why in refusal(baton("worker", *options, "--catalog", "embedded://127.0.0.1:1", check=False))


@pytest.mark.parametrize("node", [["catalog"], ["worker", "--catalog", "embedded://127.0.0.1:1"]], ids=lambda n: n[0])
def test_listening_beyond_loopback_needs_tls_or_a_flag(node, tmp_path):
    command = [*node, "--dir", tmp_path / "node", "--listen", "0.0.0.0:0"]
    for value in ("", "0"):
        assert "beyond loopback" in refusal(baton(*command, env=os.environ | {"BATON_INSECURE": value}, check=False))
    for flags, variables in [(["--insecure"], {}), ([], {"BATON_INSECURE": "1"})]:
        with subprocess.Popen([BATON, *command, *flags], env=os.environ | variables, stderr=subprocess.PIPE) as process:
            warning, start = process.stderr.readline(), process.stderr.readline()
            process.kill()
        assert b"anyone who can reach" in warning and b" INFO " in start


def test_an_open_worker_on_loopback_answers_no_other_sites_pages(cluster):
    address = cluster.nodes("worker")[0]["address"]
    port = address.split(":")[1]
    for headers, status in [
        ({"Host": f"rebound.example:{port}"}, 403),
        ({"Host": f"localhost.example:{port}", "Origin": f"http://localhost.example:{port}"}, 403),
        ({"Origin": "http://other.example"}, 403),
        ({"Origin": "null"}, 403),
        ({"Origin": f"http://{address}"}, 404),
        ({"Host": "localhost:8000", "Origin": "http://localhost:8000"}, 404),
        ({"Host": f"[::1]:{port}"}, 404),
    ]:
        assert request(address, "POST", "/v1/runs/none/cancel", headers=headers).status == status, headers


def test_up_beyond_loopback(tmp_path):
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        if probe.connect_ex(("192.0.2.1", 9)):
            pytest.skip("this machine has no address but loopback")
        host = probe.getsockname()[0]
    done = baton("up", "--dir", tmp_path / "open", "--workers", 2, "--listen", host, check=False)
    assert "beyond loopback" in refusal(done)
    with Cluster(tmp_path / "open", 2, "--listen", host, "--insecure") as cluster:
        assert request(cluster.nodes("worker")[0]["address"], "GET", "/v1/runs").status == 200
    done = baton("up", "--dir", cluster.folder, "--secure", "--allow-data", "synthetic:", check=False)
    assert "cannot change" in refusal(done)
    with SecuredCluster(tmp_path, 2, "--listen", host) as cluster:
        assert cluster.workers()[0].startswith(host) and cluster.request("GET", "/v1/runs").status == 401


def test_secrets_are_in_no_log_answer_or_readable_file(tmp_path):
    with SecuredCluster(tmp_path, 2, BATON_LOG="trace") as cluster:
        ann, expired = cluster.analyst("ann"), cluster.token("bob", "--days", 0)
        run = FedRun(ann, cluster.data / "run")
        run.finish()
        said = [ann.command(*words, check=False).output for words in (["status"], ["revoke", ann.token], ["--help"])]
        said += [baton(verb, "--help", env=ann.env).output for verb in ("status", "worker", "submit")]
        for token in (ann.token, ann.token + "x", expired):
            for method, path in [("GET", "/v1/runs"), ("GET", "/metrics"), ("POST", "/v1/runs"), ("GET", "/v1/x")]:
                said.append(cluster.request(method, path, token).content.decode())
        said += [open(f"/proc/{node['pid']}/cmdline").read() for node in cluster.nodes()]  # noqa: SIM115

    secret_files = [*cluster.authority.rglob("*.key"), cluster.authority / "admin.token"]
    assert len(secret_files) == 4 and {file.stat().st_mode & 0o777 for file in secret_files} == {0o600}
    assert {file.stat().st_mode & 0o777 for file in cluster.authority.rglob("tokens.pub")} == {0o600}
    keys = [line for file in secret_files for line in file.read_text().split("\n") if len(line) > 40]
    secrets = [secret.split(".")[-1] for secret in (ann.token, expired, *keys)]
    others = [file for file in cluster.folder.rglob("*") if file.is_file() and file not in secret_files]
    everything = "".join(said) + "".join(file.read_bytes().decode(errors="replace") for file in others)
    assert " TRACE " in everything and not [secret for secret in secrets if secret in everything]


def test_an_authority_that_lacks_its_certificate_keeps_its_keys(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        keys = {file: file.read_bytes() for file in cluster.authority.glob("*.key")}
        cluster.ca.unlink()
        baton("certs", "--dir", cluster.authority, "another.example")
        assert len(keys) == 2 and all(file.read_bytes() == key for file, key in keys.items())
        cluster.analyst("anna").command("status")
        for file in cluster.authority.glob("ca.*"):
            file.unlink()
        assert "remove both" in baton("certs", "--dir", cluster.authority, "another.example", check=False).stderr


def test_a_token_stays_revoked_on_empty_folders_under_the_same_authority(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        eve = cluster.analyst("eve")
        cluster.command("revoke", "eve")
        baton("down", "--dir", cluster.folder)
        for node in cluster.nodes():
            shutil.rmtree(node["dir"])
        cluster.up()
        assert eve.command("status", check=False).returncode == 1
