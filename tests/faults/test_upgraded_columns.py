"""Runs in which an earlier release has let a refresh change what a name means."""

from test_refreshed_columns import LISTED, WATCHED, Watch

from .test_upgraded_tables import fleet_of
from .test_upgrades import upgrade


def test_a_run_gets_its_meaning_back_or_pauses(tmp_path, earlier):
    with fleet_of(earlier, tmp_path) as fleet:
        added, renamed = Watch(fleet, tmp_path / "added"), Watch(fleet, tmp_path / "renamed")
        captured = added.change(WATCHED, {"npi": [7]}, {"provider": [1], "npi": [7]})
        rebound = renamed.change(LISTED, {"provider": [7]}, {"npi": [7]})
        for run in captured, rebound:
            fleet.wait_for_version(run, 2)
        upgrade(fleet, fleet.workers)
        added.day(3)
        renamed.day(3)
        assert added.column(captured, "_version") == [1, 3]
        assert added.column(added.fork(captured, 1), "_version") == [2, 3]
        assert fleet.wait_for_pause(rebound, "no longer has the column")["saved_version"] == 2
