"""A run on a cluster that is already up."""

import json
import tempfile
import time
import urllib.request
from pathlib import Path

from measure import CACHE

# isort: split
import oracle


class Run:
    """A run that is watched over HTTP, as starting a command would take longer than some of what is measured."""

    def __init__(self, cluster, bench, workflow=None, id="run"):
        self.cluster, self.id, self.node = cluster, id, cluster.nodes("worker")[0]
        text = workflow or bench.workflow.read_text()
        body = {
            "id": id,
            "workflow": text,
            "data": str(bench.data.resolve()),
            "owner": "bench",
            "workers": cluster.width,
        }
        self.began, self.coordinator = time.time(), None
        self.ask("", json.dumps(body).encode())

    def ask(self, path, body=None):
        url = f"http://{self.node['address']}/v1/runs{path}"
        request = urllib.request.Request(url, body, {"content-type": "application/json"})
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))

    def until(self, holds):
        """The first status that `holds`, and when it came."""
        while not holds(status := self.ask(f"/{self.id}")):
            self.coordinator = status["coordinator"] or self.coordinator
            assert status["phase"] not in ("finished", "failed"), f"the run ended too soon: {status}"
            # A status names the whole worker group, and asking for it must not be what keeps the coordinator busy.
            time.sleep(max(0.003, self.cluster.width / 20_000))
        return status, time.time()

    def finish(self, want):
        """Checks the answer. Returns the seconds from submit to the last saved version."""
        _, ended = self.until(lambda status: status["phase"] == "finished")
        with tempfile.TemporaryDirectory(dir=CACHE) as out:
            self.cluster.command("results", self.id, "--out", Path(out, "out"))
            oracle.compare(want, Path(out, "out"))
        return ended - self.began
