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


def probes(node, refuses=(), takes_s=1, until=20):
    """One after another, from the second 2 on. Those that end within a stretch of `refuses` fail."""
    for start in range(2, until, takes_s):
        is_refused = any(first < start + takes_s <= last for first, last in refuses)
        answer = {"exit": 1, "value": ""} if is_refused else {"exit": 0, "value": {"version": 7}}
        yield {"op": "probe", "node": node, "start": start, "end": start + takes_s} | answer


def everywhere(*arguments, **options):
    return [probe for node in "abc" for probe in probes(node, *arguments, **options)]


def states(version, *times):
    return [{"op": "state", "start": at - 0.1, "end": at, "exit": 0, "value": {"version": version}} for at in times]


ALL_ALONG = [(2, 20)]
# A status names version 7 at the second 2, and the follower gets it at 20. Each has the seconds that count against it.
WAITS = {
    "no worker can give it": (everywhere(ALL_ALONG), 0),
    "only an older one can be read": (everywhere(ALL_ALONG) + states(6, 5, 10, 15), 0),
    "others read it just before and after": (everywhere([(3, 18)]), 2),
    "no one has asked": ([], 18),
    "every worker gives it": (everywhere(), 18),
    "every worker is slow to give it": (everywhere(takes_s=4), 18),
    "one worker gives it": ([*probes("a"), *probes("b", ALL_ALONG), *probes("c", ALL_ALONG)], 18),
    "one worker is not asked": ([*probes("b", ALL_ALONG), *probes("c", ALL_ALONG)], 18),
    "the asking stops": (everywhere(ALL_ALONG, until=10), 10),
    "the asking has a gap": ([it for it in everywhere(ALL_ALONG) if not 5 <= it["start"] < 15], 15),
    "others read it though the probes fail": (everywhere(ALL_ALONG) + states(7, *range(3, 20, 2)), 16),
    "others read it once between refusals": (everywhere(ALL_ALONG) + states(7, 10), 0),
    "it stalls after the others are served again": (everywhere([(2, 14)]), 5),
    "it stalls before the others are refused": (everywhere([(7, 20)]), 5),
    "it stalls before and after": (everywhere([(5, 16)]), 6),
    "the workers refuse in turn": ([*probes("a", [(2, 9)]), *probes("b", [(9, 20)]), *probes("c", ALL_ALONG)], 18),
}


@pytest.mark.parametrize("what", WAITS)
def test_a_wait_counts_unless_every_worker_refused_the_version(what):
    others, seconds = WAITS[what]
    events = [
        {"op": "status", "workflow": "w", "start": 1, "end": 2} | status("running", 7),
        *others,
        {"op": "state-line", "start": 0, "end": 20, "value": {"version": 7}},
        {"op": "state-follow", "node": "a,b,c", "start": 0, "end": 21},
    ]
    run = Run(SimpleNamespace(faults=[]), "r", sorted(events, key=lambda event: event["end"]), [])
    assert [waited for waited, _ in recovery.follower_waits(run)] == [seconds]
    assert bool(list(recovery.a_follower_waits_under_5_s(run))) == (seconds >= 5)
