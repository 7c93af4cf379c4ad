"""One machine's nodes, which begin on empty disks and follow the timetable. None is secured."""

import shutil
import subprocess
import threading
import time

from . import timetable
from .fleet import CATALOG_PORT, addresses, members, workers_of
from .options import Options


class Machine:
    def __init__(self, options: Options, host: str) -> None:
        self._options, self._host, self._binary = options, host, options.baton
        self._dir = options.dir / "nodes" / host
        self._nodes: list[subprocess.Popen[bytes]] = []

    def serve(self, start: float | None, over: threading.Event) -> None:
        """Without a `start`, nothing befalls it."""
        shutil.rmtree(self._dir, ignore_errors=True)
        actions = {"die": self._kill, "return": self._start, "upgrade": self._upgrade}
        try:
            self._start()
            if start is not None:
                for seconds, event in timetable.events(self._options, self._host):
                    if over.wait(start + seconds - time.time()):
                        break
                    actions[event]()
                    print(f"{self._host}: {event}, from {seconds:.0f} to {time.time() - start:.0f} s", flush=True)
            over.wait()
        finally:
            self._kill()
            shutil.rmtree(self._dir, ignore_errors=True)

    def _start(self) -> None:
        options = self._options
        if (member := f"{self._host}:{CATALOG_PORT}") in members(options):
            self._spawn(f"{self._host}-catalog", member, "catalog", "--members", ",".join(members(options)))
        words = ["--catalog", f"etcd://{','.join(members(options))}", "--machine", self._host, "--threads", "1"]
        words += ["--memory", options.memory, "--bootstrap-expect", str(len(addresses(options)))]
        for name, address in workers_of(options, self._host).items():
            self._spawn(name, address, "worker", "--name", name, *words)

    def _spawn(self, name: str, address: str, *words: str) -> None:
        command = [str(self._binary), *words, "--insecure", "--listen", address, "--dir", str(self._dir / name)]
        with (self._options.dir / "logs" / f"{name}.log").open("a") as log:
            self._nodes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log))

    def _kill(self) -> None:
        for node in self._nodes:
            node.kill()
        while self._nodes:
            self._nodes.pop().wait()

    def _upgrade(self) -> None:
        """A dead machine returns with the new binary. A drain that fails shows as one more death."""
        old, self._binary = self._binary, self._options.upgrade_to or self._binary
        if not self._nodes:
            return
        drains = [
            subprocess.Popen([old, "drain", name, "--cluster", address], stdout=subprocess.DEVNULL)
            for name, address in workers_of(self._options, self._host).items()
        ]
        for drain in drains:
            drain.wait()
        self._kill()
        self._start()
