"""What an endless run leaves in its workers' caches does not grow with its refreshes."""

import duckdb

from .fleet import Fleet

ROWS = 200_000
WORKFLOW = """
inputs:
  today: {path: "days/{iteration}/", columns: {account: BIGINT}}
  rates: {path: rates.parquet, refresh: 1}
loop: {iterations: endless}
retain: {versions: 4}
steps:
  total: SELECT sum(rate) AS rates FROM rates JOIN today USING (account)
sinks:
  total: {from: total}
"""


def test_a_refresh_drops_what_was_made_of_the_input_before(tmp_path):
    (workflow := tmp_path / "workflow.yaml").write_text(WORKFLOW)
    data = tmp_path / "data"

    def deliver(day):
        (batch := data / f"days/{day}").mkdir(parents=True)
        rates = (
            f"SELECT i AS account, {day} + i * (hash(i, {day}) % 1000000000)::BIGINT AS rate FROM range({ROWS}) t(i)"
        )
        duckdb.sql(f"COPY ({rates}) TO '{data}/rates.parquet'")
        (batch / "rows.csv").write_text("account\n0\n")
        (batch / "_SUCCESS").touch()

    with Fleet(tmp_path / "fleet", 2, members=1) as fleet:
        deliver(1)
        run, held = fleet.submit(workflow, data), []
        for day in range(1, 25):
            fleet.wait_for_version(run, day)
            held.append(fleet.metric("baton_table_held_bytes"))
            deliver(day + 1)
        fleet.wait_for_version(run, 25)
        assert fleet.command("table", run, "sinks/total", "--format", "csv").stdout.split()[-1] == "25,25"
        assert 0 < min(held[-4:]) <= 2 * max(held[:4]), held
