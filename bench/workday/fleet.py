"""Where the nodes listen, and how much processor time the workers use."""

import contextlib
import http.client
import re
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from .options import Options

CATALOG_PORT, FIRST_WORKER_PORT = 7410, 7420
_DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def members(options: Options) -> list[str]:
    """They are far apart in the upgrade's order, as no operator would restart one while another is still down."""
    return [f"{options.hosts[third * len(options.hosts) // 3]}:{CATALOG_PORT}" for third in range(3)]


def workers_of(options: Options, host: str) -> dict[str, str]:
    """Their addresses, by name."""
    return {f"{host}-{number}": f"{host}:{FIRST_WORKER_PORT + number}" for number in range(options.workers)}


def addresses(options: Options) -> list[str]:
    return [address for host in options.hosts for address in workers_of(options, host).values()]


class Meter:
    def __init__(self, options: Options) -> None:
        self._counters = dict.fromkeys(addresses(options), 0.0)
        self.read()

    def read(self) -> float:
        """The processor seconds of all workers since the last call. What one used just before its death is missed."""
        with ThreadPoolExecutor(32) as pool:
            return sum(pool.map(self._increase, self._counters))

    def _increase(self, address: str) -> float:
        before = self._counters[address]
        with contextlib.suppress(OSError, http.client.HTTPException):
            page = _DIRECT.open(f"http://{address}/metrics", timeout=5).read().decode()
            self._counters[address] = float(re.findall(r"(?m)^process_cpu_seconds_total (\S+)", page)[0])
        now = self._counters[address]
        return now - before if now >= before else now
