"""A few real workers in a fleet that lists thousands."""

import base64
import itertools
import json
import re
import socket
import urllib.request

from harness import wait_for
from harness.cases import load_case
from harness.feed import FedRun

from .fleet import Fleet, kill, start
from .test_sink_ranges import export, sink_files


def crc_of_byte(crc):
    for _ in range(8):
        crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc


CRC_TABLE = [crc_of_byte(byte) for byte in range(256)]


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = crc >> 8 ^ CRC_TABLE[crc & 0xFF ^ byte]
    return (crc ^ 0xFFFFFFFF).to_bytes(4, "little")


def call_etcd(fleet, method, request):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{fleet.members[0].address}/v3/kv/{method}", json.dumps(request).encode()) as answer:
        return json.load(answer)


def write_entries(fleet, entries):
    """Writes them in order, as crates/catalog/src/etcd/record.rs describes them."""

    def entry(key, value):
        return put(f"baton/value/{key}", value), put(f"baton/revision/{key}", "")

    def put(key, value):
        key, value = key.encode(), bytes(8) + (value.encode() if isinstance(value, str) else value)
        key, value = (base64.b64encode(data).decode() for data in (key, value + crc32c(key + value)))
        return {"request_put": {"key": key, "value": value}}

    puts = itertools.chain(*itertools.starmap(entry, entries.items()))
    while batch := list(itertools.islice(puts, 100)):
        call_etcd(fleet, "txn", {"success": batch})


def list_drained_workers(fleet, count):
    def listing(name):
        place = {"name": name, "machine": name, "host": name, "address": "127.0.0.1:1"}
        return json.dumps(place | {"life": 0, "threads": 1, "table_bytes": 0, "draining": True})

    # The roster tells workers that the list has changed.
    write_entries(fleet, {f"workers/x{number}": listing(f"x{number}") for number in range(count)} | {"roster": ""})


def test_a_small_run_does_not_bear_silence_for_as_long_as_the_whole_fleet_would(tmp_path):
    """A worker group of 5,000 would bear it for forty times as long."""
    with Fleet(tmp_path, 3, members=1) as fleet:
        list_drained_workers(fleet, 5000)
        assert fleet.command("status", "--workers", "--json").stdout.count('"draining"') == 5000 + 3
        run = FedRun(fleet, tmp_path / "run")
        coordinator = run.advance(2)["coordinator"]
        frozen = next(worker for worker in fleet.workers if worker.name != coordinator)
        frozen.pause()
        wait_for("a smaller worker group", lambda: frozen.name not in fleet.status(run.id)["workers"], timeout=25)
        run.finish()


def test_those_who_have_not_heard_of_a_deletion_do_not_copy_the_files_back(claims, tmp_path):
    """In a fleet of this size, most workers would not read the run's record again for hours."""
    with Fleet(tmp_path, 10, members=1, threads=1, BATON_SINK_BYTES_PER_WORKER="256KiB") as fleet:
        list_drained_workers(fleet, 5000)
        for worker in fleet.workers:
            worker.kill()
        for worker in fleet.workers:
            worker.start()
        wait_for("all workers", lambda: fleet.logged("worker starts") == 20)
        run = fleet.submit(export(tmp_path, 3), claims)
        fleet.wait_for_phase(run, "finished")
        assert sink_files(fleet)
        fleet.command("delete", run)
        wait_for("the files to go", lambda: not sink_files(fleet))


def bytes_sent_by_etcd(fleet):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{fleet.members[0].address}/metrics") as answer:
        return float(re.search(r"\netcd_network_client_grpc_sent_bytes_total (\S+)", answer.read().decode())[1])


def test_a_worker_that_starts_does_not_read_a_long_list_many_times(tmp_path):
    """The list has about 1 MB, and each of the two starts changes it."""
    with Fleet(tmp_path, 2, members=1) as fleet:
        kill(fleet.workers)
        list_drained_workers(fleet, 5000)
        before = bytes_sent_by_etcd(fleet)
        start(fleet.workers)
        FedRun(fleet, tmp_path / "run")
        assert bytes_sent_by_etcd(fleet) - before < 8e6


def test_a_worker_with_a_new_disk_does_not_leave_the_recovery_to_each_retired_one_in_turn(tmp_path):
    """Their names come first and their machines are silent, so that would take minutes."""
    with Fleet(tmp_path, 3, members=1) as fleet, socket.create_server(("127.0.0.1", 0)) as silent:
        blank, names = fleet.workers[0], [f"old-{number}" for number in range(50)]
        kill(fleet.workers)
        rest = {"address": f"127.0.0.1:{silent.getsockname()[1]}", "life": 0, "threads": 1, "table_bytes": 0}
        members = {
            name: {"name": name, "machine": name, "host": name, "draining": False, "silent": True} | rest
            for name in names
        }
        entries = {f"workers/{name}": json.dumps(member) for name, member in members.items()}
        write_entries(fleet, entries | {"roster": ""})
        kill(fleet.members)
        blank.wipe()
        start([*fleet.members, blank])

        # Only a worker that makes the calls itself knows whom they wait for.
        wait_for("the recovery to begin", lambda: fleet.logged("would know: worker-1, worker-2."), timeout=60)
        start(fleet.workers)
        fleet.command("status")


def test_new_machines_count_once_the_silent_one_of_the_first_two_is_forgotten(tmp_path):
    """Or else it could open an emptied catalog with the other's old disk, and know nothing of them."""
    with Fleet(tmp_path, 2, spares=2, members=1) as fleet:
        kill(fleet.workers[1:2])
        start(fleet.workers[2:])
        fleet.wait_for_workers()
        workflow, data = load_case("loop/in_flight_3").write(tmp_path / "early")
        submit = ["submit", workflow, "--data", data, "--id", "early", "--timeout", 2]
        wait_for("the reason", lambda: "It waits for worker-1." in fleet.command(*submit, check=False).stderr)
        fleet.command("forget", "worker-1")
        FedRun(fleet, tmp_path / "run")
