"""A fork or a preview has exactly what its parent had."""

import shutil
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from harness.experiments import answers, given
from harness.small_runs import SmallRuns

DAILY = {"inputs": {"today": "days/{iteration}/"}, "loop": {"iterations": 4}, "sinks": {"out": {"from": "today"}}}


@pytest.fixture
def runs(cluster, tmp_path):
    return SmallRuns(cluster, tmp_path)


def giving(query):
    return {"steps": {"result": query}, "sinks": {"out": {"from": "result"}}}


def write_days(runs, stream="days", days=(1, 2, 3, 4)):
    for day in days:
        runs.batch(day, {"paid": [100 * day]}, stream)


def test_a_next_applies_the_newest_rules_in_a_fork_that_freezes_them(runs):
    def workflow(**rules):
        state = {
            "rules": {"start": "SELECT 1 AS rule_id, 'paid >= 90' AS predicate, 1 AS weight"} | rules,
            "score": {"start": "SELECT 0 AS total", "next": "SELECT sum(rule_score(rules)) FROM result"},
        }
        loop = {"iterations": 10, "in_flight": 3}
        return {"inputs": {"claims": "claims/"}, "loop": loop, "state": state} | giving("SELECT paid FROM claims")

    runs.put("claims/a.parquet", {"paid": range(100)})
    parent = runs.finish(workflow(next="SELECT rule_id, predicate, weight + 1 FROM rules"))
    frozen = runs.fork(parent, 4, "--file", runs.file(workflow()))
    assert runs.column(frozen, "weight", "state/rules") == [3, 4, 5, 5, 5, 5]
    assert runs.column(frozen, "total", "state/score") == [20, 30, 40, 50, 50, 50]
    assert runs.column(runs.fork(frozen, 5), "total", "state/score") == [30, 40, 50, 50, 50]


def test_an_error_that_only_a_start_would_meet_fails_no_fork(runs):
    runs.put("claims/a.parquet", {"paid": [60, 60], "lines": [2, 4]})
    workflow = {
        "params": {"free": 1},
        "inputs": {"claims": "claims/"},
        "loop": {"iterations": 2},
        "state": {"bar": {"start": "SELECT max(ratio) AS most FROM ratios"}},
        "steps": {
            "ratios": "SELECT lines, paid // (lines - $free) AS ratio FROM claims",
            "result": "SELECT ratio FROM ratios WHERE lines > $iteration",
        },
        "sinks": {"out": {"from": "result"}},
    }
    assert runs.column(runs.fork(runs.finish(workflow), 1, "--set", "free=2"), "ratio") == [30]


def test_a_fork_fails_for_a_replaced_batch_unless_that_is_refreshed(runs, cluster):
    write_days(runs)
    parent = runs.finish(DAILY)
    write_days(runs)
    assert runs.column(runs.fork(parent, 1), "paid") == [200, 300, 400]
    runs.batch(3, {"paid": [999]})
    runs.put("more/a.parquet", {"n": [1]})
    with_more = runs.file(DAILY | {"inputs": {"more": "more/"} | DAILY["inputs"]})
    assert "batch 3 of `today`" in runs.failure(runs.fork(parent, 1, "--file", with_more))
    assert "`--refresh today`" in runs.failure(fork := runs.fork(parent, 1))

    cluster.command("delete", parent)
    shutil.rmtree(runs.data / "days/1")
    assert "batch 3 of `today`" in runs.failure(runs.fork(fork, 2))
    assert runs.column(runs.fork(fork, 2, "--refresh", "today"), "paid") == [999, 400]


def test_each_stream_is_compared_by_itself(runs, cluster):
    write_days(runs)
    write_days(runs, "late")
    inputs = DAILY["inputs"] | {"late": "late/{iteration}/"}
    parent = runs.finish(DAILY | {"inputs": inputs} | giving("SELECT t.paid + l.paid AS paid FROM today t, late l"))
    runs.batch(3, {"paid": [1]}, "late")
    assert runs.column(runs.fork(parent, 2, "--refresh", "late"), "paid") == [301, 800]
    assert answers(cluster, "preview", parent, "result", "--at", 3, "--refresh", "late") == [{"paid": 301}]
    assert "batch 3 of `late`" in runs.failure(runs.fork(parent, 2, "--refresh", "today"))


