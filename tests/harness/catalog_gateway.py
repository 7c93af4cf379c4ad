"""What stands before a REST catalog. It asks for a login, and lets one change through at a time: SeaweedFS
would take two commits that follow the same snapshot, and keep one."""

import contextlib
import json
import threading
import uuid
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs

from .command import TIMEOUT_S

SECRET = "hunter2"


class CatalogGateway:
    """Up inside a `with` block. `fault` gets each commit, and gives None, a status, "twice", or what follows
    a commit that is made: "hang_up" or "refuse"."""

    def __init__(self, port):
        self.fault, self.tokens, self.commits = lambda _: None, set(), []
        self._port, self._turn = port, threading.Lock()

    def __enter__(self):
        gateway = self

        class Handler(BaseHTTPRequestHandler):
            def serve(self):
                body = self.rfile.read(int(self.headers["Content-Length"] or 0))
                status, answer = gateway._answer(self.command, self.path, self.headers["Authorization"], body)
                if status:
                    with contextlib.suppress(OSError):
                        self.send_response(status)
                        self.send_header("Content-Length", str(len(answer)))
                        self.end_headers()
                        self.wfile.write(answer)

            do_GET = do_HEAD = do_POST = do_DELETE = serve

            def log_message(self, *_):
                pass

        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.address = f"http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self._server.shutdown()
        self._server.server_close()

    def hold(self):
        """Baton's next commit waits before the catalog. Gives the events of its arrival and of its release."""
        arrived, released = threading.Event(), threading.Event()

        def fault(_):
            if not arrived.is_set():
                arrived.set()
                released.wait(TIMEOUT_S)

        self.fault = fault
        return arrived, released

    def _answer(self, method, path, authorization, body):
        if path == "/v1/oauth/tokens":
            if parse_qs(body.decode())["client_secret"] != [SECRET]:
                return 401, b"{}"
            self.tokens.add(token := uuid.uuid4().hex)
            return 200, json.dumps({"access_token": token, "token_type": "bearer", "expires_in": 3600}).encode()
        if (authorization or "").removeprefix("Bearer ") not in self.tokens | {SECRET}:
            return 401, b"{}"
        is_batons = b'"engine-name":"Baton"' in body
        fault = self.fault(json.loads(body)) if is_batons else None
        if isinstance(fault, int):
            return fault, b"{}"
        for _ in range(2 if fault == "twice" else 1):
            with self._turn, contextlib.closing(HTTPConnection("127.0.0.1", self._port, timeout=TIMEOUT_S)) as catalog:
                catalog.request(method, path, body, {"Content-Type": "application/json"})
                response = catalog.getresponse()
                status, answer = response.status, response.read()
        if is_batons:
            self.commits.append(status)
        return {"hang_up": (None, b""), "refuse": (400, b"{}")}.get(fault, (status, answer))
