#!/usr/bin/env python3
"""Records what this machine does, five times a second, and serves that to `bench/fleet --record`.

    bench/sampler.py --host 10.0.0.5 --workers 8

Needs only Python's standard library. All figures are running totals, so a sample that is late loses nothing.
"""

import argparse
import json
import os
import re
import threading
import time
from collections import Counter, deque
from contextlib import suppress
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

PORT, FIRST_WORKER_PORT = 7417, 7420
PERIOD_S, KEPT_S = 0.2, 900
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
SCANNED = re.compile(r"^baton_scan_(?:source|disk|memory)_values_total (\S+)$", re.MULTILINE)
Sample = dict[str, float | list[float]]


class Processes:
    """The processor time of Baton's processes and of the store's, including those that have ended."""

    def __init__(self) -> None:
        self._seen: dict[str, tuple[str, int, int]] = {}
        self._others: set[str] = set()

    def seconds(self) -> dict[str, float]:
        present = set(filter(str.isdigit, os.listdir("/proc")))
        self._others &= present
        for pid in present - self._others:
            with suppress(OSError):
                name, _, rest = Path("/proc", pid, "stat").read_text().partition("(")[2].rpartition(")")
                if name in ("baton", "weed"):
                    self._seen[pid] = (name, int(rest.split()[11]), int(rest.split()[12]))
                elif not name.startswith(("python", "bash")):  # These may yet become one.
                    self._others.add(pid)
        ticks = Counter[str](computing=0, kernel=0, store=0)
        for name, user, system in self._seen.values():
            ticks.update({"computing": user, "kernel": system} if name == "baton" else {"store": user + system})
        return {name: count * TICK_S for name, count in ticks.items()}


def cores() -> dict[str, float]:
    user, nice, system, idle, disk, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"busy": user + nice + system + irq + softirq, "idle": idle, "disk": disk, "stolen": stolen}
    return {name: count * TICK_S for name, count in ticks.items()}


def scanned(address: str, before: float) -> float:
    try:
        page = build_opener(ProxyHandler({})).open(f"http://{address}/metrics", timeout=PERIOD_S).read().decode()
    except (OSError, HTTPException):
        return before
    return sum(map(float, SCANNED.findall(page)))


def record(samples: deque[Sample], host: str, workers: int) -> None:
    processes, values = Processes(), [0.0] * workers
    while True:
        values = [scanned(f"{host}:{FIRST_WORKER_PORT + number}", before) for number, before in enumerate(values)]
        totals = {"at": time.time()} | cores() | processes.seconds()
        samples.append({"scanned": values, **{name: round(total, 2) for name, total in totals.items()}})
        time.sleep(PERIOD_S - time.time() % PERIOD_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--host", required=True, help="this machine's address")
    parser.add_argument("--workers", type=int, required=True, help=f"they listen on the ports from {FIRST_WORKER_PORT}")
    given = parser.parse_args()
    samples = deque[Sample](maxlen=int(KEPT_S / PERIOD_S))

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            """The path is the Unix time of the first sample that is wanted."""
            since = float(self.path.strip("/"))
            wanted = [it for it in samples.copy() if isinstance(it["at"], float) and it["at"] >= since]
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(json.dumps(wanted).encode())

    threading.Thread(target=record, args=(samples, given.host, given.workers), daemon=True).start()
    ThreadingHTTPServer((given.host, PORT), Handler).serve_forever()


if __name__ == "__main__":
    main()
