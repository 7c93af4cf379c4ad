#!/usr/bin/env python3
"""What ended runs cost a local cluster of three workers and three etcd members.

Real runs would take hours, so one is copied: its entries in etcd, and its files on every worker.
100,000 take 13 GB of disk.
"""

import argparse
import base64
import contextlib
import functools
import itertools
import json
import operator
import os
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

from upkeep import ROOT, WORKFLOW

NUMBER = b"NNNNNN"
FIRST = "old-origin"
MONTH_MS = 30 * 24 * 3600 * 1000


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def copier(key: bytes, value: bytes) -> Callable[[int], dict[str, object]]:
    """A checksum is linear, so each digit of the number has its own part in it."""

    @functools.cache
    def checksum(number: int) -> int:
        return crc32c((key + value).replace(NUMBER, b"%06d" % number))

    def put(number: int) -> dict[str, object]:
        parts = (checksum(number // 10**place % 10 * 10**place) for place in range(7))
        sealed = value.replace(NUMBER, b"%06d" % number) + functools.reduce(operator.xor, parts).to_bytes(4, "little")
        return {"request_put": {"key": text(key.replace(NUMBER, b"%06d" % number)), "value": text(sealed)}}

    return put


def text(data: bytes) -> str:
    return base64.b64encode(data).decode()


def seconds(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


class Cluster:
    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary, self.folder, self.workflow = binary, folder / "cluster", folder / "workflow.yaml"
        self.workflow.write_text(WORKFLOW)

    def baton(self, *words: object) -> str:
        place = "--dir" if words[0] in ("up", "down") else "--cluster"
        done = subprocess.run([self.binary, *map(str, words), place, self.folder], capture_output=True, check=False)
        if done.returncode:
            raise SystemExit(done.stderr.decode())
        return done.stdout.decode().strip()

    def up(self) -> None:
        self.baton("up", "--workers", 3, "--threads", 1, "--etcd", 3)

    def nodes(self, role: str) -> list[dict[str, Any]]:
        return [
            node for node in json.loads((self.folder / "cluster.json").read_text())["nodes"] if node["role"] == role
        ]

    def run(self, *options: str) -> None:
        run = self.baton("submit", self.workflow, "--data", "synthetic:claims=2000,seed=1", *options)
        self.baton("status", run, "--follow")

    def etcd(self, method: str, request: object, member: int = 0) -> Any:
        url = f"http://{self.nodes('catalog')[member]['address']}/v3/kv/{method}"
        with build_opener(ProxyHandler({})).open(
            Request(url, json.dumps(request).encode(), {"Host": "[baton]"})
        ) as answer:
            return json.load(answer)

    def await_votes(self) -> None:
        """A learner refuses a linearizable read."""
        for member in range(3):
            while True:
                with contextlib.suppress(OSError):
                    self.etcd("range", {"key": text(b"x")}, member)
                    break
                time.sleep(0.1)

    def processor_seconds(self) -> Counter[str]:
        """By role, with the nodes' children."""
        used: Counter[str] = Counter()
        roles = {str(node["pid"]): role for role in ("worker", "catalog") for node in self.nodes(role)}
        for stat in Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(OSError):
                fields = stat.read_text().rsplit(")", 1)[1].split()
                if role := roles.get(stat.parent.name) or roles.get(fields[1]):
                    own = time.clock_gettime(~int(stat.parent.name) << 3 | 2)
                    used[role] += own + (int(fields[13]) + int(fields[14])) / 100  # type: ignore[assignment]
        return used

    def age(self, runs: int) -> None:
        first, puts = json.loads(self.baton("status", FIRST, "--json")), []
        uid, then, earlier = first["uid"].encode(), first["submitted_at_ms"], first["submitted_at_ms"] - MONTH_MS
        name, moment = (FIRST.encode(), b"old-" + NUMBER), (b"%d" % then, b"%d" % earlier)
        place = b"%016x" % (~then % 2**64), b"%016x" % (~earlier % 2**64)
        for pair in self.etcd("range", {"key": text(b"baton/"), "range_end": text(b"baton0")})["kvs"]:
            key, value = base64.b64decode(pair["key"]), base64.b64decode(pair["value"])[:-4]
            if key.endswith((FIRST.encode(), uid)):
                key = key.replace(*name).replace(*place).replace(uid, uid[:-6] + NUMBER)
                puts.append(copier(key, value.replace(*name).replace(*moment)))
        writes = (put(number) for number in range(runs) for put in puts)
        while some := list(itertools.islice(writes, 800)):
            self.etcd("txn", {"success": some})
        self.baton("down")
        for folder in list(self.folder.glob(f"worker-*/checkpoints-*/{FIRST}@*")):
            files = {file.name: file.read_bytes() for file in folder.iterdir()}
            for number in range(runs):
                (copy := folder.with_name(folder.name.replace(FIRST, f"old-{number:06}"))).mkdir()
                for file, contents in files.items():
                    (copy / file).write_bytes(contents)
        for mirror in self.folder.glob("worker-*/mirror"):
            shutil.rmtree(mirror)
        print(json.dumps({"start_without_mirrors_s": round(seconds(self.up), 1)}), flush=True)

    def measure(self, runs: int) -> None:
        self.await_votes()
        time.sleep(5)
        before = self.processor_seconds()
        time.sleep(20)
        figures = {f"idle_{role}_cores": used / 20 for role, used in (self.processor_seconds() - before).items()}
        figures["run_s"] = statistics.median(seconds(self.run) for _ in range(15))
        figures["list_s"] = statistics.median(seconds(lambda: self.baton("status", "--limit", 15)) for _ in range(15))
        os.kill(pid := self.nodes("worker")[0]["pid"], signal.SIGKILL)
        while Path(f"/proc/{pid}/fd/0").exists():
            time.sleep(0.01)
        figures["restart_of_one_s"] = seconds(self.up) + seconds(self.run)
        figures["restart_of_one_processor_s"] = time.clock_gettime(~self.nodes("worker")[0]["pid"] << 3 | 2)
        self.baton("down")
        figures["restart_s"] = seconds(self.up) + seconds(self.run)
        self.await_votes()
        figures |= {f"restart_{role}_processor_s": used for role, used in self.processor_seconds().items()}
        print(json.dumps({"runs": runs} | {name: round(value, 4) for name, value in figures.items()}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=100_000)
    parser.add_argument("--baton", type=Path, default=ROOT / "target/release/baton")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="baton-ageing-") as folder:
        cluster = Cluster(given.baton, Path(folder))
        try:
            cluster.up()
            cluster.run("--id", FIRST)
            cluster.measure(0)
            cluster.age(given.runs)
            cluster.measure(given.runs)
            tables = {
                cluster.baton("table", run, "sinks/queue", "--format", "csv")
                for run in (FIRST, f"old-{given.runs - 1:06}")
            }
            if len(tables) > 1:
                raise SystemExit("a copy has other rows")
        finally:
            cluster.baton("down")


if __name__ == "__main__":
    main()
