"""Runs one part of the day, or all of them on this host."""

import contextlib
import os
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from faults.network import Loopback
from harness.seaweed import Seaweed

from . import alone, download
from .analysts import Day
from .fleet import addresses
from .lake import Lake
from .machine import Machine
from .options import Options, parse
from .report import Report


def main() -> None:
    options = parse(sys.modules["__main__"].__doc__)
    (options.dir / "logs").mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    reports = []
    match options.part:
        case "table":
            Lake(options).upload()
        case "commit":
            Lake(options).open_for_the_day()
        case "append":
            Lake(options).append()
        case "download" if options.start:
            download.measure(options, options.start)
        case "machine":
            Machine(options, options.host, threading.Event()).serve(options.start)
        case "alone":
            alone.measure(options)
        case "analysts" if options.start:
            reports = [_play(options, options.start)]
        case "report":
            reports = [_report(options)]
        case "here":
            reports = _everything(options)
    if not all(report.is_right for report in reports):
        sys.exit(f"WRONG OR MISSING ANSWERS: see {options.dir}/day-*.jsonl")


def _play(options: Options, start: float) -> Report:
    alone.read(options)  # A day is too dear to find only afterwards that these are missing.
    Day(options).play(start)
    return _report(options)


def _report(options: Options) -> Report:
    report = Report(options, alone.read(options))
    report.write()
    return report


def _everything(options: Options) -> list[Report]:
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        Seaweed(folder, volume_mib=8192) as store,
        contextlib.closing(Loopback()) as network,
    ):
        os.environ.update(store.environment)
        options.hosts = [network.add_host() for _ in range(options.machines)]
        Lake(options).upload()
        with _machines(options, None):
            alone.measure(options)
        reports = [_play_here(options)]
        if reports[0].fair_think:
            options.think = reports[0].fair_think
            reports.append(_play_here(options))
    return reports


def _play_here(options: Options) -> Report:
    start = time.time() + 20 + len(addresses(options)) / 10
    with _machines(options, start):
        return _play(options, start)


@contextlib.contextmanager
def _machines(options: Options, start: float | None) -> Iterator[None]:
    over = threading.Event()
    with ThreadPoolExecutor(len(options.hosts)) as pool:
        machines = [pool.submit(Machine(options, host, over).serve, start) for host in options.hosts]
        try:
            yield
        finally:
            over.set()
    for machine in machines:
        machine.result()
