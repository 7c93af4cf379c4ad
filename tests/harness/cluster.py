"""A cluster of real processes on this host, from `baton up`."""

import json
from pathlib import Path

from .client import Client
from .command import Processes, assert_no_panic, baton


class Cluster(Client):
    """Up inside a `with` block. On the way out it checks that no node panicked and that `down` left nothing."""

    def __init__(self, folder, workers, *options, threads=2, **variables):
        self.folder = Path(folder)
        self.file = self.folder / "cluster.json"
        super().__init__(self.file, workers)
        self.options = ["--workers", workers, "--threads", threads, *options]
        self.processes = Processes(**variables)
        self.by_hand = []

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
        for process in self.by_hand:
            process.kill()
            process.wait()
        with self.processes:
            baton("down", "--dir", self.folder)
        assert_no_panic(self.folder / "logs")

    def up(self, check=True):
        """Starts the cluster, or whichever of its nodes are down."""
        return baton("up", "--dir", self.folder, *self.options, env=self.processes.env, check=check)

    def nodes(self, role=None):
        return [node for node in json.loads(self.file.read_text())["nodes"] if role in (None, node["role"])]
