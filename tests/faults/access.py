"""What docs/security.md and `delete` promise, each as a function from the lines of record_access.py to its breaches."""

HEARING_S = 1


def only_those_who_may_are_served(asked):
    """No token or a foreign one gets nothing, and an analyst neither deletes another's run nor revokes."""
    for event in _answered(asked):
        if event["who"] in ("nobody", "forger", "other"):
            yield f"{event['who']} was allowed to {event['op']}", event


def a_revoked_token_stays_revoked(asked):
    """No change is made for it from then on, and after a second it is given no state."""
    revoked = _first_success(asked, "revoke")
    for event in _answered(asked):
        late_s = event["start"] - revoked.get(event["who"], float("inf"))
        if late_s > (0 if event["op"] == "submit" else HEARING_S):
            yield f"it was allowed to {event['op']}, {late_s:.1f} s after it was revoked", event


def a_deleted_run_stays_deleted(asked):
    deleted = _first_success(asked, "delete")
    for event in _answered(asked):
        if (late_s := event["start"] - deleted.get(event["about"], float("inf"))) > 0:
            yield f"{event['op']} showed it, {late_s:.1f} s after it was deleted", event


def a_refusal_says_why(asked):
    for event in (event for event in asked if event["exit"] != 0):
        if event["exit"] is None or event["exit"] < 0 or "panicked" in event["message"] or not event["message"].strip():
            yield "a command hung, crashed or said nothing", event


def _answered(asked):
    return (event for event in asked if event["exit"] == 0)


def _first_success(asked, op):
    return {event["about"]: event["end"] for event in _answered(reversed(asked)) if event["op"] == op}


PROMISES = [
    only_those_who_may_are_served,
    a_revoked_token_stays_revoked,
    a_deleted_run_stays_deleted,
    a_refusal_says_why,
]
