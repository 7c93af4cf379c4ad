"""A copy of a cluster, with a catalog of its own, is started beside the original. Neither changes the other."""

import contextlib
import json
import subprocess

import pytest

import oracle
from harness import Cluster, baton, wait_for
from harness.feed import FedRun
from harness.secured import request

from .fleet import Fleet, kill, pause, start
from .secured import SecuredFleet
from .test_evidence import with_an_embedded_catalog
from .test_forgetful_catalog import OUTSIDE


def copy_folder(source, target):
    subprocess.run(["cp", "-aT", "--sparse=always", source, target], check=True)


def listed(cluster, *options):
    return [json.loads(line) for line in cluster.command("status", *options, "--json").stdout.splitlines()]


def diverge(live, copy, run, folder):
    """Both have `run` and another. Each deletes one of them, and starts one of its own."""
    copy.command("delete", run.id)
    live.command("delete", "other")
    FedRun(copy, folder / "drill", "--id", "drill").finish()
    FedRun(live, folder / "later", "--id", "later").finish()
    run.finish()
    assert {it["id"] for it in listed(live)} == {run.id, "later"}
    assert {it["id"] for it in listed(copy)} == {"other", "drill"}
    copy.command("results", "other", "--out", folder / "restored")
    oracle.compare(run.want, folder / "restored")


def two_runs(cluster, folder):
    FedRun(cluster, folder / "other", "--id", "other").finish()
    run = FedRun(cluster, folder / "run")
    run.advance(2)
    return run


def two_fleets(kind, folder):
    """Their workers have the same names. Secured ones have the same authority."""
    folders = [folder / "live", folder / "copy"]
    if kind == "embedded":
        return [with_an_embedded_catalog(Fleet(it, 3, members=1)) for it in folders]
    if kind == "etcd":
        return [Fleet(it, 3) for it in folders]
    live = SecuredFleet(folders[0], folder / "data", 3, members=1)
    folders[1].mkdir()
    copy_folder(live.authority, folders[1] / "authority")
    return [live, SecuredFleet(folders[1], folder / "data", 3, members=1)]


@pytest.mark.parametrize(
    ("kind", "original"),
    [
        ("embedded", "runs"),
        ("embedded", "recovers"),
        ("embedded", "has no catalog"),
        ("etcd", "runs"),
        ("secured", "runs"),
    ],
)
def test_a_copy_of_the_catalog_and_two_of_three_workers(kind, original, tmp_path):
    (data := tmp_path / "data").mkdir()
    live, copy = two_fleets(kind, tmp_path)
    absent, copy.width = copy.workers.pop(), 2
    with live, contextlib.ExitStack() as stack:
        stack.push(copy)
        run = two_runs(live, data)
        pause(live.nodes)
        for source, target in zip(live.nodes, copy.nodes, strict=False):
            copy_folder(source.dir, target.dir)
        for node in live.nodes:
            node.wake()
        if original != "runs":
            kill(live.nodes)
            start(live.workers[1:] + (live.members if original == "recovers" else []))

        if kind == "secured":
            copy.use_token(live.credentials()["BATON_TOKEN"])
        start(copy.nodes)
        wait_for("the copy to say whom it waits for", lambda: copy.logged(f"{OUTSIDE}: {absent.name}"))
        if kind == "secured":
            token = copy.token("root", "--admin")
            wait_for("it to be forgotten", lambda: copy.forget_in_recovery(token, copy.workers, absent).returncode == 0)
        else:
            copy.command("forget", absent.name)
        assert copy.status(run.id)["saved_version"] == 2
        copy.command("cancel", run.id)
        start(live.nodes)
        live.status(run.id)
        diverge(live, copy, run, data)
        for fleet in (live, copy):
            up = [it["address"] for it in listed(fleet, "--workers") if it["up"]]
            assert up == [worker.address for worker in fleet.workers]
        for fleet, id in [(live, "drill"), (copy, "later")]:
            assert not [file for worker in fleet.workers for file in worker.files() if f"/{id}@" in str(file)]


