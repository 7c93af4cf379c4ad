"""The three failures that a marker engine is feared for, each reproduced and measured.

test_feared.py holds the measurements to their bounds, and bench/failures prints them. Every answer is checked here.
"""

import contextlib
import itertools
import json
import re
import subprocess
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import oracle
from harness import ROOT, wait_for
from harness.feed import FedRun

from . import trace
from .check import answer_without_failures
from .fleet import Fleet, stallable_disks

# Left to itself the planner would send the small side to the rows, and there would be little to align.
TRACED = {"BATON_TRACE": "1", "BATON_STRATEGY": "shuffle"}
UNBOUNDED = {"BATON_CREDIT_BYTES": str(10**12)}


@dataclass
class Skew:
    """The largest figures of any one worker."""

    held_bytes: int
    resident_bytes: int
    seconds: float


def skewed_join(folder, data, cache, *, workers, one_is_slow=False, **variables):
    """Failure A: offices.yaml, whose join has 64 inputs, one with 20 times the rows of each other."""
    workflow = ROOT / "examples/offices.yaml"
    want = answer_without_failures(workflow, data, cache)
    with Fleet(folder, workers, **TRACED, **variables) as fleet:
        with _slowed(fleet.workers[-1]) if one_is_slow else contextlib.nullcontext():
            began = time.perf_counter()
            run = fleet.submit(workflow, data)
            fleet.command("results", run, "--follow", "--out", folder / "got")
            seconds = time.perf_counter() - began
        oracle.compare(want, folder / "got", exact=True)
        held = max(event["most_held_bytes"] for event in trace.events(fleet.workers, run, "checkpoint"))
        return Skew(held, max(map(_peak_resident_bytes, fleet.workers)), seconds)


@contextlib.contextmanager
def _slowed(worker):
    """Lets a worker run for a twentieth of the time."""
    done = threading.Event()

    def throttle():
        while not done.wait(0.005):
            worker.pause()
            time.sleep(0.095)
            worker.wake()

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def _peak_resident_bytes(worker):
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{worker.process.pid}/status").read_text())[1])


@dataclass
class Overlap:
    """`at_once` are the versions whose operators worked on rows both before and after one moment."""

    at_once: list
    operators_audited: int
    records_audited: int


def three_iterations_at_once(folder, *, workers=4, **variables):
    """Failure B. One worker is frozen for a moment, which keeps iteration 37 open while the others go on."""
    with Fleet(folder, workers, **TRACED, **variables) as fleet:
        run = FedRun(fleet, folder / "run", case="traced/overlap")
        coordinator = fleet.worker(run.advance(36)["coordinator"])
        laggard = next(worker for worker in fleet.workers if worker is not coordinator)

        def lanes():
            return trace.events(fleet.workers, run.id, "operator")

        laggard.pause()
        run.feed(run.last)
        wait_for(
            "version 39 to work on rows", lambda: any(lane["version"] >= 39 and lane["rows_in"] for lane in lanes())
        )
        laggard.wake()
        run.finish()

        # The moment is the first at which each of the three has had an operator through with rows. Any may be the last.
        worked = sorted((lane for lane in lanes() if lane["rows_in"]), key=lambda lane: lane["time"])
        firsts = [next(lane for lane in worked if lane["version"] == version) for version in (37, 38, 39)]
        moment = max(firsts, key=lambda lane: lane["time"])
        assert moment["epoch"] == firsts[-1]["epoch"], "an epoch ended before the three had met"
        before = {lane["version"] for lane in worked if lane["time"] <= moment["time"]}
        after = {
            lane["version"] for lane in worked if lane["time"] > moment["time"] and lane["epoch"] == moment["epoch"]
        }
        return Overlap(sorted(before & after), *_audit(trace.events(fleet.workers, run.id, "opened", "operator"), run))


