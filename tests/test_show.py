"""What an auditor asks of a run: what it was given, when it ran, and its rows in a spreadsheet."""

import csv
import io
import json
import shutil
import time
import urllib.error
import urllib.request

import pyarrow as pa
import pytest
import yaml
from deltalake import write_deltalake

from harness import baton
from harness.feed import FedRun

WORKFLOW = """\
# Kept as it was typed: ü, and\ta tab.
params: {least: 1, note: plain}
inputs: {claims: claims/}
loop: {iterations: 2}
steps: {large: "SELECT id, $note AS note FROM claims WHERE id >= $least"}
sinks: {out: {from: large}}
"""


def write(folder, files):
    (folder / "claims").mkdir(parents=True)
    for number in range(files):
        (folder / f"claims/{number:04}.csv").write_text(f"id\n{number}\n")
    (folder / "w.yaml").write_text(WORKFLOW)
    return folder / "w.yaml"


def show(cluster, run, *options):
    return [json.loads(line) for line in cluster.command("show", run, "--json", *options).stdout.splitlines()]


def test_show_is_enough_to_repeat_a_run_and_to_tell_which_file_has_changed(cluster, tmp_path):
    first = "--data", tmp_path, "--out", tmp_path / "first", "--set", "least=2", "--json"
    run = json.loads(cluster.command("run", write(tmp_path, 3), *first).stdout)["id"]
    (shown,) = show(cluster, run)
    assert json.loads((tmp_path / "first/.baton/show.json").read_text()) == shown
    assert (shown["workflow"], shown["params"]) == (WORKFLOW, {"least": 2, "note": "plain"})
    assert (shown["parent"], shown["amendments"]) == (None, [])
    (claims,) = shown["inputs"]
    assert [claims[key] for key in ("name", "path", "rows", "bytes", "file_count")] == ["claims", "claims/", 3, 15, 3]
    text = cluster.command("show", run).stdout
    assert all(part in text for part in [*WORKFLOW.splitlines(), "least = 2", claims["digest"]])

    def repeat():
        (tmp_path / "again.yaml").write_text(shown["workflow"])
        options = ["--data", shown["data"], *(f"--set={name}={value}" for name, value in shown["params"].items())]
        baton("run", tmp_path / "again.yaml", *options, "--out", tmp_path / "again", "--overwrite", "--workers", 2)
        return json.loads((tmp_path / "again/.baton/show.json").read_text())["inputs"][0]

    assert repeat() == claims
    assert baton("digest", tmp_path / "again").stdout == baton("digest", tmp_path / "first").stdout
    (tmp_path / "claims/0001.csv").write_text("id\n7\n")
    changed = repeat()
    assert changed["digest"] != claims["digest"]
    assert [file["path"] for file in changed["files"] if file not in claims["files"]] == ["claims/0001.csv"]
    shutil.rmtree(tmp_path / "claims")
    assert show(cluster, run) == [shown]


def test_many_files_are_counted_and_are_listed_on_demand(cluster, tmp_path):
    run = cluster.submit(write(tmp_path, 1100), tmp_path)
    (claims,), files = show(cluster, run)[0]["inputs"], show(cluster, run, "--files")
    assert [file["path"] for file in files] == [f"claims/{number:04}.csv" for number in range(1100)]
    assert (claims["file_count"], claims["files"]) == (1100, files[:1000])


def test_show_has_the_version_of_a_delta_table(cluster, tmp_path):
    def fixed(spec):
        return show(cluster, finish(cluster, tmp_path, "SELECT id FROM t", inputs={"t": spec}))[0]["inputs"][0]

    shown = []
    for number in range(2):
        write_deltalake(tmp_path / "t", pa.table({"id": [number]}), mode="append")
        shown.append(fixed("t/"))
    assert [(it["version"], it["rows"]) for it in shown] == [(0, 1), (1, 2)]
    assert fixed({"path": "t/", "version": 0}) == shown[0]


