"""H9: A client that repeats an order keeps a dead coordinator in office, so the run neither goes on nor pauses.

What happens. The coordinator's machine falls silent, as in a power cut (here: SIGSTOP). 1. On a healthy fleet of
four machines, a script repeats `baton resume RUN` twice a second. No one takes over for as long as it does so. The
status says `running`, and nothing is saved. 2. With one machine left, ONE `baton resume RUN --timeout 60` has that
effect, as it repeats itself while it is told "too few workers". The status goes on saying `running`. The simulator
showed this with a record that had had 15 orders, twelve of them copies of one `resume`.

The cause is in journal/bugs/H9-a-repeated-order-keeps-a-dead-coordinator.md.
"""

import signal
import time

from _fleet import BUG, HELD, Fleet, NotReached, Stream, brief, main, until

WORKFLOW = """
loop: {iterations: 3}
inputs: {today: "days/{iteration}/"}
steps: {rows: SELECT id FROM today}
sinks: {out: {from: rows}}
"""
PATIENCE_S = 30


def start_and_freeze(fleet, folder):
    """Starts a run, and silences its coordinator. Gives the stream, and the workers that are left."""
    stream = Stream(folder / "data")
    fleet.submit("r", WORKFLOW, stream.root, "--workers", fleet.size)
    coordinator = fleet.wait_for("r", "to save version 1", lambda it: it.get("saved_version") == 1)["coordinator"]
    fleet.signal(coordinator, signal.SIGSTOP)
    return stream, [name for name in fleet.addresses if name != coordinator]


def on_a_healthy_fleet(folder, repeats):
    with Fleet(folder, 4) as fleet:
        stream, others = start_and_freeze(fleet, folder)
        stream.feed(3)
        began, orders = time.monotonic(), 0
        while time.monotonic() - began < PATIENCE_S:
            if repeats:
                orders += fleet.baton("resume", "r", via=others, check=False).returncode == 0
            if (status := fleet.status("r", others)).get("phase") == "finished":
                break
            time.sleep(0.3)
        print(f"four machines, {orders} resumes: after {time.monotonic() - began:.0f} s the run is {brief(status)}")
        return status.get("phase") == "finished"


def with_one_machine(folder, repeats):
    with Fleet(folder, 2) as fleet:
        _, others = start_and_freeze(fleet, folder)
        if repeats:
            fleet.spawn("resume", ["resume", "r", "--timeout", 60, "--cluster", fleet.cluster(others)])
        began = time.monotonic()
        is_paused = until(lambda: fleet.status("r", others).get("phase") == "paused", PATIENCE_S, gap=0.5)
        status = fleet.status("r", others)
        print(f"one machine, {int(repeats)} resume: after {time.monotonic() - began:.0f} s the run is {brief(status)}")
        return bool(is_paused)


def check(folder):
    if not (on_a_healthy_fleet(folder / "a", False) and with_one_machine(folder / "b", False)):
        raise NotReached("the control failed")
    goes_on, pauses = on_a_healthy_fleet(folder / "c", True), with_one_machine(folder / "d", True)
    if goes_on and pauses:
        return HELD, "a dead coordinator is replaced, whatever orders are repeated meanwhile"
    seen = ["no one took over on a healthy fleet"] * (not goes_on) + ["the last machine did not pause the run"] * (
        not pauses
    )
    return BUG, f"while `resume` was repeated, {' and '.join(seen)} in {PATIENCE_S} s"


main(check)
