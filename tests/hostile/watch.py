"""Watches a cluster's workers and their child processes, through /proc."""

import contextlib
import os
import signal
import threading
from pathlib import Path

# The kernel's flag for a child that has yet to start its own program. Until then it shows its parent's memory.
FORKED_ONLY = 0x40
COLLECTED_TICKS = slice(13, 15)


def stat(pid):
    """The fields of a process's `stat`, from its state on."""
    return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()


def family(pid):
    """The `stat` of a process, and of each of its children."""
    while True:
        stats = [stat(pid)]
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                stats += map(stat, children.read_text().split())
        # The time of a child that was collected meanwhile would be in none of them.
        if stat(pid)[COLLECTED_TICKS] == stats[0][COLLECTED_TICKS]:
            return stats


def resident_pages(pid):
    """Of a process and its children together."""
    own, *children = family(pid)
    return int(own[21]) + sum(int(child[21]) for child in children if not int(child[6]) & FORKED_ONLY)


class Watch:
    """Inside a `with` block, kills a worker that takes more than `most_bytes` together with its children, as its
    machine would. On the way out it checks that no worker has died."""

    def __init__(self, cluster, most_bytes):
        self.pids = [node["pid"] for node in cluster.nodes("worker")]
        self.most_bytes, self.peak_bytes = most_bytes, 0
        self._over, self._thread = threading.Event(), threading.Thread(target=self._watch)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._over.set()
        self._thread.join()
        assert self.peak_bytes <= self.most_bytes, f"a worker came to {self.peak_bytes >> 20} MiB"
        assert self.all_live(), "a worker has died"

    def all_live(self):
        with contextlib.suppress(OSError):
            return all(stat(pid)[0] not in "ZX" for pid in self.pids)

    def processor_seconds(self):
        """What the workers and their children, living or not, have used so far."""
        ticks = sum(int(ticks) for pid in self.pids for fields in family(pid) for ticks in fields[11:15])
        return ticks / os.sysconf("SC_CLK_TCK")

    def _watch(self):
        while not self._over.wait(0.05):
            for pid in self.pids:
                with contextlib.suppress(OSError):
                    size = resident_pages(pid) * os.sysconf("SC_PAGE_SIZE")
                    self.peak_bytes = max(self.peak_bytes, size)
                    if size > self.most_bytes:
                        os.kill(pid, signal.SIGKILL)
