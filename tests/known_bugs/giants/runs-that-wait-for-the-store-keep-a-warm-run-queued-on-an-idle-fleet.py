"""Three medium runs that only wait for the store keep a fourth in the queue, though it is warm and the fleet is
idle.

Its history, control and cause are in journal/bugs/R3-A1-*.md.
"""

import time
from pathlib import Path

from _fleet import NotReached, fleet, main, sums, wait_for, write_rows
from _store import Store

WAIT_S = 30


def play(folder: Path) -> bool:
    write_rows(folder / "lake/warm", 26_000_000, 64, 1, groups=2)
    for number in range(3):
        write_rows(folder / f"lake/cold-{number}", 26_000_000, 64, 1, groups=2, seed=2 + number)
    store = Store(folder / "lake")
    with fleet(folder / "fleet", store, 16, 2, "2GiB") as workers:

        def seconds_of(run: str, width: int | None) -> float:
            began = time.time()
            workers.submit(run, sums(1), "warm", width)
            while not workers.has_ended(run) and time.time() < began + WAIT_S:
                time.sleep(0.05)
            return time.time() - began

        seconds_of("first", None)
        alone = seconds_of("alone", None)
        store.holds = lambda it: it.key.startswith("cold") and it.end - it.start > 100_000
        for number in range(3):
            workers.submit(f"cold-{number}", sums(1), f"cold-{number}")
            wait_for("it is admitted", lambda: workers.status(f"cold-{number}")["workers"])  # noqa: B023
        control = seconds_of("control", 32)
        print(
            f"the warm run takes {alone:.1f} s alone, and {control:.1f} s with --workers 32 beside"
            " three that wait for the store"
        )
        if control > 10:
            raise NotReached("the control is slow")
        used = workers.processor_s()
        trigger, status = seconds_of("trigger", None), workers.status("trigger")
        busy = (workers.processor_s() - used) / trigger / 32
        print(
            f"without --workers it is {status['phase']} after {trigger:.0f} s, and the workers were"
            f" {busy:.0%} busy: {status['reason']}"
        )
        return status["phase"] == "queued"


main(play)
