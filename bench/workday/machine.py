"""One machine's nodes, which begin on empty disks and follow the timetable. None is secured."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import gauges, timetable
from .fleet import CATALOG_PORT, addresses, members, workers_of
from .options import Options
from .stalls import stalling

POLL_S = 0.2
SLOW_SLICE_S = 0.02


class Machine:
    def __init__(self, options: Options, host: str, over: threading.Event) -> None:
        self._options, self._host, self._binary, self._over = options, host, options.baton, over
        self._dir, self._workers = options.dir / "nodes" / host, workers_of(options, host)
        self._member = f"{host}-catalog"
        self._nodes: dict[str, subprocess.Popen[bytes]] = {}
        self._changing = threading.Lock()
        self._ticks_of_workers: dict[subprocess.Popen[bytes], int] = {}
        self._is_upgraded = False
        self._environment = dict(os.environ)

    def serve(self, start: float | None) -> None:
        """Without a `start`, nothing befalls it."""
        shutil.rmtree(self._dir, ignore_errors=True)
        stalls = self._options.stalls if start is not None else 0
        try:
            with contextlib.ExitStack() as way, gauges.serving(self._host, self._gauges), ThreadPoolExecutor() as pool:
                if self._options.has_store:
                    self._environment["AWS_ENDPOINT"] = way.enter_context(stalling(os.environ["AWS_ENDPOINT"], stalls))
                self._start()
                hardships = (self._die, self._upgrade, self._slow_down)
                parts = [pool.submit(part, start) for part in hardships if start is not None]
                try:
                    self._over.wait()
                finally:
                    self._over.set()
                    for part in parts:
                        part.result()
        finally:
            self._kill()
            shutil.rmtree(self._dir, ignore_errors=True)

    def _die(self, start: float) -> None:
        for seconds, event in timetable.deaths(self._options, self._host):
            if self._over.wait(start + seconds - time.time()):
                return
            with self._changing:
                if (event == "die") == bool(self._nodes):
                    {"die": self._kill, "return": self._start}[event]()
            print(f"{self._host}: {event}, from {seconds:.0f} to {time.time() - start:.0f} s", flush=True)

    def _slow_down(self, start: float) -> None:
        while not self._over.wait(SLOW_SLICE_S):
            if (seconds := time.time() - start) > 0 and timetable.is_slow(self._options, self._host, seconds):
                workers = list(filter(None, map(self._nodes.get, self._workers)))
                for number, pause_s in (signal.SIGSTOP, SLOW_SLICE_S), (signal.SIGCONT, 0):
                    for worker in workers:
                        with contextlib.suppress(ProcessLookupError):
                            worker.send_signal(number)
                    time.sleep(pause_s)

    def _upgrade(self, start: float) -> None:
        """A dead machine returns with the new binary. A drain that fails shows as one more death."""
        options = self._options
        self._over.wait(start + timetable.upgrade(options, self._host) - time.time())
        if options.upgrade != "hasty" and (previous := options.hosts[: options.hosts.index(self._host)][-1:]):
            self._wait_until(lambda: any(it.is_upgraded for it in gauges.read(previous).values()))
        if self._over.is_set():
            return
        began = time.time()
        with self._changing:
            old, self._binary = self._binary, options.upgrade_to or self._binary
            quorums = self._quorums_joined()
            if self._nodes:
                if options.upgrade != "restart":
                    self._drain(old)
                self._end(subprocess.Popen.kill if options.upgrade == "hasty" else subprocess.Popen.terminate)
                self._start()
        self._wait_until(lambda: not self._nodes or self._have_workers_joined())
        self._wait_until(lambda: self._member not in self._nodes or self._quorums_joined() > quorums)
        self._is_upgraded = True
        print(f"{self._host}: upgrade, from {began - start:.0f} to {time.time() - start:.0f} s", flush=True)

    def _wait_until(self, is_met: Callable[[], bool]) -> None:
        while not (is_met() or self._over.wait(POLL_S)):
            pass

    def _drain(self, binary: Path) -> None:
        drains = [
            subprocess.Popen([binary, "drain", name, "--cluster", address], stdout=subprocess.DEVNULL)
            for name, address in self._workers.items()
        ]
        self._wait_until(lambda: all(drain.poll() is not None for drain in drains))
        for drain in drains:
            drain.kill()
            drain.wait()

    def _have_workers_joined(self) -> bool:
        return all("\nbaton_worker_joined 1" in gauges.page(it, "/metrics") for it in self._workers.values())

    def _quorums_joined(self) -> int:
        log = self._log(self._member)
        return log.read_bytes().count(b"part of a quorum") if log.exists() else 0

    def _log(self, name: str) -> Path:
        return self._options.dir / "logs" / f"{name}.log"

    def _start(self) -> None:
        options = self._options
        if (member := f"{self._host}:{CATALOG_PORT}") in members(options):
            self._spawn(self._member, member, "catalog", "--members", ",".join(members(options)))
        words = ["--catalog", f"etcd://{','.join(members(options))}", "--machine", self._host, "--threads", "1"]
        words += ["--memory", options.memory, "--bootstrap-expect", str(len(addresses(options)))]
        for name, address in self._workers.items():
            self._spawn(name, address, "worker", "--name", name, *words)

    def _spawn(self, name: str, address: str, *words: str) -> None:
        command = [str(self._binary), *words, "--insecure", "--listen", address, "--dir", str(self._dir / name)]
        with self._log(name).open("a") as log:
            # Linux can share the processor by session. In one, all nodes would weigh as much as one part of the store.
            self._nodes[name] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self._environment, start_new_session=True
            )

    def _kill(self) -> None:
        self._end(subprocess.Popen.kill)

    def _end(self, how: Callable[[subprocess.Popen[bytes]], None]) -> None:
        self._count_ticks()
        nodes, self._nodes = self._nodes.values(), {}
        for node in nodes:
            how(node)
        for node in nodes:
            node.wait()

    def _count_ticks(self) -> None:
        for node in filter(None, map(self._nodes.get, self._workers)):
            try:
                fields = Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()
            except OSError:
                continue
            self._ticks_of_workers[node] = int(fields[11]) + int(fields[12])

    def _gauges(self) -> gauges.Gauges:
        self._count_ticks()
        user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
        workers, busy = sum(self._ticks_of_workers.copy().values()), user + nice + system + irq + softirq
        rate = os.sysconf("SC_CLK_TCK")
        return gauges.Gauges(workers / rate, busy / rate, stolen / rate, self._is_upgraded)
