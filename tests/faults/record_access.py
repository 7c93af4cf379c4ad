#!/usr/bin/env python3
"""Tries what a secured cluster must refuse, beside record.py, until SIGTERM. It judges nothing.

    record_access.py --nodes 10.0.0.1:7700,10.0.0.2:7700 --data /data/claims --authority fleet --history history

It revokes tokens and deletes runs all the while, and goes on trying both. It adds access.jsonl to the history, with a
line for each command. This file needs only Python's standard library and the baton binary.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from harness.secured import token_of_no_cluster

WORKFLOW = """
inputs: {providers: providers/}
loop: {iterations: 2}
state: {size: {start: SELECT count(*) AS providers FROM providers}}
"""
BAIT = "bait"


class Access:
    def __init__(self, options, scratch):
        self.options, self.stop, self.random = options, threading.Event(), random.Random(1)
        self.log, self._lock = (options.history / "access.jsonl").open("w", buffering=1), threading.Lock()
        (workflow := scratch / "small.yaml").write_text(WORKFLOW)
        self.submission = [workflow, "--data", options.data]
        self.baton("certs", "--dir", scratch / "foreign", "nowhere")
        self.tokens = {"nobody": None, "forger": token_of_no_cluster(scratch / "foreign", "owner", admin=True)}
        self.tokens |= {"owner": self.token("owner"), "other": self.token("other"), "admin": self.token("a", "--admin")}
        self.revoked, self.deleted = [], []

    def baton(self, *arguments, **how):
        return subprocess.run([self.options.baton, *arguments], capture_output=True, text=True, timeout=60, **how)

    def token(self, *arguments):
        """Asks until the fleet answers."""
        words = ["token", *arguments, "--dir", self.options.authority, "--cluster", self.options.nodes]
        while not self.stop.wait(0.1):
            with contextlib.suppress(subprocess.TimeoutExpired):
                if token := self.baton(*words).stdout.strip():
                    return token

    def ask(self, who, op, about, *arguments):
        node = self.random.choice(self.options.nodes.split(","))
        variables = {name: value for name, value in os.environ.items() if name != "BATON_TOKEN"}
        variables["BATON_CA"] = str(self.options.authority / "ca.pem")
        variables |= {"BATON_TOKEN": self.tokens[who]} if self.tokens[who] else {}
        event = {"who": who, "op": op, "about": about, "node": node, "start": time.time()}
        words = [*(arguments or self.submission), "--id", about] if op == "submit" else [about]
        try:
            done = self.baton(op, *words, "--json", "--cluster", node, "--timeout", "2", env=variables)
            event.update(exit=done.returncode, message=done.stderr[-300:], answer=done.stdout[:600])
        except subprocess.TimeoutExpired:
            event.update(exit=None, message="hung", answer="")
        with self._lock:
            print(json.dumps(event | {"end": time.time()}), file=self.log)
        return event["exit"] == 0

    def insist(self, *command):
        while not self.stop.wait(0.1):
            if self.ask(*command):
                return True

    def revoke(self):
        for name in (f"leaver-{number}" for number in itertools.count()):
            self.tokens[name] = self.token(name)
            if not (self.insist(name, "state", BAIT) and self.insist("admin", "revoke", name)):
                return
            self.revoked.append(name)
            self.stop.wait(2)

    def delete(self):
        for run in (f"brief-{number}" for number in itertools.count()):
            # A command that failed may still take effect, so a run is given up at the first failure.
            if self.ask("owner", "submit", run) and not self.stop.wait(1) and self.ask("owner", "delete", run):
                self.deleted.append(run)
            if self.stop.wait(1):
                return

    def trespass(self):
        def one_of(names):
            return self.random.choice(self.random.choice([names, names[-2:]]))

        while not self.stop.wait(0.2):
            self.ask(self.random.choice(["nobody", "forger"]), self.random.choice(["status", "state", "delete"]), BAIT)
            self.ask("other", *self.random.choice([("delete", BAIT), ("revoke", "owner")]))
            if self.revoked:
                self.ask(one_of(self.revoked), *self.random.choice([("state", BAIT), ("submit", "smuggled")]))
            if self.deleted:
                self.ask("owner", self.random.choice(["status", "state"]), one_of(self.deleted))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", required=True, help="the workers, as host:port,host:port")
    parser.add_argument("--data", required=True, help="the data root, as the workers see it")
    parser.add_argument("--authority", required=True, type=Path, help="the folder from `baton certs`")
    parser.add_argument("--history", required=True, type=Path)
    parser.add_argument("--baton", default="baton")
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor() as pool:
        access = Access(parser.parse_args(), Path(scratch))
        signal.signal(signal.SIGTERM, lambda *_: access.stop.set())
        access.insist("owner", "submit", BAIT)
        clients = [pool.submit(client) for client in (access.revoke, access.delete, access.trespass, access.trespass)]
        # Python handles a signal only when this thread wakes.
        while wait(clients, timeout=0.1).not_done:
            pass
    for client in clients:
        client.result()


if __name__ == "__main__":
    main()
