"""What each machine tells the others about itself, over HTTP."""

import contextlib
import http.client
import json
import socketserver
import threading
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler
from typing import NamedTuple

PORT = 7418
_DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Gauges(NamedTuple):
    """Processor seconds so far: its workers', those of all its processes, and those that a hypervisor withheld."""

    workers: float
    busy: float
    stolen: float
    is_upgraded: bool


class _Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True


@contextlib.contextmanager
def serving(host: str, gauges: Callable[[], Gauges]) -> Iterator[None]:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(json.dumps(gauges()).encode())

    with _Server((host, PORT), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def page(address: str, path: str = "/") -> str:
    """Empty if there is no answer."""
    try:
        return str(_DIRECT.open(f"http://{address}{path}", timeout=5).read().decode())
    except (OSError, http.client.HTTPException):
        return ""


def read(hosts: list[str]) -> dict[str, Gauges]:
    """Of the machines that answer."""
    with ThreadPoolExecutor(16) as pool:
        pages = zip(hosts, pool.map(lambda host: page(f"{host}:{PORT}"), hosts), strict=True)
    return {host: Gauges(*json.loads(text)) for host, text in pages if text}


def workers_seconds(before: dict[str, Gauges], after: dict[str, Gauges]) -> float:
    return sum(after[host].workers - before[host].workers for host in before.keys() & after.keys())
