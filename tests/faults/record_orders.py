#!/usr/bin/env python3
"""Gives orders to runs beside record.py, and keeps asking about all of those runs, until SIGTERM. It judges nothing.

    record_orders.py --nodes 10.0.0.1:7700,10.0.0.2:7700 --data /data/claims --database postgres://... --history history

record.py leaves a run alone once it has ended, and resumes one soon after a pause. Here a run stays paused, cancelled
or deleted through every later fault, and its submission is repeated. With --database, each run delivers to the workers'
connection `claims`. This adds orders.jsonl to the history, which orders.py judges. It needs only Python's standard
library, psql and the baton binary.
"""

import argparse
import itertools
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

# It never ends by itself: after the last day it waits for the next, which costs nothing.
WORKFLOW = """
inputs: {today: "days/{iteration}/"}
loop: {iterations: 1000000}
steps: {counted: SELECT count(*) AS claims FROM today}
sinks: {ticks: {from: counted%s}}
"""
DELIVERY = ", postgres: {connection: claims}"
DELIVERED = """SELECT json_build_object('run', _run, 'uids', count(DISTINCT _uid),
                                        'versions', json_agg(_version ORDER BY _version))
               FROM ticks GROUP BY _run"""
PLANS = [["pause"], ["cancel"], ["delete"], ["pause", "resume", "cancel"], ["cancel", "delete"]]
BETWEEN_ORDERS_S = 5
LAST_ANSWERS_S = 60


class Orders:
    def __init__(self, options, scratch):
        self.options, self.stop, self.random = options, threading.Event(), random.Random(1)
        self.log, self._lock = (options.history / "orders.jsonl").open("w", buffering=1), threading.Lock()
        (workflow := scratch / "ticks.yaml").write_text(WORKFLOW % (DELIVERY if options.database else ""))
        self.submission = [workflow, "--data", options.data, "--id"]
        self.runs, self.to_stay, self.prefix = [], set(), uuid.uuid4().hex[:6]

    def record(self, **event):
        with self._lock:
            print(json.dumps(event), file=self.log)

    def ask(self, op, run):
        node = self.random.choice(self.options.nodes.split(","))
        words = {"submit": [*self.submission, run], "delete": [run, "--force"]}.get(op, [run])
        command = [self.options.baton, op, *words, "--json", "--cluster", node, "--timeout", "2"]
        event = {"op": op, "run": run, "node": node, "start": time.time(), "value": None}
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=60)
            event.update(exit=done.returncode, message=done.stderr[-300:])
            if done.returncode == 0 and op != "delete":
                event["value"] = json.loads(done.stdout)
        except subprocess.TimeoutExpired:
            event.update(exit=None, message="hung")
        self.record(**event, end=time.time())
        return event["exit"] == 0 or "there is no run" in event["message"]

    def insist(self, op, run):
        while not self.ask(op, run):
            if self.stop.wait(0.1):
                return False
        return True

    def give_orders(self, analyst):
        for number in itertools.count():
            run, plan = f"{self.prefix}-orders-{analyst}-{number}", PLANS[(analyst + number) % len(PLANS)]
            if not self.insist("submit", run):
                return
            self.runs.append(run)
            # A submission after a delete rightly starts a new run.
            if "delete" not in plan:
                self.to_stay.add(run)
            for order in plan:
                if self.stop.wait(self.random.uniform(0, BETWEEN_ORDERS_S)) or not self.insist(order, run):
                    return
                self.ask("status", run)

    def ask_around(self):
        while not self.stop.wait(0.05):
            if self.runs:
                run = self.random.choice(self.random.choice([self.runs, self.runs[-12:]]))
                self.ask("submit" if run in self.to_stay and self.random.random() < 0.2 else "status", run)

    def look_back(self):
        deadline = time.time() + LAST_ANSWERS_S
        self.record(op="look-back", run=None, start=time.time(), end=time.time())
        for run in self.runs:
            while not self.ask("status", run) and time.time() < deadline:
                time.sleep(0.1)
        if not self.options.database:
            return
        start, psql = time.time(), ["psql", "-XAt", self.options.database, "-c", DELIVERED]
        for line in subprocess.run(psql, capture_output=True, text=True, check=True).stdout.splitlines():
            self.record(op="delivered", start=start, end=time.time(), **json.loads(line))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", required=True, help="the workers, as host:port,host:port")
    parser.add_argument("--data", required=True, help="the data root, as the workers see it")
    parser.add_argument("--database", help="the database of the connection `claims`")
    parser.add_argument("--history", required=True, type=Path)
    parser.add_argument("--baton", default="baton")
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(6) as pool:
        orders = Orders(parser.parse_args(), Path(scratch))
        signal.signal(signal.SIGTERM, lambda *_: orders.stop.set())
        tasks = [pool.submit(orders.give_orders, analyst) for analyst in range(3)]
        tasks += [pool.submit(orders.ask_around) for _ in range(3)]
        # Python handles a signal only when this thread wakes.
        while wait(tasks, timeout=0.1).not_done:
            pass
        for task in tasks:
            task.result()
        orders.look_back()


if __name__ == "__main__":
    main()
