"""The whole day on this host."""

import contextlib
import os
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from faults.network import Loopback
from harness.seaweed import Seaweed

from . import alone
from .analysts import Day
from .fleet import addresses
from .lake import Lake
from .machine import Machine
from .options import Options
from .report import Report, report


def everything(options: Options) -> list[Report]:
    with contextlib.ExitStack() as servers:
        network = servers.enter_context(contextlib.closing(Loopback()))
        options.hosts = [network.add_host() for _ in range(options.machines)]
        if options.has_store:
            folder = servers.enter_context(tempfile.TemporaryDirectory(dir=options.dir))
            os.environ.update(servers.enter_context(Seaweed(folder, volume_mib=8192)).environment)
            Lake(options).upload()
        with _machines(options, None):
            alone.measure(options)
        reports = [_play(options)]
        if reports[0].fair_think:
            options.think = reports[0].fair_think
            reports.append(_play(options))
    return reports


def _play(options: Options) -> Report:
    start = time.time() + 20 + len(addresses(options)) / 10
    with _machines(options, start):
        Day(options).play(start)
        return report(options)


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
