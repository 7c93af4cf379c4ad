"""What Baton promises, each as a function from one run's history to the ways in which it was broken.

These know nothing of the engine's code, nor of how the faults were made. `answer` is the output of the same workflow
run without failures, as `oracle.read_output` gives it.
"""

import bisect
import itertools
import json
import re
from collections import defaultdict

import pyarrow.compute as pc

from .history import ENDED

# In an outage, a commit that was already on its way may still land, and silence takes a while to be noticed.
LANDING_S = 3
NOTICING_S = 10
# Not a measure of speed: a run that saves nothing for so long, with machines and a quorum, is stuck.
STUCK_S = 120
# How a reason begins if it names an outage, and what a client says that reaches no worker at all.
NO_ANSWER = "no worker is running|did not answer"
OUTAGE = "too few workers|a checkpoint needs 2 machines|no catalog quorum|the catalog has restarted"
# The workflows that are in error, and the step that the run's reason must name.
IN_ERROR = {"overflowing": "scaled"}


def each_row_met_one_version(run, answer):
    """Promise 1. In the witness workflow, a column saw_* holds the version that an operator was given."""
    for event, table, rows in run.new_files():
        if rows["_version"].null_count:
            yield f"{table} has a row with no version", event
        for column in (name for name in rows.column_names if name.startswith("saw_")):
            if wrong := rows.filter(pc.not_equal(rows[column], rows["_version"])).to_pylist():
                yield f"{column} is not the row's version in {wrong[0]}", event


def output_is_that_of_a_run_without_failures(run, answer):
    """Promise 2. A folder always holds a prefix of the answer, and after `results` succeeds, all that it should."""
    folders, verified = defaultdict(dict), set()
    for event in run.sent("results", "results-follow"):
        files = folders[event["folder"]]
        files.update(event["files"])
        held = defaultdict(int)
        for path, name in sorted((path, name) for path, name in files.items() if name):
            table, rows = path.rsplit("/", 1)[0], run.history.read_file(name)
            place = (table, name, held[table])
            if place not in verified and (
                table not in answer or not rows.equals(answer[table].slice(place[2], len(rows)))
            ):
                yield f"{path} is not the answer's rows from {held[table]} on", event
                return
            verified.add(place)
            held[table] += len(rows)
        if event["exit"] == 0 or (event["op"] == "results-follow" and not event["killed"]):
            yield from _holds_whole_versions(run, answer, event, held)


def _holds_whole_versions(run, answer, event, held):
    through = max((answer[table]["_version"][rows - 1].as_py() for table, rows in held.items() if rows), default=0)
    ended = [seen for seen in run.answered("status") if seen["value"]["phase"] in ENDED]
    if ended and (event["op"] == "results-follow" or ended[0]["end"] < event["start"]):
        through = ended[0]["value"]["saved_version"] or 0
    for table, rows in answer.items():
        due = pc.sum(pc.less_equal(rows["_version"], through), min_count=0).as_py()
        if held[table] != due:
            yield f"{table} has {held[table]} rows, but versions 1 to {through} have {due}", event


def an_output_file_never_changes(run, answer):
    """`results`. Whoever picks files up from the folder may take each as soon as it appears."""
    seen = {}
    for event in run.sent("results", "results-follow"):
        for path, name in event["files"].items():
            if seen.setdefault((event["folder"], path), name) != name:
                yield f"{path} was rewritten or removed", event


def what_was_saved_stays_saved(run, answer):
    """Promises 3 and 4. Once any client has seen a version or its rows, no node names an older one as the newest."""
    sightings = run.sightings
    newest = list(itertools.accumulate(sightings, lambda a, b: b if b.version > a.version else a))
    ends = [sighting.end for sighting in sightings]
    for read in run.reads():
        earlier = bisect.bisect_left(ends, read.start)
        if earlier and (seen := newest[earlier - 1]).version > read.version:
            ago = read.start - seen.end
            yield f"version {read.version}, {ago:.3f} s after {seen.event['op']} showed {seen.version}", read.event


def state_is_that_of_its_version(run, answer):
    """Promise 4. The tables shown as version v are version v's in a run without failures."""
    want = defaultdict(lambda: {name[6:]: [] for name in answer if name.startswith("state/")})
    for name in (name for name in answer if name.startswith("state/")):
        for row in answer[name].to_pylist():
            want[row.pop("_version")][name[6:]].append(row)

    def bags(tables):
        return {name: sorted(json.dumps(row, sort_keys=True) for row in rows) for name, rows in tables.items()}

    for event in run.answered("state", "state-line"):
        version = (event["value"] or {}).get("version")
        if version and bags(event["value"]["tables"]) != bags(want[version]):
            yield f"the tables of version {version} are wrong", event


