"""The checker can fail: each promise catches a true history that has been tampered with."""

import json
import random
import subprocess
import sys

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import oracle

from . import access, fault_log, promises
from .check import answer_without_failures
from .fleet import Fleet
from .history import History
from .network import Loopback
from .trial import under_load


def last(run, op):
    return run.answered(op)[-1]


def rewrite_first_sink_file(run, change):
    files = last(run, "results")["files"]
    path = min(path for path in files if path.startswith("sinks/"))
    pq.write_table(change(run.history.read_file(files[path])), run.history.folder / "files/forged")
    files[path] = "forged"


def stamp_with_a_neighbours_version(run):
    rewrite_first_sink_file(run, lambda rows: rows.append_column("saw_other", [[4] * (len(rows) - 1) + [3]]))


def repeat_a_row(run):
    rewrite_first_sink_file(run, lambda rows: pa.concat_tables([rows[:1], rows]))


def lose_a_file(run):
    files = last(run, "results")["files"]
    del files[max(files)]


def take_a_file_back(run):
    fetched = last(run, "results")
    run.events.append(fetched | {"files": dict.fromkeys(fetched["files"])})


def answer_from_the_past(run):
    last(run, "status")["value"]["saved_version"] -= 1


def show_other_state(run):
    run.sent("state-line")[9]["value"]["tables"] = run.sent("state-line")[8]["value"]["tables"]


def skip_a_version(run):
    run.events.remove(run.sent("state-line")[9])


def save_during_an_outage(run):
    run.history.faults = [fault_log.entry("outage", True, start=run.events[0]["start"] - 60, mending=float("inf"))]


def fail(run):
    last(run, "status")["value"]["phase"] = "failed"


def get_stuck(run):
    run.answered("submit")[0]["end"] -= 2 * promises.STUCK_S
    run.events = [event for event in run.events if event["op"] != "pause"]


def forget_a_cancel(run):
    run.events.insert(0, run.answered("submit")[0] | {"op": "cancel"})
    run.events = [event for event in run.events if event["op"] != "resume"]
    run.answered("status")[0]["value"]["phase"] = "running"


def forget_the_run(run):
    last(run, "status").update(exit=1, message=f"error: there is no run {run.id}")


def go_on_after_the_end(run):
    last(run, "status")["value"]["phase"] = "running"


def deliver_half_a_version(run):
    run.queue.append({"table": "sinks/stamps", "version": 4, "count": 10})


def read_a_batch_early(run):
    run.workflow, run.history.arrivals = "arriving", {10: float("inf")}


def crash(run):
    last(run, "state").update(exit=-11)


FORGERIES = [
    (stamp_with_a_neighbours_version, promises.each_row_met_one_version),
    (repeat_a_row, promises.output_is_that_of_a_run_without_failures),
    (lose_a_file, promises.output_is_that_of_a_run_without_failures),
    (take_a_file_back, promises.an_output_file_never_changes),
    (answer_from_the_past, promises.what_was_saved_stays_saved),
    (show_other_state, promises.state_is_that_of_its_version),
    (skip_a_version, promises.followers_miss_and_repeat_nothing),
    (save_during_an_outage, promises.an_outage_saves_nothing_and_says_why),
    (fail, promises.a_submitted_run_ends_well),
    (get_stuck, promises.a_run_goes_on_by_itself),
    (forget_a_cancel, promises.an_answered_order_is_kept),
    (forget_the_run, promises.a_submitted_run_is_never_forgotten),
    (go_on_after_the_end, promises.an_end_is_final_and_a_pause_holds),
    (deliver_half_a_version, promises.the_queue_gets_each_version_whole_and_once),
    (read_a_batch_early, promises.no_version_is_saved_before_its_batch),
    (crash, promises.commands_fail_with_a_message),
]


def test_every_promise_catches_its_forgery(claims, cache, tmp_path):
    with under_load(Fleet(tmp_path, 3), claims, cache):
        pass
    folder = tmp_path / "history"
    answer = oracle.read_output(answer_without_failures(folder / "witness.yaml", claims, cache))
    assert {promise for _, promise in FORGERIES} == set(promises.PROMISES)
    for forge, promise in FORGERIES:
        run = next(run for run in History(folder).runs if run.workflow == "witness" and not run.sent("cancel"))
        forge(run)
        assert list(promise(run, answer)), f"{promise.__name__} misses {forge.__name__}"


def test_every_promise_of_access_catches_its_forgery():
    def asked(start, who, op, about, exit=0, message=""):
        return dict(start=start, end=start + 0.1, who=who, op=op, about=about, exit=exit, message=message)

    true = [
        asked(0, "leaver", "state", "bait"),
        asked(1, "admin", "revoke", "leaver"),
        asked(1, "owner", "delete", "brief"),
        asked(1.5, "leaver", "state", "bait"),
        asked(2, "forger", "state", "bait", 1, "error: not one of this fleet's"),
    ]
    forgeries = [
        (asked(3, "other", "delete", "bait"), access.only_those_who_may_are_served),
        (asked(3, "leaver", "state", "bait"), access.a_revoked_token_stays_revoked),
        (asked(1.5, "leaver", "submit", "smuggled"), access.a_revoked_token_stays_revoked),
        (asked(3, "owner", "status", "brief"), access.a_deleted_run_stays_deleted),
        (asked(3, "nobody", "status", "bait", 1), access.a_refusal_says_why),
    ]
    assert {promise for _, promise in forgeries} == set(access.PROMISES)
    for forged, promise in forgeries:
        assert not list(promise(true)) and list(promise([*true, forged]))


