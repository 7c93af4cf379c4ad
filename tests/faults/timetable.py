#!/usr/bin/env python3
"""Draws the faults that the machines of a real fleet do to themselves, and prints them as a fault log (fault_log.py).

    timetable.py --members c0,c1,c2 --workers w0,w1,w2,w3,w4 --start UNIX_TIME > faults.jsonl

The same arguments give the same faults, so each machine can draw its own copy for machine.py, and the checker another.
This is a plan, so it has no `made` and no `end`. No machine begins to mend an outage before its `mending`.
"""

import argparse
import json
import random

LASTS_S = 3
# Long enough that the checker may demand a pause with its reason.
LONG_S = 14
REST_S = 1.5
REST_AFTER_OUTAGE_S = 7

# What is done, to how many workers and catalog members (None: all), and how often.
FAULTS = [
    ("kill", 1, 0, 6),
    ("kill", 3, 0, 2),
    ("kill", 0, 1, 3),
    ("kill, one after another", 3, 0, 3),
    ("restart at once", 1, 0, 3),
    ("pause", 1, 0, 6),
    ("pause", 0, 1, 3),
    ("pause", 0, 2, 1),
    ("drain", 1, 0, 2),
    ("old disk", 1, 0, 4),
    ("old disk", 0, 1, 2),
    ("old disk", 0, None, 1),
    ("empty disk", 1, 0, 4),
    ("empty disk", 0, 1, 2),
    ("empty disk", 0, None, 1),
    ("damaged disk", 1, 0, 3),
    ("damaged disk", 0, 1, 2),
    ("full disk", 1, 0, 3),
    ("full disk", 0, 1, 2),
]


def draw(members, workers, start, seed):
    dice = random.Random(seed)
    # The copies are what an "old disk" goes back to.
    faults = [("pause and back up", workers, members, LASTS_S)]
    rest = [
        (action, dice.sample(workers, some), members if others is None else dice.sample(members, others), LASTS_S)
        for action, some, others, times in FAULTS
        for _ in range(times)
    ]
    rest.append(("kill", [], dice.sample(members, len(members) // 2 + 1), LONG_S))
    dice.shuffle(rest)
    for action, hit_workers, hit_members, lasts in faults + rest:
        outage = 2 * len(hit_members) > len(members)
        whom = [count(hit_workers, "worker"), count(hit_members, "catalog member")]
        kind = f"{action}: {' and '.join(filter(None, whom))}"
        machines = hit_workers + hit_members
        yield dict(kind=kind, start=start, mending=start + lasts, outage=outage, action=action, machines=machines)
        start += lasts + (REST_AFTER_OUTAGE_S if outage else REST_S)


def count(machines, noun):
    return machines and f"{len(machines)} {noun}{'s' * (len(machines) > 1)}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--members", required=True, help="the names of the catalog's machines")
    parser.add_argument("--workers", required=True, help="the names of the workers that may be hit")
    parser.add_argument("--start", required=True, type=float, help="the Unix time of the first fault")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    for fault in draw(options.members.split(","), options.workers.split(","), options.start, options.seed):
        print(json.dumps(fault))


if __name__ == "__main__":
    main()
