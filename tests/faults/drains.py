"""What is promised about `baton drain`, judged from the lines of upkeep.py and the runs of record.py.

The workers of one `group` of drains were away together.
"""

import math

ITERATIONS = 5
TOO_FEW = "fewer than two machines"


def a_drain_succeeds_unless_too_few_would_stay(lines, runs):
    for drain in (it for it in _sent(lines, "drain") if it["exit"] != 0):
        leaving = {it["worker"] for it in _sent(lines, "drain") if it["group"] == drain["group"]}
        if TOO_FEW not in drain["message"] or len(leaving) <= drain["machines"] - 2:
            yield "the drain failed", drain


def drains_leave_two_machines(lines, runs):
    done = [it for it in _sent(lines, "drain") if it["exit"] == 0]
    for drain in done:
        if len({it["worker"] for it in done if it["group"] == drain["group"]}) > drain["machines"] - 2:
            yield "too many were drained together", drain


def a_drained_worker_has_no_work(lines, runs):
    """Until it is stopped, no run saves a new version with it."""
    for drain in (it for it in _sent(lines, "drain") if it["exit"] == 0):
        stops = (it["start"] for it in _sent(lines, "stop") if it["worker"] == drain["worker"])
        until = min((at for at in stops if at > drain["start"]), default=math.inf)
        for run in runs:
            told = [it["value"] for it in run.answered("status") if drain["end"] < it["start"] and it["end"] < until]
            if len({it["saved_version"] for it in told if drain["worker"] in it["workers"]}) > 1:
                yield f"{run.id} went on with it", drain


def a_drained_disk_is_not_needed(lines, runs):
    """Runs whose inputs are gone can be read once the drained workers' disks are empty."""
    for read in _sent(lines, "table"):
        if read["value"].splitlines()[1:] != [f"{at},{at * read['n']}" for at in range(1, ITERATIONS + 1)]:
            yield "its rows are lost", read


def _sent(lines, op):
    return [event for event in lines if event["op"] == op]


PROMISES = [
    a_drain_succeeds_unless_too_few_would_stay,
    drains_leave_two_machines,
    a_drained_worker_has_no_work,
    a_drained_disk_is_not_needed,
]
