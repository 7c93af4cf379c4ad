"""`up`, `down`, `worker`, and the cluster that `run` starts for itself."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import oracle
from harness import BATON, Cluster, Processes, baton, load_case, load_cases, wait_for
from harness.feed import FedRun

CASES = {case.name: case for case in load_cases("loop", "inputs")}


def by_name(cluster):
    return {node["name"]: node for node in cluster.nodes()}


def workers_of(cluster):
    return [json.loads(line) for line in cluster.command("status", "--workers", "--json").stdout.splitlines()]


def nodes_with(word, processes):
    """A node leads its group. Its children come and go, and have its command until they have started their own."""
    pids = []
    for pid in processes.alive():
        with contextlib.suppress(OSError):
            if os.getpgid(pid) == pid and word in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                pids.append(pid)
    return pids


def survivors(processes):
    """All but the nodes' children that have been killed, and have yet to get a processor to die on."""
    pids = []
    for pid in processes.alive():
        with contextlib.suppress(OSError):
            pending = int(Path(f"/proc/{pid}/status").read_text().split("ShdPnd:")[1].split()[0], 16)
            if os.getpgid(pid) == pid or not pending & (1 << (signal.SIGKILL - 1)):
                pids.append(pid)
    return pids


@pytest.mark.parametrize("catalog", [[], ["--etcd", 3]], ids=["embedded", "etcd"])
def test_up_restarts_only_the_dead_at_their_old_addresses(catalog, tmp_path):
    with Cluster(tmp_path / "cluster", 3, *catalog) as cluster:
        run = FedRun(cluster, tmp_path)
        run.advance(4)
        before, victims = by_name(cluster), {"worker-1", "catalog-0"}
        for name in victims:
            os.kill(before[name]["pid"], signal.SIGKILL)
        cluster.up()
        after = by_name(cluster)
        assert {name for name in before if before[name]["pid"] != after[name]["pid"]} == victims
        assert all(before[name]["address"] == after[name]["address"] for name in before)
        run.finish()


def test_a_worker_comes_back_without_its_folder_or_its_port(tmp_path):
    with Cluster(tmp_path / "cluster", 3) as cluster:
        run = FedRun(cluster, tmp_path)
        run.advance(4)
        baton("down", "--dir", cluster.folder)
        lost = by_name(cluster)["worker-0"]
        shutil.rmtree(lost["dir"])
        host, port = lost["address"].split(":")
        with socket.create_server((host, int(port))):
            cluster.up()
        assert by_name(cluster)["worker-0"]["address"] != lost["address"]
        run.finish()


def test_a_reused_pid_is_neither_trusted_nor_killed(tmp_path):
    with (
        Cluster(tmp_path / "cluster", 2) as cluster,
        subprocess.Popen(["cat"], stdin=subprocess.PIPE, start_new_session=True) as stranger,
    ):
        baton("down", "--dir", cluster.folder)
        listed = json.loads(cluster.file.read_text())
        for node in listed["nodes"]:
            node["pid"] = stranger.pid
        cluster.file.write_text(json.dumps(listed))
        baton("down", "--dir", cluster.folder)
        cluster.up()
        assert stranger.poll() is None and stranger.pid not in [node["pid"] for node in cluster.nodes()]


@pytest.mark.parametrize("catalog", [[], ["--etcd", 1]], ids=["embedded", "etcd"])
def test_down_ends_frozen_nodes(catalog, tmp_path):
    with Cluster(tmp_path / "cluster", 2, *catalog) as cluster:
        for node in cluster.nodes():
            os.kill(node["pid"], signal.SIGSTOP)
        baton("down", "--dir", cluster.folder)
        assert not survivors(cluster.processes)


def test_no_node_outlives_an_up_that_could_not_write_it_down(tmp_path):
    # The draft of cluster.json cannot be made, as on a full disk. A kill at that moment comes to the same.
    (tmp_path / ".cluster.json.new").mkdir()
    with Processes() as processes:
        assert "cannot write" in baton("up", "--dir", tmp_path, "--workers", 2, env=processes.env, check=False).stderr
        wait_for("the catalog to end", lambda: not processes.alive())


