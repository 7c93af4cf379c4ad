"""A worker keeps within its memory budget, gives memory back when it is idle, and survives any expression."""

import re
from pathlib import Path

import duckdb
import pytest
import yaml

import oracle
from harness import ROOT, Cluster, wait_for
from harness.client import is_settled
from hostile.make.optimizing import write
from hostile.watch import Watch

BUDGET_MIB = 128
# What a worker may take beyond its budget.
OWN_MIB = 130

ONE_STEP = """
name: one_step
inputs: {{claims: claims/}}
loop: {{iterations: 1}}
steps:
  out: |
    {query}
sinks:
  out: {{from: out}}
"""
# Each has one row whose value is too large.
FAILING = {
    "repeat": "SELECT repeat('x', 2000000000) AS a FROM claims",
    "lpad": "SELECT max(lpad(channel, CASE WHEN claim_id = 777 THEN 2000000000 ELSE 9 END, 'ab')) AS a FROM claims",
    "replace": "SELECT max(replace(repeat('x', 1000000), 'x', repeat(channel, 1000))) AS a FROM claims",
    "range": "SELECT range(claim_id, 100000000000) AS a FROM claims",
    "array_repeat": "SELECT array_repeat(claim_id, 2000000000) AS a FROM claims",
    "generate_series": "SELECT generate_series(TIMESTAMP '1970-01-01', TIMESTAMP '2200-01-01', INTERVAL '1s') a",
}
# No value is too large, but all of them together are.
PAUSING = {
    "texts": "SELECT repeat(channel, 100000 + claim_id % 7) AS a FROM claims",
    "later texts": "SELECT repeat('x', CASE WHEN claim_id < 900000 THEN 1 ELSE 100000 END) || claim_id a FROM claims",
    "one text": "SELECT repeat('x', 20000000) AS a FROM claims",
    "one list": "SELECT range(1000000) AS a FROM claims",
    "unnest": "SELECT l, unnest(l) AS a FROM (SELECT range(claim_id + 500000) AS l FROM claims WHERE claim_id < 5)",
    "groups": "SELECT count(*) AS a FROM (SELECT repeat('x', 20000) || claim_id AS t FROM claims) GROUP BY t",
    "distinct": "SELECT count(DISTINCT t) AS a FROM (SELECT repeat('x', 20000) || claim_id AS t FROM claims)",
}


def size_mib(pid, field):
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def sizes_mib(cluster, field):
    return [size_mib(node["pid"], field) for node in cluster.nodes("worker")]


def written_mib(cluster):
    counts = [Path(f"/proc/{node['pid']}/io").read_text() for node in cluster.nodes("worker")]
    return [int(re.search(r"^write_bytes: (\d+)", count, re.M)[1]) >> 20 for count in counts]


def logged(cluster, words):
    return sum(log.read_text().count(words) for log in (cluster.folder / "logs").iterdir())


def one_step(folder, query):
    (folder / "one_step.yaml").write_text(ONE_STEP.format(query=query))
    return folder / "one_step.yaml"


@pytest.mark.parametrize(
    ("file", "claims"),
    [
        ("examples/calibrate.yaml", 20_000_000),
        ("examples/bursts.yaml", 8_000_000),
        ("bench/workflows/ledger.yaml", 8_000_000),
    ],
)
def test_a_run_that_would_like_far_more_keeps_within_the_budget(tmp_path, file, claims):
    workflow = tmp_path / "workflow.yaml"
    workflow.write_text(re.sub(r"iterations: \d+", "iterations: 4", (ROOT / file).read_text()))

    def peak_mib(name, budget):
        with Cluster(tmp_path / f"{name}-cluster", 2, "--memory", budget) as cluster:
            cluster.run(workflow, f"synthetic:claims={claims}", tmp_path / name)
            return max(sizes_mib(cluster, "VmHWM"))

    assert peak_mib("free", "8GiB") > 2 * BUDGET_MIB
    assert peak_mib("tight", f"{BUDGET_MIB}MiB") <= BUDGET_MIB
    oracle.compare(tmp_path / "free", tmp_path / "tight", exact=True)


