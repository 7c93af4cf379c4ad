"""N-http-head-limit: A request's head of 40,000 bytes is served, although the limit is 32 KiB.

The cause is in journal/bugs/N-http-head-limit.md.
"""

import socket

from _guard import Guarded, leave


def status(address, padding):
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), timeout=30) as connection:
        connection.sendall(b"GET /v1/runs HTTP/1.1\r\nHost: localhost\r\nX-Pad: " + b"x" * padding + b"\r\n\r\n")
        return int(connection.makefile("rb").readline().split()[1])


with Guarded() as guard:
    address = guard.cluster.nodes("worker")[0]["address"]
    if (control := status(address, 30_000)) != 200:
        leave(2, f"INCONCLUSIVE: a head within the limit got {control}")
    if (code := status(address, 40_000)) != 431:
        leave(1, f"BUG: a head of 40,000 bytes got {code}")
    leave(0, "OK: a head of 40,000 bytes got 431")
