"""Runs commands side by side, each as soon as those that it needs have passed, and reports how long each took."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

# Linux may share the processors among sessions, and then `nice` counts only within one. So both are lowered.
IN_THE_BACKGROUND = ["sh", "-c", '{ echo 19 >/proc/self/autogroup; } 2>/dev/null; exec nice -n 19 "$@"', "sh"]


@dataclass(frozen=True)
class Stage:
    name: str
    command: Sequence[str]
    # It is left out if one of these fails.
    needs: Sequence[str] = ()
    # It only waits for these.
    after: Sequence[str] = ()
    # It has no time limits, so it gets only the processor time that other stages leave.
    background: bool = False


class Schedule:
    def __init__(self, stages: Sequence[Stage], logs: Path) -> None:
        self._waiting, self._logs = list(stages), logs
        self._running: dict[str, tuple[subprocess.Popen[bytes], float]] = {}
        self._passed: dict[str, bool] = {}
        self._report: list[str] = []
        self._start = time.monotonic()

    def run(self) -> bool:
        """Gives whether every stage has passed."""
        self._logs.mkdir(parents=True, exist_ok=True)
        print(f"Each stage's output is shown when it ends. Until then it is in {self._logs}/.", flush=True)
        # A handler also keeps the stages from inheriting an ignored signal, as they would under `nohup`.
        for number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
            signal.signal(number, lambda received, _: sys.exit(128 + received))
        try:
            while self._waiting or self._running:
                self._start_what_is_ready()
                time.sleep(0.1)
                self._collect()
        finally:
            for process, _ in self._running.values():
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGINT)
            for process, _ in self._running.values():
                process.wait()
        print(f"\n{'stage':<18}{'began':>8}{'took':>8}", *self._report, f"in all {self._now():.0f} s", sep="\n")
        return all(self._passed.values())

    def _now(self) -> float:
        return time.monotonic() - self._start

    def _log(self, name: str) -> Path:
        return self._logs / f"{name}.log"

    def _start_what_is_ready(self) -> None:
        unfinished = {stage.name for stage in self._waiting} | self._running.keys()
        for stage in [stage for stage in self._waiting if unfinished.isdisjoint([*stage.needs, *stage.after])]:
            self._waiting.remove(stage)
            if not all(self._passed[name] for name in stage.needs):
                self._note(stage.name, self._now(), "NOT RUN")
                continue
            command = [*(IN_THE_BACKGROUND if stage.background else []), *stage.command]
            with self._log(stage.name).open("wb") as log:
                process = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
                )
            self._running[stage.name] = process, self._now()

    def _collect(self) -> None:
        for name, (process, began) in list(self._running.items()):
            if process.poll() is not None:
                del self._running[name]
                self._note(name, began, "FAILED" if process.returncode else "ok")
                print(f"==== {self._report[-1]}\n{self._log(name).read_text(errors='replace')}", end="", flush=True)

    def _note(self, name: str, began: float, outcome: str) -> None:
        self._passed[name] = outcome == "ok"
        self._report.append(f"{name:<18}{began:6.0f} s{self._now() - began:6.0f} s  {outcome}")
