"""H12: After any failure, a run that waits for its stream's next batch keeps every large run behind it in the queue.

What happens. A daily run joins each day's batch to the claims. It has saved version 1, and waits for tomorrow's
batch. One of its workers is restarted ("restart one: just do it"), so it goes on in a new epoch. Another analyst
then submits a run that does not fit in memory beside it. That run stays `queued` until the next batch comes, be it
a day later or never, although all the workers are idle. Without the restart it is admitted after 30 s. (Even then
the next such run waits 300 s, as the daily run has come back from the queue in an epoch that has saved nothing.
This script does not check that.)

The cause is in journal/bugs/H12-a-waiting-stream-never-gives-up-its-memory.md.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
from _fleet import BUG, HELD, Fleet, NotReached, Stream, brief, main, until

DAILY = """
loop: {iterations: 3}
inputs: {claims: claims.parquet, today: "days/{iteration}/"}
steps: {rows: "SELECT count(*) AS n, sum(c.cents) AS cents FROM claims c JOIN today t ON t.id = c.day"}
sinks: {out: {from: rows}}
"""
OTHER = """
loop: {iterations: 3}
inputs: {claims: claims.parquet}
steps: {rows: SELECT count(*) AS n FROM claims WHERE cents % 7 = $iteration}
sinks: {out: {from: rows}}
"""
PATIENCE_S = int(os.environ.get("PATIENCE_S", 120))


def other_run_finishes(folder, restarts):
    stream = Stream(folder / "data")
    rows = "SELECT range % 100 AS day, range % 9973 AS cents FROM range(3000000)"
    duckdb.connect().execute(f"COPY ({rows}) TO '{stream.root / 'claims.parquet'}'")
    with Fleet(folder, 3, options=["--memory", "256MiB"], BATON_OWNER="ann") as fleet:
        fleet.submit("daily", DAILY, stream.root, "--workers", 3)
        first = fleet.wait_for("daily", "to save version 1", lambda it: it.get("saved_version") == 1)
        time.sleep(3)
        if restarts:
            # Not w0, which keeps the queue, and forgets it when it restarts.
            victim = first["coordinator"] if first["coordinator"] != "w0" else "w1"
            fleet.kill(victim)
            fleet.start(victim)
            fleet.wait_until_ready(victim)
            fleet.wait_for(
                "daily", "to go on", lambda it: it.get("epoch", 0) > first["epoch"] and it["phase"] == "running"
            )
        fleet.env["BATON_OWNER"] = "bob"
        fleet.submit("other", OTHER, stream.root, "--workers", 3)
        began = time.monotonic()
        fleet.wait_for("other", "to wait for memory", lambda it: "memory" in (it.get("reason") or ""), 10)
        is_done = until(lambda: fleet.status("other").get("phase") == "finished", PATIENCE_S, gap=1)
        history = "after a restart" if restarts else "without a restart"
        print(f"{history}, {time.monotonic() - began:.0f} s later: other is {brief(fleet.status('other'))}")
        print(f"    and daily is {brief(fleet.status('daily'))}")
        return bool(is_done)


def check(folder):
    with ThreadPoolExecutor() as threads:
        control, trial = threads.map(other_run_finishes, [folder / "control", folder / "trial"], [False, True])
    if not control:
        raise NotReached("the control failed")
    if trial:
        return HELD, "the waiting run gave way, also in its second epoch"
    return BUG, f"a run was still queued after {PATIENCE_S} s, behind one that only waits for its stream"


main(check)
