"""Whatever reads a worker's stderr stops reading."""

import os

from harness import baton, wait_for
from harness.secured import request

from .secured import SecuredFleet


def test_a_worker_whose_log_stalls_still_works_but_serves_no_token(endless, claims, tmp_path):
    fleet = SecuredFleet(tmp_path, claims, 2)
    (stalled, sound), log = fleet.workers, tmp_path / "logs/worker-0.log"
    os.mkfifo(log)
    with open(os.open(log, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        stalled.start()
        log.unlink()

        def ask(*arguments):
            options = ["--timeout", 1, "--cluster", stalled.address]
            return baton(*arguments, *options, check=False, binary=fleet.binary)

        with fleet:
            while pipe.write(b"\n"):
                pass
            wait_for("a refusal", lambda: "log is stalled" in ask("status", "x").stderr, 60)
            assert request(stalled.address, "GET", "/health", ca=fleet.authority / "ca.pem").status == 200
            fleet.addresses = sound.address
            # Nothing is saved without both machines.
            fleet.wait_for_version(run := fleet.submit(endless, claims), 3)

            lines = bytearray()

            def serves_again():
                lines.extend(pipe.read(1 << 20) or b"")
                return ask("status", run).returncode == 0

            wait_for("the worker to serve again", serves_again)
            assert f"/v1/runs/{run}".encode() in lines + (pipe.read(1 << 20) or b"")


def test_nor_does_one_whose_log_gives_errors(claims, tmp_path):
    fleet = SecuredFleet(tmp_path, claims, 2)
    worker, log = fleet.workers[0], tmp_path / "logs/worker-0.log"
    os.mkfifo(log)
    with open(os.open(log, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        worker.start()
        log.unlink()
        with fleet:
            # Each write now fails, as on a full disk.
            pipe.close()
            options = ["--timeout", 1, "--cluster", worker.address]

            def is_refused():
                asked = baton("status", "x", *options, check=False, binary=fleet.binary)
                assert "there is no run" not in asked.stderr, "it was served without a line"
                return "gives errors" in asked.stderr

            wait_for("a refusal", is_refused)