def test_an_idle_worker_gives_its_memory_back_and_works_again(tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        cluster.run(ROOT / "examples/calibrate.yaml", "synthetic:claims=300000", tmp_path / "first")
        wait_for("under 50 MiB", lambda: max(sizes_mib(cluster, "VmRSS")) < 50)
        cluster.run(ROOT / "examples/calibrate.yaml", "synthetic:claims=300000", tmp_path / "second")
        oracle.compare(tmp_path / "first", tmp_path / "second", exact=True)


@pytest.mark.parametrize("function", FAILING)
def test_a_value_that_is_too_large_fails_its_run(cluster, claims, tmp_path, function):
    run = cluster.submit(one_step(tmp_path, FAILING[function]), claims)
    assert f"step `out`: `{function}` could make a value of" in cluster.wait_for_phase(run, "failed")["reason"]


@pytest.mark.on_disk
@pytest.mark.parametrize("what", PAUSING)
def test_values_that_are_too_large_together_pause_their_run(tmp_path, what):
    with Cluster(tmp_path / "cluster", 2, "--memory", "600MiB") as cluster:
        run = cluster.submit(one_step(tmp_path, PAUSING[what]), "synthetic:claims=1000000")
        status = cluster.wait_for_own_pause(run)
        assert "too little room" in status["reason"] and status["epoch"] == 1 + logged(cluster, "with a plainer plan")
        assert max(sizes_mib(cluster, "VmHWM")) < 800
        assert max(written_mib(cluster)) < 1024


def test_large_values_on_the_way_are_made_a_few_rows_at_a_time(cluster, claims, tmp_path):
    """Each row's text has 10 kB. A row that a guard keeps away is not sized at all."""
    query = "SELECT sum({}) AS a, sum(CASE WHEN claim_id % 1000 = 0 THEN {} END) AS b FROM claims"
    large = query.format(
        "octet_length(repeat('0123456789', 1000 + claim_id % 7) || channel)",
        "length(repeat('x', 1 + claim_id % 1000 * 1000000000))",
    )
    small = query.format("10000 + claim_id % 7 * 10 + length(channel)", "1")
    cluster.run(one_step(tmp_path, large), claims, tmp_path / "got")
    oracle.run(oracle.Workflow.parse(ONE_STEP.format(query=small)), claims, tmp_path / "want")
    oracle.compare(tmp_path / "want", tmp_path / "got")


@pytest.mark.parametrize("few", ["a.id < 3", "1999996 < a.id", "a.id BETWEEN 700000 AND 700002"])
def test_a_join_holds_the_side_of_which_a_range_keeps_three_rows(tmp_path, few):
    columns = "i AS id, i % 20 AS office, i % 100000 AS amount, i % 200000 AS days, repeat(md5(i::TEXT), 4) AS note"
    duckdb.sql(f"COPY (SELECT {columns} FROM range(2000000) AS t(i)) TO '{tmp_path}/claims.parquet'")
    pairs = (
        "SELECT count(*) AS n, max(a.note || b.note) AS note FROM claims a JOIN claims b ON a.office = b.office "
        f"WHERE {few} AND b.id >= 0 AND b.office >= 0 AND b.amount >= 0 AND b.days >= 0"
    )
    workflow = {"inputs": {"claims": "claims.parquet"}, "loop": {"iterations": 2}, "steps": {"pairs": pairs}}
    (tmp_path / "workflow.yaml").write_text(yaml.safe_dump(workflow | {"sinks": {"out": {"from": "pairs"}}}))
    with Cluster(tmp_path / "cluster", 2, "--memory", "256MiB") as cluster:
        run = cluster.submit(tmp_path / "workflow.yaml", tmp_path)
        status = cluster.wait_for_status(run, "an end", is_settled)
    assert status["phase"] == "finished"


def test_the_indexes_of_many_runs_do_not_pile_up_on_a_cached_table(tmp_path):
    """Each join has a key of its own, and so an index of about 15 MB on each worker."""
    step = 1_000_003
    policies = (
        f"SELECT i * 7919 % 200000 * {step} AS policy_id, random() a, random() b, random() c FROM range(200000) t(i)"
    )
    claims = f"SELECT i % 200000 * {step} AS next_policy FROM range(3000000) t(i)"
    for name, rows in {"policies": policies, "claims": claims}.items():
        duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/{name}.parquet'")
    join = (
        f"SELECT sum(a + b + c) AS total FROM claims JOIN policies ON next_policy + $iteration * {step} = policy_id + "
    )
    workflow = {
        "inputs": {"claims": "claims.parquet", "policies": "policies.parquet"},
        "loop": {"iterations": 2},
        "sinks": {"out": {"from": "totals"}},
    }
    with Cluster(tmp_path / "cluster", 2, "--memory", "512MiB") as cluster:
        for run in range(12):
            totals = " UNION ALL ".join(f"{join}{(4 * run + n + 1) * step}" for n in range(4))
            (tmp_path / "workflow.yaml").write_text(yaml.safe_dump(workflow | {"steps": {"totals": totals}}))
            cluster.wait_for_phase(cluster.submit(tmp_path / "workflow.yaml", tmp_path), "finished")
        assert max(sizes_mib(cluster, "VmHWM")) < 512


def test_a_worker_that_passes_its_budget_stops_only_the_runs_that_fill_it(claims, tmp_path):
    """No claim covers the lists that nested `unnest` steps hold. The innocent run is at work all the while."""
    endless = tmp_path / "endless.yaml"
    endless.write_text(re.sub(r"iterations: \d+", "iterations: 100000", (ROOT / "examples/calibrate.yaml").read_text()))
    query = "SELECT claim_id * 2 AS k FROM claims WHERE claim_id < 2"
    for _ in range(20):
        query = f"SELECT unnest(range(k % 2 + 10000000)) AS k FROM ({query})"
    with Cluster(tmp_path / "cluster", 2, "--memory", "512MiB", threads=4) as cluster, Watch(cluster, 1536 << 20):
        innocent = cluster.submit(endless, claims)
        before = cluster.wait_for_version(innocent, 1)
        runs = [cluster.submit(one_step(tmp_path, f"SELECT count(*) + {n} FROM ({query})"), claims) for n in range(2)]
        for run in runs:
            assert "too little room" in cluster.wait_for_own_pause(run)["reason"]
        saved = cluster.status(innocent)["saved_version"]
        after = cluster.wait_for_status(
            innocent, "a later version", lambda it: it["saved_version"] > saved and it["phase"] != "queued"
        )
        # On a slow host all this takes over 30 s. After that any run makes way for one that is queued.
        turns = logged(cluster, f'has had its turn, and goes back to the queue run="{innocent}"')
        assert after["phase"] == "running" and after["epoch"] <= before["epoch"] + turns
        assert [run for run in (innocent, *runs) if logged(cluster, f'the epoch ends early run="{run}"')] == runs
        assert max(sizes_mib(cluster, "VmHWM")) < 800


GROWING = {
    "lists": "SELECT DISTINCT range(k, k + 200) FROM (SELECT claim_id * 5 + value k FROM claims CROSS JOIN range(5))",
    "texts": "SELECT DISTINCT repeat('x', 20000) || claim_id FROM claims",
}


@pytest.mark.parametrize("budget_mib", [128, 16])
@pytest.mark.parametrize("what", GROWING)
def test_a_run_that_grows_without_end_is_stopped_at_a_small_budget(tmp_path, what, budget_mib):
    workflow = one_step(tmp_path, f"SELECT count(*) AS n FROM ({GROWING[what]})")
    with Cluster(tmp_path / "cluster", 2, "--memory", f"{budget_mib}MiB") as cluster, Watch(cluster, 1536 << 20):
        run = cluster.submit(workflow, "synthetic:claims=1000000")
        assert "too little room" in cluster.wait_for_own_pause(run)["reason"]
        assert max(sizes_mib(cluster, "VmHWM")) <= budget_mib + OWN_MIB


def over(call):
    return f"SELECT sum(place) AS n FROM (SELECT {call} AS place FROM claims)"


def first_ten(order):
    return f"SELECT sum(id) AS n FROM (SELECT id FROM claims ORDER BY {order} LIMIT 10)"


# Each evaluates 400 MB of texts or more, and needs few of them at once. With the number of workers, and the answer.
WIDE = {
    "the order of a window": (over("row_number() OVER (PARTITION BY id % 5000 ORDER BY terms || id)"), 2, 180_000),
    "the argument of a window": (
        over("length(lag(terms || id) OVER (PARTITION BY id % 5000 ORDER BY id))"),
        2,
        350_163_890,
    ),
    "a top-k": (first_ten("repeat(terms, 3) || id"), 2, 61_140),
    "a top-k of each group": (
        "SELECT sum(id) AS n FROM "
        "(SELECT id, row_number() OVER (PARTITION BY id % 5000 ORDER BY terms || id) AS place FROM claims) "
        "WHERE place <= 2",
        2,
        139_090_000,
    ),
    "distinct": ("SELECT count(*) AS n FROM (SELECT DISTINCT terms || id FROM claims)", 4, 40_000),
    "groups": ("SELECT max(n) AS n FROM (SELECT count(*) AS n FROM claims GROUP BY terms || id)", 4, 1),
}


def run_wide(folder, query, files, workers):
    write(folder / "claims", {"id": range(40_000), "terms": ["a" * 10_000, "b" * 10_000] * 20_000}, files=files)
    return run_within_the_budget(folder, query, workers)


def run_within_the_budget(folder, query, workers):
    """Gives the sink's rows, once it has checked that the run has finished within the budget."""
    with Cluster(folder / "cluster", workers, "--memory", "512MiB") as cluster, Watch(cluster, 1536 << 20):
        run = cluster.submit(one_step(folder, query), folder)
        # A pause for a slow disk ends by itself.
        status = cluster.wait_for_status(
            run, "an end", lambda status: status["phase"] == "finished" or "too little room" in (status["reason"] or "")
        )
        assert status["phase"] == "finished", status["reason"]
        assert max(sizes_mib(cluster, "VmHWM")) <= 512 + OWN_MIB
        cluster.command("results", run, "--out", folder / "got")
    return oracle.read_output(folder / "got")["sinks/out"]


@pytest.mark.parametrize("files", [1, 40])
@pytest.mark.parametrize("what", WIDE)
def test_wide_keys_stay_within_the_budget_however_the_files_are_split(tmp_path, what, files):
    query, workers, answer = WIDE[what]
    assert run_wide(tmp_path, query, files, workers)["n"].to_pylist() == [answer]


ALL_DIFFERENT = {
    "window": over("count(*) OVER (PARTITION BY terms || id)"),
    "join": "SELECT count(*) AS n FROM claims a JOIN claims b ON a.terms || a.id = b.terms || b.id",
}


@pytest.mark.parametrize("files", [1, 40])
@pytest.mark.parametrize("what", ALL_DIFFERENT)
def test_wide_keys_that_are_all_different_do_not_pause_a_run(tmp_path, what, files):
    assert run_wide(tmp_path, ALL_DIFFERENT[what], files, 2)["n"].to_pylist() == [40_000]


def test_long_texts_that_are_made_after_a_join_do_not_pause_a_run(tmp_path):
    joined = "SELECT repeat('x', 10000 + b.id % 2) || a.id AS text FROM claims a JOIN claims b ON a.id = 39999 - b.id"
    query = f"SELECT count(*) AS n FROM (SELECT DISTINCT text FROM ({joined}))"
    assert run_wide(tmp_path, query, 1, 2)["n"].to_pylist() == [40_000]


def test_a_run_whose_first_rows_alone_are_wide_is_not_taken_for_one_that_explodes(tmp_path):
    write(tmp_path / "claims", {"id": range(2_000_000)})
    texts = "SELECT repeat('x', 10000) || id AS text FROM claims WHERE id < 40000"
    query = f"SELECT sum(n) AS n FROM (SELECT count(*) OVER (PARTITION BY text) AS n FROM ({texts}))"
    assert run_within_the_budget(tmp_path, query, 2)["n"].to_pylist() == [40_000]


@pytest.mark.alone
def test_a_sink_of_wide_texts_from_one_file_stays_within_the_budget(tmp_path):
    """It writes a gigabyte."""
    rows = run_wide(tmp_path, "SELECT id, terms || id AS text FROM claims", 1, 2)
    assert rows["id"].to_pylist() == list(range(40_000))


@pytest.mark.alone
def test_a_sink_whose_few_wide_rows_sort_together_stays_within_the_budget(tmp_path):
    """It writes over a gigabyte."""
    write(tmp_path / "claims", {"id": range(2_000_000)})
    query = "SELECT id, repeat('x', CASE WHEN id < 40000 THEN 10000 ELSE 1 END) || id AS text FROM claims"
    assert run_within_the_budget(tmp_path, query, 2)["id"].to_pylist() == list(range(2_000_000))
