"""An operator's order ends, takes effect once, and does not stop the cluster."""

import http.server
import json
import shutil
import threading
import time
import urllib.error
import urllib.request

import pytest

from harness import baton, wait_for
from harness.feed import FedRun

from .fleet import Fleet, full, kill, start

COPIES = """
inputs: {claims: claims/}
loop: {iterations: %d}
steps: {copy: 'SELECT *, $iteration AS i FROM claims'}
sinks: {out: {from: copy}}
"""
TOO_FEW = "fewer than two machines"
LONG_SILENCE_S = 30


def submit_copies(fleet, iterations):
    (workflow := fleet.folder / "copies.yaml").write_text(COPIES % iterations)
    return fleet.submit(workflow, "synthetic:claims=500")


def small_disks(fleet):
    return [fleet.network.mount_small_disk(worker.dir, 8) for worker in fleet.workers]


def delete_and_go_on(fleet, run, disks):
    fleet.command("delete", run)
    for disk in disks:
        wait_for("room", lambda disk=disk: shutil.disk_usage(disk).free > 3 << 20)
    fleet.wait_for_phase(submit_copies(fleet, 1), "finished")


def test_a_run_can_be_deleted_once_it_has_filled_the_disks(namespaces, tmp_path):
    fleet = Fleet(tmp_path, 2, members=1, network=namespaces)
    disks = small_disks(fleet)
    with fleet:
        run, later = submit_copies(fleet, 40), []
        fleet.wait_for_phase(run, "finished")
        (workflow := tmp_path / "small.yaml").write_text(COPIES % 1)
        # Those that cannot save still take room, for their records.
        for seed in range(1000):
            done = fleet.command("submit", workflow, "--data", f"synthetic:claims=500,seed={seed}", check=False)
            if done.returncode:
                break
            later.append(done.stdout.strip())
        assert "no room for another run" in done.stderr
        for other in later:
            fleet.command("cancel", other, check=False)
        delete_and_go_on(fleet, run, disks)


def test_or_once_another_program_has(namespaces, tmp_path):
    fleet = Fleet(tmp_path, 2, members=1, network=namespaces)
    disks = small_disks(fleet)
    with fleet:
        run = submit_copies(fleet, 40)
        fleet.wait_for_phase(run, "finished")
        with full(disks[0]), full(disks[1]):
            delete_and_go_on(fleet, run, disks)


def refusal_of_drain(worker, asked):
    return baton("drain", worker.name, "--no-wait", "--cluster", asked.address, check=False).stderr


def test_a_drain_does_not_count_on_a_machine_that_was_struck_off(tmp_path):
    with Fleet(tmp_path, 4, members=1) as fleet:
        dead, first, second, last = fleet.workers
        dead.kill()
        wait_for("it to be struck off", lambda: fleet.logged("no longer counts"))
        # So it has only the catalog's word for the silence.
        last.kill()
        last.start()
        fleet.wait_until_ready()
        fleet.command("drain", first.name)
        assert TOO_FEW in refusal_of_drain(second, last)
        FedRun(fleet, tmp_path / "run").finish()


@pytest.mark.parametrize("seconds", [LONG_SILENCE_S + 1, 0])
def test_nor_on_a_dead_one_of_three(seconds, tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        dead, leaver, asked = fleet.workers
        dead.kill()
        baton("status", "--workers", "--cluster", asked.address)
        time.sleep(seconds)
        assert TOO_FEW in refusal_of_drain(leaver, asked)


def test_a_drain_right_after_two_of_five_have_died_ends(tmp_path):
    with Fleet(tmp_path, 5, members=1, threads=1) as fleet:
        asked, _, leaver, *dead = fleet.workers
        (run := FedRun(fleet, tmp_path / "run")).advance(1)
        kill(dead)
        baton("drain", leaver.name, "--cluster", asked.address, timeout=LONG_SILENCE_S + 90)
        leaver.kill()
        for worker in dead:
            fleet.command("forget", worker.name)
        run.finish()


def test_those_two_can_return_although_one_of_the_last_two_has_died(tmp_path):
    with Fleet(tmp_path, 5, members=1, threads=1) as fleet:
        asked, fourth, leaver, *dead = fleet.workers
        kill(dead)
        baton("drain", leaver.name, "--cluster", asked.address)
        kill([leaver, fourth])
        start(dead)
        fleet.wait_for_phase(submit_copies(fleet, 1), "finished")


def test_a_drain_that_leaves_two_of_three_up_leaves_a_fleet_of_three(tmp_path):
    with Fleet(tmp_path, 4, members=1, threads=1) as fleet:
        asked, _, leaver, dead = fleet.workers
        dead.kill()
        wait_for("it to be struck off", lambda: fleet.logged("no longer counts"), timeout=LONG_SILENCE_S + 90)
        baton("drain", leaver.name, "--cluster", asked.address)
        kill([leaver, *fleet.members])
        start(fleet.members)

        def refusal():
            return baton("status", "--timeout", 2, "--cluster", asked.address, check=False).stderr

        wait_for("the catalog to wait for the third", lambda: dead.name in refusal())
        baton("forget", dead.name, "--cluster", asked.address)
        fleet.wait_for_phase(submit_copies(fleet, 1), "finished")


def test_nor_on_a_frozen_one_until_it_wakes(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        frozen, leaver, asked = fleet.workers
        frozen.pause()
        assert f"{TOO_FEW} that answer; start {frozen.name}" in refusal_of_drain(leaver, asked)
        fleet.width = 2
        FedRun(fleet, tmp_path / "run").finish()
        frozen.wake()
        fleet.command("drain", leaver.name)


@pytest.mark.parametrize("orders", [(), ("drain",), ("drain", "forget")], ids=["dead", "drained", "forgotten"])
def test_a_drain_of_a_worker_that_is_away_ends(orders, tmp_path):
    with Fleet(tmp_path, 4, members=1) as fleet:
        worker = fleet.workers[0]
        if "drain" in orders:
            fleet.command("drain", worker.name)
        worker.kill()
        if "forget" in orders:
            fleet.command("forget", worker.name)
        done = baton("drain", worker.name, "--cluster", fleet.addresses, check=False, timeout=90)
        assert done.returncode == 1 and f"{worker.name} has not answered for 15 s" in done.stderr


def send(worker, method, path):
    request = urllib.request.Request(f"http://{worker.address}{path}", method=method)
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
    except urllib.error.HTTPError as refusal:
        return refusal


def changes_sent_by(worker, *command):
    """Carries out a command through this worker, and gives the paths of its POST requests."""
    paths = []

    class Relay(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            with send(worker, self.command, self.path) as answer:
                self.send_response(answer.status)
                for name, value in answer.headers.items():
                    if name.lower() != "transfer-encoding":
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(answer.read())

        def do_POST(self):
            paths.append(self.path)
            self.do_GET()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay) as relay:
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        baton(*command, "--cluster", f"127.0.0.1:{relay.server_port}")
        relay.shutdown()
    assert paths
    return paths


@pytest.mark.parametrize("order", ["drain", "forget"])
def test_a_late_copy_of_an_order_leaves_a_restarted_worker_alone(order, tmp_path):
    with Fleet(tmp_path, 4, members=1) as fleet:
        worker, asked = fleet.workers[:2]
        if order == "forget":
            worker.kill()
        paths = changes_sent_by(asked, order, worker.name)
        worker.kill()
        worker.start()
        fleet.wait_until_ready()
        if order == "forget":
            worker.kill()
        for path in paths:
            send(asked, "POST", path).close()
        assert not any(it["draining"] for it in json.load(send(asked, "GET", "/v1/workers")))
        assert worker.address in [it["address"] for it in json.load(send(asked, "GET", "/v1/addresses"))]
