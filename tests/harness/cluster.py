"""A cluster of real processes on this host, and the commands that a client sends it."""

import json
from pathlib import Path

from .command import Processes, baton, wait_for

ENDED = ("finished", "failed", "cancelled")


class Cluster:
    """Up inside a `with` block. On the way out it checks that no node panicked and that `down` left nothing."""

    def __init__(self, folder, workers, *options, **variables):
        self.folder = Path(folder)
        self.file = self.folder / "cluster.json"
        self.options = ["--workers", workers, *options]
        self.processes = Processes(**variables)

    def __enter__(self):
        try:
            self.up()
        except BaseException:
            self.processes.kill()
            raise
        return self

    def __exit__(self, failure, *_):
        if failure:
            self.processes.kill()
            return
        with self.processes:
            baton("down", "--dir", self.folder)
        for log in self.folder.rglob("*.log"):
            panics = [line for line in log.read_text(errors="replace").splitlines() if "panicked at" in line]
            assert not panics, f"{log}: {panics[0]}"

    def up(self, check=True):
        """Starts the cluster, or whichever of its nodes are down."""
        return baton("up", "--dir", self.folder, *self.options, env=self.processes.env, check=check)

    def nodes(self, role=None):
        return [node for node in json.loads(self.file.read_text())["nodes"] if role in (None, node["role"])]

    def command(self, *arguments, check=True):
        return baton(*arguments, "--cluster", self.file, check=check)

    def run(self, workflow, data, out, check=True):
        return self.command("run", workflow, "--data", data, "--out", out, check=check)

    def submit(self, workflow, data, *options):
        return self.command("submit", workflow, "--data", data, *options).stdout.strip()

    def status(self, run):
        return json.loads(self.command("status", run, "--json").stdout)

    def wait_for_status(self, run, what, holds):
        """Returns the first status that `holds`, and fails at once if the run ends without one."""

        def probe():
            status = self.status(run)
            assert holds(status) or status["phase"] not in ENDED, f"waited for {what}, but the run ended: {status}"
            return holds(status) and status

        return wait_for(what, probe)

    def wait_for_version(self, run, version):
        return self.wait_for_status(run, f"version {version}", lambda status: (status["saved_version"] or 0) >= version)

    def wait_for_phase(self, run, phase):
        return self.wait_for_status(run, f"the phase {phase}", lambda status: status["phase"] == phase)
