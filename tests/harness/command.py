"""Runs the binary, and keeps track of the processes that it leaves behind."""

import contextlib
import glob
import os
import select
import signal
import subprocess
import time
import uuid
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
BATON = Path(os.environ.get("BATON", TARGET / "release/baton")).resolve()

# Tells a hang from a slow machine. No test asserts a speed.
TIMEOUT_S = 240


def baton(*arguments, check=True, env=None, timeout=TIMEOUT_S, binary=BATON):
    """Runs one command to its end. Whatever `check` says, a panic or a death by signal fails the test."""
    command = [str(word) for word in (binary, *arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=env, stdin=subprocess.DEVNULL)
    done.output = done.stdout + done.stderr
    crashed = done.returncode < 0 or "panicked at" in done.output
    assert not crashed and (done.returncode == 0 or not check), (
        f"{' '.join(command)} exited with {done.returncode}:\n{done.output[-3000:]}"
    )
    return done


def assert_no_panic(logs):
    for log in Path(logs).glob("*.log"):
        _, panicked, cause = log.read_text(errors="replace").partition("panicked at")
        assert not panicked, f"{log}: panicked at{cause[:600]}"


def find(folder, pattern):
    """`Path.glob` for a folder that a process is changing. That fails if a folder in it goes while it is listed."""
    return [Path(folder, path) for path in glob.glob(pattern, root_dir=folder, recursive=True, include_hidden=True)]


def wait_for(what, probe, timeout=TIMEOUT_S):
    """Returns the first true value of `probe()`. Many probes start a process, so a long wait makes fewer of them."""
    start = time.monotonic()
    while not (value := probe()):
        waited = time.monotonic() - start
        assert waited < timeout, f"waited {timeout} s for {what}"
        time.sleep(min(0.1, max(0.02, waited / 20)))
    return value


@contextlib.contextmanager
def dying(what, pids):
    """Waits at its end for the processes that a block kills, though their pids may by then be others'."""
    with contextlib.ExitStack() as held:
        ends, handles = select.poll(), []
        for pid in pids:
            # One that has just ended gives one of several errors.
            with contextlib.suppress(OSError):
                handles.append(os.pidfd_open(int(pid)))
                held.callback(os.close, handles[-1])
                ends.register(handles[-1], select.POLLIN)
        yield
        wait_for(f"{what} to die", lambda: len(ends.poll(0)) == len(handles))


class Processes:
    """Every process started with `self.env`, and their children, even those that went into the background."""

    def __init__(self, **variables):
        tag = uuid.uuid4().hex
        self.env = os.environ | variables | {"STARTED_BY_TEST": tag}
        self._mark = f"STARTED_BY_TEST={tag}".encode()

    def alive(self):
        pids = []
        for environment in (process / "environ" for process in Path("/proc").glob("[0-9]*")):
            with contextlib.suppress(OSError):
                if self._mark in environment.read_bytes():
                    pids.append(int(environment.parent.name))
        return pids

    def kill(self):
        for pid in self.alive():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        """Fails the test if anything is left running."""
        try:
            if not failure:
                wait_for("stray processes to end", lambda: not self.alive(), timeout=10)
        finally:
            self.kill()
