"""What is promised about orders, each as a function from one run's lines of record_orders.py to their breaches.

An order's effect is judged from its acknowledgement until the run's next order is first sent, because a command that
failed may take effect too.
"""

ORDERS = ("pause", "resume", "cancel", "delete")
STOPS_AS = {"pause": "paused", "cancel": "cancelled"}


def a_pause_or_cancel_is_never_undone(events):
    """The run comes to a stop, and from then on every node shows it so, at the same version."""
    for order, statuses in _in_force(events, *STOPS_AS):
        answers = [event for event in [order, *statuses] if event["exit"] == 0]
        stops = [event for event in answers if _is_stopped_by(order, event["value"])]
        if not stops:
            if answers[-1].get("last"):
                yield f"the run did not stop after {order['op']}", answers[-1]
            continue
        for event in (event for event in answers if event["start"] > stops[0]["end"]):
            if any(event["value"][key] != stops[0]["value"][key] for key in ("phase", "saved_version")):
                yield f"{order['op']} had stopped the run at version {stops[0]['value']['saved_version']}", event


def a_resume_is_never_undone(events):
    for _, statuses in _in_force(events, "resume"):
        for event in (event for event in statuses if event["exit"] == 0):
            if (event["value"]["reason"] or "").startswith("paused by a user"):
                yield "the run is paused again", event


def a_delete_is_never_undone(events):
    for order, statuses in _in_force(events, "delete"):
        for event in (event for event in statuses if event["exit"] == 0):
            yield f"status showed it, {event['start'] - order['end']:.1f} s after it was deleted", event


def a_submission_is_one_run_for_good(events):
    """No node forgets it, a repeated submission starts no second run, and no fault fails it."""
    accepted = min((event["end"] for event in _answered(events, "submit")), default=float("inf"))
    deleted = min((event["start"] for event in events if event["op"] == "delete"), default=float("inf"))
    statuses = _answered(events, "status", "pause", "resume", "cancel")
    for event in statuses:
        if event["value"]["uid"] != statuses[0]["value"]["uid"]:
            yield "its id now names another run", event
        if event["value"]["phase"] == "failed":
            yield "the run failed", event
    for event in (event for event in events if accepted < event["start"] and event["end"] < deleted):
        if "there is no run" in event.get("message", "") or (event.get("last") and event["exit"] != 0):
            yield "a node does not show the run", event


def postgresql_gets_no_version_twice(events):
    for look in (event for event in events if event["op"] == "delivered"):
        if look["uids"] != 1 or look["versions"] != list(range(1, len(look["versions"]) + 1)):
            yield "the table does not hold each of versions 1 to some v once", look


def by_run(lines):
    """Each run's events, in the order in which they ended. The last status after the faults is marked `last`."""
    runs = {}
    for event in sorted(lines, key=lambda event: event["end"]):
        runs.setdefault(event["run"], []).append(event)
    calm = min((event["start"] for event in runs.pop(None, [])), default=float("inf"))
    for events in runs.values():
        for event in [event for event in events if event["op"] == "status" and event["start"] >= calm][-1:]:
            event["last"] = True
    return list(runs.values())


def _answered(events, *ops):
    return [event for event in events if event["op"] in ops and event["exit"] == 0]


def _in_force(events, *ops):
    """Each acknowledged order of these kinds, with the statuses that were asked for while it was the last one sent."""
    for order in _answered(events, *ops):
        later = (event["start"] for event in events if event["op"] in ORDERS and event["start"] > order["end"])
        until = min(later, default=float("inf"))
        statuses = (event for event in events if event["op"] == "status")
        yield order, [event for event in statuses if order["end"] < event["start"] and event["end"] < until]


def _is_stopped_by(order, status):
    by_user = order["op"] == "cancel" or (status["reason"] or "").startswith("paused by a user")
    return status["phase"] == STOPS_AS[order["op"]] and by_user


PROMISES = [
    a_pause_or_cancel_is_never_undone,
    a_resume_is_never_undone,
    a_delete_is_never_undone,
    a_submission_is_one_run_for_good,
    postgresql_gets_no_version_twice,
]
