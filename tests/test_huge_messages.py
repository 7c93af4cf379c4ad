"""Rows that are too large for a link, alone or together, blame no worker and break no link, which other runs share."""

import runpy

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
import yaml

import oracle
from harness import ROOT, Cluster
from hostile.make.optimizing import write

NOTES = 39

pytestmark = pytest.mark.alone
MEMORY_BYTES = runpy.run_path(ROOT / "scripts/gate/memory.py")["usable_bytes"]()
takes_up_to_35_gb = pytest.mark.skipif(MEMORY_BYTES < 60 << 30, reason="this machine has too little memory")


def huge_rows(keys, texts=NOTES):
    """Steps, of which `notes` has a row with so many texts of 31 MB for each `n` of the query `keys`."""
    steps, parts = {"keys": keys}, range(texts // 3)
    for part in parts:
        notes = (f"repeat('x', 31000000 + n % 2 + {note}) AS note{note}" for note in range(3 * part, 3 * part + 3))
        steps[f"part{part}"] = f"SELECT n, {', '.join(notes)} FROM keys"
    return steps | {"notes": "SELECT * FROM keys" + "".join(f" JOIN part{part} USING (n)" for part in parts)}


def run_to_its_end(cluster, folder, inputs, steps, **more):
    workflow = {"inputs": inputs, "loop": {"iterations": 2}, "steps": steps, "sinks": {"out": {"from": "out"}}}
    (folder / "workflow.yaml").write_text(yaml.safe_dump(workflow | more))
    run = cluster.submit(folder / "workflow.yaml", folder)

    def is_over(status):
        reason = status["reason"] or ""
        is_stuck = status["epoch"] > 12 or "a connection may hold" in reason
        return status["phase"] == "finished" or reason.startswith(("halted", "too little room")) or is_stuck

    return run, cluster.wait_for_status(run, "its end", is_over)


def logs(cluster):
    return "".join(file.read_text() for file in (cluster.folder / "logs").iterdir())


def test_a_carried_row_of_over_1_gib_names_the_limit(tmp_path):
    write(tmp_path / "claims", {"id": range(8)})
    # With a stream every version is saved. So short a run would otherwise end before its table is.
    (tmp_path / "days").mkdir()
    for day in "days/1", "days/2":
        write(tmp_path / day, {"id": [1]})
        (tmp_path / day / "_SUCCESS").touch()
    steps = huge_rows("SELECT count(*) AS n FROM claims") | {"out": "SELECT count(*) AS n FROM kept, days"}
    carry = {"kept": {"key": ["n"], "start": "SELECT * FROM notes"}}
    inputs = {"claims": "claims/", "days": "days/{iteration}/"}
    with Cluster(tmp_path / "cluster", 2, "--memory", "32GiB", BATON_STRATEGY="shuffle") as cluster:
        _, status = run_to_its_end(cluster, tmp_path, inputs, steps, carry=carry)
    assert (status["reason"] or "").startswith("halted: a row of a carried table takes 115"), status


@takes_up_to_35_gb
def test_a_row_of_over_1_gib_for_another_worker_names_the_limit(tmp_path):
    """The two workers have a row each, so one must go to the coordinator."""
    write(tmp_path / "claims", {"id": range(400_000)}, files=4)
    lengths = " + ".join(f"length(note{note})" for note in range(NOTES))
    steps = huge_rows("SELECT id AS n FROM claims WHERE id * id = id")
    steps["out"] = f"SELECT {lengths} AS length FROM (SELECT * FROM notes ORDER BY n LIMIT 5)"
    with Cluster(tmp_path / "cluster", 2, "--memory", "32GiB", BATON_STRATEGY="shuffle") as cluster:
        _, status = run_to_its_end(cluster, tmp_path, {"claims": "claims/"}, steps)
    assert (status["reason"] or "").startswith("halted: a row for another worker takes 115"), status


def test_a_carried_row_of_840_mb_is_saved_without_breaking_a_connection(tmp_path):
    write(tmp_path / "claims", {"id": range(8)})
    steps = huge_rows("SELECT count(*) AS n FROM claims", 27) | {"out": "SELECT count(*) AS n FROM kept"}
    carry = {"kept": {"key": ["n"], "start": "SELECT * FROM notes"}}
    with Cluster(tmp_path / "cluster", 2, "--memory", "32GiB", BATON_STRATEGY="shuffle") as cluster:
        _, status = run_to_its_end(cluster, tmp_path, {"claims": "claims/"}, steps, carry=carry)
    assert status["phase"] == "finished", status


@takes_up_to_35_gb
def test_a_sink_with_rows_of_840_mb_loses_no_epoch(tmp_path):
    """A copy of the rows that holds up probes shows only on a crowded machine."""
    write(tmp_path / "claims", {"id": range(8)})
    steps = huge_rows("SELECT count(*) AS n FROM claims", 27) | {"out": "SELECT * FROM notes"}
    loop = {"iterations": 4, "in_flight": 4}
    with Cluster(tmp_path / "cluster", 2, "--memory", "32GiB") as cluster:
        _, status = run_to_its_end(cluster, tmp_path, {"claims": "claims/"}, steps, loop=loop)
    assert (status["phase"], status["epoch"]) == ("finished", 1)


def fetch_a_hot_key(folder, long_notes, hot_claims, threads):
    """Gives the workers' logs. The key 7 has so many notes of 1 kB. Most other keys have an empty one, so its answer
    comes as a surprise."""
    ids = np.arange(6_000_000)
    write(folder / "claims", {"id": ids, "k": np.where(ids % (len(ids) // hot_claims) == 0, 7, -ids - 1)}, files=24)
    write(folder / "notes", {"k": np.arange(2_000_000) + 100, "note": [""] * 2_000_000}, files=4)
    for first in range(0, long_notes, 50_000):
        notes = pc.binary_join_element_wise("x" * 1000, pa.array(range(first, first + 50_000)).cast(pa.string()), "")
        table = pa.table({"k": [7] * len(notes), "note": notes})
        pq.write_table(table, folder / f"notes/long-{first}.parquet", compression="zstd", use_dictionary=False)
    out = """
        SELECT count(CASE WHEN right(n.note, CAST(1 + c.id % 2 AS BIGINT)) = '4' THEN 1 END) AS fours
        FROM claims c LEFT JOIN notes n ON n.k = c.k
    """
    settings = {"BATON_STRATEGY": "fetch", "BATON_SPLIT_BYTES": "100000"}
    with Cluster(folder / "cluster", 2, "--memory", "32GiB", threads=threads, **settings) as cluster:
        run, status = run_to_its_end(cluster, folder, {"claims": "claims/", "notes": "notes/"}, {"out": out})
        assert status["phase"] == "finished", status
        cluster.command("results", run, "--out", folder / "got")
    assert oracle.read_output(folder / "got")["sinks/out"]["fours"].to_pylist() == [hot_claims * long_notes // 10] * 2
    return logs(cluster)


def test_an_answer_of_over_1_gib_makes_a_run_do_without_fetching(tmp_path):
    assert "the answer to a fetch takes" in fetch_a_hot_key(tmp_path, 2_400_000, 1, threads=2)


@takes_up_to_35_gb
def test_large_answers_take_turns_at_a_link(tmp_path):
    assert "a connection may hold" not in fetch_a_hot_key(tmp_path, 1_400_000, 24, threads=4)
