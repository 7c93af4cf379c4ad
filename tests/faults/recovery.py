"""How long clients waited for the next saved version after each fault of a history."""

import itertools
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass

# A fault takes a moment to make, and versions that were on their way may still arrive after it.
MAKING_S = 2
STALL_S = 8
FOLLOWER_S = 5
# After a longer gap between two probes, a worker was not being asked.
PROBE_GAP_S = 1


@dataclass
class Wait:
    fault: dict
    seconds: float
    runs: int
    """How many were in progress."""
    needed_the_end: bool
    """Whether some run saved nothing until the fault was over."""


def waits(history):
    """For each fault, the longest wait that it began for any run; for an outage, from when its mending began."""
    gaps = [(run.id, *gap) for run in history.runs if not run.sent("pause") for gap in run.gaps()]
    for fault in history.faults:
        at = fault["mending"] if fault["outage"] else fault["start"]
        begun = [(run, max(at, start), end) for run, start, end in gaps if start < at + MAKING_S and at < end]
        seconds = max((end - start for _, start, end in begun), default=0)
        needed_the_end = not fault["outage"] and any(end > fault["mending"] for *_, end in begun)
        yield Wait(fault, seconds, len({run for run, *_ in begun}), needed_the_end)


def table(history):
    by_kind = defaultdict(list)
    for wait in sorted(waits(history), key=lambda wait: wait.fault["kind"]):
        by_kind[wait.fault["kind"] + " (outage)" * wait.fault["outage"]].append(wait)
    if not by_kind:
        return []
    by_kind["all"] = [wait for kind in by_kind.values() for wait in kind]
    lines = [
        "| fault | count | next saved version: median | worst | not before the fault was over |",
        "| --- " * 5 + "|",
    ]
    for kind, its in by_kind.items():
        seconds = [wait.seconds for wait in its if wait.runs] or [float("nan")]
        late = sum(wait.needed_the_end for wait in its)
        lines.append(f"| {kind} | {len(its)} | {statistics.median(seconds):.2f} s | {max(seconds):.2f} s | {late} |")
    if idle := sum(not wait.runs for wait in by_kind["all"]):
        lines.append(f"{idle} faults met no run, and are left out of the times")
    return lines


def follower_waits(run):
    """For each line of `state --follow`, how long the follower got nothing while another client knew of that version.

    If an outage falls in the wait, it counts from the first answer to a question that was asked after the outage.
    Time in which no one could read the version does not count, if the history proves that.
    """
    outages = [fault for fault in run.history.faults if fault["outage"]]
    others = [sighting for sighting in run.sightings if sighting.event["op"] != "state-line"]
    lines = run.sent("state-line")
    for since, line in zip(
        [line["start"] for line in lines[:1]] + [line["end"] for line in lines], lines, strict=False
    ):
        if line["end"] - since < 0.5:
            continue
        calm = max((fault["mending"] for fault in outages if fault["start"] < line["end"]), default=0)
        known = (it.end for it in others if it.version >= line["value"]["version"] and it.start > calm)
        start = min(line["end"], max(since, next(known, line["end"])))
        yield line["end"] - start - unreadable_seconds(run, line["value"]["version"], start, line["end"]), line


def unreadable_seconds(run, version, start, end):
    """For how long in that time every worker was being asked for `version` or a newer one, and none gave it to anyone.

    A refusal by some workers proves nothing, since a follower must find the others. Nor does a question left unasked.
    Nor do refusals between two reads that are less than the limit apart: others could read, and so could the follower.
    """
    probes = [probe for probe in run.sent("probe") if start < probe["end"] and probe["start"] < end]
    served = [
        it.end for it in run.sightings if it.version >= version and it.event["op"] not in ("status", "state-line")
    ]
    served += [probe["end"] for probe in probes if _gave(probe, version)]
    workers = {node for follower in run.sent("state-follow") for node in follower["node"].split(",")}
    seconds = 0
    for after, before in itertools.pairwise([start, *sorted(at for at in served if start < at < end), end]):
        if start < after and before < min(end, after + FOLLOWER_S):
            continue
        spans = [_refusing([it for it in probes if it["node"] == node], version, after, before) for node in workers]
        if spans and all(spans):
            seconds += max(0, min(last for _, last in spans) - max(first for first, _ in spans))
    return seconds


def _refusing(probes, version, after, before):
    """From when to when, between those moments, one worker left its probes unserved. One that is only slow does not."""
    probes = [probe for probe in probes if after < probe["end"] and probe["start"] < before]
    if not (refused := next((probe for probe in probes if not _gave(probe, version)), None)):
        return None
    asked_until = refused["end"]
    for probe in probes:
        if probe["start"] <= asked_until + PROBE_GAP_S:
            asked_until = max(asked_until, probe["end"])
    return max(after, refused["start"]), min(before, asked_until)


def _gave(probe, version):
    return probe["exit"] == 0 and ((probe["value"] or {}).get("version") or 0) >= version


def a_follower_waits_under_5_s(run):
    """The recorder's clients reach every worker that is up."""
    for seconds, line in follower_waits(run):
        if seconds >= FOLLOWER_S:
            yield f"it waited {seconds:.1f} s for version {line['value']['version']}", line | {"value": None}


def stalls(history):
    """The long waits, whenever they began: of all of a run's clients, and of its follower for what others had seen."""
    found = []
    for run in history.runs:
        seen = {}
        for sighting in run.sightings:
            for version in range(len(seen) + 1, sighting.version + 1):
                seen[version] = sighting.end
        lines = run.sent("state-line")
        lags = [
            (max(seen[line["value"]["version"]], before["end"]), line["end"])
            for before, line in zip(lines[:1] + lines, lines, strict=False)
        ]
        for who, gaps in ("clients", run.gaps()), ("the follower", lags):
            for start, end in gaps:
                met = [fault for fault in history.faults if fault["start"] < end and start < fault["mending"]]
                outage_s = sum(min(end, it["mending"]) - max(start, it["start"]) for it in met if it["outage"])
                if (seconds := end - start - outage_s) > STALL_S:
                    told = (event for event in run.answered("status") if start < event["start"] < end)
                    reasons = Counter((event["value"]["reason"] or event["value"]["phase"])[:90] for event in told)
                    what = f"{who} of {run.id} ({run.workflow}) waited {seconds:.0f} s from {start:.0f}"
                    found.append((seconds, f"{what}, in {[it['kind'] for it in met]}: {reasons.most_common(2)}"))
    longest = [line for _, line in sorted(found, reverse=True)[:12]]
    return [f"{len(found)} waits of over {STALL_S} s, outages aside", *longest]