# Its making takes from second 100 to 100.5, and its mending from 125 to 125.33.
PARTITION = fault_log.entry("every worker cut off", True, start=100, made=100.5, mending=125, end=125.33)
PAUSED = {"phase": "paused", "reason": "too few workers", "saved_version": 7}
RUNNING = {"phase": "running", "reason": None, "saved_version": 7}


def run_with(folder, fault, answers):
    """A run that was submitted at second 0, and whose `status` gave `answers`: each (asked, answered, value)."""
    common = {"run": "r", "workflow": "witness", "exit": 0}
    events = [common | {"op": "status", "start": start, "end": end, "value": value} for start, end, value in answers]
    events.append(common | {"op": "submit", "start": 0, "end": 0, "value": "r"})
    (folder / "events.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
    fault_log.append(folder / "faults.jsonl", fault)
    return History(folder).runs[0]


@pytest.mark.parametrize(
    ("changes", "asked", "answered", "value", "is_breach"),
    [
        pytest.param({}, 124.98, 124.99, RUNNING, True, id="running just before the mending"),
        pytest.param({}, 124.98, 124.99, PAUSED | {"saved_version": 8}, True, id="saved just before the mending"),
        pytest.param({}, 124.98, 124.99, PAUSED | {"reason": None}, True, id="no reason just before the mending"),
        pytest.param({}, 120, 120.1, PAUSED, False, id="the true reason"),
        pytest.param({}, 120, 120.1, PAUSED | {"phase": "queued"}, True, id="queued"),
        pytest.param({}, 120, 120.1, PAUSED | {"reason": "number 1 in the queue"}, True, id="the queue is blamed"),
        pytest.param({}, 120, 120.1, PAUSED | {"reason": "paused by a user"}, True, id="a user is blamed"),
        pytest.param({}, 110.01, 110.02, RUNNING, True, id="running 10 s after the start"),
        pytest.param({}, 103.03, 103.04, RUNNING | {"saved_version": 8}, True, id="saved 3 s after the start"),
        pytest.param({"made": None, "end": None}, 110.01, 110.02, RUNNING, True, id="with only two moments noted"),
        pytest.param({"made": 112}, 112.01, 112.02, RUNNING, True, id="running just after a slow making"),
        pytest.param({"made": 112}, 111, 111.1, RUNNING, True, id="running during a slow making"),
        pytest.param({"made": 112}, 113, 113.1, PAUSED | {"saved_version": 8}, True, id="saved after a slow making"),
        pytest.param({"made": 125}, 124.98, 124.99, RUNNING, True, id="a making that lasts until the mending"),
        pytest.param({}, 125.27, 125.29, RUNNING | {"saved_version": 8}, False, id="asked during the mending"),
        pytest.param({}, 124.9, 125.2, RUNNING, False, id="answered during the mending"),
    ],
)
def test_an_outage_is_judged_until_its_mending_begins(changes, asked, answered, value, is_breach, tmp_path):
    run = run_with(tmp_path, PARTITION | changes, [(103.01, 103.02, RUNNING), (asked, answered, value)])
    assert bool(list(promises.an_outage_saves_nothing_and_says_why(run, None))) == is_breach


def test_a_slow_mending_does_not_excuse_a_run_that_is_stuck(tmp_path):
    went_on = 25 + promises.STUCK_S + 1
    run = run_with(tmp_path, PARTITION | {"end": 140}, [(went_on, went_on, RUNNING)])
    assert list(promises.a_run_goes_on_by_itself(run, None))


@pytest.mark.parametrize("fault", [{"kind": "cut", "outage": True, "start": 1, "end": 9}, PARTITION | {"mending": 126}])
def test_a_log_that_does_not_say_when_the_mending_began_is_refused(fault, tmp_path):
    with pytest.raises(ValueError, match="mending"):
        run_with(tmp_path, fault, [])


def test_the_log_puts_making_and_mending_outside_the_time_that_a_fault_held(tmp_path):
    commands = [
        f"--{step}=date +%s.%N >> {tmp_path}/times; date +%s.%N >> {tmp_path}/times" for step in ("make", "mend")
    ]
    command = [sys.executable, fault_log.__file__, tmp_path / "log", "cut", "--outage", "--seconds=0.01", *commands]
    subprocess.run(command, check=True)
    [fault], times = fault_log.read(tmp_path / "log"), list(map(float, (tmp_path / "times").read_text().split()))
    order = [fault["start"], *times[:2], fault["made"], fault["mending"], *times[2:], fault["end"]]
    assert fault["outage"] and order == sorted(order)


def test_a_fault_whose_mending_fails_is_logged_all_the_same(tmp_path):
    with pytest.raises(ZeroDivisionError):
        fault_log.strike(tmp_path / "log", "cut", lambda: True, 0, lambda: 1 / 0)
    assert [fault["outage"] for fault in fault_log.read(tmp_path / "log")] == [True]


def test_two_fleets_never_share_a_block_of_addresses(monkeypatch):
    first = Loopback()
    host = first.add_host()
    draws, choices = [host.split(".")[1:3]], random.SystemRandom().choices
    monkeypatch.setattr(random.SystemRandom, "choices", lambda _, *it, k: draws.pop() if draws else choices(*it, k=k))
    assert Loopback().add_host() != host
