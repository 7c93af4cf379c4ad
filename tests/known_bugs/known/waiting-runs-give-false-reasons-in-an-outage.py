"""O1: With one machine left, runs that have not begun go back and forth between `paused` and `queued`, and blame the
queue.

What happens. One run is running and three wait for its memory. Three of four workers freeze. From the outage's
tenth second on, the run that was running always says `too few workers`. The other three say so in about a third of
their answers. Otherwise they are `queued`, with `looking for workers`, or with "it needs about 2 MiB of memory on
each of 4 workers, which the runs before it have". An operator who reads that adds memory, and does not look for
dead machines.

The cause is in journal/bugs/O1-waiting-runs-give-false-reasons-in-an-outage.md.
"""

import collections
import signal
import time

from _common import Cluster, broken, held, inconclusive, main, send, write

WORKFLOW = """
inputs: {claims: claims/}
loop: {iterations: 100000000}
steps: {total: SELECT sum(amount_cents % $iteration) AS cents FROM claims}
sinks: {total: {from: total}}
"""


def check(folder):
    workflow = write(folder / "total.yaml", WORKFLOW)
    with Cluster(folder / "cluster", 4, "--memory", "1MiB") as cluster:
        runs = [cluster.submit(workflow, f"synthetic:claims={9000 + n}", "--workers", 4) for n in range(4)]
        if not cluster.wait(runs[-1], lambda status: status.get("place"), 20).get("place"):
            inconclusive("no run had to wait")
        last, *frozen = cluster.nodes()
        for node in frozen:
            send(node["pid"], signal.SIGSTOP)
        time.sleep(15)
        answers, deadline = collections.Counter(), time.monotonic() + 20
        while time.monotonic() < deadline:
            for status in filter(None, (cluster.status(run, at=last["address"]) for run in runs[1:])):
                reason = status["reason"] or ""
                answers["the cause" if "too few workers" in reason else f"{status['phase']}: {reason[:21]}"] += 1
        for node in frozen:
            send(node["pid"], signal.SIGCONT)
    if (count := answers.total()) < 10:
        inconclusive(f"only {count} answers")
    if wrong := count - answers["the cause"]:
        broken(f"from 15 s into the outage, {wrong} of {count} answers did not name it: {dict(answers)}")
    held(f"all {count} answers said `too few workers`")


main(check)
