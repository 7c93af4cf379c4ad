"""What is promised about amendments, forks and previews, judged from the lines of record_experiments.py.

The right rows come from the sequential program, given only the amendments and forks that were acknowledged.
"""

import json
from collections import defaultdict

IN_FLIGHT, PRIME, ROWS_PER_BUCKET = 3, 1000003, 20000


class Record:
    def __init__(self, lines):
        self.answers = sorted((event for event in lines if event["exit"] == 0), key=lambda event: event["end"])
        self.given, self.first = defaultdict(dict), defaultdict(lambda: 1)
        for event in self.answered("amend"):
            self.given[event["run"]][_version(event)] = event["chain"]
        for fork in self.answered("fork"):
            taken = range(fork["at"] + 1, fork["at"] + IN_FLIGHT + 1)
            earlier = (it for it in self.answered("amend") if it["run"] == fork["parent"] and it["end"] < fork["end"])
            inherited = {_version(it): it["chain"] for it in earlier if _version(it) <= taken[-1]}
            self.given[fork["run"]] = inherited | dict.fromkeys(taken if fork["chain"] else [], fork["chain"])
            self.first[fork["run"]] = taken[0]

    def answered(self, op):
        return [event for event in self.answers if event["op"] == op]

    def play(self, run, through):
        """Each version's total, and the carried table that it read."""
        chains, ledger = [None] + [1] * IN_FLIGHT, [0] * 10
        given = self.given[run]
        for version in range(1, through + 1):
            if version == self.first[run]:
                chains[version:] = [given.get(at, chain) for at, chain in enumerate(chains[version:], version)]
            added = [ROWS_PER_BUCKET * bucket * chains[version] for bucket in range(10)]
            total = sum(ledger) + sum(added)
            yield version, total, ledger
            ledger = [(3 * cents + more) % PRIME for cents, more in zip(ledger, added, strict=True)]
            chains.append(given.get(version + IN_FLIGHT, (chains[-1] * 31 + total) % PRIME))


def an_amendment_is_recorded_once_and_for_good(record):
    versions = defaultdict(dict)
    for event in record.answered("amend"):
        if versions[event["run"]].setdefault(event["id"], _version(event)) != _version(event):
            yield "the same id has amended another version", event
    for fork in record.answered("fork"):
        for it in [] if fork["chain"] else record.answered("amend"):
            if it["run"] == fork["parent"] and it["end"] < fork["end"] and 0 < _version(it) - fork["at"] <= IN_FLIGHT:
                versions[fork["run"]][f"{it['run']}/{it['id']}"] = _version(it)
    for event in record.answered("show"):
        listed = sorted(amendment["version"] for amendment in json.loads(event["value"])["amendments"])
        if listed != (acknowledged := sorted(versions[event["run"]].values())):
            yield f"show lists {listed}, and not {acknowledged}", event | {"value": None}


def rows_are_those_of_the_sequential_program(record):
    for event in record.answered("table"):
        rows = [tuple(map(int, line.split(","))) for line in event["value"].splitlines()[1:]]
        played = record.play(event["run"], max([event["through"] or 0, *(version for version, _ in rows)]))
        due = [(version, total) for version, total, _ in played if version >= record.first[event["run"]]]
        if rows != due:
            yield f"the rows differ, from {min(set(rows) ^ set(due), default='a repeat')} on", event | {"value": None}


def a_preview_shows_what_the_iteration_read(record):
    for event in record.answered("preview"):
        *_, (_, _, ledger) = record.play(event["run"], event["at"])
        if [json.loads(line)["cents"] for line in event["value"].splitlines()] != ledger:
            yield f"the carried table was {ledger}", event


def _version(amendment):
    return json.loads(amendment["value"])["version"]


PROMISES = [
    an_amendment_is_recorded_once_and_for_good,
    rows_are_those_of_the_sequential_program,
    a_preview_shows_what_the_iteration_read,
]
