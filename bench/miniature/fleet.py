"""Many small workers on one host, each a machine of its own, which read from the tests' slow store."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any, Self

from harness.slow_store import BUCKET, Store

Json = dict[str, Any]

BATON = str(Path(os.environ.get("BATON", "target/release/baton")).absolute())
CLEAN = {name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "BATON_"))}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class NotReached(Exception):
    """A command has failed, or a wait was in vain."""


def wait_for(what: str, is_met: Callable[[], object], seconds: float = 100) -> None:
    due = time.time() + seconds
    while not is_met():
        if time.time() > due:
            raise NotReached(f"not within {seconds} s: {what}")
        time.sleep(0.3)


def free_ports(count: int) -> list[int]:
    """Below the ports that the kernel hands out, so that one is still free when its worker returns."""
    ports: list[int] = []
    for port in range(10000 + int.from_bytes(os.urandom(2)) % 20000, 32700):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            ports.append(port)
        if len(ports) == count:
            return ports
    raise NotReached("no free ports")


class Fleet:
    """Up inside a `with` block."""

    def __init__(self, folder: Path, store: Store, workers: int, memory: str, settings: dict[str, str]) -> None:
        self.folder, self.store, self.memory, self.settings = folder, store, memory, settings
        (folder / "logs").mkdir(parents=True)
        self.workers = [f"m{it:02}" for it in range(workers)]
        self.catalog_port, *ports = free_ports(1 + workers)
        self.ports = dict(zip(self.workers, ports, strict=True))
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.leaving: set[str] = set()
        self.exits: list[tuple[float, str]] = []
        self._lock, self._is_over = threading.Lock(), False

    def __enter__(self) -> Self:
        try:
            self._spawn("catalog", "catalog", "--listen", f"127.0.0.1:{self.catalog_port}")
            for name in self.workers:
                self.start(name)
            self.wait_for_all()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        with self._lock:
            self._is_over = True
        for node in self.nodes.values():
            node.kill()
        for name, node in self.nodes.items():
            node.wait()
            shutil.rmtree(self.folder / name, ignore_errors=True)

    def _spawn(self, name: str, *words: object) -> None:
        command = [BATON, *map(str, words), "--dir", str(self.folder / name), "--log-format", "json"]
        environment = CLEAN | self.store.environment(name) | self.settings
        with self._lock, open(self.folder / "logs" / f"{name}.log", "a") as log:
            if not self._is_over:
                self.nodes[name] = subprocess.Popen(
                    command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )

    def start(self, name: str) -> None:
        """A worker names itself `localhost`, so that runs are planned as for a real network."""
        port = self.ports[name]
        self._spawn(
            name, "worker", "--name", name, "--machine", name, "--listen", f"127.0.0.1:{port}",
            "--advertise", f"localhost:{port}", "--catalog", f"embedded://127.0.0.1:{self.catalog_port}",
            "--threads", 1, "--memory", self.memory, "--bootstrap-expect", len(self.workers),
        )  # fmt: skip
        self.leaving.discard(name)

    def give_notice(self, name: str) -> None:
        self.leaving.add(name)
        self.nodes[name].send_signal(signal.SIGTERM)

    def kill(self, name: str) -> None:
        self.leaving.add(name)
        self.nodes[name].kill()
        self.nodes[name].wait()
        self.exits.append((time.time(), name))

    def wait_for_all(self) -> None:
        wait_for("all join", lambda: all("\nbaton_worker_joined 1" in self.page(it, "/metrics") for it in self.workers))

    def page(self, worker: str, path: str) -> str:
        try:
            with OPENER.open(f"http://127.0.0.1:{self.ports[worker]}{path}", timeout=5) as answer:
                return str(answer.read(), "utf-8")
        except OSError:
            return ""

    def up(self) -> list[str]:
        return [name for name in self.workers if name not in self.leaving]

    def baton(self, *words: object) -> None:
        cluster = ",".join(f"127.0.0.1:{self.ports[name]}" for name in self.up())
        command, environment = [BATON, *map(str, words), "--cluster", cluster], CLEAN | self.store.environment("client")
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
        if done.returncode:
            raise NotReached(f"baton {words[0]}: {done.stderr.strip()}")

    def submit(self, run: str, workflow: str, data: str, workers: int) -> bool:
        """Whether it is known to have been accepted."""
        (file := self.folder / f"{run}.yaml").write_text(workflow)
        with contextlib.suppress(NotReached, subprocess.TimeoutExpired):
            self.baton("submit", file, "--data", f"s3://{BUCKET}/{data}", "--id", run, "--workers", workers)
            return True
        return False

    def status(self, run: str) -> Json:
        text = next(filter(None, (self.page(worker, f"/v1/runs/{run}") for worker in self.up()[:4])), "{}")
        return dict(json.loads(text))

    def digest(self, run: str) -> str:
        self.baton("results", run, "--out", self.folder / f"out-{run}")
        return subprocess.run(
            [BATON, "digest", self.folder / f"out-{run}"], env=CLEAN, capture_output=True, text=True
        ).stdout.strip()

    def log(self, run: str) -> list[Json]:
        """What all workers have logged of the run, in order. `at` is the time."""
        found = []
        for path in (self.folder / "logs").glob("m*.log"):
            for line in path.read_text().splitlines():
                with contextlib.suppress(ValueError):
                    if f'"{run}"' in line and (event := json.loads(line)):
                        event |= event.pop("fields", {})
                        found.append(event | {"at": datetime.fromisoformat(event["timestamp"]).timestamp()})
        return sorted((it for it in found if it.get("run") == run), key=lambda it: it["at"])

    def epochs(self, run: str) -> list[Json]:
        """For each: `at`, `workers`, and perhaps the `splits` that it had to read, and the `cause` of its end."""
        epochs: dict[int, Json] = {}
        for event in self.log(run):
            if event["message"] in ("an epoch begins", "what was lost is read again", "the epoch ends early"):
                epochs[event["epoch"]] = event | epochs.get(event["epoch"], {})
            elif event["message"].endswith("goes back to the queue") and epochs:
                epochs[max(epochs)] |= {"cause": "back to the queue", "until": event["at"]}
        return [epochs[it] for it in sorted(epochs)]