def _audit(events, run):
    """Every operator ran with its own version's state, and the rules let exactly that version's rows through."""
    states, rows = defaultdict(set), defaultdict(int)
    for event in (event for event in events if event["version"]):
        states[event["version"]].add(event["state"])
        if event["event"] == "operator":
            rows[event["epoch"], event["stage"], event["operator"], event["version"]] += event["rows_out"]
    assert sorted(states) == list(range(1, run.last + 1))
    assert all(len(digests) == 1 for digests in states.values()), f"a version had two states: {states}"
    assert len({min(states[version]) for version in range(3, run.last + 1)}) == run.last - 2
    flagged = oracle.read_output(run.want)["sinks/flagged"]["_version"].value_counts().to_pylist()
    for due in flagged:
        assert due["counts"] in (count for key, count in rows.items() if key[-1] == due["values"]), due
    operators = [event for event in events if event["event"] == "operator"]
    return len({key[1:3] for key in rows}), sum(event["rows_in"] for event in operators)


PHASES = ["open", "writing", "durable", "committed"]


@dataclass
class Kill:
    markers_in_flight: int
    seconds_to_next_version: float


def kill_with_markers_in_flight(folder, phase, kill_coordinator, cache, *, workers=8):
    """Failure C. The checkpoint of version 21 is held in `phase`, and a worker is killed.

    One worker is frozen first, so a marker that is sent to it after that moment is certainly in flight at the kill.
    Either it is the victim, or the coordinator is, which must stay awake to open versions.
    """
    with Fleet(folder, workers, **TRACED, **stallable_disks(cache)) as fleet:
        run = FedRun(fleet, folder / "run", case="traced/wide")
        follow = [fleet.binary, "state", run.id, "--follow", "--json", "--cluster", fleet.addresses]
        follower = subprocess.Popen(follow, stdout=subprocess.PIPE, env=fleet.processes.env)
        # The catalog notes these beforehand. A write for each would race the moment when the frozen one is given up.
        run.hand_over(range(22 if phase == "open" else 23, run.last + 1))
        if phase != "open":
            # No digest becomes durable while the checkpoint is held.
            run.advance_with_digests(20, noted=[21, 22])
        coordinator = fleet.worker(run.advance(20)["coordinator"])
        frozen = next(worker for worker in fleet.workers if worker is not coordinator)

        with _checkpoint_held(fleet, run, coordinator, phase):
            before = trace.ends(fleet.workers)
            frozen.pause()
            frozen_at = time.time()
            run.feed(run.last)

            def in_flight():
                sent = trace.events(
                    fleet.workers, run.id, "marker_sent", mentioning=f'"to":"{frozen.name}"', after=before
                )
                return sum(event["time"] > frozen_at and event["to"] == frozen.name for event in sent)

            markers = wait_for(
                "200 markers to be in flight", lambda: (count := in_flight()) >= 200 and count, timeout=20
            )
            assert _phase_of_21(run, coordinator) == phase
            killed_at = time.time()
            (coordinator if kill_coordinator else frozen).kill()
            if kill_coordinator:
                frozen.wake()
        run.finish()

        versions = [json.loads(line)["version"] for line in follower.communicate()[0].splitlines()]
        assert versions == list(range(1, run.last + 1))
        commits = sorted(trace.events(fleet.workers, run.id, "committed"), key=lambda event: event["first"])
        for earlier, later in itertools.pairwise(commits):
            assert earlier["last"] < later["first"], f"saved twice: {earlier}, {later}"
        return Kill(markers, min(event["time"] for event in commits if event["last"] > 21) - killed_at)


@contextlib.contextmanager
def _checkpoint_held(fleet, run, coordinator, phase):
    with contextlib.ExitStack() as release:
        for worker in fleet.workers if phase == "writing" else []:
            worker.stall_disk()
            release.callback(worker.free_disk)
        for member in fleet.members if phase == "durable" else []:
            member.pause()
            release.callback(member.wake)
        if phase != "open":
            run.feed(21)
        wait_for(f"version 21 to be {phase}", lambda: _phase_of_21(run, coordinator) == phase)
        yield


def _phase_of_21(run, coordinator):
    reached = [event["event"] for event in trace.events([coordinator], run.id, *PHASES[1:]) if event["first"] == 21]
    return max(reached, key=PHASES.index, default="open")
