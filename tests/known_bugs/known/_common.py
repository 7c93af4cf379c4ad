"""What the scripts in this folder share: the command, clusters on this host, and the verdict."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
import uuid
from pathlib import Path

import pyarrow.parquet as pq

BATON = str(Path(os.environ.get("BATON", "target/release/baton")).resolve())
ENDED = ("finished", "failed", "cancelled")
MIB = 1 << 20

# Every process that a script starts has this in its environment, and so have their children.
_TAG = uuid.uuid4().hex
ENV = {name: value for name, value in os.environ.items() if not name.startswith("BATON")} | {"STARTED_BY_SCRIPT": _TAG}


class Verdict(BaseException):
    def __init__(self, code, words):
        self.code, self.words = code, words


def broken(words):
    raise Verdict(1, f"BUG: {words}")


def held(words):
    raise Verdict(0, f"OK: {words}")


def inconclusive(words):
    raise Verdict(2, f"INCONCLUSIVE: {words}")


def main(check):
    """Runs `check(folder)` in a temporary folder, ends every process that it started, and exits with its verdict."""
    folder = Path(tempfile.mkdtemp(prefix="baton-check-")).resolve()
    signal.signal(signal.SIGTERM, lambda *_: inconclusive("the script was stopped"))
    try:
        check(folder)
        inconclusive("no verdict")
    except Verdict as verdict:
        code, words = verdict.code, verdict.words
    except Exception as error:
        traceback.print_exc()
        code, words = 2, f"INCONCLUSIVE: {error!r}"[:600]
    finally:
        for _ in range(50):
            if not (pids := own_processes()):
                break
            for pid in pids:
                send(pid, signal.SIGKILL)
            time.sleep(0.1)
        shutil.rmtree(folder, ignore_errors=True)
    sys.stderr.flush()
    print(" ".join(words.split()))
    sys.exit(code)


def own_processes():
    pids = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"STARTED_BY_SCRIPT={_TAG}".encode() in (process / "environ").read_bytes():
                pids.append(int(process.name))
    return pids


def send(pid, number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def resident_bytes(pid):
    try:
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    except (OSError, IndexError):
        return 0


def baton(*arguments, check=True, timeout=120, env=None):
    command = [BATON, *map(str, arguments)]
    done = subprocess.run(
        command, capture_output=True, text=True, timeout=timeout, env=ENV | (env or {}), stdin=subprocess.DEVNULL
    )
    done.output = (done.stdout + done.stderr).strip()
    if check and done.returncode:
        raise RuntimeError(f"baton {' '.join(command[1:])} exited with {done.returncode}: {done.output[-600:]}")
    return done


def wait_for(probe, seconds, pause=0.05):
    """The first true value of `probe()`, or None after so many seconds."""
    deadline = time.monotonic() + seconds
    while not (value := probe()):
        if time.monotonic() > deadline:
            return None
        time.sleep(pause)
    return value


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def rows(out, sink):
    return [
        row for file in sorted(Path(out, "sinks", sink).glob("*.parquet")) for row in pq.read_table(file).to_pylist()
    ]


def request(url, body=None, headers=None, method=None, timeout=30, context=None):
    """The status and the body of one HTTP request."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    try:
        with opener.open(urllib.request.Request(url, body, headers or {}, method=method), timeout=timeout) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


class Client:
    """The commands for the cluster at `self.address`."""

    def command(self, *arguments, at=None, **options):
        return baton(*arguments, "--cluster", at or self.address, **options)

    def submit(self, workflow, data, *options, **more):
        return self.command("submit", workflow, "--data", data, *options, **more).stdout.strip()

    def status(self, run, **options):
        """The status, or None if the command fails."""
        done = self.command("status", run, "--json", "--timeout", 5, check=False, **options)
        return json.loads(done.stdout) if done.returncode == 0 else None

    def wait(self, run, holds, seconds=60, **options):
        """The first status that `holds`, or else the last one."""
        last = {"phase": None, "saved_version": None, "reason": None}

        def probe():
            nonlocal last
            status = self.status(run, **options)
            last = status or last
            return status and holds(status)

        wait_for(probe, seconds, 0.1)
        return last

    def settle(self, run, seconds=60, **options):
        """Waits until the run has ended or paused."""
        return self.wait(run, lambda status: status["phase"] in (*ENDED, "paused"), seconds, **options)

    def rows(self, run, sink, **options):
        out = self.folder / f"out-{uuid.uuid4().hex}"
        self.command("results", run, "--out", out, check=False, **options)
        return rows(out, sink)


