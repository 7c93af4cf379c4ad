"""A long chain is planned quickly, and a run that is cancelled meanwhile gives up its workers' processors."""

import os

from harness import Cluster, baton, wait_for

from .case import load_hostile_cases
from .test_hostile import BUDGET, MACHINE_BYTES, PROMISED_S, THREADS, WORKERS, is_idle
from .watch import Watch

# Planning ahead is given up after 2 s, and a worker asks each second whether its epoch goes on. A busy host does not
# stretch processor time.
MOST_PROCESSOR_S = 4 * WORKERS


def write_long_chain(folder, claims):
    case = next(case for case in load_hostile_cases() if case.name == "compiling/long_chain_of_scalar_subqueries")
    return case.write(folder, claims)


def test_a_long_chain_costs_little_after_a_cancel(claims, tmp_path):
    """All of its planning takes less than this allows. That a cancel stops it is for the story `cancelled_planning`."""
    workflow, data = write_long_chain(tmp_path, claims)
    cluster = Cluster(tmp_path / "cluster", WORKERS, "--memory", BUDGET, threads=THREADS)
    with cluster, Watch(cluster, MACHINE_BYTES) as watch:
        cluster.submit(workflow, data, "--id", "bad")
        cluster.wait_for_status("bad", "an epoch", lambda status: status["epoch"] > 0)
        # A fast host may have finished the run by now.
        cluster.command("cancel", "bad", check=False)
        before = watch.processor_seconds()
        wait_for("the workers to be idle", lambda: is_idle(watch), PROMISED_S)
        assert watch.processor_seconds() - before < MOST_PROCESSOR_S
        assert cluster.status("bad")["phase"] in ("cancelled", "finished")


def test_a_long_chain_is_far_from_the_limit_of_its_dry_run(claims, tmp_path):
    """The limit is 15 s. Planning that takes quadratic time comes so near it that the host's load decides."""

    def processor_seconds():
        return os.times().children_user + os.times().children_system

    workflow, data = write_long_chain(tmp_path, claims)
    before = processor_seconds()
    baton("check", workflow, "--data", data)
    assert processor_seconds() - before < 9
