"""A run that goes only as far as a test lets it, because the test hands it its stream one batch at a time."""

import shutil

import oracle

from .cases import load_case


class FedRun:
    """Submits a case with one stream, of which only the first batch is there. `last` is its last version.

    `root` is the path at which the workers see the data, if that is another.
    """

    def __init__(self, cluster, folder, *submit_options, case="loop/carry_in_flight", root=None):
        self.cluster, self.folder, self.case = cluster, folder, load_case(case) if isinstance(case, str) else case
        self.workflow, self.data = self.case.write(folder)
        self.want = self.case.answer(self.data, folder / "want")
        workflow = oracle.Workflow.parse(self.case.workflow)
        (stream,) = workflow.streams()
        self.last = workflow.iterations
        self.batches = self.data / workflow.inputs[stream].split("/")[0]
        self._held_back = shutil.move(self.batches, folder / "held-back")
        self.batches.mkdir()
        self._fed = set()
        self.feed(1)
        self.id = cluster.submit(self.workflow, root or self.data, *submit_options)

    def feed(self, through):
        self.hand_over(range(1, through + 1))

    def hand_over(self, batches):
        """Those of the batches that it has not had. The run stops at the first that it lacks."""
        for batch in sorted(set(batches) - self._fed):
            (self._held_back / str(batch)).rename(self.batches / str(batch))
            self._fed.add(batch)

    def advance(self, through):
        self.feed(through)
        return self.cluster.wait_for_version(self.id, through)

    def advance_with_digests(self, through, noted):
        """The run then lacks the later batches `noted`, but has their digests from an epoch that pinned them ahead."""
        self.hand_over(noted)
        for version in range(through - 3, through):
            self.advance(version)
        self.cluster.command("pause", self.id)
        self.cluster.wait_for_phase(self.id, "paused")
        for batch in noted:
            (self.batches / str(batch)).rename(self._held_back / str(batch))
            self._fed.remove(batch)
        self.cluster.command("resume", self.id)
        self.advance(through)

    def results(self, *options, check=True):
        self.cluster.command("results", self.id, "--out", self.folder / "got", *options, check=check)
        return self.folder / "got"

    def finish(self):
        """Feeds the rest, and checks the whole output."""
        self.feed(self.last)
        oracle.compare(self.want, self.results("--follow"))
