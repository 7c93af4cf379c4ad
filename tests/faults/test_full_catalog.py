"""An etcd that has reached its quota."""

import json
import time
import urllib.request

from harness import wait_for
from harness.feed import FedRun

from .fleet import Fleet


def etcd(member, method, **request):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{member.address}/v3/maintenance/{method}", json.dumps(request).encode()) as answer:
        return json.load(answer)


def leads(member):
    status = etcd(member, "status")
    return status.get("leader") == status["header"]["member_id"]


def test_a_full_catalog_can_be_read_after_an_election(tmp_path):
    with Fleet(tmp_path, 3) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(1)
        for member in fleet.members:
            fleet.wait_for_member(member)
        leader = wait_for("a leader", lambda: next(filter(leads, fleet.members), None))
        etcd(leader, "alarm", action="ACTIVATE", alarm="NOSPACE", memberID=1)
        leader.kill()
        wait_for("another leader", lambda: any(leads(member) for member in fleet.members if member is not leader))
        wait_for("the state", lambda: fleet.command("state", run.id, check=False).returncode == 0)
        assert fleet.status(run.id)["saved_version"] == 1


def test_a_refused_write_is_not_repeated_without_a_rest(tmp_path):
    """Each one goes into the log of every member, on disks that are short of room."""
    with Fleet(tmp_path, 3, members=1) as fleet:
        run, (member,) = FedRun(fleet, tmp_path / "run"), fleet.members
        run.advance(1)
        etcd(member, "alarm", action="ACTIVATE", alarm="NOSPACE", memberID=1)
        run.feed(2)
        wait_for("a refusal", lambda: fleet.logged("database is full"))
        began, before = time.monotonic(), int(etcd(member, "status")["raftIndex"])
        time.sleep(3)
        writes = int(etcd(member, "status")["raftIndex"]) - before
        assert writes / (time.monotonic() - began) < 25
        etcd(member, "alarm", action="DEACTIVATE", alarm="NOSPACE", memberID=1)
        run.finish()
