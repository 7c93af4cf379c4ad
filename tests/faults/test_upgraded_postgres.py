"""Runs that refresh a PostgreSQL table through a rolling upgrade."""

from harness import baton
from harness.postgres import Postgres
from harness.queries import rows_of, write

from .fleet import Fleet
from .test_upgrades import upgrade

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
        fleet = Fleet(tmp_path, 4, members=1, BATON_POSTGRES_CLAIMS=database.url)
        for node in fleet.nodes:
            node.binary = earlier
        with fleet:
            plain, masked = fleet.submit(*feed(1)), fleet.submit(*feed(None, "ip"))
            for run in plain, masked:
                fleet.wait_for_version(run, 1)
            upgrade(fleet, fleet.workers[:1])
            # The older workers read what this release has pinned.
            workflow, data = feed(None)
            later = baton("submit", workflow, "--data", data, "--cluster", fleet.workers[0].address).stdout.strip()
            fleet.wait_for_version(later, 1)
            fork = baton("fork", later, "--at", 1, "--cluster", fleet.workers[1].address).stdout.strip()
            upgrade(fleet, fleet.workers[1:])
            feed(2)
            feed(3)
            for run in plain, later:
                assert rows_of(fleet, run) == [(20, "{}")] * 3
            assert rows_of(fleet, fork)[-2:] == [(20, "{}")] * 2
            assert fleet.wait_for_pause(masked, "baton check")["saved_version"] == 1
