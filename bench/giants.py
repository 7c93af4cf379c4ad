#!/usr/bin/env python3
"""The bad day in miniature, on one host: do runs over all claims end, beside a slow store and machines that die?

24 workers, each a machine, read from a store of 12 busy servers, of which one has 40% of the others' speed. As on a
fleet of 400, a worker has ten splits of claims, its window holds two requests, and a giant is guessed to need 60% of
its memory. One read in a hundred stalls for 5 s. A machine dies every 20 s, and is back after 10. From 20 s on, one
machine after another gets SIGTERM and is started again. Analysts submit small and medium runs all the while. The giants
come 10 s apart. A holder stands in for a giant that has filled memory and gets nowhere: it is guessed to be small, and
the store holds its last row group back for good.

Each kind of run is first timed alone, with the same store, which takes a minute. The day takes up to six more. It exits
with 1 if an answer is wrong, or an aim is missed: a giant ends within six times its time alone, other runs within
three, and no more than a tenth of the claims' bytes is fetched again while its first reader lives. Run it from the
repository's root.

bench/giants.py
bench/giants.py --giants calibrate --seconds 200 --without restarts stalls
"""

import argparse
import contextlib
import itertools
import math
import random
import shutil
import signal
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

import measure  # noqa: F401 (it goes on in the project's Python environment)

# isort: split
import pyarrow.parquet as pq

from harness.slow_store import Read, Store
from miniature.fleet import Fleet, Json, wait_for
from miniature.tables import example, sums, write_book, write_rows

T = TypeVar("T")


class Size(NamedTuple):
    claims: int
    files: int
    workers: int
    books: int
    analysts: int
    thought_s: float


WORKERS, SERVERS, CLAIMS, STORE_RATE, SLOW = 24, 12, 18_000_000, 36e6, 0.4
DEATH_EVERY_S, RESTARTS_FROM_S, STALL_S = 20, 20, 5
SIZES = {"small": Size(100_000, 2, 2, 8, 4, 3), "medium": Size(1_000_000, 16, 8, 3, 2, 8)}
HOLDER_FILES, HOLDER_GROUPS, HOLDER_COLUMNS = 8 * WORKERS, 2, 48
PARTS = "deaths", "restarts", "stalls", "analysts"


@dataclass
class Calm:
    seconds: dict[str, float]
    claims_bytes: int
    digest: str


def side_by_side(plays: Iterable[Callable[[], T]]) -> list[T]:
    with ThreadPoolExecutor(len(plays := list(plays))) as pool:
        return [it.result() for it in [pool.submit(play) for play in plays]]


@contextlib.contextmanager
def small_fleet(folder: Path, name: str, memory: str) -> Iterator[Fleet]:
    with Store(folder / "lake", SERVERS, 1 << 16) as store:
        store.limit(STORE_RATE, 0.002)
        store.slow_prefix, store.shares = ("all", *SIZES), True
        store.rates[0], store.request_s[0] = store.rates[0] * SLOW, store.request_s[0] / SLOW
        settings = {"BATON_SPLIT_BYTES": "65536", "BATON_S3_WINDOW": "12MiB"}
        with Fleet(folder / name, store, WORKERS, memory, settings) as fleet:
            yield fleet


def seconds_of(fleet: Fleet, run: str, workflow: str, data: str, width: int, over: threading.Event) -> float:
    """Negative if the day ends first."""
    began = time.time()
    while not (over.is_set() or fleet.submit(run, example(workflow, 10), data, width)):
        pass
    while not over.wait(0.1):
        if fleet.status(run).get("ended_at_ms"):
            return time.time() - began
    return began - time.time()


def alone(folder: Path, giant: str, memory: str) -> Calm:
    with small_fleet(folder, f"alone-{giant}", memory) as fleet:
        never = threading.Event()
        seconds = {it: seconds_of(fleet, it, "logistic", f"{it}-0", SIZES[it].workers, never) for it in SIZES}
        seconds[giant] = seconds_of(fleet, giant, giant, "all", WORKERS, never)
        return Calm(seconds, fleet.store.fetched("all/claims"), fleet.digest(giant))


def fill_memory(fleet: Fleet) -> None:
    store, key = fleet.store, f"holder/rows/part-{HOLDER_FILES - 1:04}.parquet"
    first = pq.read_metadata(store.folder / key).row_group(HOLDER_GROUPS - 1).column(0)
    start = first.dictionary_page_offset or first.data_page_offset
    store.holds = lambda read: (read.key, read.start) == (key, start)
    wait_for("the holder", lambda: fleet.submit("holder", sums(HOLDER_COLUMNS), "holder", WORKERS))
    most = 0.97 * HOLDER_FILES * HOLDER_GROUPS
    wait_for("its rows", lambda: len({(it.key, it.start) for it in store.of("holder") if it.bytes}) > most)


