"""H10: a coordinator that is held up for 0.6 s in every 1.6 s takes half a minute to give up a frozen worker."""

import time

from scene import Fleet, main, submit

COUNTER = """
loop: {iterations: 100000000}
state: {counter: {start: SELECT 0 AS n, next: SELECT n + 1 FROM counter}}
"""


def scene(folder):
    with Fleet(folder, 5, members=1, threads=1) as fleet:
        fleet.width = 2
        run = submit(fleet, COUNTER, folder)
        status = fleet.wait_for_version(run, 10)
        coordinator = fleet.worker(status["coordinator"])
        (frozen,) = set(status["workers"]) - {coordinator.name}
        fleet.worker(frozen).pause()
        for _ in range(10):
            coordinator.pause()
            time.sleep(0.6)
            coordinator.wake()
            time.sleep(1)
        if not fleet.logged(f"epoch={status['epoch'] + 1}"):
            return "after 16 s the run still waits for the frozen worker"


main(scene)
