"""What record_experiments.py and record_inputs.py share: analysts who repeat each command until it is answered."""

import argparse
import json
import random
import signal
import subprocess
import tempfile
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

GIVE_UP_AFTER_S = 240


class Recorder:
    def __init__(self, options, scratch, log):
        self.options, self.scratch, self.stop = options, scratch, threading.Event()
        self.log, self._lock = (options.history / log).open("w", buffering=1), threading.Lock()
        self.nodes, self.prefix = options.nodes.split(","), uuid.uuid4().hex[:6]

    def record(self, event):
        with self._lock:
            print(json.dumps(event), file=self.log)

    def insist(self, op, run, *words, final_refusal=None, **sent):
        """Asks random nodes. `words` follow the verb. Gives what the command printed."""
        deadline = time.time() + GIVE_UP_AFTER_S
        while True:
            node = random.choice(self.nodes)
            command = [self.options.baton, op, *map(str, words), "--cluster", node, "--timeout", "2"]
            event = {"op": op, "run": run, "node": node, "start": time.time(), **sent}
            done = subprocess.run(command, capture_output=True, text=True, timeout=GIVE_UP_AFTER_S)
            event.update(end=time.time(), exit=done.returncode, value=done.stdout, message=done.stderr[-300:])
            self.record(event)
            if done.returncode == 0 or (op == "delete" and "there is no run" in done.stderr):
                return done.stdout
            if final_refusal and final_refusal in done.stderr:
                return None
            assert time.time() < deadline, event
            time.sleep(0.2)

    def submit(self, run, workflow, *words, **sent):
        place = "--data", self.options.data, "--workers", len(self.nodes)
        self.insist("submit", run, workflow, *place, "--id", run, *words, **sent)

    def status(self, run):
        return json.loads(self.insist("status", run, run, "--json"))


def main(description, make_recorder):
    """Runs the recorder's `tasks` side by side. They end by themselves after SIGTERM."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", required=True, help="the workers, as host:port,host:port")
    parser.add_argument("--data", required=True, type=Path, help="the data root, as the workers see it")
    parser.add_argument("--history", required=True, type=Path)
    parser.add_argument("--baton", default="baton")
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(8) as pool:
        recorder = make_recorder(parser.parse_args(), Path(scratch))
        signal.signal(signal.SIGTERM, lambda *_: recorder.stop.set())
        tasks = [pool.submit(task) for task in recorder.tasks()]
        # Python handles a signal only when this thread wakes.
        while wait(tasks, timeout=0.1).not_done:
            pass
        for task in tasks:
            task.result()