def test_a_copy_of_a_folder_does_not_command_the_original(tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        (tmp_path / "copy").mkdir()
        shutil.copy(cluster.folder / "cluster.json", tmp_path / "copy")
        for command in ("up", "down"):
            assert "is a copy of" in baton(command, "--dir", tmp_path / "copy", check=False).stderr
        cluster.folder.rename(tmp_path / "moved")
        assert "stopped 3 nodes" in baton("down", "--dir", tmp_path / "moved").stdout
        (tmp_path / "moved").rename(cluster.folder)
        assert "stopped 0 nodes" in baton("down", "--dir", tmp_path / "copy").stdout


def test_a_cluster_grows_and_a_worker_drains(tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        run = FedRun(cluster, tmp_path)
        run.advance(4)
        cluster.options = ["--workers", 4]
        cluster.up()
        assert [worker["up"] for worker in workers_of(cluster)] == [True] * 4
        for name in ("worker-0", "worker-1"):
            drained = cluster.command("drain", name, "--json")
            assert json.loads(drained.stdout)["drained"] and "needs two" not in drained.stderr
            os.kill(by_name(cluster)[name]["pid"], signal.SIGKILL)
        run.finish()


def test_clusters_that_start_at_once_share_no_port(tmp_path):
    clusters = [Cluster(tmp_path / str(index), 3) for index in range(6)]
    try:
        with ThreadPoolExecutor(len(clusters)) as pool:
            list(pool.map(Cluster.up, clusters))
        addresses = [node["address"] for cluster in clusters for node in cluster.nodes()]
        assert len(set(addresses)) == len(addresses) == 24
    finally:
        for cluster in clusters:
            cluster.processes.kill()


def test_a_fleet_started_by_hand(tmp_path):
    case = CASES["loop/in_flight_3"]
    workflow, data = case.write(tmp_path)
    with Cluster(tmp_path / "cluster", 1) as cluster:
        catalog = json.loads(cluster.file.read_text())["catalog"]
        command = [BATON, "worker", "--dir", tmp_path / "own", "--catalog", catalog, "--listen", "127.0.0.1:0"]
        with subprocess.Popen(command, env=cluster.processes.env | {"BATON_TRACE": "1"}) as worker:
            try:
                cluster.run(workflow, data, tmp_path / "got")
            finally:
                worker.terminate()
    oracle.compare(case.answer(data, tmp_path / "want"), tmp_path / "got")
    assert [json.loads(line) for line in (tmp_path / "own/trace.jsonl").read_text().splitlines()]


def heed_signals():
    """As in a terminal. A child inherits the signals that are ignored, as under `nohup` or in a script's background."""
    for number in (signal.SIGHUP, signal.SIGINT):
        signal.signal(number, signal.SIG_DFL)


class HeldRun:
    """`baton run` on workers of its own, held at version 4 until `go_on`."""

    def __init__(self, folder, workers):
        case = CASES["inputs/stream"]
        workflow, self.data = case.write(folder)
        self.want, self.got, self.scratch = case.answer(self.data, folder / "want"), folder / "got", folder / "tmp"
        self.scratch.mkdir()
        (self.data / "days/5/_SUCCESS").unlink()
        self.processes = Processes(TMPDIR=str(self.scratch))
        command = [BATON, "run", workflow, "--data", self.data, "--out", self.got, "--workers", str(workers)]
        self.parent = subprocess.Popen(command, env=self.processes.env, start_new_session=True, preexec_fn=heed_signals)
        wait_for("version 4", lambda: self.parent.poll() is not None or any(self.got.glob("[!.]*/*/*04.parquet")))

    def go_on(self):
        (self.data / "days/5/_SUCCESS").touch()


@pytest.mark.parametrize("victim", ["worker-0", "worker-1", "catalog"])
def test_run_outlives_any_of_its_nodes(victim, tmp_path):
    run = HeldRun(tmp_path, 2)
    with run.processes:
        (pid,) = nodes_with(victim, run.processes)
        os.kill(pid, signal.SIGKILL)
        run.go_on()
        assert run.parent.wait(240) == 0
        assert not survivors(run.processes) and not list(run.scratch.iterdir())
    oracle.compare(run.want, run.got)


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_an_interrupted_run_clears_up_even_a_frozen_worker(stop, tmp_path):
    run = HeldRun(tmp_path, 3)
    with run.processes:
        os.kill(*nodes_with("worker-1", run.processes), signal.SIGSTOP)
        os.killpg(run.parent.pid, stop)
        assert run.parent.wait(240) in (128 + stop, -stop)
    assert stop in (signal.SIGHUP, signal.SIGKILL) or not list(run.scratch.iterdir())
    # A node that is just executing its remover does not show among the processes.
    wait_for("the folder to go", lambda: not list(run.scratch.iterdir()), timeout=10)


def test_one_worker_is_refused_and_leaves_nothing(tmp_path):
    workflow, data = CASES["loop/in_flight_3"].write(tmp_path)
    done = baton("run", workflow, "--data", data, "--out", tmp_path / "got", "--workers", 1, check=False)
    assert done.returncode != 0 and "two machines" in done.stderr and not (tmp_path / "got").exists()


def test_the_demo_kills_workers_and_gets_the_same_output(tmp_path):
    with Processes(TMPDIR=str(tmp_path)) as processes:
        shown = baton("demo", "--chaos", env=processes.env)
    assert all(word in shown.output for word in ("thresholds", "review queue", "killing", "identical"))
    assert not list(tmp_path.iterdir())


def test_a_catalog_that_dies_just_after_up_leaves_a_run_paused_with_the_reason(tmp_path):
    workflow, data = load_case("loop/carry_in_flight").write(tmp_path)
    (data / "days" / "2").rename(tmp_path / "held-back")
    with Cluster(tmp_path / "cluster", 3) as cluster:
        run = cluster.submit(workflow, data)
        cluster.wait_for_version(run, 1)
        os.kill(cluster.nodes("catalog")[0]["pid"], signal.SIGKILL)
        for worker in cluster.nodes("worker"):
            status = json.loads(baton("status", run, "--json", "--timeout", 5, "--cluster", worker["address"]).stdout)
            assert (status["phase"], status["saved_version"]) == ("paused", 1) and "quorum" in status["reason"]
            assert status["reason_code"] == "no_quorum"
