"""A cluster from `baton up --secure`, its analysts, and bare HTTP."""

import base64
import http.client
import json
import os
import ssl
import time
from pathlib import Path

from cryptography.hazmat.primitives.serialization import load_pem_private_key

from .client import Client
from .cluster import Cluster
from .command import TIMEOUT_S, baton


def request(address, method, path, *, ca=None, token=None, body=None, headers=None):
    """One request. The answer has `status`, `headers`, `content`, and `json` if that is what it is."""
    if ca:
        context = ssl.create_default_context(cafile=ca)
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        connection = http.client.HTTPSConnection(address, timeout=TIMEOUT_S, context=context)
    else:
        connection = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
    headers = (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
    if body is not None and not isinstance(body, bytes):
        body, headers["Content-Type"] = json.dumps(body), "application/json"
    try:
        connection.request(method, path, body, headers)
        answer = connection.getresponse()
        answer.content = answer.read()
    finally:
        connection.close()
    is_json = answer.content and answer.headers.get_content_type() == "application/json"
    answer.json = json.loads(answer.content) if is_json else None
    return answer


def token_of_no_cluster(authority, name, admin=False, ahead_s=0):
    """Such as releases below feature level 13 made if none answered."""

    def text(contents):
        return base64.urlsafe_b64encode(contents).decode().rstrip("=")

    at_ms = int(1000 * (time.time() + ahead_s))
    claims = {"name": name, "admin": admin, "issued_at_ms": at_ms, "expires_at_ms": at_ms + 86_400_000}
    signed = f"baton_{text(json.dumps(claims).encode())}"
    key = load_pem_private_key(Path(authority, "tokens.key").read_bytes(), None)
    return f"{signed}.{text(key.sign(signed.encode()))}"


class SecuredCluster(Cluster):
    """Its own commands are an admin's. Workflows may read only below `self.data`, and the `more_roots`."""

    def __init__(self, folder, workers, *options, more_roots=(), **variables):
        self.data = Path(folder, "data")
        self.data.mkdir(exist_ok=True)
        roots = [word for root in (self.data, *more_roots) for word in ("--allow-data", root)]
        super().__init__(Path(folder, "cluster"), workers, "--secure", *roots, *options, **variables)
        self.authority = self.folder / "security"
        self.ca = self.authority / "ca.pem"

    def token(self, name, *options):
        return baton("token", name, "--dir", self.authority, *options).stdout.strip()

    def workers(self):
        return [node["address"] for node in self.nodes("worker")]

    def analyst(self, name, *options):
        """A client that knows only addresses, the authority's certificate and its own `token`."""
        token = self.token(name, *options)
        client = Client(",".join(self.workers()), self.width)
        client.token, client.env = token, os.environ | {"BATON_CA": str(self.ca), "BATON_TOKEN": token}
        return client

    def request(self, method, path, token=None, body=None, worker=0):
        return request(self.workers()[worker], method, path, ca=self.ca, token=token, body=body)

    def logs(self):
        return "".join(log.read_text() for log in sorted((self.folder / "logs").glob("*.log")))
