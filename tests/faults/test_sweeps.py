"""A sweep is one order: its inputs are pinned once, and it takes effect at most once."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from harness import Cluster, wait_for
from harness.client import Client
from harness.command import TIMEOUT_S
from harness.experiments import answers
from harness.lossy import LossyPath
from harness.postgres import Postgres
from harness.secured import request
from harness.small_runs import SmallRuns

from .test_inputs import ROOT, mount, mounted_fleet

WORKFLOW = {
    "params": {"least": 0},
    "inputs": {"claims": "claims/"},
    "loop": {"iterations": 1},
    "steps": {"load": "SELECT count(paid) AS seen, $least AS least FROM claims WHERE paid >= $least"},
    "sinks": {"out": {"from": "load"}},
}


def sweep(runs, values, workflow=WORKFLOW):
    return "sweep", runs.file(workflow), "--data", runs.root, "--id", "s", f"--set=least={','.join(map(str, values))}"


def seen(runs, values):
    return [it["rows"][0]["seen"] for it in answers(runs.cluster, *sweep(runs, values), "--show", "sinks/out")]


def test_a_sweep_that_another_worker_completes_has_the_same_inputs(fleet, tmp_path):
    runs, values = SmallRuns(fleet, tmp_path), list(range(40))
    runs.put("claims/monday.parquet", {"paid": [100] * 3})
    body = {"id": "s", "workflow": runs.file(WORKFLOW).read_text(), "data": str(runs.data), "values": {"least": values}}
    with fleet, ThreadPoolExecutor() as pool:
        victim = fleet.workers[0]
        runs.finish(WORKFLOW)
        pool.submit(request, victim.address, "POST", "/v1/sweeps", body=body)
        wait_for("its first run", lambda: request(victim.address, "GET", "/v1/runs/s-1").status == 200)
        victim.kill()
        runs.put("claims/tuesday.parquet", {"paid": [100]})
        victim.start()
        assert seen(runs, values) == [3] * len(values)
        # However far the victim had come, one run is lacking now.
        fleet.command("delete", "s-1")
        assert seen(runs, values) == [3] * len(values)


@pytest.mark.parametrize("deleted", [["s-1"], ["s-2"], ["s-1", "s-2"]])
def test_a_sweep_whose_answer_is_lost_starts_and_delivers_no_run_twice(deleted, tmp_path):
    workflow = WORKFLOW | {"sinks": {"out": {"from": "load", "postgres": {"connection": "db"}}}}
    with Postgres() as database, Cluster(tmp_path / "cluster", 2, BATON_POSTGRES_DB=database.url) as cluster:
        runs = SmallRuns(cluster, tmp_path)
        runs.put("claims/a.parquet", {"paid": [100]})
        command = *sweep(runs, [1, 2], workflow), "--deliver"
        with closing(LossyPath(cluster.nodes("worker")[0]["address"])) as path, ThreadPoolExecutor() as pool:
            outcome = pool.submit(Client(path.address, 2).command, *command, check=False)
            assert path.has_lost_answer.wait(TIMEOUT_S)
            for run in ("s-1", "s-2"):
                cluster.command("status", run, "--follow")
            for run in deleted:
                cluster.command("delete", run)
            path.break_connection()
            outcome.result()
        assert {it["id"] for it in answers(cluster, "status")} == {"s-1", "s-2"} - set(deleted)
        assert database.query('SELECT "least" FROM "out" ORDER BY 1') == [(1,), (2,)]
        cluster.command(*command)
        assert len(answers(cluster, "status")) == 2


def test_a_sweep_adopts_no_run_that_was_pinned_by_itself(cluster, tmp_path):
    runs = SmallRuns(cluster, tmp_path)
    runs.put("claims/a.parquet", {"paid": [100]})
    cluster.command(*sweep(runs, [1]), "--deliver")
    runs.put("claims/b.parquet", {"paid": [100]})
    runs.finish(WORKFLOW, "--id", "s-2", "--set", "least=2")
    assert "not pinned together" in runs.refusal(*sweep(runs, [1, 2]), "--deliver")


@pytest.mark.on_disk
def test_a_sweep_widens_a_filter_where_machines_have_their_own_copies(tmp_path):
    with mounted_fleet(tmp_path, 3) as fleet:
        runs = SmallRuns(fleet, tmp_path / "original", ROOT)
        for paid in (1, 2, 3):
            runs.put(f"claims/{paid}.parquet", {"paid": [paid]})
        for number, worker in enumerate(fleet.workers):
            mount(worker, shutil.copytree(runs.data, tmp_path / f"copy-{number}"))
        shutil.rmtree(tmp_path / "copy-0/claims")
        runs.cluster = Client(fleet.workers[0].address, 3)
        assert seen(runs, [3, 2, 1]) == [1, 2, 3]


def test_a_run_of_a_sweep_reads_only_the_files_that_it_would_alone(cluster, tmp_path):
    runs = SmallRuns(cluster, tmp_path)
    for paid in (1, 2):
        runs.put(f"claims/{paid}.parquet", {"paid": [paid]})
    swept = answers(cluster, "sweep", runs.file(WORKFLOW), "--data", runs.data, "--set=least=2,1,3")
    files = [answers(cluster, "show", run["id"])[0]["inputs"][0]["files"] for run in swept]
    assert [sum(not file["pruned"] for file in each) for each in files] == [1, 2, 0]
