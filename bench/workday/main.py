"""Runs one part of the day, or all of them on this host."""

import signal
import sys
import threading

from . import alone
from .analysts import Day
from .machine import Machine
from .options import Options, parse
from .report import report


def main() -> None:
    options = parse(sys.modules["__main__"].__doc__)
    if options.has_store or options.part == "here" or options.claims_a_day <= options.oracle_up_to:
        import measure  # noqa: F401 (it goes on in the project's Python environment)
    (options.dir / "logs").mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    reports = []
    match options.part:
        case "machine":
            Machine(options, options.host, threading.Event()).serve(options.start)
        case "alone":
            alone.measure(options)
        case "analysts" if options.start:
            alone.read(options)  # A day is too dear to find only afterwards that these are missing.
            Day(options).play(options.start)
            reports = [report(options)]
        case "report":
            reports = [report(options)]
        case "here":
            from .here import everything

            reports = everything(options)
        case _:
            _tend_the_lake(options)
    if not all(it.is_right for it in reports):
        sys.exit(f"WRONG OR MISSING ANSWERS: see {options.dir}/day-*.jsonl")


def _tend_the_lake(options: Options) -> None:
    from . import download
    from .lake import Lake

    match options.part:
        case "table":
            Lake(options).upload()
        case "commit":
            Lake(options).open_for_the_day()
        case "append":
            Lake(options).append()
        case "download" if options.start:
            download.measure(options, options.start)
