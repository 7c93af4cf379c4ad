"""This build opens what each earlier release has stored, after no more than `baton up`."""

import contextlib
import json
import subprocess
import time
from pathlib import Path

import pytest
import yaml

import oracle
from faults.network import Namespaces
from harness import BATON, find, wait_for
from harness.client import ENDED
from harness.command import assert_no_panic
from harness.secured import token_of_no_cluster

from .host import DATA, HOME, KINDS, TOKEN_DAYS, Host

HERE = Path(__file__).parent
ARCHIVES = sorted(HERE.glob("*.tar.xz"))
CERTIFICATE_DAYS = 800

pytestmark = [pytest.mark.on_disk, pytest.mark.parametrize("kind", KINDS), pytest.mark.parametrize("archive", ARCHIVES)]


@pytest.fixture
def host(archive, kind, tmp_path):
    if not Namespaces.available():
        pytest.skip("this machine does not allow user and network namespaces, veth and nftables")
    members = ["data", "later", "workflows", "want", kind]
    subprocess.run(["tar", "--extract", "--no-same-owner", "-f", archive, "-C", tmp_path, *members], check=True)
    with contextlib.closing(Namespaces()) as namespaces:
        host = Host(namespaces, tmp_path, kind, BATON)
        host.facts = json.loads((host.own / "facts.json").read_text())
        host.age_days = (time.time() - host.facts["frozen_at"]) / (24 * 3600)
        if not 0 <= host.age_days < CERTIFICATE_DAYS:
            renew_certificates(host)
        try:
            yield host
        finally:
            host.kill()
    assert_no_panic(host.own / "cluster/logs")
    for log in host.own.glob("cluster/catalog-*/*/member/wal/*"):
        log.unlink()


def renew_certificates(host):
    if host.facts["tokens"]:
        (host.own / "cluster/security/ca.pem").unlink()
        host.baton("certs", "--dir", host.cluster / "security", "127.0.0.1,localhost")
        (host.own / "cluster/security/admin.token").unlink()


def listed(host):
    statuses = list(map(json.loads, host.command("status", "--json").stdout.splitlines()))
    assert sorted(status["id"] for status in statuses) == sorted(host.facts["runs"])
    return {status["id"]: status for status in statuses}


def assert_as_frozen(host):
    for run in listed(host):
        status, frozen = host.status(run), host.facts["runs"][run]["status"]
        same = ["uid", "owner", "saved_version", *([] if frozen["phase"] == "running" else ["phase", "reason"])]
        assert {key: status[key] for key in same} == {key: frozen[key] for key in same}, run
        assert (status.get("epoch") or frozen["epoch"]) >= frozen["epoch"], run
        host.command("results", run, "--out", host.folder / "again" / run)
        oracle.compare(host.own / "released" / run, host.folder / "again" / run, exact=True)
    assert host.command("status", "deleted", check=False).returncode == 1


def assert_tokens_hold(host):
    nodes = json.loads((host.own / "cluster/cluster.json").read_text())["nodes"]
    for address in (node["address"] for node in nodes if node["role"] == "worker"):
        for name, token in host.facts["tokens"].items():
            access = {"BATON_TOKEN": token, "BATON_CA": str(host.cluster / "security/ca.pem")}
            refusal = "expired" if host.age_days > TOKEN_DAYS else "revoked" if name == "revoked" else None
            done = host.baton("status", "--cluster", address, "--timeout", 120, check=not refusal, **access)
            assert not refusal or (done.returncode == 1 and refusal in done.stderr), done.output


def assert_no_date_outlasts_a_revocation(host, founded_with):
    token = token_of_no_cluster(host.own / "cluster/security", "early", ahead_s=3)
    host.command("revoke", "early")
    time.sleep(3)
    access = {"BATON_TOKEN": token}
    # A cluster that was founded with format 11 or later never takes such a token.
    refusal = "revoked" if founded_with < 11 else "made for no cluster"
    assert refusal in host.baton("status", "--cluster", host.cluster, check=False, **access).stderr


