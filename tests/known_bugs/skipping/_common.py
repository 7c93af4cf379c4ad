"""What the scripts in this folder share: a small cluster whose workers are watched, and the verdict."""

import contextlib
import json
import os
import signal
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, "tests")

import pyarrow.parquet as pq  # noqa: E402

from harness import Cluster  # noqa: E402

NO_SKIPPING = {"BATON_DISABLED_RULES": "skip-settled-rows"}


class Verdict(BaseException):
    pass


def broken(words):
    raise Verdict(1, f"BUG: {words}")


def held(words):
    raise Verdict(0, f"OK: {words}")


def inconclusive(words):
    raise Verdict(2, f"INCONCLUSIVE: {words}")


def main(check):
    """Runs `check(folder)` in a temporary folder, and exits with its verdict."""
    with tempfile.TemporaryDirectory(prefix="baton-check-", ignore_cleanup_errors=True) as folder:
        try:
            check(Path(folder))
            inconclusive("no verdict")
        except Verdict as verdict:
            code, words = verdict.args
        except Exception as error:
            traceback.print_exc()
            code, words = 2, f"INCONCLUSIVE: {error!r}"[:600]
    sys.stderr.flush()
    print(" ".join(words.split()))
    sys.exit(code)


def write_input(folder, table, files=1):
    folder.mkdir(parents=True)
    step = -(-table.num_rows // files)
    for number in range(files):
        pq.write_table(table.slice(number * step, step), folder / f"{number}.parquet")


def resident_mib(pid):
    """None if the process is gone."""
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()
        return None if fields[0] in "ZX" else int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20


class Watched:
    """Two workers, up inside a `with` block. One that passes `machine_mib` is killed, as its kernel would do."""

    def __init__(self, folder, budget_mib=512, machine_mib=1 << 20, threads=2, **variables):
        self.folder, self.machine_mib, self.peak_mib, self.killed = folder, machine_mib, 0, set()
        self.cluster = Cluster(folder, 2, "--memory", f"{budget_mib}MiB", threads=threads, **variables)
        self._over, self._thread = threading.Event(), threading.Thread(target=self._watch, daemon=True)

    def __enter__(self):
        self.cluster.__enter__()
        self.pids = [node["pid"] for node in self.cluster.nodes("worker")]
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._over.set()
        self._thread.join()
        self.cluster.processes.kill()
        time.sleep(0.3)

    def _watch(self):
        while not self._over.wait(0.005):
            for pid in self.pids:
                size = resident_mib(pid) or 0
                self.peak_mib = max(self.peak_mib, size)
                if size > self.machine_mib:
                    self.killed.add(pid)
                    with contextlib.suppress(OSError):
                        os.kill(pid, signal.SIGKILL)

    def dead(self):
        return [pid for pid in self.pids if pid in self.killed or resident_mib(pid) is None]

    def outcome(self, run, workflow, data, seconds=60, workers=2):
        """Submits, and gives the phase and the reason. The phase is `died` if a worker has."""
        (path := self.folder / f"{run}.yaml").write_text(workflow)
        self.cluster.command("submit", path, "--data", data, "--workers", workers, "--id", run)
        return self.wait(run, seconds)

    def wait(self, run, seconds):
        deadline = time.monotonic() + seconds
        while not self.dead():
            done = self.cluster.command("status", run, "--json", "--timeout", 5, check=False)
            status = json.loads(done.stdout) if done.returncode == 0 else {"phase": "unknown", "reason": done.output}
            is_over = status["phase"] in ("finished", "failed", "paused") or time.monotonic() > deadline
            if is_over and not self.dead():
                return status["phase"], (status["reason"] or "")[:400]
            time.sleep(0.1)
        time.sleep(1)
        return "died", f"{len(self.dead())} of 2 workers died, at up to {self.peak_mib} MiB"

    def rows(self, run, sink):
        out = self.folder / f"out-{run}"
        self.cluster.command("results", run, "--out", out)
        return [
            row for file in sorted((out / "sinks" / sink).glob("*.parquet")) for row in pq.read_table(file).to_pylist()
        ]