def followers_miss_and_repeat_nothing(run, answer):
    """Promise 4. A follower is given 1, 2, 3... to the end, and never gives up."""
    lines, status = run.sent("state-line"), run.final_status()
    for due, event in enumerate(lines, 1):
        if event["value"]["version"] != due:
            yield f"a follower was given version {event['value']['version']} in place of {due}", event
            return
    for event in (event for event in run.sent("state-follow", "results-follow") if not event["killed"]):
        if event["op"] == "state-follow" and len(lines) != (status.get("saved_version") or 0):
            yield f"a follower stopped at version {len(lines)} of {status}", event
        if (event["exit"] == 0) != (status.get("phase") == "finished"):
            yield f"a follower exited with {event['exit']} from {status}", event


def an_outage_saves_nothing_and_says_why(run, answer):
    """Promise 5. An outage is judged from its start, plus an allowance, until its mending begins."""

    def is_during(outage, allowance_s, asked, answered):
        return outage["start"] + allowance_s < asked and answered < outage["mending"]

    def during(outage, asked):
        # A slow making excuses nothing, or it could leave nothing to judge. But the fault may then be the driver's.
        return f"during {outage['kind']}" + ", which was still being made" * (asked < (outage["made"] or 0))

    for outage in (fault for fault in run.history.faults if fault["outage"]):
        reads = [read for read in run.reads() if is_during(outage, LANDING_S, read.start, read.end)]
        if moved := [read for read in reads if read.version != reads[0].version]:
            first = reads[0]
            yield f"version {moved[0].version} after {first.version}, {during(outage, first.start)}", moved[0].event
        for event in run.sent("status"):
            if not is_during(outage, NOTICING_S, event["start"], event["end"]):
                continue
            if not _gives_the_true_reason(run, event):
                yield f"no pause with the true reason, {during(outage, event['start'])}", event


def _gives_the_true_reason(run, event):
    """Of a `status` in an outage. A pause that had another cause before, which still holds, may keep its reason."""
    if event["exit"] != 0:
        return bool(re.search(f"{OUTAGE}|{NO_ANSWER}", event["message"]))
    status = event["value"]
    causes = [OUTAGE]
    causes += ["paused by a user"] * any(order["start"] < event["end"] for order in run.sent("pause"))
    causes += ["waiting for _SUCCESS"] * (not status.get("coordinator"))
    is_true = status["phase"] == "paused" and re.match("|".join(causes), status["reason"] or "")
    return status["phase"] in ENDED or bool(is_true)


def a_submitted_run_ends_well(run, answer):
    """Promise 5, and `submit`. With no help, a run gets through every version that it can, unless it is cancelled."""
    status = run.final_status()
    last = max(pc.max(rows["_version"]).as_py() or 0 for rows in answer.values())
    due = "failed" if run.workflow in IN_ERROR else "finished"
    through = (status.get("phase"), status.get("saved_version")) == (due, last)
    if through and due == "failed" and IN_ERROR[run.workflow] not in status["reason"]:
        yield "the reason does not name the step", run.events[-1]
    if not through and not (status.get("phase") == "cancelled" and run.sent("cancel")):
        yield f"the run was left as {status}", run.events[-1]
    if not any(event["folder"] == "at-the-end" for event in run.answered("results")):
        yield "its results could not be read at the end", run.events[-1]
    for event in run.answered("submit"):
        if event["value"] != run.id:
            yield "submit named another run", event


def a_run_goes_on_by_itself(run, answer):
    """Promise 5. It does not wait for a later fault to shake it loose."""
    if run.sent("pause"):
        return
    for start, end in (gap for gap in run.gaps() if gap[1] - gap[0] > STUCK_S):
        outages = [fault for fault in run.history.faults if fault["outage"]]
        excused = sum(max(0, min(end, outage["mending"]) - max(start, outage["start"])) for outage in outages)
        if end - start - excused > STUCK_S:
            yield f"nothing was saved for {end - start:.0f} s from {start:.0f}", run.events[0]


