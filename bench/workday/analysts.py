"""The day itself: each analyst thinks, takes the schedule's next job, and waits for its rows."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from .client import Client, Outcome
from .fleet import Meter
from .jobs import Job, runs_before_the_append, schedule
from .lake import Lake
from .options import Options

METER_EVERY_S = 5


class Day:
    def __init__(self, options: Options) -> None:
        self.outcomes: list[Outcome] = []
        self.seconds = self.processor_seconds = 0.0
        self._options, self._lake = options, Lake(options)
        self._jobs, self._lock = enumerate(schedule(options)), threading.Lock()
        self._submissions_over_all: list[threading.Event] = []

    def play(self, start: float) -> None:
        self._lake.open_for_the_day()
        Client(self._options, "operator").wait_for_the_fleet()
        if (early_s := start - time.time()) < 0:
            raise SystemExit(f"the fleet was ready only {-early_s:.0f} s after the day's start")
        time.sleep(early_s)
        meter = Meter(self._options)
        with ThreadPoolExecutor(self._options.analysts) as pool:
            analysts = [pool.submit(self._work, f"analyst-{number}") for number in range(self._options.analysts)]
            while wait(analysts, METER_EVERY_S).not_done:
                self.processor_seconds += meter.read()
        self.processor_seconds += meter.read()
        self.seconds = max(analyst.result() for analyst in analysts) - start

    def _work(self, name: str) -> float:
        """Gives the time at which this analyst's last run ended."""
        client, chance, ended = Client(self._options, name), random.Random(f"{self._options.seed}-{name}"), 0.0
        while True:
            time.sleep(chance.uniform(0, 2 * self._options.think))
            submitted = threading.Event()
            if not (job := self._next_job(submitted)):
                return ended
            self.outcomes.append(client.run(job, submitted.set))
            ended = time.time()

    def _next_job(self, submitted: threading.Event) -> Job | None:
        with self._lock:
            number, job = next(self._jobs, (None, None))
            if number == runs_before_the_append(self._options):
                # Otherwise either snapshot would be right for them.
                for earlier in self._submissions_over_all:
                    earlier.wait()
                self._lake.append()
            if job and job.size == "all":
                self._submissions_over_all.append(submitted)
            return job