class Day:
    def __init__(self, fleet: Fleet, options: argparse.Namespace) -> None:
        self.fleet, self.options, self.over, self.began = fleet, options, threading.Event(), time.time()
        self.in_fault = {name: threading.Lock() for name in fleet.workers}
        self.others: dict[str, list[float]] = {size: [] for size in SIZES}
        self.giants: dict[str, Json] = {giant: {} for giant in options.giants}
        self.faults = Counter[str]()

    def deaths(self) -> None:
        chance = random.Random(self.options.seed)
        while not self.over.wait(DEATH_EVERY_S / 2):
            name = chance.choice([it for it, lock in self.in_fault.items() if not lock.locked()])
            with self.in_fault[name]:
                self.fleet.kill(name)
                self.faults["deaths"] += 1
                self.over.wait(DEATH_EVERY_S / 2)
                self.fleet.start(name)

    def restarts(self) -> None:
        self.over.wait(RESTARTS_FROM_S)
        for name in itertools.takewhile(lambda _: not self.over.is_set(), self.fleet.workers):
            with self.in_fault[name]:
                self.fleet.give_notice(name)
                while self.fleet.nodes[name].poll() is None and not self.over.wait(0.1):
                    pass
                self.fleet.kill(name)
                self.fleet.start(name)
                self.faults["restarts"] += 1
                self.over.wait(3)

    def stalls(self) -> None:
        def is_stalled(read: Read) -> bool:
            return hash((read.asked, read.key)) % 100 == 0 and time.time() < read.asked + STALL_S

        earlier = self.fleet.store.holds
        self.fleet.store.holds = lambda read: earlier(read) or is_stalled(read)

    def analysts(self) -> None:
        side_by_side(partial(self.analyst, name, it) for name, size in SIZES.items() for it in range(size.analysts))

    def analyst(self, name: str, analyst: int) -> None:
        chance, size, numbers = random.Random(f"{self.options.seed}{name}{analyst}"), SIZES[name], itertools.count()
        while not self.over.wait(chance.expovariate(1 / size.thought_s)):
            (book,) = chance.choices(range(size.books), [1 / (it + 1) for it in range(size.books)])
            run, workflow = f"{name}-{analyst}-{next(numbers)}", chance.choice(["calibrate", "logistic"])
            self.others[name].append(seconds_of(self.fleet, run, workflow, f"{name}-{book}", size.workers, self.over))

    def giant(self, giant: str) -> None:
        self.over.wait(10 * self.options.giants.index(giant))
        seen, began = self.giants[giant], time.time()
        while not (self.over.is_set() or self.fleet.submit(giant, example(giant, 10), "all", WORKERS)):
            pass
        while "ended" not in seen and not self.over.wait(0.5):
            status = seen["status"] = self.fleet.status(giant) or seen.get("status", {})
            for event, field in ("admitted", "epoch"), ("saved", "saved_version"), ("ended", "ended_at_ms"):
                if status.get(field):
                    seen.setdefault(event, time.time() - began)
        if all("ended" in it for it in self.giants.values()):
            self.over.set()

    def end(self) -> None:
        self.over.wait(self.options.seconds)
        self.over.set()

    def play(self) -> None:
        parts = [getattr(self, it) for it in PARTS if it not in self.options.without]
        try:
            side_by_side([self.end, *parts, *(partial(self.giant, it) for it in self.giants)])
        finally:
            self.over.set()


def report_store(day: Day, calm: dict[str, Calm]) -> bool:
    """Each report gives whether its aim is met. Only requests for the very same range are compared."""
    fleet, store, length = day.fleet, day.fleet.store, time.time() - day.began
    given_up, table = sum(bool(it.given_up) for it in store.reads), max(it.claims_bytes for it in calm.values())
    print(f"\nthe day: {length:.0f} s, {dict(day.faults)}; {given_up} of {len(store.reads)} requests were given up")
    print(f"the store gave {store.fetched(store.slow_prefix, day.began) / length / STORE_RATE:.0%} of what it could")
    last: dict[tuple[str, int, int], Read] = {}
    fetched = Counter[str]()
    for read in (it for it in store.of("all/claims") if it.bytes):
        before = last.get(place := (read.key, read.start, read.end))
        last[place] = read
        is_lost = before and any(
            name == before.worker and before.asked < at < read.asked + 1 for at, name in fleet.exits
        )
        fetched["new" if not before else "lost" if is_lost else "lives"] += read.bytes
    new, lost, lives = (fetched[it] / table for it in ("new", "lost", "lives"))
    needed = sum(it.claims_bytes for it in calm.values()) / table
    print(f"the claims were fetched {new + lost + lives:.2f} times, and by all giants alone {needed:.2f} times")
    print(f"  {new:.2f} new, {lost:.2f} again after their reader's exit, and {lives:.2f} again while it lived")
    return lives <= 0.1 * new


