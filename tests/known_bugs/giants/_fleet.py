"""Many small workers on one host, in machines that fail together, and the tables that they read from `_store`."""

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
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from _store import BUCKET, Store

BATON = str(Path(os.environ.get("BATON", "target/release/baton")).absolute())
CLEAN = {name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "BATON_"))}
CLEAN |= {name: value for name, value in os.environ.items() if name.startswith("BATON_TEST_")}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class NotReached(Exception):
    """The control has failed, or the situation was not reached."""


def main(play: Callable[[Path], bool]) -> None:
    """`play` gives whether the bug shows. With KEEP set to a folder, the logs stay there."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="giants-") as folder:
        try:
            shows = play(Path(folder))
        except NotReached as error:
            print(f"NOT REACHED: {error}")
            sys.exit(2)
        finally:
            if keep := os.environ.get("KEEP"):
                for logs in Path(folder).glob("*/logs"):
                    shutil.copytree(logs, Path(keep, logs.parent.name), dirs_exist_ok=True)
    print("THE BUG SHOWS" if shows else "the promise holds")
    sys.exit(int(shows))


def wait_for(what: str, is_met: Callable[[], object], seconds: float = 60, gap: float = 0.1):
    due = time.time() + seconds
    while not (found := is_met()):
        if time.time() > due:
            raise NotReached(f"not within {seconds} s: {what}")
        time.sleep(gap)
    return found


def write_book(root: Path, claims: int, files: int, groups: int = 16, seed: int = 1) -> None:
    """The claims tables without the notes, as on the day: so many files, of so many row groups each."""
    with tempfile.TemporaryDirectory(dir=root.parent.parent) as made:
        subprocess.run(
            [BATON, "gen", made, "--claims", str(claims), "--seed", str(seed)], check=True, capture_output=True
        )
        for name, count, groups_each in ("claims", files, groups), ("policies", files, 1), ("providers", 1, 1):
            first = pq.read_schema(next(Path(made, name).glob("*.parquet")))
            rows = pq.read_table(Path(made, name), columns=[it for it in first.names if it != "notes"])
            (root / name).mkdir(parents=True)
            each = -(-len(rows) // count)

            def write(number: int) -> None:
                path, part = root / name / f"part-{number:04}.parquet", rows.slice(number * each, each)  # noqa: B023
                few = [it for it in part.column_names if not it.endswith(("_id", "_cents"))]
                pq.write_table(part, path, row_group_size=-(-each // groups_each), use_dictionary=few)  # noqa: B023

            with ThreadPoolExecutor(4) as pool:
                list(pool.map(write, range(count)))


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
    def __init__(self, folder: Path, store: Store, machines: int, each: int, memory: str, settings: dict[str, str]):
        self.folder, self.store, self.memory, self.settings = folder, store, memory, settings
        (folder / "logs").mkdir(parents=True)
        self.machines = {f"m{it:02}": [f"m{it:02}-{k}" for k in range(each)] for it in range(machines)}
        self.workers = [name for names in self.machines.values() for name in names]
        self.catalog_port, *ports = free_ports(1 + len(self.workers))
        self.ports = dict(zip(self.workers, ports, strict=False))
        self.nodes: dict[str, subprocess.Popen] = {}
        self.leaving: set[str] = set()
        self.started_at: dict[str, float] = {}
        self._lock, self._is_over = threading.Lock(), False

    def _spawn(self, name: str, *words: object) -> None:
        command = [BATON, *map(str, words), "--dir", str(self.folder / name), "--log-format", "json"]
        environment = CLEAN | self.store.environment(name) | self.settings
        with self._lock, open(self.folder / "logs" / f"{name}.log", "a") as log:
            if not self._is_over:
                self.started_at[name] = time.time()
                self.nodes[name] = subprocess.Popen(
                    command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )

    def begin(self) -> None:
        self._spawn("catalog", "catalog", "--listen", f"127.0.0.1:{self.catalog_port}")
        for machine in self.machines:
            self.start(machine)
        wait_for("all workers join", lambda: all(map(self.has_joined, self.machines)), 90, 0.3)

    def start(self, machine: str) -> None:
        """A worker names itself `localhost`, so that runs are planned as for a real network."""
        for name in self.machines[machine]:
            port = self.ports[name]
            self._spawn(
                name, "worker", "--name", name, "--machine", machine, "--listen", f"127.0.0.1:{port}",
                "--advertise", f"localhost:{port}", "--catalog", f"embedded://127.0.0.1:{self.catalog_port}",
                "--threads", 1, "--memory", self.memory, "--bootstrap-expect", len(self.workers),
            )  # fmt: skip
        self.leaving.discard(machine)

    def signal(self, machine: str, number: int) -> None:
        self.leaving.add(machine)
        for name in self.machines[machine]:
            self.nodes[name].send_signal(number)

    def has_exited(self, machine: str) -> bool:
        return all(self.nodes[name].poll() is not None for name in self.machines[machine])

    def kill(self, machine: str) -> None:
        self.signal(machine, signal.SIGKILL)
        for name in self.machines[machine]:
            self.nodes[name].wait()

    def end(self) -> None:
        with self._lock:
            self._is_over = True
        for node in self.nodes.values():
            node.kill()
        for node in self.nodes.values():
            node.wait()
        for name in self.nodes:
            shutil.rmtree(self.folder / name, ignore_errors=True)

    def page(self, worker: str, path: str) -> str:
        try:
            with OPENER.open(f"http://127.0.0.1:{self.ports[worker]}{path}", timeout=5) as answer:
                return answer.read().decode()
        except OSError:
            return ""

    def has_joined(self, machine: str) -> bool:
        return all("\nbaton_worker_joined 1" in self.page(name, "/metrics") for name in self.machines[machine])

    def metric(self, name: str) -> float:
        """Added up over the workers that are up."""
        lines = [line for worker in self.up() for line in self.page(worker, "/metrics").splitlines()]
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))

    def processor_s(self) -> float:
        """What the workers that are up have used."""
        stats = (
            Path(f"/proc/{self.nodes[name].pid}/stat").read_text().rpartition(")")[2].split() for name in self.up()
        )
        return sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK")

    def up(self) -> list[str]:
        return [name for machine, names in self.machines.items() if machine not in self.leaving for name in names]

    def baton(self, *words: object, seconds: float = 120) -> str:
        cluster = ",".join(f"127.0.0.1:{self.ports[name]}" for name in self.up())
        command = [BATON, *map(str, words), "--cluster", cluster]
        done = subprocess.run(
            command, env=CLEAN | self.store.environment("client"), capture_output=True, text=True, timeout=seconds
        )
        if done.returncode:
            raise NotReached(f"baton {words[0]}: {done.stderr.strip()}")
        return done.stdout

    def submit(self, run: str, workflow: str, data: str, workers: int | None = None) -> None:
        (self.folder / f"{run}.yaml").write_text(workflow)
        width = ["--workers", workers] if workers else []
        self.baton("submit", self.folder / f"{run}.yaml", "--data", f"s3://{BUCKET}/{data}", "--id", run, *width)

    def status(self, run: str) -> dict:
        for worker in self.up()[:4]:
            if text := self.page(worker, f"/v1/runs/{run}"):
                return json.loads(text)
        return {}

    def has_ended(self, run: str) -> bool:
        return bool(self.status(run).get("ended_at_ms"))

    def digest(self, run: str) -> str:
        self.baton("results", run, "--out", self.folder / f"out-{run}")
        return subprocess.run(
            [BATON, "digest", self.folder / f"out-{run}"], env=CLEAN, capture_output=True, text=True
        ).stdout.strip()

    def bystander(self, run: str, other_than: tuple[str, ...] = ()) -> str:
        """The last machine that the run works on, and that has neither its coordinator nor the scheduler."""
        status = self.status(run)
        at_work = [
            it for it, names in self.machines.items() if names[0] in status["workers"] and it not in self.leaving
        ]
        return [it for it in at_work if status["coordinator"] not in self.machines[it] and it not in other_than][-1]

    def log(self, run: str) -> list[dict]:
        """What all workers have logged of the run, in order. `at` is the time."""
        found = []
        for path in (self.folder / "logs").glob("m*.log"):
            for line in path.read_text().splitlines():
                with contextlib.suppress(ValueError):
                    if f'"{run}"' in line and (event := json.loads(line)):
                        event |= event.pop("fields", {})
                        found.append(event | {"at": datetime.fromisoformat(event["timestamp"]).timestamp()})
        return sorted((it for it in found if it.get("run") == run), key=lambda it: it["at"])

    def epochs(self, run: str) -> list[dict]:
        """For each: `at`, `workers`, and perhaps the `splits` that it had to read, and the `cause` of its end."""
        epochs: dict[int, dict] = {}
        for event in self.log(run):
            if event["message"] in ("an epoch begins", "what was lost is read again", "the epoch ends early"):
                epochs[event["epoch"]] = event | epochs.get(event["epoch"], {})
            elif event["message"].endswith("goes back to the queue") and epochs:
                epochs[max(epochs)] |= {"cause": "back to the queue", "until": event["at"]}
        return [epochs[it] for it in sorted(epochs)]


@contextlib.contextmanager
def fleet(
    folder: Path, store: Store, machines: int, each: int, memory: str = "512MiB", **settings: str
) -> Iterator[Fleet]:
    made = Fleet(folder, store, machines, each, memory, settings)
    try:
        made.begin()
        yield made
    finally:
        made.end()


def example(name: str, iterations: int) -> str:
    lines = Path(f"examples/{name}.yaml").read_text().splitlines()
    return "\n".join(f"  iterations: {iterations}" if it.startswith("  iterations:") else it for it in lines) + "\n"


def write_rows(root: Path, rows: int, files: int, columns: int, groups: int = 8, seed: int = 1) -> None:
    """A table `rows` of a `region` and some floats. Each float takes one byte in a file, and eight in memory."""
    (root / "rows").mkdir(parents=True)
    each = rows // files

    def write(number: int) -> None:
        chance = np.random.default_rng([seed, number])
        floats = {f"c{it}": chance.random(256)[chance.integers(256, size=each)] for it in range(columns)}
        part = pa.table(floats | {"region": chance.integers(64, size=each, dtype=np.int32)})
        pq.write_table(part, root / "rows" / f"part-{number:04}.parquet", row_group_size=-(-each // groups))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write, range(files)))


def sums(columns: int, iterations: int = 3, first: str = "SELECT 0.5 AS k") -> str:
    """A loop that scans those floats in each iteration. Its only work before the loop is to read them."""
    terms = " + ".join(f"greatest(c{it}, k)" for it in range(columns))
    return f"""
inputs: {{rows: rows/}}
loop: {{iterations: {iterations}}}
state:
  s: {{start: "{first}", next: "SELECT mean / {columns + 9} AS k FROM total"}}
steps:
  total: SELECT avg({terms}) AS mean FROM rows CROSS JOIN s
sinks:
  total: {{from: total, order_by: [mean]}}
"""


def side_by_side(*plays: Callable[[], object]) -> list:
    """For a control and a trigger that mostly wait. Each has a store and a fleet of its own."""
    with ThreadPoolExecutor(len(plays)) as pool:
        return [it.result() for it in [pool.submit(play) for play in plays]]
