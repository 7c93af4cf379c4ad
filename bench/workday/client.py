"""One run through the `baton` command, timed from its submission until its last row is on the analyst's disk."""

import contextlib
import json
import math
import os
import random
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from . import causes
from .fleet import addresses
from .jobs import Job
from .options import Options
from .source import Source

# Commands try for so long, which outlasts any death of the day.
RETRY_S = 120


@dataclass
class Outcome:
    job: Job
    id: str
    began: float
    submitting: float | None = None
    seconds: float = math.inf
    """Infinite if the run failed, or did not end."""
    digest: str | None = None
    epochs: int | None = None
    error: str | None = None
    parts: causes.Parts = field(default_factory=dict)


class Client:
    def __init__(
        self, options: Options, source: Source, owner: str, note: Callable[[Outcome], object] = lambda outcome: None
    ) -> None:
        """`note` is told of a run when it begins, and whenever more is known."""
        self._source, self._note = source, note
        self._options, self._environment = options, os.environ | {"BATON_OWNER": owner}
        known = addresses(options)
        self._cluster = ",".join(random.Random(owner).sample(known, min(len(known), 2 * options.workers + 1)))

    def wait_for_the_fleet(self) -> None:
        deadline = time.time() + RETRY_S
        while time.time() < deadline:
            try:
                if len(self._ask("status", "--workers", "--json").splitlines()) == len(addresses(self._options)):
                    self._ask("status")
                    return
            except subprocess.CalledProcessError:
                pass
            time.sleep(0.5)
        raise SystemExit(f"the fleet is not up after {RETRY_S} s; see {self._options.dir}/logs on its machines")

    def run(
        self,
        job: Job,
        on_submitted: Callable[[], object] = lambda: None,
        inspect: Callable[[Path], object] = lambda out: None,
    ) -> Outcome:
        with tempfile.TemporaryDirectory(dir=self._options.dir) as folder:
            file, out, run = Path(folder, "workflow.yaml"), Path(folder, "out"), f"{job}-{uuid.uuid4().hex[:8]}"
            text, data = self._source.submission(job)
            file.write_text(text)
            outcome = Outcome(job, run, time.time())
            self._note(outcome)
            try:
                try:
                    self._ask("submit", file, "--data", data, "--id", run)
                finally:
                    on_submitted()
                outcome.submitting = round(time.time() - outcome.began, 3)
                self._ask("results", run, "--follow", "--out", out)
                outcome.seconds = time.time() - outcome.began
                outcome.digest = self._command("digest", out)
                self._read_status(outcome)
                inspect(out)
            except subprocess.TimeoutExpired:
                outcome.error = f"{run} did not end"
                with contextlib.suppress(subprocess.SubprocessError):
                    self._read_status(outcome)
                self._ask("cancel", run, check=False)
            except subprocess.CalledProcessError as failure:
                outcome.error = f"{run}: {failure.stderr[-500:]}"
        self._note(outcome)
        return outcome

    def sql(self, query: str, data: str) -> str:
        return self._ask("sql", query, "--data", data, "--json")

    def explain(self, outcome: Outcome) -> None:
        """Its figures may have died with a machine."""
        with contextlib.suppress(subprocess.SubprocessError):
            text = self._command("explain", outcome.id, "--json", "--cluster", self._cluster)
            outcome.parts |= causes.of_explanation(json.loads(text))
            self._note(outcome)

    def _read_status(self, outcome: Outcome) -> None:
        status = json.loads(self._ask("status", outcome.id, "--json"))
        outcome.epochs, outcome.parts = status["epoch"], causes.of_status(status)

    def _ask(self, *words: object, check: bool = True) -> str:
        return self._command(*words, "--cluster", self._cluster, "--timeout", RETRY_S, check=check)

    def _command(self, *words: object, check: bool = True) -> str:
        command, limit = [str(word) for word in (self._options.baton, *words)], self._options.patience
        done = subprocess.run(
            command, env=self._environment, timeout=limit, check=check, capture_output=True, text=True
        )
        return done.stdout.strip()
