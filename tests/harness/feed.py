"""A run that goes only as far as a test lets it, because the test hands it its stream one batch at a time."""

import shutil

from .cases import load_cases


class FedRun:
    """Submits the case loop/carry_in_flight with only its first batch there."""

    LAST = 12

    def __init__(self, cluster, folder, *submit_options):
        self.cluster, self.folder = cluster, folder
        (self.case,) = (case for case in load_cases("loop") if case.name == "loop/carry_in_flight")
        self.workflow, self.data = self.case.write(folder)
        self.want = self.case.answer(self.data, folder / "want")
        self._held_back = shutil.move(self.data / "days", folder / "held-back")
        (self.data / "days").mkdir()
        self._fed = 0
        self.feed(1)
        self.id = cluster.submit(self.workflow, self.data, *submit_options)

    def feed(self, through):
        for batch in range(self._fed + 1, through + 1):
            shutil.move(self._held_back / str(batch), self.data / "days")
        self._fed = through

    def advance(self, through):
        self.feed(through)
        return self.cluster.wait_for_version(self.id, through)

    def results(self, *options, check=True):
        self.cluster.command("results", self.id, "--out", self.folder / "got", *options, check=check)
        return self.folder / "got"
