"""Whoever may not read a run may not read what is made from it."""

from harness import baton
from harness.postgres import Postgres
from harness.secured import SecuredCluster
from harness.small_runs import SmallRuns


def test_a_fork_follows_a_later_restriction_of_the_connection_that_its_state_came_from(tmp_path):
    def workflow(source):
        return {"inputs": {"t": source}, "loop": {"iterations": 2}, "state": {"watched": {"start": "SELECT * FROM t"}}}

    with Postgres() as database, SecuredCluster(tmp_path, 2, **database.for_secured("cases")) as cluster:
        database.query("CREATE TABLE suspects AS SELECT text 'Eve' AS name")
        runs, outsider = SmallRuns(cluster.analyst("ann", "--groups", "siu"), tmp_path), cluster.token("bob")
        runs.put("open/a.parquet", {"name": ["Joe"]})
        parent = runs.finish(workflow({"postgres": {"connection": "cases", "table": "suspects"}}))
        fork = runs.fork(parent, 1, "--file", runs.file(workflow("open/")), "--refresh", "t")
        assert runs.column(fork, "name", "state/watched") == ["Eve"]
        assert cluster.request("GET", f"/v1/runs/{fork}", outsider).status == 200
        baton("down", "--dir", cluster.folder)
        cluster.options += ["--restrict-postgres", "cases=siu"]
        cluster.up()
        assert cluster.request("GET", f"/v1/runs/{fork}", outsider).status == 403


def test_a_run_closes_when_a_refresh_brings_it_restricted_rows_of_another(tmp_path):
    (tmp_path / "data/siu").mkdir(parents=True)
    with SecuredCluster(tmp_path, 2) as cluster:
        runs, outsider = SmallRuns(cluster.analyst("ann"), tmp_path), cluster.token("bob")
        workflow = {"loop": {"iterations": 2}, "sinks": {"out": {"from": "t"}}}
        for stream in ("days", "ticks"):
            runs.batch(1, {"name": ["Joe"]}, stream)
        runs.cluster.wait_for_version(source := runs.submit(workflow | {"inputs": {"t": "days/{iteration}/"}}), 1)
        inputs = {"ticks": "ticks/{iteration}/", "t": {"run": source, "table": "sinks/out", "refresh": 1}}
        reader = runs.submit(workflow | {"inputs": inputs})
        runs.batch(2, {"name": ["Eve"]}, "siu")
        (runs.data / "days/2").symlink_to(runs.data / "siu/2")
        runs.cluster.wait_for_phase(source, "finished")
        runs.batch(2, {"name": ["Joe"]}, "ticks")
        assert "Eve" in runs.column(reader, "name")
        baton("down", "--dir", cluster.folder)
        cluster.options += ["--restrict-data", f"{runs.data}/siu=siu"]
        cluster.up()
        assert [cluster.request("GET", f"/v1/runs/{run}", outsider).status for run in (source, reader)] == [403, 403]
