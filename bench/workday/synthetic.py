"""A day without a store: each range of days is a set of tables that the workers make. No day is appended."""

import json
import subprocess
from pathlib import Path

from .jobs import Job
from .options import SYNTHETIC, Options
from .source import DAYS_ASKED_ABOUT, DEAREST, TOTALS, Question


class Synthetic:
    def __init__(self, options: Options) -> None:
        self._options = options

    def open_for_the_day(self) -> None:
        pass

    def append(self) -> None:
        pass

    def submission(self, job: Job) -> tuple[str, str]:
        return job.plain_text(), self._root(job.days)

    def write_plain_files(self, job: Job, folder: Path) -> None:
        claims, seed = self._claims_and_seed(job.days)
        self._baton("gen", folder, "--claims", claims, "--seed", seed)

    def questions(self) -> list[Question]:
        """One worker of their own, which nothing befalls, gives their answers."""
        last = self._options.days
        roots = [self._root(range(day, day + 1)) for day in range(last - DAYS_ASKED_ABOUT, last)]
        return [self._answer(root, query.format(where="")) for root in roots for query in (TOTALS, DEAREST)]

    def _answer(self, root: str, query: str) -> Question:
        lines = self._baton("sql", query, "--data", root, "--workers", 1, "--json").splitlines()
        return Question(root, query, [json.loads(line) for line in lines])

    def _claims_and_seed(self, days: range) -> tuple[int, int]:
        return len(days) * self._options.claims_a_day, self._options.seed * 1_000_000 + days[0]

    def _root(self, days: range) -> str:
        claims, seed = self._claims_and_seed(days)
        return f"{SYNTHETIC}claims={claims},seed={seed}"

    def _baton(self, *words: object) -> str:
        command = [str(word) for word in (self._options.baton, *words)]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout
