"""Sound workflows of 150da0f5 that are refused, or halted by the upgrade."""

import pandas as pd
import pytest

from harness import baton
from harness.postgres import Postgres
from harness.queries import rows, write
from lake.test_captured import table

from .test_upgrades import fleet_of, upgrade

LEVELS = ["low", "medium", "high"]
RULES = {"rules": {"start": "SELECT 1 AS rule_id, 'k > 0' AS predicate, 1 AS weight"}}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/R2-N-lake-ordered-categories-were-ordered-as-text.md"
)
@pytest.mark.parametrize("item", ["arg_max(risk, id)", "string_agg(risk, ',' ORDER BY id)"])
def test_a_category_is_taken_where_its_order_changes_nothing(item, tmp_path):
    file, data = write(tmp_path, {}, f"SELECT {item} AS v FROM t", inputs={"t": "t.parquet"})
    pd.DataFrame({"id": [1, 2, 3], "risk": pd.Categorical(LEVELS, LEVELS, True)}).to_parquet(data / "t.parquet")
    done = baton("check", file, "--data", data, check=False)
    assert done.returncode == 0, done.output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/R2-N-upgrade-unchanged-runs-are-paused.md")
@pytest.mark.parametrize("earlier", ["150da0f5"], indirect=True)
@pytest.mark.parametrize("item", ["policy ~ '^(P|Q)[0-9]+ *$'", "policy IN (upper('p1'), 'P2')", "rule_score(rules)"])
def test_a_run_whose_meaning_has_not_changed_goes_on(item, tmp_path, earlier):
    def feed(version):
        batch = {f"{version}/a.csv": "k\n1\n", f"{version}/_SUCCESS": ""}
        query = f"SELECT {item} AS v FROM (SELECT *, greatest((b - a) * 2, a - b) AS stay FROM t, ticks)"
        inputs = {"t": table("legacy"), "ticks": "{iteration}/"}
        return write(tmp_path, batch, query, inputs=inputs, state=RULES, loop={"iterations": 2})

    with Postgres() as database:
        times = "TIMESTAMP '2024-01-01' AS a, TIMESTAMP '2024-01-03' AS b"
        database.query(f"CREATE TABLE legacy AS SELECT 'P1'::char(3) AS policy, {times}")
        with fleet_of(earlier, tmp_path, BATON_POSTGRES_CLAIMS=database.url) as fleet:
            fleet.wait_for_version(run := fleet.submit(*feed(1)), 1)
            upgrade(fleet, fleet.workers)
            feed(2)
            status = fleet.wait_for_status(
                run, "a verdict", lambda it: it["saved_version"] == 2 or "another release" in (it["reason"] or "")
            )
            assert status["saved_version"] == 2, status["reason"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="r23-3")
def test_the_greatest_of_two_lists_of_computed_durations(cluster, tmp_path):
    files = {"t.csv": "a,b\n2024-01-01 00:00:00,2024-01-01 02:00:00\n"}
    query = "SELECT extract(hour FROM greatest([d * 2], [d])[1])::int AS v FROM (SELECT b - a AS d FROM t)"
    assert rows(cluster, *write(tmp_path, files, query)) == [(4,)]
