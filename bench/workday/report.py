"""The day's figures. A run that failed or did not end counts as infinitely slow."""

import json
import math
import statistics
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from . import alone, causes, gauges, record
from .alone import Baseline
from .client import Outcome
from .fleet import addresses
from .jobs import SHARES, Job, schedule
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
    def __init__(self, options: Options, baselines: dict[Job, Baseline]) -> None:
        self._options, self._threads = options, len(addresses(options))
        outcomes, self._answers, self._readings = record.read(options)
        self._lost_epochs = causes.of_lost_epochs(options.dir / "logs")
        self._runs = [_judge(it, outcomes, baselines[it.job]) for it in outcomes]
        self._met_the_oracle = sum(baselines[it.job].has_met_the_oracle for it in outcomes)
        self._not_begun = len(schedule(options)) - len(outcomes)
        self.is_right = not self._not_begun and not any(
            run.is_wrong or run.outcome.error or not run.outcome.digest for run in self._runs
        )
        self.is_right &= not any(answer.is_wrong or answer.error for answer in self._answers)

        # The share of the threads that the analysts would use if no run delayed another.
        alone_s = statistics.mean(run.seconds_alone for run in self._runs)
        work_s = options.analysts * statistics.mean(run.processor_seconds_alone for run in self._runs) / self._threads
        self._offered = work_s / (options.think + alone_s)
        self.fair_think = round(work_s / FAIR_LOAD - alone_s, 2) if round(self._offered, 2) > FAIR_LOAD else None

    def write(self) -> None:
        """Prints the summary, and keeps it in a file after a line for each run."""
        summary = self._summary()
        text = "".join(json.dumps(line, default=str) + "\n" for line in [*map(self._line, self._runs), summary])
        record.path(self._options, "day").write_text(text)
        print(json.dumps(summary), flush=True)

    def _line(self, run: Judged) -> dict[str, object]:
        outcome = run.outcome
        line = vars(outcome) | {"size": outcome.job.size, "warm": run.is_warm, "alone": run.seconds_alone}
        stolen = max(self._cores("stolen", outcome.began, outcome.began + outcome.seconds), default=0)
        return line | {"lost_epochs": self._lost_epochs.get(outcome.id, {}), "most_cores_stolen": round(stolen, 1)}

    def _cores(self, gauge: str, began: float = 0, ended: float = math.inf) -> list[float]:
        """That gauge's rate on each machine, between the readings that enclose those times."""
        first = next((it for it in reversed(self._readings) if it.at <= began), self._readings[0])
        last = next((it for it in self._readings if it.at >= ended), self._readings[-1])
        return [
            (getattr(last.machines[host], gauge) - getattr(before, gauge)) / (last.at - first.at)
            for host, before in first.machines.items()
            if last.at > first.at
        ]

    def _summary(self) -> dict[str, object]:
        first, last = self._readings[0], self._readings[-1]
        seconds, ended = last.at - first.at, sum(math.isfinite(run.outcome.seconds) for run in self._runs)
        by_size = {size: [run for run in self._runs if run.outcome.job.size == size] for size in SHARES}
        return {
            "upgrade": self._options.upgrade,
            "machines_upgraded": sum(it.is_upgraded for it in last.machines.values()),
            "think": self._options.think,
            "seconds": round(seconds),
            "not_begun": self._not_begun,
            "wrong": sum(run.is_wrong for run in self._runs),
            "failed_or_not_ended": len(self._runs) - ended,
            "checked_by_the_oracle": self._met_the_oracle,
            "restarted": sum((run.outcome.epochs or 1) > 1 for run in self._runs),
            "lost_epochs": sum((self._lost_epochs.get(run.outcome.id, Counter()) for run in self._runs), Counter()),
            "runs_an_hour": round(ended / seconds * 3600),
            "offered": round(self._offered, 2),
            "busy": round(gauges.workers_seconds(first.machines, last.machines) / seconds / self._threads, 2),
            "cores_of_a_machine": {gauge: _quantiles(self._cores(gauge)) for gauge in ("busy", "stolen")},
            "think_for_70_percent": self.fair_think,
            "queries": {
                "asked": len(self._answers),
                "wrong": sum(answer.is_wrong for answer in self._answers),
                "failed": sum(bool(answer.error) for answer in self._answers),
                "seconds": _quantiles([answer.seconds for answer in self._answers] or [0]),
            },
            **{size: _figures(runs) for size, runs in by_size.items() if runs},
        }


def report(options: Options) -> Report:
    """Of the day that was last played with these options. It is also written."""
    figures = Report(options, alone.read(options))
    figures.write()
    return figures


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