@pytest.mark.parametrize("ending", ["finished", "cancelled"])
def test_a_status_has_when_the_run_began_and_ended(ending, cluster, tmp_path):
    run = FedRun(cluster, tmp_path)
    run.advance(1)
    going, midway_ms = cluster.status(run.id), time.time_ns() // 10**6
    assert going["submitted_at_ms"] <= going["began_at_ms"] <= midway_ms and going["ended_at_ms"] is None
    cluster.command("pause", run.id)
    cluster.command("resume", run.id)
    run.finish() if ending == "finished" else cluster.command("cancel", run.id)
    cluster.wait_for_phase(run.id, ending)
    ended = cluster.status(run.id)
    assert ended["began_at_ms"] == going["began_at_ms"] and midway_ms <= ended["ended_at_ms"] <= time.time() * 1000
    moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(ended["ended_at_ms"] // 1000))
    assert f"ended at {moment}" in cluster.command("status", run.id).stdout


# A value, and its cell.
CELLS = {
    "'=1+1'": "'=1+1",
    "'+49 30'": "'+49 30",
    "'-5'": "'-5",
    "'@SUM(A1)'": "'@SUM(A1)",
    "' =A1'": "' =A1",
    "chr(9) || '=A1'": "'\t=A1",
    """'a",=1' || chr(10) || '=2'""": 'a",=1\n=2',
    "'Müller-Lee'": "Müller-Lee",
    "-5": "-5",
    "-25e-2": "-0.25",
    "CAST(-12.5 AS DECIMAL(9, 2))": "-12.50",
    "CAST('-inf' AS DOUBLE)": "'-inf",
    "DATE '2024-02-29'": "2024-02-29",
    "[-1, 2]": "[-1, 2]",
    "true": "true",
    "NULL": "",
    "''": "",
}


def finish(cluster, folder, query, **sections):
    workflow = {"loop": {"iterations": 2}, "steps": {"s": query}, "sinks": {"out": {"from": "s"}}} | sections
    (folder / "sheet.yaml").write_text(yaml.safe_dump(workflow))
    cluster.wait_for_phase(run := cluster.submit(folder / "sheet.yaml", folder), "finished")
    return run


def download(cluster, run, query):
    with urllib.request.urlopen(f"http://{cluster.nodes('worker')[0]['address']}/v1/runs/{run}/csv?{query}") as answer:
        return answer.read().decode()


def test_in_csv_a_text_stays_a_text_and_a_number_a_number(cluster, tmp_path):
    query = "SELECT " + ", ".join(f'{value} AS "=c{number}"' for number, value in enumerate(CELLS))
    run = finish(
        cluster, tmp_path, query, state={"knob": {"start": "SELECT -1 AS k", "next": "SELECT k - 1 FROM knob"}}
    )

    def table(*arguments):
        return cluster.command("table", run, *arguments, "--format", "csv").stdout

    header = ["_version", *(f"'=c{number}" for number in range(len(CELLS)))]
    text = table("sinks/out")
    assert list(csv.reader(io.StringIO(text))) == [header, ["1", *CELLS.values()], ["2", *CELLS.values()]]
    assert text.endswith('true,,""\n') and table("sinks/out", "--bom") == "\ufeff" + text
    assert download(cluster, run, "table=sinks/out") == table("sinks/out", "--from", 2)
    assert (
        download(cluster, run, "table=state/knob&version=1") == table("state/knob", "--to", 1) == "_version,k\n1,-1\n"
    )


def test_http_refuses_a_sheet_that_it_cannot_give_whole(cluster, tmp_path):
    run = finish(cluster, tmp_path, "SELECT value, repeat('x', 1000) AS pad FROM range(17000) WHERE $last")
    assert download(cluster, run, "table=sinks/out&version=1") == "_version,value,pad\n"
    with pytest.raises(urllib.error.HTTPError) as refusal:
        download(cluster, run, "table=sinks/out")
    assert refusal.value.code == 400 and b"baton table" in refusal.value.read()
    assert cluster.command("table", run, "sinks/out", "--format", "csv").stdout.count("\n") == 17001
