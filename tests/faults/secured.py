"""A fleet with mutual TLS, tokens and data roots."""

import contextlib
import os
import re
import shlex
import ssl
import urllib.request

from harness import BATON, baton, wait_for

from .fleet import Fleet


class SecuredFleet(Fleet):
    """Each node has a certificate for its own address, and the clients are one analyst."""

    def __init__(self, folder, data, *size, **settings):
        super().__init__(folder, *size, **settings)
        self.authority, self.data, self.binary = self.folder / "authority", data, self.folder / "baton"
        baton("certs", "--dir", self.authority, *(node.host for node in self.nodes))
        self._client = BATON
        self.use_token("none-yet")

    def use_client(self, binary):
        self._client = binary
        self.use_token(self._token)

    def token(self, *options, **how):
        """Waits for a worker that can say what it must name."""
        words = ["token", *options, "--dir", self.authority, "--cluster", self.addresses]
        return wait_for("a token", lambda: baton(*words, binary=self.binary, check=False, **how).stdout.strip())

    def wait_for_workers(self):
        if self._token == "none-yet":
            self.wait_until_ready()
            self.use_token(self.token("ann"))
        super().wait_for_workers()

    def use_token(self, token):
        self._token = token
        variables = (f"{name}={value}" for name, value in self.credentials().items())
        command = [*self.network.enter(), "env", *variables, str(self._client)]
        self.binary.write_text(f'#!/bin/sh\nexec {shlex.join(command)} "$@"\n')
        self.binary.chmod(0o755)

    def credentials(self):
        return {"BATON_CA": f"{self.authority}/ca.pem", "BATON_TOKEN": self._token}

    def protection(self, node):
        roots = ["--allow-data", self.data] if node in self.workers else []
        return ["--tls", self.authority / "machines" / node.host, *roots]

    def forget_in_recovery(self, token, asked, *gone):
        """Is refused with an admin's `token`, makes the one that the refusal asks for, and tries with that."""
        words = ["forget", *(it.name for it in gone), "--cluster", ",".join(it.address for it in asked)]
        variables = os.environ | self.credentials()
        refusal = baton(*words, env=variables | {"BATON_TOKEN": token}, check=False).stderr
        advice = re.search(r"`baton (token .*) AUTHORITY`", refusal)
        assert advice, refusal
        token = baton(*advice[1].split(), self.authority).stdout.strip()
        return baton(*words, env=variables | {"BATON_TOKEN": token}, check=False)

    def wait_for_member(self, member):
        machine = self.authority / "machines" / member.host
        context = ssl.create_default_context(cafile=machine / "ca.pem")
        context.load_cert_chain(machine / "node.pem", machine / "node.key")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

        def votes():
            with (
                contextlib.suppress(OSError),
                opener.open(f"https://{member.address}/v3/kv/range", b'{"key": "eA=="}', 2),
            ):
                return True

        wait_for(f"{member.name} to vote", votes)