def assert_shown(host):
    for run in listed(host):
        facts, shown = host.facts["runs"][run], json.loads(host.command("show", run, "--json").stdout)
        workflow = (host.folder / f"workflows/{facts['workflow']}.yaml").read_text()
        assert (shown["workflow"], shown["params"], shown["data"]) == (workflow, {}, facts["root"])
        assert {it["name"]: it["path"] for it in shown["inputs"]} == yaml.safe_load(workflow).get("inputs", {})
        assert all(it["files"] for it in shown["inputs"])


def assert_no_second_runs(host):
    for run, facts in host.facts["runs"].items():
        assert host.submit(HOME / f"workflows/{facts['workflow']}.yaml", facts["root"], "--id", run) == run
    other = host.command("submit", HOME / "workflows/failed.yaml", "--data", DATA, "--id", "finished", check=False)
    assert other.returncode == 1
    for run, status in listed(host).items():
        assert status["uid"] == host.facts["runs"][run]["status"]["uid"]


def assert_runs_go_on(host):
    """Into the output folders that the earlier release began."""
    host.feed()
    for run, facts in host.facts["runs"].items():
        if facts["status"]["phase"] == "paused":
            host.command("resume", run)
    for run, facts in host.facts["runs"].items():
        if facts["status"]["phase"] not in ("failed", "cancelled"):
            out = host.own / "released" / run
            host.command("results", run, "--out", out, "--follow")
            oracle.compare(host.folder / "want" / facts["workflow"], out, exact=True)
            assert host.baton("digest", out).stdout.split()[0] == facts["final_digest"]


def assert_all_is_kept(host):
    """Some runs now have versions of both releases."""
    for run, status in listed(host).items():
        facts = host.facts["runs"][run]
        had_ended = facts["status"]["phase"] in ENDED
        assert status["phase"] == (facts["status"]["phase"] if had_ended else "finished")
        host.command("results", run, "--out", host.folder / "last" / run)
        oracle.compare(host.own / "released" / run, host.folder / "last" / run, exact=True)


def test_an_upgrade_keeps_everything(host):
    (stamp,) = find(host.own / "cluster", "worker-0/.format=*")
    host.up()
    assert_tokens_hold(host)
    assert_as_frozen(host)
    assert "flagged" in host.command("explain", "finished").stdout
    assert "cents > 900" in host.command("why", "finished", "review_queue", 27).stdout
    assert_shown(host)
    assert_no_second_runs(host)
    assert_runs_go_on(host)
    host.down()
    host.up()
    assert_tokens_hold(host)
    assert_all_is_kept(host)
    if host.facts["tokens"]:
        assert_no_date_outlasts_a_revocation(host, int(stamp.name.split("=")[1]))


def test_a_run_whose_end_has_no_date_is_not_deleted_for_its_age(host):
    host.up()
    dated = {run for run, status in listed(host).items() if status["ended_at_ms"]}
    doomed = host.command("delete", "--ended-before", "1s", "--dry-run", "--json").stdout.splitlines()
    had_ended = {run for run, facts in host.facts["runs"].items() if facts["status"]["phase"] in ENDED}
    assert had_ended and {json.loads(line)["id"] for line in doomed} & had_ended == dated & had_ended


def files_of(host, nodes):
    found = {}
    for path in find(host.own / "cluster", f"{nodes}/**"):
        with contextlib.suppress(FileNotFoundError):
            found[path] = path.stat().st_mtime_ns
    return found


def kill_at_first_write(host, nodes):
    """Or when `up` has ended, if these nodes write nothing until then."""
    before, up = files_of(host, nodes), host.begin_up()
    wait_for(f"a write by {nodes}", lambda: up.poll() is not None or files_of(host, nodes) != before)
    host.kill()
    up.wait()


def test_an_upgrade_that_is_killed_half_way_keeps_everything(host):
    renew_certificates(host)
    for nodes in ("catalog-*", "worker-*", "worker-*/mirror", "worker-*/records", "no-node"):
        kill_at_first_write(host, nodes)
    host.up()
    assert_tokens_hold(host)
    assert_as_frozen(host)
    assert_no_second_runs(host)
    assert_runs_go_on(host)
