"""The place where a frozen cluster lives. Its folders hold paths and ports, which are the same here on any machine."""

import shlex
import subprocess
from pathlib import Path

from harness import Processes, baton, wait_for
from harness.client import Client

HOME = Path("/var/opt")
DATA = HOME / "data"
KINDS = {
    "embedded": [],
    "etcd": ["--etcd", 3],
    "secured": ["--etcd", 3, "--secure", "--allow-data", DATA, "--allow-data", "synthetic:"],
}
WORKERS = 3
# The most that `baton token` allows.
TOKEN_DAYS = 7300


class Host(Client):
    """Its commands run in `namespaces`, and see `folder` as `HOME`. The cluster is in `folder/kind/cluster`."""

    def __init__(self, namespaces, folder, kind, binary):
        self.folder, self.own, self.cluster = folder, folder / kind, HOME / kind / "cluster"
        namespaces.shell(f"mount --bind {shlex.quote(str(folder))} {HOME}")
        wrapper = folder / "baton"
        wrapper.write_text(f'#!/bin/sh\nexec {shlex.join([*namespaces.enter(), str(binary)])} "$@"\n')
        wrapper.chmod(0o755)
        super().__init__(self.cluster, WORKERS, wrapper)
        self.processes = Processes(BATON_OWNER="ann", BATON_SINK_BYTES_PER_WORKER="64KiB")
        self.env = self.processes.env

    def baton(self, *arguments, check=True, **variables):
        return baton(*arguments, check=check, env=self.env | variables, binary=self.binary)

    def up(self, *options):
        self.baton("up", "--dir", self.cluster, *options)
        wait_for("the cluster to answer", lambda: self.command("status", check=False).returncode == 0)

    def down(self):
        self.baton("down", "--dir", self.cluster)

    def begin_up(self):
        return subprocess.Popen([self.binary, "up", "--dir", self.cluster], env=self.env)

    def kill(self):
        # `up` may start another node while the first are killed.
        wait_for("every node to die", lambda: self.processes.kill() or not self.processes.alive())

    def feed(self):
        """Hands the streams the batches that were held back."""
        for batch in sorted(self.folder.glob("later/*/*")):
            batch.rename(self.folder / "data" / batch.relative_to(self.folder / "later"))
