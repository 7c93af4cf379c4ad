"""The promises hold with mutual TLS, tokens and data roots as they do without."""

import contextlib
import shlex
import ssl
import time
import urllib.request

from harness import BATON, baton, wait_for

from .fleet import Fleet, kill, start
from .test_disks import come_back_spoilt
from .test_processes import OUTAGE_S


class SecuredFleet(Fleet):
    """Each node has a certificate for its own address, and the clients are one analyst."""

    def __init__(self, folder, data):
        super().__init__(folder)
        self.authority, self.data, self.binary = self.folder / "authority", data, self.folder / "baton"
        baton("certs", "--dir", self.authority, *(node.host for node in self.nodes))
        token = baton("token", "ann", "--dir", self.authority).stdout.strip()
        command = ["env", f"BATON_CA={self.authority}/ca.pem", f"BATON_TOKEN={token}", str(BATON)]
        self.binary.write_text(f'#!/bin/sh\nexec {shlex.join(command)} "$@"\n')
        self.binary.chmod(0o755)

    def protection(self, node):
        roots = ["--allow-data", self.data] if node in self.workers else []
        return ["--tls", self.authority / "machines" / node.host, *roots]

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


def test_a_secured_fleet_meets_one_fault_of_each_kind(load, claims, tmp_path):
    fleet = SecuredFleet(tmp_path, claims)
    with load(fleet) as trial:
        victim = trial.lead()
        with trial.fault("kill a worker"):
            victim.kill()
            trial.outlast()
        victim.start()

        victim = trial.lead()
        with trial.fault("freeze a worker"):
            victim.pause()
            trial.outlast()
        victim.wake()

        come_back_spoilt(trial, fleet.members[0], "empty")
        fleet.wait_for_member(fleet.members[0])

        trial.lead()
        with trial.fault("no quorum", outage=True):
            kill(fleet.members[1:])
            time.sleep(OUTAGE_S)
        start(fleet.members)
        trial.outlast()

        with trial.fault("kill every node"):
            kill(fleet.nodes)
            start(fleet.nodes)
