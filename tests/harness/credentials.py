"""A mock on loopback of what hands out AWS's credentials: a machine's metadata, a container's agent, STS and SSO."""

import http.server
import json
import threading
from datetime import UTC, datetime, timedelta
from urllib.parse import parse_qs

from .s3 import SECRET, TOKEN

ROLES = "/latest/meta-data/iam/security-credentials/"


class Issuer(http.server.ThreadingHTTPServer):
    """Each key names the service that gave it, and the `edition`. `environment` leads all of them here."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Answer)
        self.asked, self.edition, self.lifetime_s, self.is_down = [], 1, 3600, False
        self.url = f"http://127.0.0.1:{self.server_port}"
        names = (
            "AWS_EC2_METADATA_SERVICE_ENDPOINT",
            "AWS_METADATA_ENDPOINT",
            "AWS_ENDPOINT_URL_STS",
            "AWS_ENDPOINT_URL_SSO",
        )
        self.environment = dict.fromkeys(names, self.url) | {"AWS_EC2_METADATA_DISABLED": "false"}

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class _Answer(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        form = parse_qs(self.rfile.read(int(self.headers.get("Content-Length", 0))).decode())
        self.server.asked.append(self.path)
        body = None if self.server.is_down else self._body(form)
        self.send_response(403 if body is None else 200)
        self.send_header("Content-Length", len(body or ""))
        self.send_header("x-aws-ec2-metadata-token-ttl-seconds", "21600")
        self.end_headers()
        self.wfile.write((body or "").encode())

    do_PUT = do_POST = do_GET

    def _body(self, form):
        expiry = datetime.now(UTC) + timedelta(seconds=self.server.lifetime_s)

        def issued(service, token="Token"):
            keys = {"AccessKeyId": f"{service}{self.server.edition}", "SecretAccessKey": SECRET, token: TOKEN}
            return keys | {"Expiration": expiry.strftime("%Y-%m-%dT%H:%M:%SZ")}

        match self.path.partition("?")[0], form.get("Action"):
            case "/latest/api/token", _:
                return "session"
            case path, _ if path.startswith(ROLES):
                return "role" if path == ROLES else json.dumps(issued("MACHINE") | {"Code": "Success"})
            case "/container", _:
                return json.dumps(issued("CONTAINER" + self.headers.get("Authorization", "")))
            case "/federation/credentials", _:
                keys = {key[0].lower() + key[1:]: value for key, value in issued("SSO", "SessionToken").items()}
                return json.dumps({"roleCredentials": keys | {"expiration": int(expiry.timestamp() * 1000)}})
            case _, [action]:
                fields = "".join(f"<{key}>{it}</{key}>" for key, it in issued(action, "SessionToken").items())
                result = f"<{action}Result><Credentials>{fields}</Credentials></{action}Result>"
                return f"<{action}Response>{result}</{action}Response>"