def two_large_batches(runs):
    paid, fee = np.random.default_rng(1).integers(0, 10**12, (2, 200_000))
    for day in (1, 2):
        runs.batch(day, {"paid": paid, "fee": fee})
    return paid, fee


def test_a_fork_reads_more_columns_only_of_batches_that_were_not_written_again(runs):
    paid, fee = two_large_batches(runs)
    short = DAILY | {"loop": {"iterations": 2}}
    parent = runs.finish(short | giving("SELECT sum(paid) AS total FROM today"))
    wider = "--file", runs.file(short | giving("SELECT sum(fee) AS total FROM today WHERE paid % 2 = 0"))
    assert runs.column(runs.fork(parent, 1, *wider), "total") == [fee[paid % 2 == 0].sum()]
    fee[100_000] += 1
    runs.batch(2, {"paid": paid, "fee": fee})
    assert "`--refresh today`" in runs.failure(runs.fork(parent, 1, *wider))


def test_the_failed_iteration_is_previewed_only_with_the_batch_that_it_read(runs, cluster):
    write_days(runs)
    runs.failure(run := runs.submit(DAILY | giving("SELECT 100 // (300 - paid) AS ratio FROM today")))
    preview = "preview", run, "today", "--at", 3
    assert answers(cluster, *preview) == [{"paid": 300}]
    runs.batch(3, {"paid": [250]})
    assert "batch 3 of `today`" in runs.refusal(*preview, "--where", "paid > 0")
    assert answers(cluster, *preview, "--refresh", "today") == [{"paid": 250}]
    assert runs.column(runs.fork(run, 2), "ratio") == [2, -1]


def test_a_forks_id_is_bound_to_its_very_parent(runs, cluster, tmp_path):
    def workflow(n):
        return {"loop": {"iterations": 2}} | giving(f"SELECT {n} AS n")

    parent, fork = f"{tmp_path.name}-parent", f"{tmp_path.name}-fork"
    old_uid = cluster.status(runs.finish(workflow(1), "--id", parent))["uid"]
    assert runs.fork(parent, 1, "--id", fork) == runs.fork(parent, 1, "--id", fork) == fork
    cluster.command("delete", parent)
    new_uid = cluster.status(runs.finish(workflow(2), "--id", parent))["uid"]
    for options in ([], ["--uid", new_uid]):
        assert "a fork of another run" in runs.refusal("fork", parent, "--at", 1, "--id", fork, *options)
    assert runs.column(runs.fork(parent, 1, "--id", fork, "--uid", old_uid), "n") == [1]


@pytest.mark.parametrize("iterations", [3, 4])
def test_a_new_table_starts_from_the_inputs_that_its_fork_has_pinned(runs, cluster, iterations):
    inputs = DAILY["inputs"] | {"providers": {"path": "providers/", "refresh": 2}}
    carry = {"old": {"key": ["k"], "start": "SELECT 1 AS k, 0 AS n", "update": "SELECT k, n + 1 FROM old"}}
    workflow = {"inputs": inputs, "loop": {"iterations": iterations}, "carry": carry}
    runs.put("providers/a.parquet", {"id": [1, 2], "risk": [2, 3]})
    write_days(runs, days=(1, 2))
    cluster.wait_for_version(parent := runs.submit(workflow | giving("SELECT * FROM today, providers")), 2)
    workflow["state"] = {"baseline": {"start": "SELECT sum(risk) AS total FROM providers"}}
    workflow["carry"] = {"seen": {"key": ["id"], "start": "SELECT id, risk AS before FROM providers"}} | carry
    workflow |= giving("SELECT [n, total, before, risk] AS seen FROM old, baseline, seen JOIN providers USING (id)")
    fork = runs.fork(parent, 2, "--file", runs.file(workflow))
    cluster.command("delete", parent)
    runs.put("providers/a.parquet", {"id": [2], "risk": [70]})
    write_days(runs, days=(3, 4))
    assert runs.column(fork, "seen") == [[n, 5, 3, 70] for n in range(2, iterations)]
    assert [it["before"] for it in answers(cluster, "preview", fork, "seen", "--at", 3)] == [2, 3]


def test_a_fork_lists_the_amendments_in_the_states_that_it_takes_over(runs, cluster, tmp_path):
    def amendments(run):
        return [
            (it["id"], it["table"], it["version"], it["void"]) for it in answers(cluster, "show", run)[0]["amendments"]
        ]

    state = {"bar": {"start": "SELECT 1 AS cutoff"}}
    write_days(runs, days=(1, 2))
    cluster.wait_for_version(parent := runs.submit(DAILY | {"state": state}), 2)
    cluster.command("amend", parent, given(tmp_path, "bar", "SELECT 50 AS cutoff"), "--id", "raise")
    cluster.command("cancel", parent)
    reordered = DAILY | {"state": {"another": {"start": "SELECT 0 AS n"}} | state}
    fork = runs.fork(parent, 2, "--file", runs.file(reordered))
    undone = runs.fork(parent, 2, given(tmp_path, "bar", "SELECT 2 AS cutoff"))
    write_days(runs, days=[3])
    cluster.wait_for_version(fork, 3)
    cluster.command("amend", fork, given(tmp_path, "bar", "SELECT 60 AS cutoff"), "--id", "raise")
    write_days(runs, days=[4])
    assert [runs.column(run, "cutoff", "state/bar") for run in (fork, undone)] == [[50, 60], [2, 2]]
    assert amendments(fork) == [(f"{parent}/raise", "bar", 3, False), ("raise", "bar", 4, False)]
    assert amendments(undone) == amendments(runs.fork(parent, 1)) == []


def test_what_a_fork_or_preview_does_not_read_may_be_gone(runs, cluster):
    runs.put("payments/year=2019/a.parquet", {"paid": [5]})
    runs.put("payments/year=2026/a.parquet", {"paid": [30]})
    write_days(runs)
    carry = {"turns": {"key": ["k"], "start": "SELECT 1 AS k, 0 AS n", "update": "SELECT k, n + 1 FROM turns"}}
    workflow = DAILY | {"inputs": DAILY["inputs"] | {"payments": "payments/"}, "carry": carry}
    query = "SELECT n + p.paid + t.paid AS total FROM turns, payments p, today t WHERE year = 2026"
    parent = runs.finish(workflow | giving(query))
    for gone in ("payments/year=2019", "days/1", "days/2"):
        shutil.rmtree(runs.data / gone)
    assert answers(cluster, "preview", parent, "turns", "--at", 2) == [{"k": 1, "n": 1}]
    for options in ([], ["--refresh", "payments"]):
        assert runs.column(runs.fork(parent, 2, *options), "total") == [332, 433]


def test_a_forks_tables_keep_their_types_whatever_digits_a_parameter_has(runs, cluster):
    runs.put("claims/a.parquet", {"paid": pa.array([Decimal("400.00")], pa.decimal128(12, 2))})
    bar = {"start": "SELECT max(paid) * $share AS cutoff FROM claims", "next": "SELECT cutoff * $share FROM bar"}
    kept = {"key": ["k"], "start": "SELECT 1 AS k, [paid * $share] AS parts FROM claims"}
    workflow = {"inputs": {"claims": "claims/"}, "params": {"share": 0.5}, "loop": {"iterations": 4}}
    workflow |= {"state": {"bar": bar}, "carry": {"kept": kept}}
    workflow |= giving("SELECT CAST(cutoff + parts[1] AS VARCHAR) AS total FROM bar, kept")
    fork = runs.fork(parent := runs.finish(workflow), 1, "--set", "share=0.75")
    assert runs.column(fork, "total") == ["300.000", "275.000", "256.250"]
    assert runs.column(runs.fork(fork, 2), "total") == ["275.000", "256.250"]
    assert runs.column(runs.fork(fork, 2, "--set", "share=10.125"), "total") == ["275.000", "959.375"]
    assert answers(cluster, "preview", fork, "result") == [{"total": "256.250"}]
    bar["start"] = "SELECT CAST(1 AS DECIMAL(20, 6)) AS cutoff"
    changed = "--file", runs.file(workflow), "--set", "share=0.75"
    for run in (parent, fork):
        assert "state table `bar`" in runs.refusal("fork", run, "--at", 2, *changed)


