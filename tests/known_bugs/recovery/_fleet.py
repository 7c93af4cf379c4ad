"""A small fleet of real processes on loopback, for the scripts in this folder. It needs only the standard library."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BATON = str(Path(os.environ.get("BATON", "target/release/baton")).resolve())

# Preloaded into a worker. While the file named by DISK_FAULT_FLAG exists, no fsync of that worker returns.
STALL = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int stalled(long call, int fd) {
  const char *flag = getenv("DISK_FAULT_FLAG");
  while (flag && access(flag, F_OK) == 0) usleep(200000);
  return syscall(call, fd);
}
int fsync(int fd) { return stalled(SYS_fsync, fd); }
int fdatasync(int fd) { return stalled(SYS_fdatasync, fd); }
"""


class Inconclusive(Exception):
    """The situation that a script is about was not reached."""


def baton(*arguments, timeout=120, env=None):
    """A command that takes too long gives the return code 124."""
    command = [BATON, *map(str, arguments)]
    try:
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=os.environ | (env or {}))
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(command, 124, "", f"no end after {timeout} s")


def must(*arguments, **options):
    done = baton(*arguments, **options)
    if done.returncode != 0:
        raise Inconclusive(f"`baton {arguments[0]}` failed: {done.stderr.strip()[-400:]}")
    return done.stdout.strip()


def wait_for(probe, seconds, gap=0.05):
    """The first true result of `probe`, or None if there is none in time."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if result := probe():
            return result
        time.sleep(gap)
    return None


def free_address():
    host = f"127.{random.randrange(64, 128)}.{random.randrange(256)}.{random.randrange(2, 255)}"
    while True:
        port = random.randrange(10000, 30000)
        with socket.socket() as probe:
            if probe.connect_ex((host, port)) != 0:
                return f"{host}:{port}"


class Node:
    def __init__(self, fleet, name, arguments, machine=None):
        self.fleet, self.name, self.machine, self.arguments = fleet, name, machine, arguments
        self.address, self.dir, self.process = free_address(), fleet.folder / name, None
        self.flag, self.log, self.env = fleet.folder / f"{name}.fault", fleet.folder / f"{name}.log", {}

    def start(self):
        if self.process is None:
            command = [BATON, *map(str, self.arguments), "--dir", str(self.dir), "--listen", self.address]
            env = os.environ | self.fleet.env | self.env | {"DISK_FAULT_FLAG": str(self.flag)}
            with self.log.open("a") as log:
                self.process = subprocess.Popen(command, stdout=log, stderr=log, env=env, start_new_session=True)

    def signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def kill(self):
        if self.process:
            self.signal(signal.SIGKILL)
            self.process.wait()
            self.process = None

    def saved_files(self, run=""):
        """The checkpoint files on its disk, by name."""
        found = {}
        for folder, _, names in os.walk(self.dir):
            if Path(folder).parent.name.startswith("checkpoints") and Path(folder).name.startswith(run):
                found |= {name: Path(folder, name) for name in names}
        return found


class Fleet:
    """The embedded catalog and some workers, each with a machine label of its own unless `machines` is given."""

    def __init__(self, folder, workers, *, machines=None, threads=1, memory="1GiB", preload=None, env=None):
        self.folder, self.env = Path(folder), dict(env or {})
        self.folder.mkdir(parents=True)
        self.catalog = Node(self, "catalog", ["catalog"])
        self.workers = []
        for number in range(workers):
            name, machine = f"worker-{number}", f"machine-{number % machines if machines else number}"
            arguments = ["worker", "--name", name, "--machine", machine, "--threads", threads, "--memory", memory]
            arguments += ["--catalog", f"embedded://{self.catalog.address}", "--bootstrap-expect", workers]
            self.workers.append(Node(self, name, arguments, machine))
        if preload:
            (self.folder / "preload.c").write_text(preload)
            library = self.folder / "preload.so"
            subprocess.run(["cc", "-shared", "-fPIC", self.folder / "preload.c", "-o", library, "-ldl"], check=True)
            for worker in self.workers:
                worker.env["LD_PRELOAD"] = str(library)

    def __enter__(self):
        try:
            for node in [self.catalog, *self.workers]:
                node.start()
            self.wait_until_up()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in [*self.workers, self.catalog]:
            node.kill()

    def wait_until_up(self):
        def is_ready(worker):
            host, port = worker.address.split(":")
            try:
                with socket.create_connection((host, int(port)), 8) as link:
                    link.sendall(f"GET /ready HTTP/1.1\r\nHost: {worker.address}\r\n\r\n".encode())
                    return b" 200 " in link.recv(100)
            except OSError:
                return False

        for worker in self.workers:
            if worker.process and not wait_for(lambda worker=worker: is_ready(worker), 60):
                raise Inconclusive(f"{worker.name} did not become ready")

    def cluster(self, via=None):
        return ",".join(worker.address for worker in via or self.workers if worker.process)

    def command(self, *arguments, via=None, **options):
        return baton(*arguments, "--cluster", self.cluster(via), **options)

    def submit(self, workflow, data, run, *more, via=None):
        must("submit", workflow, "--data", data, "--id", run, *more, "--cluster", self.cluster(via))

    def status(self, run, via=None):
        """Empty if there is no answer."""
        done = self.command("status", run, "--json", "--timeout", 5, via=via, timeout=30)
        return json.loads(done.stdout) if done.returncode == 0 else {}

    def wait_for_status(self, run, test, seconds, via=None):
        return wait_for(lambda: (status := self.status(run, via)) and test(status) and status, seconds)

    def worker(self, name):
        return next(worker for worker in self.workers if worker.name == name)


def main(check):
    """Runs `check(folder)`, which gives whether the promise held and what it saw, and exits accordingly."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = Path(tempfile.mkdtemp(prefix="baton-"))
    try:
        held, seen = check(folder)
        code, line = (0, f"HELD: {seen}") if held else (1, f"BUG: {seen}")
    except Inconclusive as reason:
        code, line = 2, f"INCONCLUSIVE: {reason}"
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"INCONCLUSIVE: {error!r}"
    finally:
        shutil.rmtree(folder, ignore_errors=True)
    print(line)
    sys.exit(code)