def an_answered_order_is_kept(run, answer):
    """`cancel` and `pause`. Once one has been answered, no failure makes the run forget it and run to its end."""
    status = run.final_status()
    for order in run.answered("cancel", "pause"):
        resumed = min((event["start"] for event in run.sent("resume")), default=float("inf"))
        after = [seen for seen in run.answered("status") if order["end"] < seen["start"] and seen["end"] < resumed]
        stopped = [seen for seen in after if seen["value"]["phase"] in ("paused", "cancelled")]
        for seen in (seen for seen in after if stopped and seen["start"] > stopped[0]["end"]):
            if seen["value"]["phase"] in ("queued", "running"):
                yield f"the run went on after {order['op']}", seen
        unfinished = [seen for seen in after if seen["value"]["phase"] not in ENDED]
        if order["op"] == "cancel" and unfinished and status.get("phase") != "cancelled":
            yield f"a cancelled run ended as {status}", order


def a_submitted_run_is_never_forgotten(run, answer):
    """`submit` answers once the submission is durable."""
    accepted = min((event["end"] for event in run.answered("submit")), default=float("inf"))
    for event in run.events:
        if event["start"] > accepted and re.search(r"no (such )?run\b|unknown run", event.get("message", "")):
            yield "a node does not know the run", event


def an_end_is_final_and_a_pause_holds(run, answer):
    """`pause` and `cancel` take effect at a saved version."""
    statuses = run.answered("status")
    if end := next((event for event in statuses if event["value"]["phase"] in ENDED), None):
        for event in (event for event in statuses if event["start"] > end["end"]):
            if any(event["value"][key] != end["value"][key] for key in ("phase", "saved_version")):
                yield f"the run had ended as {end['value']}", event
    for pause in run.answered("pause"):
        resumed = min((event["start"] for event in run.sent("resume")), default=float("inf"))
        held = [event for event in statuses if pause["end"] < event["start"] and event["end"] < resumed]
        if paused := next((event for event in held if event["value"]["phase"] == "paused"), None):
            for event in (event for event in held if event["start"] > paused["end"]):
                if event["value"]["saved_version"] != paused["value"]["saved_version"]:
                    yield f"the run was paused at version {paused['value']['saved_version']}", event


def the_queue_gets_each_version_whole_and_once(run, answer):
    """A sink's table in PostgreSQL. It always holds versions 1 to some v, and in the end all that were saved."""
    for look in run.queue:
        rows = answer[look["table"]]
        due = rows.filter(pc.less_equal(rows["_version"], look["version"]))
        if look["count"] != len(due) or ("rows" in look and look["rows"] != due.to_pylist()):
            yield f"the table does not hold exactly versions 1 to {look['version']}", look
    status = run.final_status()
    held = max((look["version"] for look in run.queue if "rows" in look), default=0)
    for delivery in status.get("deliveries") or []:
        versions = answer[f"sinks/{delivery['sink']}"]["_version"].to_pylist()
        if held != max((version for version in versions if version <= (status["saved_version"] or 0)), default=0):
            yield f"the table ends at version {held} of {status}", run.events[-1]


def no_version_is_saved_before_its_batch(run, answer):
    """A stream. Iteration i waits for the `_SUCCESS` of batch i."""
    for sighting in run.sightings if run.workflow == "arriving" else []:
        if sighting.end < run.history.arrivals.get(sighting.version, 0):
            yield f"version {sighting.version} was saved before its batch was whole", sighting.event


def commands_fail_with_a_message(run, answer):
    """No command hangs, panics or fails in silence."""
    for event in run.events:
        if event.get("exit", 0) == 0 or event.get("killed"):
            continue
        if event["exit"] is None or event["exit"] < 0 or "panicked" in event["message"] or not event["message"].strip():
            yield "a command hung, crashed or said nothing", event


PROMISES = [
    each_row_met_one_version,
    output_is_that_of_a_run_without_failures,
    an_output_file_never_changes,
    what_was_saved_stays_saved,
    state_is_that_of_its_version,
    followers_miss_and_repeat_nothing,
    an_outage_saves_nothing_and_says_why,
    a_submitted_run_ends_well,
    a_run_goes_on_by_itself,
    an_answered_order_is_kept,
    a_submitted_run_is_never_forgotten,
    an_end_is_final_and_a_pause_holds,
    the_queue_gets_each_version_whole_and_once,
    no_version_is_saved_before_its_batch,
    commands_fail_with_a_message,
]
