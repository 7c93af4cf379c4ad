"""H7: a wide run, whose iteration outlasts the grace after SIGTERM, saves nothing during a rolling restart."""

import time

from scene import Fleet, main, saved, slow_run


def scene(folder):
    with Fleet(folder, 8, members=1, threads=1) as fleet:
        run, iteration_s = slow_run(fleet, 14)
        began, before = time.monotonic(), saved(fleet, run)
        for worker in fleet.workers:
            worker.stop()
            worker.start()
            fleet.wait_until_ready([worker])
        gained, due = saved(fleet, run) - before, (time.monotonic() - began) / iteration_s
        assert due >= 2, "the restarts were too quick"
        if gained < due / 3:
            return f"{gained} versions, where {due:.1f} were due"


main(scene)
