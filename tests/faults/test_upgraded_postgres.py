"""Runs that refresh a PostgreSQL table through a rolling upgrade."""

import pytest

from harness.postgres import Postgres
from harness.queries import rows_of, write

from .test_upgrades import fleet_of, submit_and_fork_in_mid_upgrade, upgrade

LIMITS = """CREATE TABLE limits AS
    SELECT 12.50 AS amount, gen_random_uuid() AS id, '{}'::jsonb AS doc, '10.0.0.1'::inet AS ip"""
INPUTS = {"today": "{iteration}/", "t": {"postgres": {"connection": "claims", "table": "limits"}, "refresh": 1}}


def test_a_refreshing_run_goes_on_unless_it_reads_an_inet(tmp_path, earlier):
    def feed(version, item="doc"):
        batch = {f"{version}/a.csv": "paid\n12\n20\n", f"{version}/_SUCCESS": ""} if version else {}
        query = f"SELECT paid, {item} FROM today, t WHERE paid > amount AND id IS NOT NULL"
        return write(tmp_path, batch, query, inputs=INPUTS, loop={"iterations": 3})

    with Postgres() as database:
        database.query(LIMITS)
        with fleet_of(earlier, tmp_path, BATON_POSTGRES_CLAIMS=database.url) as fleet:
            plain, masked = fleet.submit(*feed(1)), fleet.submit(*feed(None, "ip"))
            for run in plain, masked:
                fleet.wait_for_version(run, 1)
            later, fork = submit_and_fork_in_mid_upgrade(fleet, *feed(None))
            feed(2)
            feed(3)
            for run in plain, later:
                assert rows_of(fleet, run) == [(20, "{}")] * 3
            assert rows_of(fleet, fork)[-2:] == [(20, "{}")] * 2
            assert fleet.wait_for_pause(masked, "baton check")["saved_version"] == 1


@pytest.mark.parametrize("earlier", ["ab9d6347"], indirect=True)
def test_a_run_pauses_at_a_spelling_that_its_release_has_counted(tmp_path, earlier):
    def feed(version, text="id || ''"):
        batch = {f"{version}/a.csv": "paid\n12\n", f"{version}/_SUCCESS": ""} if version else {}
        query = f"SELECT count(DISTINCT id) AS n FROM (SELECT id FROM t UNION ALL SELECT {text} FROM today, t)"
        return write(tmp_path, batch, query, inputs=INPUTS, loop={"iterations": 2})

    with Postgres() as database:
        database.query("CREATE TABLE limits AS SELECT md5('a')::uuid AS id")
        with fleet_of(earlier, tmp_path, BATON_POSTGRES_CLAIMS=database.url) as fleet:
            plain, other = fleet.submit(*feed(1)), fleet.submit(*feed(None, "upper(id || '')"))
            for run in plain, other:
                fleet.wait_for_version(run, 1)
            upgrade(fleet, fleet.nodes)
            feed(2)
            assert rows_of(fleet, plain) == [(1,), (1,)]
            assert fleet.wait_for_pause(other, "another spelling")["saved_version"] == 1
