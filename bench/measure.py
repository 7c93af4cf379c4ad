"""What the benchmark commands share: their options, cached data and answers, and one timed, checked run."""

import argparse
import hashlib
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from basics import ROOT, WORKFLOW_FOLDERS, count
from processor_time import run_timed

CACHE = Path(os.environ.get("BATON_BENCH_CACHE", ROOT / ".cache/bench"))
sys.path.insert(0, str(ROOT / "tests"))

try:
    import oracle
    from harness.data import claims_data, made_once
except ModuleNotFoundError:
    if Path(sys.prefix) == ROOT / ".venv":
        raise
    subprocess.run([ROOT / "scripts/setup"], check=True, stdout=sys.stderr)
    os.execv(ROOT / ".venv/bin/python", [ROOT / ".venv/bin/python", *sys.argv])


def parser(description, measures=()):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    if measures:
        parser.add_argument("measure", choices=measures)
    parser.add_argument("workflow", help="a name in examples/ or bench/workflows/, or a file")
    parser.add_argument("--claims", type=count, default=1_000_000, help="such as 250000, 10k or 10m")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--cores", type=int, help="run on this many cores (default: all)")
    parser.add_argument("--baton", type=Path, default=ROOT / "target/release/baton", help="the binary to time")
    parser.add_argument("--data", type=Path, help="use this data root as it is, in place of --claims and --seed")
    parser.add_argument("--repeat", type=int, default=1)
    return parser


class Bench:
    """A workflow, its data and its right answer. Making the last two is not timed, and is done once."""

    def __init__(self, options):
        self.options = options
        named = (ROOT / folder / f"{options.workflow}.yaml" for folder in WORKFLOW_FOLDERS)
        self.workflow = next((file for file in named if file.exists()), Path(options.workflow))
        text = self.workflow.read_text()
        workflow = oracle.Workflow.parse(text)
        self.cores = sorted(os.sched_getaffinity(0))[: options.cores]
        self.data = options.data or claims_data(
            CACHE, options.claims, options.seed, bool(workflow.streams()), binary=options.baton
        )
        self.want = self.answer_to(text)

    def answer_to(self, text):
        files = sorted((str(file), file.stat().st_size, file.stat().st_mtime_ns) for file in self.data.rglob("*.*"))
        key = hashlib.sha256(repr((text, files)).encode()).hexdigest()[:16]
        workflow = oracle.Workflow.parse(text)
        return made_once(CACHE / f"answer-{self.workflow.stem}-{key}", lambda out: oracle.run(workflow, self.data, out))

    def time(self, program, *options, reads_workflow=True):
        """Runs `program FILE --data ROOT --out DIR options`, and checks its answer.

        Returns the seconds that the whole command took, and what it printed. It leaves `processor_seconds` set.
        """
        with tempfile.TemporaryDirectory(dir=CACHE) as scratch:
            out = Path(scratch, "out")
            file = [self.workflow] if reads_workflow else []
            command = [str(word) for word in (*program, *file, "--data", self.data, "--out", out, *options)]
            everywhere = os.sched_getaffinity(0)
            os.sched_setaffinity(0, self.cores)
            done, seconds, self.processor_seconds = run_timed(command)
            os.sched_setaffinity(0, everywhere)
            if done.returncode != 0:
                sys.exit(f"{' '.join(command)} failed:\n{done.stderr[-3000:]}")
            try:
                oracle.compare(self.want, out)
            except oracle.Difference as difference:
                sys.exit(f"WRONG ANSWER from {' '.join(command)}\n{difference}")
        return seconds, done.stdout

    def time_baton(self, binary, *options):
        return self.time([binary, "run"], "--workers", self.options.workers, *options)

    def time_duckdb(self, views):
        options = ["--threads", len(self.cores), *(["--views"] if views else [])]
        return self.time([sys.executable, ROOT / "tests/oracle", "run"], *options)

    def describe(self):
        data = self.options.data or f"{self.options.claims} claims"
        return f"{self.workflow.stem}, {data}, {self.options.workers} workers, {len(self.cores)} cores"


def spread(seconds, unit="s"):
    """The median, and the range if there is one."""
    middle = f"{statistics.median(seconds):.3f} {unit}"
    return f"{middle} ({min(seconds):.3f} to {max(seconds):.3f})" if len(seconds) > 1 else middle