@pytest.mark.parametrize("catalog", [[], ["--etcd", 3]], ids=["embedded", "etcd"])
def test_a_copy_of_a_local_clusters_folder(catalog, tmp_path):
    with Cluster(tmp_path / "live", 2, *catalog) as live:
        run = two_runs(live, tmp_path)
        baton("down", "--dir", live.folder)
        copy = Cluster(tmp_path / "copy", 2)
        copy_folder(live.folder, copy.folder)
        live.up()
        assert "a copy that has not been started" in copy.command("delete", run.id, check=False).stderr
        with copy:
            assert not {it["address"] for it in live.nodes()} & {it["address"] for it in copy.nodes()}
            diverge(live, copy, run, tmp_path)


def test_a_folder_that_was_moved_keeps_its_ports_and_a_second_from_the_same_place_does_not(tmp_path):
    with Cluster(tmp_path / "first", 2) as first:
        addresses = {it["address"] for it in first.nodes()}
    copy_folder(first.folder, tmp_path / "copy")
    with Cluster(first.folder.rename(tmp_path / "moved"), 2) as moved, Cluster(tmp_path / "copy", 2) as copy:
        assert {it["address"] for it in moved.nodes()} == addresses
        assert not {it["address"] for it in copy.nodes()} & addresses


def test_a_copy_names_no_worker_of_the_original_and_its_folders_cannot_go_back(tmp_path):
    live, copy = (with_an_embedded_catalog(Fleet(tmp_path / name, 4, members=1)) for name in ("live", "copy"))
    copy.workers.pop()
    with live, contextlib.ExitStack() as stack:
        stack.push(copy)
        assert request(live.workers[0].address, "GET", "/v1/addresses").status == 200
        kill(live.nodes)
        for source, target in zip(live.nodes, copy.nodes, strict=False):
            copy_folder(source.dir, target.dir)
        start(live.nodes + copy.nodes)

        def addresses():
            answer = request(copy.workers[0].address, "GET", "/v1/addresses")
            return answer.status == 200 and {it["address"] for it in answer.json}

        copy.width = 3
        copy.wait_until_ready()
        assert wait_for("the addresses", addresses) <= {worker.address for worker in copy.workers}

        wait_for("the copy's stamp", lambda: list(copy.workers[0].dir.glob(".copy-of=*")))
        kill([returned := live.workers[0], copy.workers[0]])
        returned.wipe()
        copy_folder(copy.workers[0].dir, returned.dir)
        returned.start()
        assert wait_for("its refusal", returned.process.poll) and live.logged("has served a copy")
        returned.process = None


def test_another_spelling_of_the_catalog_makes_no_copy(tmp_path):
    with Cluster(tmp_path / "live", 2) as live:
        live.command("backup", "--to", tmp_path / "place")
    live.file.write_text(live.file.read_text().replace("embedded://127.0.0.1", "embedded://localhost"))
    with Cluster(live.folder, 2) as live:
        assert json.loads(live.command("backup", "--to", tmp_path / "place", "--json").stdout)["backup"] == 2


def test_a_worker_of_a_lost_cluster_does_not_serve_the_one_that_was_built_in_its_place(tmp_path):
    with with_an_embedded_catalog(Fleet(tmp_path, 3, members=1)) as fleet:
        kill(fleet.nodes)
        *rebuilt, stranger = fleet.nodes
        for node in rebuilt:
            node.wipe()
        for worker in fleet.workers:
            worker.arguments[worker.arguments.index("--bootstrap-expect") + 1] = "2"
        start(rebuilt)
        fleet.addresses = fleet.workers[0].address
        listed(fleet)
        stranger.start()
        ask = "status", "--cluster", stranger.address, "--timeout", 1
        wait_for("it to find out", lambda: "belongs to another cluster" in baton(*ask, check=False).stderr)
        assert stranger.name not in [it["name"] for it in listed(fleet, "--workers") if it["up"]]
