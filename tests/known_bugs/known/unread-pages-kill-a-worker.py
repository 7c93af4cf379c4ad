"""C20: One analyst who asks for a page of results a few hundred times takes a worker far beyond its memory budget.

What happens. A secured worker has a budget of 512 MiB. An analyst with an ordinary token opens 400 connections,
which is within the limit of 512, asks on each for the first page of a small run, and is slow to read. Each answer
takes 9 MB. The worker passes three times its budget within seconds. This script stands in for the kernel, and kills
it at that size.

The cause is in journal/bugs/C20-unread-pages-kill-a-worker.md.
"""

import contextlib
import socket
import ssl

from _common import MIB, Cluster, MemoryGuard, baton, broken, held, inconclusive, main, request, wait_for, write

BUDGET_MIB, REQUESTS = 512, 400
WORKFLOW = """
inputs: {claims: claims/}
loop: {iterations: 8}
steps:
  picked: SELECT claim_id, notes FROM claims WHERE (claim_id + $iteration) % 10 = 0
sinks: {picked: {from: picked}}
"""


def check(folder):
    options = ["--memory", f"{BUDGET_MIB}MiB", "--secure", "--allow-data", "synthetic:"]
    with Cluster(folder / "cluster", 2, *options) as cluster, contextlib.ExitStack() as connections:
        run = cluster.submit(write(folder / "picked.yaml", WORKFLOW), "synthetic:claims=100000")
        if cluster.settle(run)["phase"] != "finished":
            inconclusive("the run did not finish")
        worker, path = cluster.nodes()[0], f"/v1/runs/{run}/page?from=1&sinks=true"
        token = baton("token", "bob", "--dir", cluster.folder / "security").stdout.strip()
        context = ssl.create_default_context(cafile=cluster.folder / "security/ca.pem")
        code, page = request(
            f"https://{worker['address']}{path}", headers={"Authorization": f"Bearer {token}"}, context=context
        )
        if code != 200:
            inconclusive(f"one request for the page gave {code}")
        host, port = worker["address"].rsplit(":", 1)
        head = f"GET {path} HTTP/1.1\r\nHost: {worker['address']}\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
        sent = 0
        with MemoryGuard([worker["pid"]], 3 * BUDGET_MIB * MIB) as guard:
            with contextlib.suppress(OSError):
                while sent < REQUESTS and not guard.killed:
                    plain = socket.create_connection((host, int(port)), timeout=10)
                    connections.enter_context(context.wrap_socket(plain, server_hostname=host)).sendall(head)
                    sent += 1
            wait_for(lambda: guard.killed, 10)
    if guard.killed:
        broken(
            f"after {sent} requests for a page of {len(page) // MIB} MiB, "
            "the worker came to three times its budget and was killed"
        )
    held(f"after {sent} requests the worker's peak was {guard.peak_mib()} MiB")


main(check)
