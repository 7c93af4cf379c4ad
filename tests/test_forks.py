"""Forks, previews, `why --not`, sweeps and `diff`, against the sequential program."""

import shutil

import pytest

import oracle
from harness import ROOT, Cluster, wait_for, write_data
from harness.experiments import CASE, WORKFLOW, answers, check_output, given, rules
from harness.feed import FedRun
from harness.postgres import Postgres
from harness.secured import request

parse = oracle.Workflow.parse


def fork(cluster, run, version, *options):
    return cluster.command("fork", run, "--at", version, *options).stdout.strip()


def refusal(cluster, *command):
    done = cluster.command(*command, check=False)
    assert done.returncode == 1, done.output
    return done.stderr


@pytest.fixture
def finished(cluster, tmp_path):
    workflow, data = CASE.write(tmp_path)
    cluster.wait_for_phase(run := cluster.submit(workflow, data), "finished")
    return run, data


def test_an_unchanged_fork_has_its_parents_rows_and_outlives_it(cluster, finished, tmp_path):
    run, data = finished
    forks = {version: fork(cluster, run, version, "--id", f"{run}.{version}") for version in (1, 9, 22, 23)}
    assert "last" in refusal(cluster, "fork", run, "--at", 24)
    assert "has not saved version 25" in refusal(cluster, "fork", run, "--at", 25)
    cluster.command("delete", run)
    assert fork(cluster, run, 9, "--id", forks[9]) == forks[9]
    assert "is taken" in refusal(cluster, "fork", run, "--at", 8, "--id", forks[9])
    for version, each in forks.items():
        check_output(cluster, each, data, after=version)
    check_output(cluster, fork(cluster, forks[9], 15), data, after=15)
    assert answers(cluster, "show", forks[9])[0]["parent"] == {"run": run, "version": 9}
    assert [it["version"] for it in answers(cluster, "state", forks[22], "--follow")] == [23, 24]
    assert "first version is 10" in refusal(cluster, "table", forks[9], "sinks/queue", "--from", 9, "--to", 9)
    assert not [it for it in answers(cluster, "status") if it["id"].startswith("scratch")]


def test_a_fork_changes_parameters_sql_and_state_and_adds_tables(cluster, finished, tmp_path):
    run, data = finished
    new_state = "state:\n  age: {start: SELECT count(*) AS days FROM accounts, next: SELECT days + 1 FROM age}\n"
    new_carried = "carry:\n  seen: {key: [account], start: 'SELECT account, 5 AS n FROM accounts',"
    new_carried += " update: 'SELECT account, cents FROM sums'}\n"
    text = WORKFLOW.replace("state:\n", new_state).replace("carry:\n", new_carried) + "  seen: {from: seen}\n"
    (tmp_path / "other.yaml").write_text(text := text.replace("- 20", "- 5"))
    new_rules = rules("extra = 1", 33)
    options = "--file", tmp_path / "other.yaml", "--set", "least=10", given(tmp_path, "rules", new_rules, "parquet")
    changes = {
        "forks": {6: parse(text, settings={"least": 10})},
        "amendments": [(v, "rules", new_rules) for v in (7, 8, 9)],
    }
    # The parent's `next` made the knob of those versions, with the parent's rules.
    knobs = check_output(cluster, run, data)["state/knob"].to_pylist()[6:9]
    changes["amendments"] += [(it["_version"], "knob", "SELECT {k}, {cents}, {extra}".format(**it)) for it in knobs]
    check_output(cluster, changed := fork(cluster, run, 6, *options), data, after=6, **changes)
    check_output(cluster, fork(cluster, changed, 7), data, after=7, **changes)
    assert answers(cluster, "preview", changed, "seen", "--at", 7, "--limit", 1) == [{"account": 0, "n": 5}]

    for old, new, words in [
        ("in_flight: 3", "in_flight: 2", "in_flight"),
        ("iterations: 24", "iterations: 6", "must exceed"),
        ("0 AS total", "0.5 AS total", "carried table `totals`"),
        ("accounts: accounts/", "accounts: accounts/part-000.parquet", "--refresh accounts"),
    ]:
        (tmp_path / "other.yaml").write_text(WORKFLOW.replace(old, new))
        assert words in refusal(cluster, "fork", run, "--at", 6, "--file", tmp_path / "other.yaml")


