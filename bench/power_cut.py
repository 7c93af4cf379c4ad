#!/usr/bin/env python3
"""How soon runs save again after every node is killed, if one machine in twenty stays dead. Each answer is checked.

.venv/bin/python bench/power_cut.py --machines 40
"""

import argparse
import random
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from faults.fleet import Fleet, kill, start
from harness import wait_for
from harness.feed import FedRun


def seconds_until_all_save(folder: Path, given: argparse.Namespace) -> float:
    with Fleet(folder, given.machines, threads=1) as fleet:
        fleet.width = 3
        runs = [FedRun(fleet, folder / f"run-{number}") for number in range(given.runs)]
        coordinators = {run.advance(2)["coordinator"] for run in runs}
        # Coordinators are the first to stay dead.
        by_lot = random.sample(fleet.workers, given.machines)
        dead = sorted(by_lot, key=lambda it: it.name not in coordinators)[: max(1, given.machines // 20)]
        kill(fleet.nodes)
        for member in fleet.members if given.empty_catalog else []:
            member.wipe()
        for run in runs:
            run.feed(3)
        began = time.monotonic()
        start(fleet.others(dead))
        for run in runs:
            wait_for("a new version", lambda run=run: fleet.status(run.id)["saved_version"] >= 3)
        seconds = time.monotonic() - began
        for run in runs:
            run.finish()
        return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--machines", type=int, default=20, help="each is one worker on this host")
    parser.add_argument("--runs", type=int, default=8, help="streams that are under way")
    parser.add_argument("--empty-catalog", action="store_true", help="all three etcd members lose their disks too")
    parser.add_argument("--repeats", type=int, default=3)
    given = parser.parse_args()
    for _ in range(given.repeats):
        with tempfile.TemporaryDirectory() as folder:
            print(f"{seconds_until_all_save(Path(folder), given):.1f} s", flush=True)


if __name__ == "__main__":
    main()
