"""What the day has brought so far. It is written as it happens, so a day that is cut short can still be reported."""

import json
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from .client import Outcome
from .gauges import Gauges
from .jobs import schedule
from .options import Options
from .questions import Answer


def path(options: Options, kind: str) -> Path:
    return options.dir / f"{kind}-{options.upgrade}-think-{options.think:g}.jsonl"


class Recorder:
    def __init__(self, options: Options) -> None:
        self._path, self._lock = path(options, "record"), threading.Lock()
        self._path.write_text("")

    def run(self, outcome: Outcome) -> None:
        """It replaces what was noted of that run before."""
        self._append(vars(outcome) | {"job": str(outcome.job)})

    def answer(self, answer: Answer) -> None:
        self._append({"answer": vars(answer)})

    def machines(self, gauges: dict[str, Gauges]) -> None:
        self._append({"at": time.time(), "machines": gauges})

    def _append(self, line: object) -> None:
        with self._lock, self._path.open("a") as file:
            file.write(json.dumps(line) + "\n")


@dataclass
class Reading:
    at: float
    machines: dict[str, Gauges]
    """One that did not answer keeps its last figures."""


def read(options: Options) -> tuple[list[Outcome], list[Answer], list[Reading]]:
    jobs = {str(job): job for job in schedule(options)}
    outcomes, answers, readings = {}, [], []
    machines: dict[str, Gauges] = {}
    # What follows the last newline is torn.
    for line in map(json.loads, path(options, "record").read_text().split("\n")[:-1]):
        if "machines" in line:
            machines = machines | {host: Gauges(*it) for host, it in line["machines"].items()}
            readings.append(Reading(line["at"], machines))
        elif "answer" in line:
            answers.append(Answer(**line["answer"]))
        else:
            outcomes[line["id"]] = Outcome(**line | {"job": jobs[line["job"]]})
    return list(outcomes.values()), answers, readings