def test_a_fork_mends_a_failed_stream_whose_inputs_are_gone(cluster, tmp_path):
    run = FedRun(cluster, tmp_path, case=CASE)
    run.advance(9)
    whole = shutil.copytree(run.data, tmp_path / "whole")
    shutil.copytree(tmp_path / "held-back", whole / "days", dirs_exist_ok=True)
    write_data(tmp_path, {"held-back/10/bad.parquet": "SELECT 1 AS other"})
    run.feed(run.last)
    assert cluster.wait_for_phase(run.id, "failed")["saved_version"] == 9

    write_data(run.data, {"days/3/part-000.parquet": "SELECT i AS id, i AS account, i AS cents FROM range(99) t(i)"})
    assert "batch 3 of `today`" in refusal(cluster, "preview", run.id, "enriched", "--at", 3)
    assert answers(cluster, "preview", run.id, "enriched", "--at", 3, "--where", "id = 97", "--refresh", "today")
    for gone in ["accounts", *(f"days/{day}" for day in range(1, 10))]:
        shutil.rmtree(run.data / gone)
    (run.batches / "10/bad.parquet").unlink()
    mended = fork(cluster, run.id, 9)
    cluster.command("delete", run.id)
    check_output(cluster, mended, whole, after=9)
    shutil.rmtree(run.batches / "11")
    assert "days/11/ is no longer there" in refusal(cluster, "fork", mended, "--at", 12)


def test_a_streams_newest_version_is_previewed_without_its_old_batches(cluster, tmp_path):
    """Version 17 has a snapshot of the carried table, and began with the one before."""
    run = FedRun(cluster, tmp_path, case=CASE)
    run.advance(17)
    whole = shutil.copytree(run.data, tmp_path / "whole")
    shutil.copytree(tmp_path / "held-back", whole / "days", dirs_exist_ok=True)
    oracle.run(parse(WORKFLOW + "  totals: {from: totals}\n"), whole, tmp_path / "want")
    want = oracle.read_output(tmp_path / "want")["sinks/totals"].to_pylist()
    for day in range(1, 17):
        shutil.rmtree(run.batches / str(day))
    assert answers(cluster, "preview", run.id, "totals") == [row for row in want if row.pop("_version") == 17] != []
    cluster.command("cancel", run.id)


def test_a_fork_reads_what_its_parent_fixed_unless_that_is_refreshed(cluster, finished):
    run, data = finished
    before = shutil.copytree(data, data.parent / "before")
    write_data(data, {"accounts/more.parquet": "SELECT i AS account, i AS extra FROM range(300, 311) t(i)"})
    check_output(cluster, fork(cluster, run, 20), before, after=20)
    cluster.wait_for_phase(refreshed := fork(cluster, run, 20, "--refresh", "accounts"), "finished")
    assert [len(answers(cluster, "preview", it, "accounts")) for it in (run, refreshed)] == [300, 311]


def test_a_preview_has_the_rows_that_a_sink_of_that_step_would(cluster, finished, tmp_path):
    (run, data), steps = finished, ["enriched", "sums", "totals"]
    oracle.run(parse(WORKFLOW + "".join(f"  {it}: {{from: {it}}}\n" for it in steps)), data, tmp_path / "want")
    want = oracle.read_output(tmp_path / "want")

    def rows(step, version):
        return [row for row in want[f"sinks/{step}"].to_pylist() if row.pop("_version") == version]

    for step, version in zip(steps * 2, [1, 2, 24, 24, 13, 13], strict=True):
        assert answers(cluster, "preview", run, step, "--at", version) == rows(step, version) != []
    some = answers(cluster, "preview", run, "totals", "--where", "total > $least", "--limit", 4)
    assert some == [row for row in rows("totals", 24) if row["total"] > 30][:4]
    assert "there is no table `sum`" in refusal(cluster, "preview", run, "sum")

    def ask(path):
        return request(cluster.nodes("worker")[0]["address"], "GET", f"/v1/runs/{path}")

    scratch = ask(f"{run}/preview/load").json["scratch"]
    cluster.command("delete", run)
    wait_for("the scratch run to go with its parent", lambda: ask(scratch).status == 404)


def test_why_not_names_the_step_with_the_row_and_its_state(cluster, claims):
    cluster.wait_for_phase(run := cluster.submit(ROOT / "examples/calibrate.yaml", claims), "finished")

    def why_not(claim):
        return answers(cluster, "why", run, "review_queue", claim, "--not", "--at", 40)[0]

    (low,) = answers(cluster, "preview", run, "judged", "--at", 40, "--where", "NOT is_flagged", "--limit", 1)
    answer = why_not(low["claim_id"])
    assert (answer["step"], answer["from"], answer["found"]["rows"]) == ("flagged", "judged", [low])
    assert answer["in_force"][0]["table"]["rows"] == [{"region": low["region"], "cutoff": low["cutoff"]}]
    assert len(answer["in_force"][1]["table"]["rows"]) == 12
    alone = "provider_id IN (SELECT provider_id FROM provider_load WHERE provider_flags < 3)"
    (lone,) = answers(cluster, "preview", run, "flagged", "--at", 40, "--where", alone, "--limit", 1)
    assert why_not(lone["claim_id"])["step"] == "suspects"
    assert (why_not(-1)["step"], why_not(-1)["from"]) == ("claims", None)
    (listed,) = answers(cluster, "preview", run, "shortlist", "--limit", 1)
    assert "has that row" in refusal(cluster, "why", run, "review_queue", listed["claim_id"], "--not")


def test_why_searches_a_window_of_a_long_history(cluster, tmp_path):
    text = "loop: {iterations: 1200, in_flight: 50}\nsteps: {s: SELECT $iteration // 100 AS id}\nsinks: {s: {from: s}}"
    (tmp_path / "long.yaml").write_text(text)
    cluster.wait_for_phase(run := cluster.submit(tmp_path / "long.yaml", tmp_path), "finished")
    assert "only versions 201 to 1200" in refusal(cluster, "why", run, "s", 1)
    assert [it["version"] for it in answers(cluster, "why", run, "s", 1, "--from", 1)] == list(range(100, 200))
    assert [it["version"] for it in answers(cluster, "why", run, "s", 1, "--at", 150)] == [150]


def test_each_run_of_a_sweep_is_as_it_would_be_alone_and_diff_compares_two(cluster, tmp_path):
    workflow, data = CASE.write(tmp_path)
    sweep = "sweep", workflow, "--data", data, "--id", tmp_path.name
    assert "BIGINT" in refusal(cluster, *sweep, "--set", "least=1,x")
    runs, last = answers(cluster, *sweep, "--set", "least=10,30,70"), []
    assert [it["params"] for it in runs] == [{"least": 10}, {"least": 30}, {"least": 70}]
    for it in runs:
        output = check_output(
            cluster, it["id"], data, workflow=WORKFLOW.replace("least: 30", f"least: {it['params']['least']}")
        )
        last.append([row for row in output["sinks/queue"].to_pylist() if row.pop("_version") == 24])
    assert [it["rows"] for it in answers(cluster, *sweep, "--set", "least=10,30,70", "--show", "sinks/queue")] == last

    before, after = ({row["id"]: row for row in rows} for rows in last[:2])
    want = [
        {
            "change": "left" if key not in after else "changed" if key in before else "entered",
            "key": key,
            "before": before.get(key),
            "after": after.get(key),
        }
        for key in sorted(before | after)
        if before.get(key) != after.get(key)
    ]
    diff = "diff", runs[0]["id"], runs[1]["id"], "queue", "--key"
    assert answers(cluster, *diff, "id") == want and len({it["change"] for it in want}) > 1
    assert "repeats" in refusal(cluster, *diff, "score")


def test_many_long_runs_divide_the_fleet_unless_they_are_told_their_width(tmp_path):
    rows, limits = 400_000, range(1000, 1008)
    write_data(tmp_path, {"t/": f"SELECT i AS id FROM range({rows}) t(i)"})
    (tmp_path / "w.yaml").write_text("""
params: {most: 1}
inputs: {t: t/}
loop: {iterations: 20}
state: {bar: {start: SELECT $most AS most, next: SELECT most + 1 FROM bar}}
steps: {under: SELECT count(*) AS n FROM t CROSS JOIN bar WHERE id < most}
sinks: {under: {from: under}}
""")
    sweep = "sweep", tmp_path / "w.yaml", "--data", tmp_path, "--set", f"most={','.join(map(str, limits))}"
    with Cluster(tmp_path / "cluster", 4, "--memory", "1GiB") as cluster:
        for width, options in {2: (), 4: ("--workers", 4)}.items():
            runs = answers(cluster, *sweep, "--show", "sinks/under", *options)
            assert [it["rows"] for it in runs] == [[{"n": most + 19}] for most in limits]
            assert [len(cluster.status(it["id"])["workers"]) for it in runs] == [width] * len(limits)


def test_forks_and_sweeps_deliver_only_if_they_are_told_to(tmp_path):
    text = "params: {n: 1}\nloop: {iterations: 3}\nsteps: {s: SELECT $n AS n}\n"
    text += "sinks: {s: {from: s, postgres: {connection: db}}}"
    (file := tmp_path / "sent.yaml").write_text(text)
    with Postgres() as database, Cluster(tmp_path / "cluster", 2, BATON_POSTGRES_DB=database.url) as cluster:
        cluster.wait_for_phase(run := cluster.submit(file, tmp_path), "finished")
        runs = [run, fork(cluster, run, 1, "--set", "n=2"), fork(cluster, run, 1, "--set", "n=3", "--deliver")]
        for options in (["n=4"], ["n=5", "--deliver"]):
            runs += [it["id"] for it in answers(cluster, "sweep", file, "--data", tmp_path, "--set", *options)]
        cluster.command("preview", run, "s")
        for each in runs:
            cluster.command("status", each, "--follow")
        assert database.query("SELECT n, count(*) FROM s GROUP BY n ORDER BY n") == [(1, 3), (3, 2), (5, 3)]
