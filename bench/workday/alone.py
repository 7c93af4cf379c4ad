"""Each of the day's jobs by itself on a calm fleet: its time, its work and its answer."""

import json
import shutil
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from . import causes, gauges
from .client import Client
from .jobs import Job, runs_before_the_append, schedule
from .options import Options
from .source import source_of

SIDE_BY_SIDE = 6
IDLE_S = 3


@dataclass
class Baseline:
    """Each list has the job's first run, and then, if the day repeats the job, a second."""

    digest: str | None
    seconds: list[float]
    processor_seconds: list[float]
    parts: list[causes.Parts]
    has_met_the_oracle: bool = False


def measure(options: Options) -> None:
    """The jobs come in the day's order, so a first run finds in the caches what it will find on the day.

    Days are alike. So of the jobs with one workflow and size, whose days an earlier job has or has not read, only the
    first is timed. The others take its times, and are run side by side for their answers."""
    jobs, source = schedule(options), source_of(options)
    client = Client(options, source, "alone")
    source.open_for_the_day()
    client.wait_for_the_fleet()
    repeats, idle = Counter(jobs), _idle_cores(options)
    baselines: dict[Job, Baseline] = {}
    timed: dict[object, Baseline] = {}
    untimed: list[Job] = []
    for number, job in enumerate(jobs):
        if number == runs_before_the_append(options):
            source.append()
        if job in baselines:
            continue
        is_read = any(it.days == job.days and it not in untimed for it in baselines)
        kind = job if job.size == "all" else (job.workflow, job.size, is_read)
        if kind in timed:
            untimed.append(job)
        else:
            timed[kind] = _measure_job(options, client, job, min(2, repeats[job]) if job.size == "all" else 2, idle)
            print(f"alone: {job}:", *(f"{it:.2f} s" for it in timed[kind].seconds), flush=True)
        baselines[job] = timed[kind]
    with ThreadPoolExecutor(SIDE_BY_SIDE) as pool:
        answers = pool.map(lambda job: _measure_job(options, client, job, 1, idle), untimed)
        for job, it in zip(untimed, answers, strict=True):
            baselines[job] = replace(baselines[job], digest=it.digest, has_met_the_oracle=it.has_met_the_oracle)
    (options.dir / "alone.json").write_text(json.dumps({str(job): vars(it) for job, it in baselines.items()}))


def read(options: Options) -> dict[Job, Baseline]:
    stored = json.loads((options.dir / "alone.json").read_text())
    return {job: Baseline(**stored[str(job)]) for job in schedule(options)}


def _idle_cores(options: Options) -> float:
    """What the workers use without any run. Of two looks the lesser counts, as a fleet that is new has more to do."""

    def look() -> float:
        began, before = time.monotonic(), gauges.read(options.hosts)
        time.sleep(IDLE_S)
        seconds = time.monotonic() - began
        return gauges.workers_seconds(before, gauges.read(options.hosts)) / seconds

    return min(look(), look())


def _measure_job(options: Options, client: Client, job: Job, times: int, idle_cores: float) -> Baseline:
    baseline = Baseline(None, [], [], [])
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        for number in range(times):
            began, before = time.monotonic(), gauges.read(options.hosts)
            outcome = client.run(job, inspect=partial(shutil.move, dst=Path(folder, f"got-{number}")))
            if outcome.error or baseline.digest not in (None, outcome.digest):
                raise SystemExit(outcome.error or f"WRONG ANSWER: two calm runs of {job} differ")
            baseline.digest = outcome.digest
            baseline.seconds.append(outcome.seconds)
            idle_s = idle_cores * (time.monotonic() - began)
            baseline.processor_seconds.append(
                max(0, gauges.workers_seconds(before, gauges.read(options.hosts)) - idle_s)
            )
            client.explain(outcome)
            baseline.parts.append(outcome.parts | {"submitting": outcome.submitting})
        if len(job.days) * options.claims_a_day <= options.oracle_up_to:
            _ask_the_oracle(options, job, Path(folder))
            baseline.has_met_the_oracle = True
    return baseline


def _ask_the_oracle(options: Options, job: Job, folder: Path) -> None:
    """It is given plain files of only the job's days, so it also checks the choice of files and of the snapshot."""
    import oracle  # A full-sized day has no job so small, and so needs no DuckDB.

    source_of(options).write_plain_files(job, folder / "data")
    oracle.run(oracle.Workflow.parse(job.plain_text()), folder / "data", folder / "want", threads=4)
    try:
        oracle.compare(folder / "want", folder / "got-0")
    except oracle.Difference as difference:
        raise SystemExit(f"WRONG ANSWER in {job}: {difference}") from None
