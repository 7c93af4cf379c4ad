"""A run keeps its meaning when a refreshed input gets other columns, or else it pauses."""

import shutil

import pyarrow as pa
import pyarrow.csv
import pytest
from deltalake import write_deltalake

from harness.experiments import answers, given
from harness.small_runs import SmallRuns

WATCHED = "SELECT claim FROM today WHERE EXISTS (SELECT 1 FROM watch WHERE npi = provider AND npi > 5)"
LISTED = "SELECT claim FROM today WHERE provider IN (SELECT provider FROM watch)"
NATURAL = "SELECT claim FROM today NATURAL JOIN watch"
RULED = "SELECT claim FROM today JOIN watch ON npi = provider WHERE rule_score(rules) > 0"


def joined(query):
    return f"SELECT claim FROM today JOIN ({query}) w ON npi = provider"


def rule(predicate):
    return f"SELECT 1 AS rule_id, '{predicate}' AS predicate, 1 AS weight"


FIRST = joined("SELECT npi FROM watch QUALIFY row_number() OVER (ORDER BY cap) = 1")


class Watch(SmallRuns):
    """Runs of three days with the same claims, over an input that is refreshed for each."""

    path = "watch.parquet"

    def write(self, columns):
        if self.path == "delta/":
            shutil.rmtree(self.data / self.path, ignore_errors=True)
            write_deltalake(self.data / self.path, pa.table(columns))
        elif self.path == "watch.csv":
            pyarrow.csv.write_csv(pa.table(columns), self.data / self.path)
        else:
            self.put(self.path, columns)

    def day(self, number):
        self.batch(number, {"claim": [1, 2], "provider": [7, 8]})

    def change(self, sql, before, after):
        self.write(before)
        self.day(1)
        inputs = {"today": "days/{iteration}/", "watch": {"path": self.path, "refresh": 1}}
        if self.path == "watch.csv":
            inputs["watch"]["columns"] = dict.fromkeys(before, "BIGINT")
            inputs["watch"]["optional"] = sorted(before.keys() - after.keys())
        loop = {"loop": {"iterations": 3}, "state": {"rules": {"start": rule("risk > 5")}}}
        run = self.submit({"inputs": inputs, "steps": {"s": sql}, "sinks": {"out": {"from": "s"}}} | loop)
        self.cluster.wait_for_version(run, 1)
        self.write(after)
        self.day(2)
        return run


@pytest.fixture
def runs(cluster, tmp_path):
    return Watch(cluster, tmp_path)


@pytest.mark.parametrize("path", ["watch.parquet", "watch.csv", "delta/"])
@pytest.mark.parametrize(
    ("sql", "before", "after"),
    [
        (WATCHED, {"npi": [7], "note": [0]}, {"provider": [1], "npi": [7]}),
        (NATURAL, {"provider": [7]}, {"provider": [7], "claim": [9]}),
        (joined("SELECT DISTINCT * FROM watch"), {"npi": [7, 7]}, {"npi": [7, 7], "load": [1, 2]}),
        (joined("SELECT 0 AS npi, 1 UNION ALL SELECT * FROM watch"), {"npi": [7], "a": [8]}, {"a": [8], "npi": [7]}),
        (joined("SELECT DISTINCT ON (npi) * FROM watch"), {"npi": [7], "note": [0]}, {"npi": [7]}),
        (FIRST, {"npi": [7, 8], "cap": [1, 1], "note": [0, 0]}, {"load": [2, 1], "npi": [7, 8], "cap": [1, 1]}),
    ],
)
def test_queries_see_the_columns_that_they_were_accepted_with(path, sql, before, after, runs):
    runs.path = path
    run = runs.change(sql, before, after)
    runs.day(3)
    assert runs.column(run, "claim") == [1, 1, 1]


def test_so_do_forks_and_previews(runs, cluster):
    run = runs.change(WATCHED, {"npi": [7]}, {"provider": [1], "npi": [7]})
    runs.day(3)
    cluster.wait_for_phase(run, "finished")
    assert [runs.column(runs.fork(run, at), "claim") for at in (1, 2)] == [[1, 1], [1]]
    for version in 2, 3:
        assert [row["claim"] for row in answers(cluster, "preview", run, "s", "--at", version)] == [1]


@pytest.mark.parametrize(
    ("sql", "before", "after"),
    [
        (LISTED, {"provider": [7]}, {"Provider": [7]}),
        (NATURAL, {"provider": [7, 9], "claim": [1, 2]}, {"claim": [1, 2]}),
    ],
)
def test_a_run_pauses_while_a_column_that_it_uses_is_gone(sql, before, after, runs, cluster):
    run = runs.change(sql, before, after)
    assert cluster.wait_for_pause(run, "`watch` no longer has the column `provider`")["saved_version"] == 1
    assert "`provider`" in runs.refusal("fork", run, "--at", 1, "--refresh", "watch")
    runs.write(before)
    runs.day(3)
    assert runs.column(run, "claim") == [1, 1, 1]


def test_rules_need_only_the_columns_that_they_name(runs, cluster, tmp_path):
    run = runs.change(RULED, {"npi": [7], "risk": [9], "note": [0]}, {"npi": [7], "note": [0]})
    assert cluster.wait_for_pause(run, "`risk` of `watch`")["saved_version"] == 1
    runs.write({"npi": [7], "risk": [9]})
    cluster.wait_for_version(run, 2)
    assert "note" in runs.refusal("amend", run, given(tmp_path, "rules", rule("note > 0")))
    runs.day(3)
    assert runs.column(run, "claim") == [1, 1, 1]
    assert runs.column(runs.fork(run, 1), "claim") == [1, 1]


def test_a_run_goes_on_once_no_rule_names_the_lost_column(runs, cluster, tmp_path):
    run = runs.change(RULED, {"npi": [7], "risk": [9]}, {"npi": [7]})
    cluster.wait_for_pause(run, "`risk` of `watch`")
    cluster.command("amend", run, given(tmp_path, "rules", rule("npi > 0")))
    runs.day(3)
    assert runs.column(run, "claim") == [1, 1, 1]
