"""H20: `baton drain` waits for ever, and gives no reason, if the worker restarts before it has handed over.

What happens. The worker crashes, or is rebooted, while it drains; or it is between two restarts when the command is
given, as a machine that one wants to take away often is. It comes back as an ordinary worker. The command says
"waiting for w1 to hand over", and goes on waiting for a drain that no longer exists.

The cause is in journal/bugs/H20-drain-never-returns-after-a-restart.md.
"""

import signal

from _fleet import BUG, HELD, Fleet, NotReached, http, main, need, until

WORKFLOW = """
loop: {iterations: 3}
steps: {rows: SELECT $iteration AS id}
sinks: {out: {from: rows}}
"""
PATIENCE_S = 60


def drain_ends(folder, restarts):
    with Fleet(folder, 3) as fleet:

        def listed():
            return next(it for it in http(fleet.addresses["w0"], "/v1/workers")[1] if it["name"] == "w1")

        fleet.submit("r", WORKFLOW, folder)
        fleet.wait_for("r", "to finish", lambda it: it.get("phase") == "finished")
        # The hand-over needs two other machines. This one is held for a moment, so that the restart interrupts it.
        fleet.signal("w2", signal.SIGSTOP)
        command = fleet.spawn("drain", ["drain", "w1", "--cluster", fleet.cluster(["w0"])])
        need("w1 to be draining", lambda: listed()["draining"])
        if restarts:
            fleet.kill("w1")
            fleet.start("w1")
            fleet.wait_until_ready("w1")
        fleet.signal("w2", signal.SIGCONT)
        has_ended = until(lambda: command.poll() is not None, PATIENCE_S)
        state = {key: value for key, value in listed().items() if key in ("up", "draining", "drained")}
        last_words = fleet.log("drain").strip().rpartition("\n")[2]
        print(
            f"{'with' if restarts else 'without'} a restart: exit code {command.poll()}, `{last_words}`; w1 is {state}"
        )
        return bool(has_ended)


def check(folder):
    if not drain_ends(folder / "control", False):
        raise NotReached("the control failed")
    if drain_ends(folder / "trial", True):
        return HELD, "the command ended, although the worker restarted"
    return BUG, f"`baton drain` was still waiting {PATIENCE_S} s after the worker had come back, and was not draining"


main(check)
