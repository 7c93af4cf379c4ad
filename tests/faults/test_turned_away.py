"""A worker whose release is too old for the cluster does not become a member."""

import base64

import pytest

from harness import wait_for
from harness.secured import request

from .fleet import Fleet, kill
from .test_large_fleet import crc32c

LEVEL = b"baton/value/level"


def etcd(fleet, call, **fields):
    body = {name: base64.b64encode(value).decode() for name, value in fields.items()}
    return request(fleet.members[0].address, "POST", f"/v3/kv/{call}", body=body).json


def entries(fleet):
    found = etcd(fleet, "range", key=b"baton/value/", range_end=b"baton/value0")["kvs"]
    return {base64.b64decode(it["key"]): base64.b64decode(it["value"]) for it in found}


def counts(fleet, worker, prefix=""):
    """Whether the catalog has an entry of this worker in which it is not gone."""
    ending = f"{prefix}/{worker.name}".encode()
    return any(key.endswith(ending) and b'"gone":false' in value for key, value in entries(fleet).items())


def turn_away(worker):
    worker.start()
    assert worker.process.wait(60)
    worker.process = None
    assert "upgrade this machine" in worker.log.read_text()


def test_an_older_worker_that_is_refused_is_no_member(tmp_path, earlier):
    def lists_itself_without_enrolling():
        """That release now and then enrols before it sees the level. Then it is a member, and has to be forgotten."""
        turn_away(straggler)
        if counts(fleet, straggler, "enrolled"):
            fleet.command("forget", straggler.name)
            return False
        return counts(fleet, straggler)

    def is_left_out():
        answer = request(fleet.workers[0].address, "GET", "/v1/addresses")
        return answer.status == 200 and straggler.address not in str(answer.json)

    with Fleet(tmp_path, 4, spares=1, members=1) as fleet:
        forgotten, new = fleet.workers[3:]
        forgotten.kill()
        fleet.command("forget", forgotten.name)
        forgotten.wipe()
        for straggler in (forgotten, new):
            straggler.binary = earlier
            wait_for("it to list itself", lists_itself_without_enrolling)
            wait_for("it to be left out", is_left_out)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/R2-N-upgrade-a-refused-worker-becomes-a-member.md"
)
def test_nor_does_it_count_while_it_keeps_being_restarted(tmp_path, earlier):
    with Fleet(tmp_path, 2, spares=1, members=1) as fleet:
        straggler = fleet.workers[2]
        straggler.binary = earlier
        for _ in range(20):
            turn_away(straggler)
            assert not counts(fleet, straggler)


def test_a_worker_does_not_list_itself_in_a_cluster_of_a_later_release(tmp_path):
    with Fleet(tmp_path, 2, spares=1, members=1) as fleet:
        kill(fleet.workers)
        record = entries(fleet)[LEVEL][:8] + b"99"
        etcd(fleet, "put", key=LEVEL, value=record + crc32c(LEVEL + record))
        turn_away(newcomer := fleet.workers[2])
        assert counts(fleet, fleet.workers[0]) and not counts(fleet, newcomer)
