"""Amendments, against the sequential program."""

import json
import os

import baton
from harness import BATON
from harness.experiments import CASE, answers, check_output, given, rules
from harness.feed import FedRun
from harness.secured import SecuredCluster


def test_amendments_are_in_the_output_and_in_forks_exactly_as_show_lists_them(cluster, tmp_path):
    run, made = FedRun(cluster, tmp_path, case=CASE), []

    def amend(table, query, *options):
        (answer,) = answers(cluster, "amend", run.id, given(tmp_path, table, query), *options)
        made.append((answer["version"], table, query))
        return answer["version"]

    run.advance(2)
    assert amend("rules", rules("extra = 1", 33), "--id", "first") == 5
    run.advance(6)
    assert answers(cluster, "amend", run.id, given(tmp_path, *made[0][1:]), "--id", "first") == [{"version": 5}]
    cluster.command("pause", run.id)
    for k in range(9):
        amend("knob", f"SELECT {k} AS k, 99 AS cents, 1 AS extra")
    early = cluster.command("fork", run.id, "--at", 6).stdout.strip()
    cluster.command("resume", run.id)
    run.advance(12)
    amend("rules", rules("cents < 60", 41))
    run.advance(23)
    amend("rules", rules("true", 1))
    run.feed(run.last)

    output = check_output(cluster, run.id, run.data, amendments=made)
    assert [row["rule_id"] for row in output["state/rules"].to_pylist() if row["_version"] == 5] == [3, 7]
    check_output(cluster, early, run.data, after=6, amendments=made[:10])
    late = cluster.command("fork", run.id, "--at", 11).stdout.strip()
    check_output(cluster, late, run.data, after=11, amendments=made[:10])
    shown = answers(cluster, "show", run.id)[0]["amendments"]
    assert [(it["version"], it["table"]) for it in shown] == [it[:2] for it in made]
    assert [it["void"] for it in shown] == [False] * 11 + [True]
    assert [it["replaced"] for it in shown] == [False] + [True] * 8 + [False] * 3
    assert "has ended" in cluster.command("amend", run.id, given(tmp_path, *made[0][1:]), check=False).stderr


def test_a_state_table_that_is_given_back_as_csv_is_unchanged(cluster, tmp_path):
    values = ["'-a > 5'", "'=x'", "'''=x'", "'''x'", "''", "' '", "CAST(NULL AS VARCHAR)", "'007'", "chr(10) || ';\"'"]
    values += ["CAST('-inf' AS DOUBLE)", "1e0 / 3", "-5", "CAST(NULL AS BIGINT)", "CAST(-1.5 AS DECIMAL(9, 2))", "true"]
    values += ["DATE '2024-02-29'", "TIMESTAMP '2024-02-29 01:02:03.000004'"]
    start = "SELECT " + ", ".join(f'{value} AS "-{number}"' for number, value in enumerate(values))
    parts = {"loop": {"iterations": 3}, "state": {"s": {"start": start}}, "steps": {"t": "SELECT * FROM s"}}
    (workflow := tmp_path / "texts.yaml").write_text(json.dumps(parts | {"sinks": {"t": {"from": "t"}}}))
    cluster.wait_for_phase(run := cluster.submit(workflow, tmp_path), "finished")
    table = cluster.command("table", run, "state/s", "--from", 1, "--to", 1, "--format", "csv")
    (rows := tmp_path / "s.csv").write_text(table.stdout)
    fork = cluster.command("fork", run, "--at", 1, f"--state=s={rows}").stdout.strip()
    assert answers(cluster, "state", fork, "--follow")[-1] == answers(cluster, "state", run)[0]


def test_a_bad_amendment_is_refused_and_harms_nothing(cluster, tmp_path):
    run = FedRun(cluster, tmp_path, case=CASE)
    orders = run.advance(3)["orders"]
    for table, query, ending, words in [
        ("rules", rules("cents >", 1), "csv", "rule 7"),
        ("rules", rules("id > 5", 1), "csv", "`id`"),  # Only one of the two queries that apply them has it.
        ("rules", rules("true", "NULL"), "csv", "weight is NULL"),
        ("rules", rules("true", 1.5), "csv", "`weight`"),
        ("rules", rules("true", 1.5), "parquet", "`weight`"),
        ("rules", rules("true", 1).replace("(7,", "(3,"), "parquet", "two rules"),
        ("knob", "SELECT 1 AS k, 2 AS cents", "csv", "lack the column `extra`"),
        ("knob", "SELECT 1 AS k, 2 AS cents, 3 AS extra, 4 AS more", "csv", "no column `more`"),
        ("knob", "SELECT i AS k, i AS cents, i AS extra FROM range(800000) t(i)", "parquet", "may take"),
        ("totals", "SELECT 1 AS account, 2 AS total", "csv", "no state table `totals`"),
    ]:
        done = cluster.command("amend", run.id, given(tmp_path, table, query, ending), check=False)
        assert done.returncode == 1 and words in done.stderr, (query, done.output)
    assert cluster.status(run.id)["orders"] == orders
    run.finish()


def test_only_the_owner_or_an_admin_amends_and_a_fork_is_its_makers(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        ann, bob = cluster.analyst("ann"), cluster.analyst("bob")
        run, state = FedRun(ann, cluster.data, case=CASE), given(tmp_path, "rules", rules("true", 1))
        run.advance(1)
        assert "only they or an admin" in bob.command("amend", run.id, state, check=False).stderr
        for client in (ann, cluster.analyst("root", "--admin")):
            client.command("amend", run.id, state)
        assert [it["by"] for it in answers(bob, "show", run.id)[0]["amendments"]] == ["ann", "root"]
        assert answers(bob, "fork", run.id, "--at", 1)[0]["owner"] == "bob"
        assert answers(bob, "preview", run.id, "load")


def test_all_of_it_from_python(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(BATON.parent), prepend=os.pathsep)
    fed, client = FedRun(cluster, tmp_path, case=CASE), baton.Cluster(cluster.file)
    fed.advance(4)
    run = client.run(fed.id)
    frame = run.state("rules").to_pandas()
    made = [(run.amend("rules", frame[frame.rule_id == 2]), "rules", "SELECT 2, 'cents % 3 = 0', 25")]
    fed.feed(fed.last)
    check_output(cluster, run.id, fed.data, amendments=made)
    assert run.preview("flagged", 9).to_arrow() == run.results("queue", 9).to_arrow()

    strict = run.fork(23, params={"least": 200}, state={"knob": [{"k": 1, "cents": 2, "extra": 3}]})
    strict.wait(progress=False)
    left = run.diff(strict, "queue", "id")
    assert [it["key"] for it in left] == run.results("queue", 24).to_arrow()["id"].to_pylist() != []
    assert strict.why_not("queue", {"id": left[0]["key"]})["step"] == "enriched"
    assert [it["version"] for it in run.why("queue", left[0]["key"])] == [24]
    table = client.sweep(fed.workflow, fed.data, {"least": [5, 50]}).table("state/knob").to_arrow()
    assert (table["$least"].to_pylist(), table["_version"].to_pylist()) == ([5, 50], [24, 24])
