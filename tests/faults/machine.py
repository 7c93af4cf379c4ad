"""Runs one node of a real fleet, and does to it this machine's part of a timetable of faults (see timetable.py).

    python3 -m faults.machine --name w0 --dir /disk/node --log w0.log [--faults faults.jsonl] -- baton worker ...

It starts the node unless that is up, and leaves it up. Like record.py it needs only the standard library. The log gets
the node's output, a line for each fault as it was really made, and a line if the node ever stops by itself.
A "full disk" fills the whole file system that --dir is on, so give the node one of its own.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from .damage import damage

BETWEEN_KILLS_S = 0.3


class Machine:
    def __init__(self, options):
        self.name, self.dir, self.log, self.command = options.name, options.dir, options.log, options.command
        self.cluster = options.cluster
        self._old, self._pid = self.dir.with_suffix(".old"), self.log.with_suffix(".pid")

    def start(self):
        if self._is_up():
            return
        self.dir.mkdir(parents=True, exist_ok=True)
        # A fault takes the shell along with the node, so only a node that ends by itself gets the last word.
        watched = ["sh", "-c", '"$@"; echo "machine: the node stopped by itself, with $?"', "sh", *self.command]
        with self.log.open("a") as log:
            node = subprocess.Popen([*watched, "--dir", self.dir], stdout=log, stderr=log, start_new_session=True)
        self._pid.write_text(str(node.pid))

    def suffer(self, fault):
        action = fault["action"]
        turn = fault["machines"].index(self.name) if action == "kill, one after another" else 0
        sleep_until(fault["start"] + turn * BETWEEN_KILLS_S)
        start = time.time()
        if action.startswith("pause"):
            self._signal(signal.SIGSTOP)
        elif action == "full disk":
            self._fill_disk()
        else:
            if action == "drain":
                self._drain()
            self._signal(signal.SIGKILL)
            while self._is_up():
                time.sleep(0.01)
        self._change_disk(action)
        if action != "restart at once":
            sleep_until(fault["mending"])
        self.dir.with_suffix(".ballast").unlink(missing_ok=True)
        self._signal(signal.SIGCONT)
        self.start()
        late = f"{start - fault['start']:+.2f} s to {time.time() - fault['mending']:+.2f} s"
        self._note(f"{fault['kind']}, {late} off plan")

    def _change_disk(self, action):
        if action == "pause and back up":
            copy(self.dir, self._old)
        elif action == "old disk":
            copy(self._old, self.dir)
        elif action == "empty disk":
            shutil.rmtree(self.dir)
        elif action == "damaged disk":
            damage(sorted(file for file in self.dir.rglob("*") if file.is_file()), random.Random(self.name))

    def _fill_disk(self):
        with self.dir.with_suffix(".ballast").open("wb", buffering=0) as ballast:
            size, piece = 0, 1 << 30
            while piece >= 4096:
                try:
                    os.posix_fallocate(ballast.fileno(), size, piece)
                    size += piece
                except OSError:
                    piece //= 2

    def _drain(self):
        drain = ["timeout", "30", self.command[0], "drain", self.name, "--cluster", self.cluster]
        done = subprocess.run(drain, capture_output=True, text=True)
        self._note(f"drain exited with {done.returncode} {done.stderr.strip()}")

    def _is_up(self):
        """Whether any process of the node's session lives."""
        session = self._pid.read_text() if self._pid.exists() else None
        for stat in (process / "stat" for process in Path("/proc").glob("[0-9]*")):
            with contextlib.suppress(OSError):
                state, _parent, _group, its_session = stat.read_text().rsplit(")", 1)[1].split()[:4]
                if its_session == session and state != "Z":
                    return True
        return False

    def _signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(int(self._pid.read_text()), number)

    def _note(self, text):
        with self.log.open("a") as log:
            log.write(f"machine: {time.time():.2f} {text}\n")


def copy(folder, to):
    shutil.rmtree(to, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", folder, to], check=True)


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--name", required=True, help="this machine's name in the timetable, and its worker's")
    parser.add_argument("--dir", required=True, type=Path)
    parser.add_argument("--log", required=True, type=Path)
    parser.add_argument("--faults", type=Path)
    parser.add_argument("--cluster", help="the workers, for a drain")
    parser.add_argument("command", nargs="+", help="the node's command, less --dir")
    options = parser.parse_args()
    machine = Machine(options)
    machine.start()
    for line in options.faults.read_text().splitlines() if options.faults else []:
        if machine.name in (fault := json.loads(line))["machines"]:
            machine.suffer(fault)


if __name__ == "__main__":
    main()
