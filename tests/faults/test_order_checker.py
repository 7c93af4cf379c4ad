"""The checks of orders and of a follower's wait can fail: each catches a history that breaks its promise."""

from types import SimpleNamespace

import pytest

from . import fault_log, orders, recovery
from .history import Run


def status(phase, version=4, uid="a", reason=None):
    return {"value": {"phase": phase, "saved_version": version, "uid": uid, "reason": reason}}


PAUSED = status("paused", reason="paused by a user")
NO_RUN = {"exit": 1, "message": "error: there is no run r"}
TRUE_HISTORY = [
    ("submit", {}),
    ("pause", PAUSED),
    ("status", PAUSED),
    ("resume", status("queued")),
    ("status", status("running", 5)),
    ("cancel", status("cancelled", 6)),
    ("status", status("cancelled", 6)),
    ("delete", {}),
    ("status", NO_RUN),
    ("delivered", {"uids": 1, "versions": [1, 2, 3]}),
]


def broken(history):
    events = [
        {"op": op, "run": "r", "start": at, "end": at + 0.5, "exit": 0, "message": ""} | rest
        for at, (op, rest) in enumerate(history)
    ]
    return [promise for promise in orders.PROMISES if list(promise(*orders.by_run(events)))]


def test_a_true_history_passes():
    assert not broken(TRUE_HISTORY)


@pytest.mark.parametrize(
    "place, forged, promise",
    [
        (2, status("running"), orders.a_pause_or_cancel_is_never_undone),
        (6, status("cancelled", 7), orders.a_pause_or_cancel_is_never_undone),
        (4, PAUSED, orders.a_resume_is_never_undone),
        (8, status("cancelled", 6), orders.a_delete_is_never_undone),
        (4, status("running", uid="b"), orders.a_submission_is_one_run_for_good),
        (4, status("failed"), orders.a_submission_is_one_run_for_good),
        (4, NO_RUN, orders.a_submission_is_one_run_for_good),
        (9, {"uids": 1, "versions": [1, 2, 2, 3]}, orders.postgresql_gets_no_version_twice),
    ],
)
def test_a_forged_history_is_caught(place, forged, promise):
    history = list(TRUE_HISTORY)
    history[place] = history[place][0], forged
    assert broken(history) == [promise]


@pytest.mark.parametrize(
    "got_at, faults, is_caught",
    [(6, [], False), (8, [], True), (8, [fault_log.entry("outage", True, start=3, mending=7)], False)],
)
def test_a_follower_that_is_left_behind_is_caught(got_at, faults, is_caught):
    events = [
        {"op": "status", "workflow": "w", "start": 1, "end": 2} | status("running", 1),
        {"op": "state-line", "start": 0, "end": got_at, "value": {"version": 1}},
    ]
    run = Run(SimpleNamespace(faults=faults), "r", events, [])
    assert bool(list(recovery.a_follower_waits_under_5_s(run))) == is_caught
