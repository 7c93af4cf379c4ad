"""Faults that restart the whole catalog, as in blows.py. Each is the most that one spare machine must survive."""

import json
import time

from harness import wait_for

from .blows import _coordinator_and
from .fleet import kill, start


def power_cut(catalog=None, dead=0, old=0, empty=0, flickers=0):
    """So many workers stay dead until `without_the_dead`, or have old or empty disks, a coordinator first.

    `catalog` is "old" or "empty". Old disks are those of the last `everyone_killed`.
    """

    def blow(trial):
        fleet, victims = trial.fleet, _coordinator_and(trial, len(trial.fleet.workers) - 1)
        kill(fleet.nodes)
        for node in victims[dead:][:old] + fleet.members * (catalog == "old"):
            node.restore()
            node.back_up()
        for node in victims[dead + old :][:empty] + fleet.members * (catalog == "empty"):
            node.wipe()
        yield True
        for _ in range(flickers):
            start(fleet.others(trial.random.sample(fleet.workers, dead)))
            time.sleep(trial.random.uniform(1, 5))
            kill(fleet.nodes)
        start(fleet.others(victims[:dead]))

    return blow


def without_the_dead(trial):
    """Versions must be saved before the machines that are down, frozen or cut off return."""
    fleet = trial.fleet

    def saved():
        done = fleet.command("status", "--json", "--timeout", 2, check=False)
        return {
            (it["id"], it["saved_version"]) for it in map(json.loads, done.stdout.splitlines()) if it["saved_version"]
        }

    before = wait_for("a list of the runs", saved)
    wait_for("a new saved version", lambda: saved() - before)
    yield False
    fleet.mend()


def old_catalog_behind(absence):
    """The catalog goes back while a coordinator, which still believes the one before, is "frozen" or "cut off"."""

    def blow(trial):
        fleet, victim = trial.fleet, trial.coordinator()
        victim.pause() if absence == "frozen" else fleet.cut([victim], fleet.members)
        kill(fleet.members)
        for member in fleet.members:
            member.restore()
            member.back_up()
        yield True
        start(fleet.members)

    return blow


def dropped_from_the_list(trial):
    """Two machines stay dead until a later fault starts them, with copies of the catalog that still list them."""
    kill(_coordinator_and(trial, 1))
    yield False
