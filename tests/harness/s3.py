"""A real S3 server (moto), and before it a proxy that can delay, fail or break any request."""

import contextlib
import http.client
import http.server
import os
import re
import socket
import ssl
import subprocess
import sys
import threading
import time
import uuid
from pathlib import Path

import boto3

from .command import wait_for
from .postgres import reserve_port

KEY, SECRET, TOKEN = "AKIANEVERSHOWTHIS", "never-show-this-secret", "never-show-this-token"
# What a gateway may answer by itself, or a store that has started without its disk.
PAGES = {
    "no_route": (404, b"404 page not found"),
    "no_bucket": (404, b"<Error><Code>NoSuchBucket</Code></Error>"),
    "maintenance": (200, b"<html><body>Back soon</body></html>"),
    "unmatched_page": (412, b"<html><body>412 Precondition Failed</body></html>"),
    "part_of_page": (206, b"Sorry"),
}
CONDITIONS = "if-match", "if-none-match"


def keep_off_aws():
    """No later process finds this machine's credentials, or asks any service but a test's for some.

    Gives the socket that their addresses lead to, which refuses them.
    """
    closed = reserve_port()
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    # The release before reads only the first.
    endpoints = ["AWS_METADATA_ENDPOINT", "AWS_EC2_METADATA_SERVICE_ENDPOINT"]
    endpoints += [f"AWS_ENDPOINT_URL_{service}" for service in ("STS", "SSO", "SSO_OIDC")]
    os.environ.update(dict.fromkeys(endpoints, f"http://127.0.0.1:{closed.getsockname()[1]}"))
    os.environ.update(
        AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull
    )
    return closed


class S3:
    """Up inside a `with` block."""

    def __enter__(self):
        self._reserved = reserve_port()
        self.port = self._reserved.getsockname()[1]
        # With -P, `types.py` in that folder does not hide the standard module.
        server = [sys.executable, "-P", Path(__file__).with_name("moto_server.py")]
        command = [*server, "--host", "127.0.0.1", "--port", str(self.port)]
        self._server = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        def listens():
            assert self._server.poll() is None, "moto did not start"
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0

        wait_for("moto to start", listens)
        keys = {"aws_access_key_id": KEY, "aws_secret_access_key": SECRET, "region_name": "us-east-1"}
        self.client = boto3.client("s3", endpoint_url=f"http://127.0.0.1:{self.port}", **keys)
        return self

    def __exit__(self, *_):
        self._server.kill()
        self._server.wait()
        self._reserved.close()

    def new_bucket(self, versioned=False):
        name = f"claims-{uuid.uuid4().hex[:8]}"
        self.client.create_bucket(Bucket=name)
        if versioned:
            self.client.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})
        return name

    def upload(self, folder, bucket, prefix):
        """As a writer of streams must, it puts `_SUCCESS` files last."""
        for file in sorted(Path(folder).rglob("*"), key=lambda file: file.name == "_SUCCESS"):
            if file.is_file():
                self.client.put_object(
                    Bucket=bucket, Key=f"{prefix}/{file.relative_to(folder)}", Body=file.read_bytes()
                )


class Proxy(http.server.ThreadingHTTPServer):
    """`fault(method, path)` says what happens to each request: None, a status with its code, or a fault in `_Relay`."""

    request_queue_size = 256

    def __init__(self, s3, certificate=None, host="localhost"):
        super().__init__((host, 0), _Relay)
        self.s3, self.fault, self.latency_s = s3, lambda *_: None, 0
        self.log = []  # The method, the path, the fault and the bytes of each request.
        self.signers = set()  # The key and the region of each.
        self.environment = {
            "AWS_ENDPOINT": f"http{'s' if certificate else ''}://{host}:{self.server_port}",
            "AWS_ALLOW_HTTP": "false" if certificate else "true",
            "AWS_ACCESS_KEY_ID": KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_SESSION_TOKEN": TOKEN,
        }
        if certificate:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(f"{certificate}.crt", f"{certificate}.key")
            self.socket = context.wrap_socket(self.socket, server_side=True)

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        """A worker may hang up at any time."""


class _Relay(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def do_GET(self):
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.signers.update(re.findall(r"Credential=(.*?)/\d+/(.*?)/", self.headers.get("Authorization", "")))
        fault = self.server.fault(self.command, self.path)
        time.sleep(0.3 if fault == "slow" else self.server.latency_s)
        if fault in (403, 429, 500, 503) or isinstance(fault, tuple):
            status, code = fault if isinstance(fault, tuple) else (fault, f"Refused{fault}")
            # As S3 does, it quotes the request.
            body = f"<Error><Code>{code}</Code><Request>{self.headers}</Request></Error>".encode()
            headers = [("Content-Length", len(body)), ("x-amz-bucket-region", "eu-west-2")]
        elif fault and fault in PAGES:
            status, body = PAGES[fault]
            headers = [("Content-Length", len(body)), ("Last-Modified", self.date_time_string()), ("ETag", '"page"')]
            headers += [("Content-Range", f"bytes 0-{len(body) - 1}/{len(body)}")] * (status == 206)
        else:
            kept = {
                k: v for k, v in self.headers.items() if fault != "ignore_conditions" or k.lower() not in CONDITIONS
            }
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.server.s3.port)) as server:
                path = self.path + ("&max-keys=2" if fault == "short_page" else "")
                server.request(self.command, path, sent or None, kept)
                answer = server.getresponse()
                status, headers, body = answer.status, answer.getheaders(), answer.read()
        self.server.log.append((self.command, self.path, fault, len(body)))
        self.close_connection = fault in ("hang_up", "cut_short", "stall")
        if fault == "hang_up":
            return
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() != "connection":
                self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body[: len(body) // 2] if self.close_connection else body)
        if fault == "stall":
            self.rfile.read(1)  # Until the worker gives up.

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET
