"""Random histories of runs, amendments, deletes, kills and overlapping backups, through several restores."""

import json
import random

import pytest

from test_backup import answer, submit
from test_backup_commits import COUNTER, amend, counts, feed

from .fleet import Fleet
from .test_evidence import with_an_embedded_catalog

ENDLESS = COUNTER.replace("4", "endless")


class History:
    def __init__(self, seed, folder):
        self.random, self.folder, self.runs, self.version = random.Random(seed), folder, set(), 1
        feed(folder, 1)

    def rows(self, fleet):
        assert {json.loads(line)["id"] for line in fleet.command("status", "--json").stdout.splitlines()} == self.runs
        for run in self.runs:
            fleet.wait_for_version(run, self.version)
        return {run: (counts(fleet, run), answer(fleet, "show", run)["amendments"]) for run in self.runs}

    def change(self, fleet):
        run, choice = self.random.choice("abc"), self.random.random()
        if run not in self.runs:
            submit(fleet, self.folder, ENDLESS, run, self.folder)
            self.runs.add(run)
        elif choice < 0.25:
            fleet.command("delete", run)
            self.runs.remove(run)
        elif choice < 0.6:
            amend(fleet, self.folder, run)
        else:
            self.version += 1
            feed(self.folder, self.version)

    def back_up(self, fleet, place):
        """Two backups, beside a third that is killed and a worker's death."""
        doomed, *others = (fleet.stream("backup", "--to", place, "--json") for _ in range(3))
        (victim := self.random.choice(fleet.workers)).kill()
        doomed.kill()
        doomed.communicate()
        victim.start()
        numbers = [json.loads(backup.communicate()[0])["backup"] for backup in others]
        assert [backup.returncode for backup in others] == [0, 0] and len(set(numbers)) == 2


@pytest.mark.parametrize("seed", range(2))
def test_each_restored_cluster_has_exactly_what_the_one_before_had(seed, tmp_path):
    (data := tmp_path / "data").mkdir()
    history, place, want = History(seed, data), None, {}
    for generation in range(3):
        with with_an_embedded_catalog(Fleet(tmp_path / f"fleet-{generation}", 3, members=1)) as fleet:
            if place:
                fleet.command("restore", "--from", place)
                fleet.command("restore", "--from", place, "--backup", 1)
                assert history.rows(fleet) == want
            place = tmp_path / f"place-{generation}"
            for _ in range(2 if generation < 2 else 0):
                for _ in range(6):
                    history.change(fleet)
                want = history.rows(fleet)
                history.back_up(fleet, place)