def test_a_fork_that_reads_less_of_a_corrected_input_has_its_parents_copy(runs):
    write_days(runs)
    rates = {"id": np.arange(100_000), "rate": np.arange(100_000)}
    plain = {"row_group_size": 50_000, "use_dictionary": False, "compression": "none"}
    runs.put("rates/a.parquet", rates, **plain)
    workflow = DAILY | {"params": {"least": 1}, "inputs": DAILY["inputs"] | {"rates": "rates/"}}
    parent = runs.finish(workflow | giving("SELECT min(rate) AS rate FROM rates WHERE id >= $least"))
    rates["rate"][60_000] += 1
    runs.put("rates/a.parquet", rates, **plain)
    assert runs.column(runs.fork(parent, 3, "--set", "least=60000"), "rate") == [60_000]


def test_a_fork_that_cannot_copy_a_replaced_input_is_not_told_to_try_again(runs):
    write_days(runs)
    for year in (2025, 2026):
        runs.put(f"rates/year={year}/a.parquet", {"rate": [1]})
    workflow = DAILY | {"params": {"since": 2026}, "inputs": DAILY["inputs"] | {"rates": "rates/"}}
    parent = runs.finish(workflow | giving("SELECT rate FROM rates WHERE year >= $since"))
    runs.put("rates/year=2026/a.parquet", {"rate": [2]})
    refusal = runs.refusal("fork", parent, "--at", 3, "--set", "since=2025")
    assert "--refresh" in refusal and "try again" not in refusal


def test_a_fork_is_refused_if_it_needs_more_of_a_later_refresh_than_is_left(runs, cluster):
    write_days(runs, days=(1, 2))
    for year in (2025, 2026):
        runs.put(f"rates/{year}.parquet", {"year": [year], "rate": [3]})
    inputs = DAILY["inputs"] | {"rates": {"path": "rates/", "refresh": 2}}
    workflow = DAILY | {"params": {"since": 2026}, "inputs": inputs}
    parent = runs.submit(workflow | giving("SELECT sum(rate) AS total FROM rates WHERE year >= $since"))
    cluster.wait_for_version(parent, 2)
    runs.put("rates/2024.parquet", {"year": [2024], "rate": [10]})
    write_days(runs, days=(3, 4))
    cluster.wait_for_phase(parent, "finished")
    assert runs.column(runs.fork(parent, 1, "--set", "since=2024"), "total") == [6, 16, 16]
    (runs.data / "rates/2024.parquet").unlink()
    assert "`--refresh rates`" in runs.refusal("fork", parent, "--at", 1, "--set", "since=2024")


def test_a_preview_reads_another_runs_table_anew(runs, cluster):
    write_days(runs, days=[1])
    cluster.wait_for_version(source := runs.submit(DAILY), 1)
    workflow = {"inputs": {"t": {"run": source, "table": "sinks/out", "refresh": 10}}, "loop": {"iterations": 1}}
    reader = runs.finish(workflow | giving("SELECT max(paid) AS most FROM t"))
    write_days(runs, days=(2, 3, 4))
    cluster.wait_for_phase(source, "finished")
    assert answers(cluster, "preview", reader, "result", "--refresh", "t") == [{"most": 400}]
    assert answers(cluster, "preview", reader, "result") == [{"most": 100}]


def test_a_forks_failed_iteration_is_previewed_stream_by_stream(runs, cluster):
    write_days(runs)
    write_days(runs, "late")
    both = DAILY | {"inputs": DAILY["inputs"] | {"late": "late/{iteration}/"}}
    both |= giving("SELECT 1 // (300 - late) AS ratio FROM pairs")
    both["steps"]["pairs"] = "SELECT t.paid, l.paid AS late FROM today t, late l"
    runs.failure(fork := runs.fork(runs.finish(DAILY), 1, "--file", runs.file(both)))
    runs.batch(3, {"paid": [5]}, "late")
    preview = "preview", fork, "pairs", "--at", 3
    assert "batch 3 of `late`" in runs.refusal(*preview)
    assert answers(cluster, *preview, "--refresh", "late") == [{"paid": 300, "late": 5}]


def test_a_fork_reads_more_columns_of_a_true_copy_of_a_batch(runs):
    paid, fee = two_large_batches(runs)
    short = DAILY | {"loop": {"iterations": 2}}
    parent = runs.finish(short | giving("SELECT sum(paid) AS total FROM today"))
    runs.batch(2, {"paid": paid, "fee": fee})
    wider = runs.fork(parent, 1, "--file", runs.file(short | giving("SELECT sum(fee) AS total FROM today")))
    assert runs.column(wider, "total") == [fee.sum()]