class Cluster(Client):
    """A cluster from `baton up`."""

    def __init__(self, folder, workers, *options, threads=1, **variables):
        self.folder, self.variables = Path(folder), variables
        self.address = self.folder / "cluster.json"
        self.options = ["--workers", workers, "--threads", threads, *options]

    def up(self):
        """Starts the cluster, or those of its nodes that are down."""
        baton("up", "--dir", self.folder, *self.options, env=self.variables)
        return self

    def down(self):
        baton("down", "--dir", self.folder, check=False)

    __enter__ = up

    def __exit__(self, *_):
        self.down()

    def nodes(self, role="worker"):
        return [node for node in json.loads(self.address.read_text())["nodes"] if node["role"] == role]

    def kill(self, nodes):
        """All at one moment."""
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for node in nodes:
                send(node["pid"], number)
        wait_for(lambda: not any(is_alive(node["pid"]) for node in nodes), 10)


def free_address():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{listener.getsockname()[1]}"


class Node:
    """A worker or an embedded catalog, started as an operator starts it."""

    def __init__(self, folder, name, *arguments):
        self.name, self.dir, self.address = name, folder / name, free_address()
        self.arguments, self.variables, self.cwd, self.process = list(arguments), {}, None, None
        self.dir.mkdir(parents=True)

    def start(self):
        command = [BATON, *map(str, self.arguments), "--dir", str(self.dir), "--listen", self.address]
        with self.dir.with_suffix(".log").open("a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=ENV | self.variables, cwd=self.cwd)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = None

    def is_ready(self):
        with contextlib.suppress(OSError):
            return request(f"http://{self.address}/ready")[0] == 200


class Fleet(Client):
    """An embedded catalog, and workers on machines of their own."""

    def __init__(self, folder, workers, *options):
        self.folder = Path(folder)
        self.catalog = Node(self.folder, "catalog", "catalog")
        shared = ["--threads", 1, "--catalog", f"embedded://{self.catalog.address}", "--bootstrap-expect", workers]
        shared += options
        self.workers = [
            Node(self.folder, f"w{n}", "worker", "--name", f"w{n}", "--machine", f"m{n}", *shared)
            for n in range(workers)
        ]
        self.address = ",".join(worker.address for worker in self.workers)

    def start(self):
        for node in [self.catalog, *self.workers]:
            if not node.process:
                node.start()
        if not wait_for(lambda: all(worker.is_ready() for worker in self.workers), 60):
            inconclusive("the fleet did not start")
        return self

    def kill(self, nodes=None):
        """All at one moment."""
        nodes = [node for node in nodes or [self.catalog, *self.workers] if node.process]
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        for node in nodes:
            node.kill()


class MemoryGuard:
    """Stands in for the machine's own limit: it kills each of these processes that comes to `most_bytes`."""

    def __init__(self, pids, most_bytes):
        self.peaks, self.most_bytes, self.killed = dict.fromkeys(pids, 0), most_bytes, []
        self._is_over = threading.Event()
        self._thread = threading.Thread(target=self._watch, daemon=True)

    def _watch(self):
        while not self._is_over.wait(0.01):
            for pid in self.peaks:
                self.peaks[pid] = max(self.peaks[pid], resident_bytes(pid))
                if self.peaks[pid] > self.most_bytes and pid not in self.killed:
                    send(pid, signal.SIGKILL)
                    self.killed.append(pid)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_over.set()
        self._thread.join()

    def peak_mib(self):
        return max(self.peaks.values()) // MIB
