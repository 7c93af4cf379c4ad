"""Delivery in a cluster that keeps very many runs."""

import base64
import contextlib
import json
import socket
import threading
import time

import pytest

from harness import wait_for
from harness.postgres import Postgres

from .fleet import Fleet
from .test_large_fleet import call_etcd, write_entries

REPORTED_RUNS = 16_000
WORKFLOW = "loop: {iterations: 2}\nsteps: {s: SELECT 7 AS id}\nsinks: {s: {from: s, postgres: {connection: claims}}}"


def read_entry(fleet, key):
    (entry,) = call_etcd(fleet, "range", {"key": base64.b64encode(f"baton/value/{key}".encode()).decode()})["kvs"]
    return base64.b64decode(entry["value"])[8:-4]


def add_newer_runs(fleet, database, run, count):
    """They are made up, as to submit so many would take long. They have no files, and nothing left to deliver."""
    record, entries = json.loads(read_entry(fleet, f"runs/{run}")), {}
    record["facts"]["submitted_at_ms"] += 1
    record.update(saved=None, phase="cancelled")
    for number in range(count):
        record["run"]["id"], record["facts"]["submission"] = f"newer-{number}", f"{number:032x}"
        entries[f"runs/newer-{number}"] = json.dumps(record, separators=",:")
        entries[f"index/delivered/newer-{number}"] = "+"
    write_entries(fleet, entries)
    database.query(
        "INSERT INTO baton_progress SELECT lpad(to_hex(number), 32, '0'), 'claims', 'newer-' || number, 0 "
        f"FROM generate_series(0, {count - 1}) AS number"
    )


@pytest.mark.alone
def test_the_oldest_run_still_shows_how_far_it_is_delivered(tmp_path):
    (workflow := tmp_path / "workflow.yaml").write_text(WORKFLOW)
    with Postgres() as database, Fleet(tmp_path, 2, members=1, BATON_POSTGRES_CLAIMS=database.url) as fleet:
        run = fleet.submit(workflow, tmp_path)
        fleet.command("status", run, "--follow")
        uid = fleet.status(run)["uid"]
        add_newer_runs(fleet, database, run, REPORTED_RUNS)
        wait_for(
            "the report to leave the run out", lambda: uid.encode() not in read_entry(fleet, "sink_writers/claims")
        )
        wait_for("its version", lambda: fleet.status(run)["deliveries"][0]["version"] == 2)
        fleet.command("status", run, "--follow")
        fleet.command("delete", run)


@contextlib.contextmanager
def slow_path(address, bytes_a_second):
    """Gives an address that leads to `address`. Each connection carries only so much."""
    host, port = address.split(":")
    sockets = [listener := socket.create_server(("127.0.0.1", 0))]

    def carry(source, sink):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                time.sleep(len(chunk) / bytes_a_second)
                sink.sendall(chunk)
            sink.shutdown(socket.SHUT_WR)

    def accept():
        while listener.fileno() >= 0:
            with contextlib.suppress(OSError):
                sockets.append(near := listener.accept()[0])
                sockets.append(far := socket.create_connection((host, int(port))))
                for way in [(near, far), (far, near)]:
                    threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    try:
        yield f"127.0.0.1:{listener.getsockname()[1]}"
    finally:
        for one in sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
            one.close()


def test_delivery_goes_on_though_the_runs_take_long_to_list(tmp_path):
    (workflow := tmp_path / "workflow.yaml").write_text(WORKFLOW)
    with Postgres() as database:
        fleet = Fleet(tmp_path, 2, members=1, BATON_POSTGRES_CLAIMS=database.url)
        with slow_path(fleet.members[0].address, 200_000) as path:
            for worker in fleet.workers:
                worker.arguments[worker.arguments.index("--catalog") + 1] = f"etcd://{path}"
            with fleet:
                first = fleet.submit(workflow, tmp_path)
                fleet.command("status", first, "--follow")
                add_newer_runs(fleet, database, first, 800)
                second = fleet.submit(workflow, tmp_path)
                fleet.wait_for_phase(second, "finished")
                wait_for("its rows", lambda: database.query("SELECT FROM s WHERE _run = %s", second), 40)
