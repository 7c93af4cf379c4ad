"""The day itself: each analyst thinks, takes the schedule's next job, waits for its rows, and asks a query."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from . import gauges
from .client import Client, Outcome
from .jobs import Job, runs_before_the_append, schedule
from .options import Options
from .questions import ask
from .record import Recorder
from .source import source_of

METER_EVERY_S = 5


class Day:
    def __init__(self, options: Options) -> None:
        self._options, self._source, self._recorder = options, source_of(options), Recorder(options)
        self._jobs, self._taken, self._lock = schedule(options), 0, threading.Lock()
        self._all_taken, self._questions = threading.Event(), self._source.questions()
        self._submissions_over_all: list[threading.Event] = []

    def play(self, start: float) -> None:
        options, operator = self._options, Client(self._options, self._source, "operator", self._recorder.run)
        self._source.open_for_the_day()
        operator.wait_for_the_fleet()
        if (early_s := start - time.time()) < 0:
            raise SystemExit(f"the fleet was ready only {-early_s:.0f} s after the day's start")
        time.sleep(early_s)
        self._recorder.machines(gauges.read(options.hosts))
        with ThreadPoolExecutor(options.analysts) as pool:
            analysts = busy = {pool.submit(self._work, f"analyst-{number}") for number in range(options.analysts)}
            while busy:
                busy = wait(busy, METER_EVERY_S).not_done
                self._recorder.machines(gauges.read(options.hosts))
        # Only now, so that it adds nothing to the day's load.
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(operator.explain, [outcome for analyst in analysts for outcome in analyst.result()]))

    def _work(self, name: str) -> list[Outcome]:
        client = Client(self._options, self._source, name, self._recorder.run)
        chance = random.Random(f"{self._options.seed}-{name}")
        outcomes: list[Outcome] = []
        while True:
            self._all_taken.wait(chance.uniform(0, 2 * self._options.think))
            submitted = threading.Event()
            if not (job := self._next_job(submitted)):
                return outcomes
            outcomes.append(client.run(job, submitted.set))
            self._recorder.answer(ask(client, chance.choice(self._questions)))

    def _next_job(self, submitted: threading.Event) -> Job | None:
        with self._lock:
            if self._all_taken.is_set():
                return None
            if self._taken == runs_before_the_append(self._options):
                # Otherwise either snapshot would be right for them.
                for earlier in self._submissions_over_all:
                    earlier.wait()
                self._source.append()
            job = self._jobs[self._taken]
            self._taken += 1
            if self._taken == len(self._jobs):
                self._all_taken.set()
            if job.size == "all":
                self._submissions_over_all.append(submitted)
            return job
