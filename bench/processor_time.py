"""The processor time of a command and of everything that it starts. This needs no Python package."""

import ctypes
import os
import resource
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

PR_SET_CHILD_SUBREAPER = 36


class Timed(NamedTuple):
    done: subprocess.CompletedProcess
    seconds: float
    processor_seconds: float


def used_by_children():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def children():
    return {int(pid) for file in Path("/proc/self/task").glob("*/children") for pid in file.read_text().split()}


def run_timed(command):
    """The command must leave nothing running for good."""
    # A sandbox may outlive its worker. It then becomes our child, so that its time is counted too.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    earlier, used, began = children(), used_by_children(), time.perf_counter()
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    seconds = time.perf_counter() - began
    while orphans := children() - earlier:
        os.waitpid(orphans.pop(), 0)
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0)
    return Timed(done, seconds, used_by_children() - used)


def cpu_seconds(pid: int) -> float:
    """Of a process that is running, by its own clock, which also counts the threads that have ended."""
    clock = ctypes.c_int()
    ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock))
    return time.clock_gettime(clock.value)
