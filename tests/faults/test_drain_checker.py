"""The checks of drains.py pass a right record, and each fails one that is tampered with."""

import pytest

from . import drains
from .history import Run

DRAIN = {"op": "drain", "group": 1, "machines": 3}
ROWS = "_version,n\n1,7\n2,14\n3,21\n4,28\n5,35"
RECORD = {
    "drained": DRAIN | {"worker": "a"},
    "refused": DRAIN | {"worker": "b", "exit": 1, "message": drains.TOO_FEW},
    "stale": {"op": "status", "value": {"saved_version": 1, "workers": ["a", "b"]}},
    "without": {"op": "status", "value": {"saved_version": 2, "workers": ["b", "c"]}},
    "stop": {"op": "stop", "worker": "a"},
    "read": {"op": "table", "n": 7, "value": ROWS},
    "returned": {"op": "status", "value": {"saved_version": 3, "workers": ["a", "b"]}},
}
TAMPERINGS = [
    ("refused", {"message": "no answer"}, drains.a_drain_succeeds_unless_too_few_would_stay),
    ("refused", {"machines": 4}, drains.a_drain_succeeds_unless_too_few_would_stay),
    ("refused", {"exit": 0}, drains.drains_leave_two_machines),
    ("without", {"value": {"saved_version": 2, "workers": ["a"]}}, drains.a_drained_worker_has_no_work),
    ("read", {"value": "", "exit": 1}, drains.a_drained_disk_is_not_needed),
]


def broken(record):
    common = {"workflow": "witness", "exit": 0}
    lines = [common | {"start": at, "end": at + 0.5} | line for at, line in enumerate(record.values())]
    return [promise for promise in drains.PROMISES if list(promise(lines, [Run(None, "run", lines, [])]))]


def test_a_right_record_passes():
    assert not broken(RECORD)


@pytest.mark.parametrize(("line", "change", "promise"), TAMPERINGS)
def test_a_tampered_record_fails(line, change, promise):
    assert promise in broken(RECORD | {line: RECORD[line] | change})
