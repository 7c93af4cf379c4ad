"""The day's figures. A run that failed or did not end counts as infinitely slow."""

import json
import math
import statistics
from collections.abc import Iterable
from dataclasses import dataclass

from .alone import Baseline
from .analysts import Day
from .client import Outcome
from .fleet import addresses
from .jobs import SHARES, Job
from .options import Options

FAIR_LOAD = 0.7


@dataclass
class Judged:
    outcome: Outcome
    is_warm: bool
    is_wrong: bool
    seconds_alone: float
    processor_seconds_alone: float


class Report:
    def __init__(self, options: Options, day: Day, baselines: dict[Job, Baseline]) -> None:
        self._options, self._day, self._threads = options, day, len(addresses(options))
        self._runs = [_judge(it, day.outcomes, baselines[it.job]) for it in day.outcomes]
        self._met_the_oracle = sum(baselines[it.job].has_met_the_oracle for it in day.outcomes)
        self.is_right = not any(run.is_wrong or run.outcome.error for run in self._runs)

        # The share of the threads that the analysts would use if no run delayed another.
        alone_s = statistics.mean(run.seconds_alone for run in self._runs)
        work_s = options.analysts * statistics.mean(run.processor_seconds_alone for run in self._runs) / self._threads
        self._offered = work_s / (options.think + alone_s)
        self.fair_think = round(work_s / FAIR_LOAD - alone_s, 2) if round(self._offered, 2) > FAIR_LOAD else None

    def write(self) -> None:
        """Prints the summary, and keeps it in a file after a line for each run."""
        lines = [
            vars(run.outcome) | {"size": run.outcome.job.size, "warm": run.is_warm, "alone": run.seconds_alone}
            for run in self._runs
        ]
        text = "".join(json.dumps(line, default=str) + "\n" for line in [*lines, self._summary()])
        (self._options.dir / f"day-think-{self._options.think:g}.jsonl").write_text(text)
        print(json.dumps(self._summary()), flush=True)

    def _summary(self) -> dict[str, object]:
        day, ended = self._day, sum(math.isfinite(run.outcome.seconds) for run in self._runs)
        return {
            "think": self._options.think,
            "seconds": round(day.seconds),
            "wrong": sum(run.is_wrong for run in self._runs),
            "failed_or_not_ended": len(self._runs) - ended,
            "checked_by_the_oracle": self._met_the_oracle,
            "restarted": sum((run.outcome.epochs or 1) > 1 for run in self._runs),
            "runs_an_hour": round(ended / day.seconds * 3600),
            "offered": round(self._offered, 2),
            "busy": round(day.processor_seconds / day.seconds / self._threads, 2),
            "think_for_70_percent": self.fair_think,
            **{size: _figures([run for run in self._runs if run.outcome.job.size == size]) for size in SHARES},
        }


def _judge(outcome: Outcome, others: list[Outcome], baseline: Baseline) -> Judged:
    is_warm = any(it.job == outcome.job and it.began + it.seconds < outcome.began for it in others)
    is_wrong = outcome.digest not in (None, baseline.digest)
    return Judged(outcome, is_warm, is_wrong, baseline.seconds[is_warm], baseline.processor_seconds[is_warm])


def _figures(runs: list[Judged]) -> dict[str, object]:
    return {
        "runs": len(runs),
        "seconds": _quantiles(run.outcome.seconds for run in runs),
        "seconds_alone": _quantiles(run.seconds_alone for run in runs),
        "times_alone": _quantiles(run.outcome.seconds / run.seconds_alone for run in runs),
    }


def _quantiles(values: Iterable[float]) -> dict[str, float]:
    """By nearest rank, so the 99th percentile of under 100 runs is the worst."""
    ordered = sorted(values)
    return {name: round(ordered[math.ceil(q * len(ordered)) - 1], 2) for name, q in [("median", 0.5), ("p99", 0.99)]}
