"""Machines that answer probes and renew their leases, and yet get nothing done."""

import pytest

from harness import wait_for
from harness.postgres import Postgres

from .fleet import Fleet
from .network import LARGE, TCP

QUEUE = """
loop: {iterations: 3}
steps: {rows: SELECT $iteration AS id}
sinks: {queue: {from: rows, postgres: {connection: claims}}}
"""


def test_a_coordinator_whose_large_packets_vanish_is_replaced(endless, claims, namespaces, tmp_path):
    with Fleet(tmp_path, 4, members=1, threads=1, network=namespaces) as fleet:
        run = fleet.submit(endless, claims)
        victim = fleet.worker(fleet.wait_for_version(run, 5)["coordinator"])
        healthy = [worker for worker in fleet.workers if worker is not victim]
        fleet.addresses = ",".join(worker.address for worker in healthy)
        fleet.cut([victim], healthy, only=LARGE)

        def goes_on_without_it():
            status = fleet.status(run)
            assert not any(f"{worker.name} was lost" in (status["reason"] or "") for worker in healthy), status
            return victim.name not in status["workers"] and status

        status = wait_for("the run to leave its coordinator", goes_on_without_it, timeout=90)
        assert victim.name not in fleet.wait_for_version(run, status["saved_version"] + 20)["workers"]


def test_a_half_cut_scheduler_does_not_say_that_workers_are_lacking(endless, claims, namespaces, tmp_path):
    with Fleet(tmp_path, 4, members=1, threads=1, network=namespaces) as fleet:
        # The first worker is the scheduler.
        scheduler, *healthy = fleet.workers
        fleet.addresses = ",".join(worker.address for worker in healthy)
        fleet.cut([scheduler], healthy, only=LARGE)
        run = fleet.submit(endless, claims)

        def has_begun():
            status = fleet.status(run)
            assert "too few workers" not in (status["reason"] or ""), status
            return status["saved_version"]

        wait_for("the run to begin", has_begun, timeout=30)


@pytest.mark.parametrize("only", [TCP, LARGE], ids=["TCP", "large packets"])
def test_a_run_says_so_while_its_connections_are_still_waited_for(only, endless, claims, namespaces, tmp_path):
    with Fleet(tmp_path, 3, members=1, threads=1, network=namespaces) as fleet:
        run = fleet.submit(endless, claims)
        fleet.wait_for_version(run, 5)
        hosts = [worker.host for worker in fleet.workers]
        for host in hosts:
            fleet.network.drop([other for other in hosts if other != host], [host], only)
        status = fleet.wait_for_status(run, "a reason", lambda it: "connections are stuck" in (it["reason"] or ""))
        assert status["phase"] == "paused"
        fleet.network.heal()
        fleet.wait_for_version(run, status["saved_version"] + 20)


def test_a_sink_writer_that_reaches_no_saved_rows_is_replaced(claims, namespaces, tmp_path):
    (workflow := tmp_path / "queue.yaml").write_text(QUEUE)
    with Postgres() as database:
        # Its socket is a file, and so in reach from every namespace.
        database.folder.chmod(0o755)
        url = f"postgres://baton@/claims?host={database.folder}&port={database.port}"
        with Fleet(tmp_path, 4, members=1, threads=1, network=namespaces, BATON_POSTGRES_CLAIMS=url) as fleet:

            def claims_of(worker):
                log = (fleet.folder / "logs" / f"{worker.name}.log").read_text()
                return [line for line in log.splitlines() if "this worker delivers" in line]

            wait_for("a sink writer", lambda: any(map(claims_of, fleet.workers)))
            writer = max(fleet.workers, key=lambda worker: claims_of(worker)[-1:])
            healthy = [worker for worker in fleet.workers if worker is not writer]
            fleet.addresses = ",".join(worker.address for worker in healthy)
            fleet.cut([writer], healthy)
            run = fleet.submit(workflow, claims)
            wait_for("the delivery", lambda: fleet.status(run)["deliveries"][0]["version"] == 3, timeout=90)
            assert database.query("SELECT id FROM queue ORDER BY 1") == [(1,), (2,), (3,)]