def report_giant(day: Day, giant: str, calm: Calm) -> bool:
    seen, epochs = day.giants[giant], day.fleet.epochs(giant)
    ratio = seen.get("ended", math.inf) / calm.seconds[giant]
    times = ", ".join(f"{it} {f'{seen[it]:.0f} s' if it in seen else 'NEVER'}" for it in ("admitted", "saved", "ended"))
    print(f"\n{giant}: {times}; alone {calm.seconds[giant]:.0f} s, so {ratio:.1f} times")
    for epoch in epochs:
        print(
            f"  epoch {epoch['epoch']:2} at {epoch['at'] - day.began:3.0f} s, {epoch.get('workers', 0):2} workers,"
            f" {epoch.get('splits', '-'):>5} splits left; {epoch.get('cause', '')[:70]}"
        )
    if "ended" not in seen:
        print(f"  at the end: {seen.get('status', {}).get('phase')}: {seen.get('status', {}).get('reason')}")
    elif day.fleet.digest(giant) != calm.digest:
        print("  ITS ANSWER IS WRONG")
        return False
    return bool(ratio <= 6)


def report_others(size: str, times: list[float], alone_s: float) -> bool:
    """One that the day's end has cut short counts with the time that it had taken by then."""
    ratios = sorted(abs(it) / alone_s for it in times) or [0.0]
    slowest = ratios[len(ratios) * 99 // 100]
    print(
        f"{size}: {sum(it > 0 for it in times)} of {len(times)} ended. Against a cold run alone, the median took"
        f" {statistics.median(ratios):.1f} times, the slowest tenth {ratios[len(ratios) * 9 // 10]:.1f},"
        f" and the slowest 1% {slowest:.1f}"
    )
    return slowest <= 3


def play(folder: Path, options: argparse.Namespace) -> bool:
    write_book(folder / "lake/all", CLAIMS, 5 * WORKERS)
    for name, size in SIZES.items():
        for number in range(size.books):
            write_book(folder / f"lake/{name}-{number}", size.claims, size.files, groups=4, seed=2 + number)
    write_rows(folder / "lake/holder", 3_400_000, HOLDER_FILES, HOLDER_COLUMNS, HOLDER_GROUPS)
    calms = side_by_side(partial(alone, folder, it, options.memory) for it in options.giants)
    calm = dict(zip(options.giants, calms, strict=True))
    alone_s = {size: statistics.median(it.seconds[size] for it in calms) for size in SIZES}
    alone_s |= {giant: it.seconds[giant] for giant, it in calm.items()}
    print("alone:", ", ".join(f"{name} {seconds:.1f} s" for name, seconds in alone_s.items()), flush=True)
    with small_fleet(folder, "day", options.memory) as fleet:
        if "holder" not in options.without:
            fill_memory(fleet)
        (day := Day(fleet, options)).play()
        aims = [report_store(day, calm)]
        fleet.wait_for_all()
        aims += [report_giant(day, giant, it) for giant, it in calm.items()]
        print()
        return all(aims + [report_others(size, times, alone_s[size]) for size, times in day.others.items()])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--giants", nargs="+", default=["calibrate", "rings", "logistic"], help="names in examples/")
    parser.add_argument("--seconds", type=float, default=360, help="the day ends then, or with its last giant")
    parser.add_argument("--without", nargs="+", default=[], choices=[*PARTS, "holder"])
    parser.add_argument("--memory", default="224MiB", help="of each worker")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a folder for the workers' logs")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="giants-") as folder:
        try:
            is_met = play(Path(folder), options)
        finally:
            for logs in Path(folder).glob("*/logs") if options.keep else []:
                shutil.copytree(logs, options.keep / logs.parent.name, dirs_exist_ok=True)
    print("every aim is met" if is_met else "AN AIM IS MISSED")
    sys.exit(not is_met)


if __name__ == "__main__":
    main()
