"""H11: a loop that is amended more often than it iterates saves nothing, while it is `running` with no reason."""

import itertools

from scene import Fleet, main, saved, slow_run, within


def scene(folder):
    with Fleet(folder, 2, members=1, threads=1) as fleet:
        run, iteration_s = slow_run(fleet, 4)
        before, rates = saved(fleet, run), itertools.count(2)

        def saves_or_says_why_not():
            (folder / "rate.csv").write_text(f"r\n{next(rates)}\n")
            fleet.command("amend", run, "--state", f"rate={folder / 'rate.csv'}")
            status = fleet.status(run)
            return status["saved_version"] > before or status["reason"]

        if not within(8 * iteration_s, saves_or_says_why_not):
            return "no version and no reason in the time of eight iterations"


main(scene)
