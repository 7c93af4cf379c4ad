"""What is promised about Kafka, `refresh`, `retain` and `delete`, judged from the lines of record_endless.py.

A version's row has its batch, its state and its carried table, so it can be judged even if older ones have gone unread.
"""

import csv
import json
import re
from collections import Counter, defaultdict

COLUMNS = ("_version", "ids", "total", "tallies", "verdicts", "limits", "rates")
REFRESH, RETAINED = {"verdicts": 20, "limits": 33}, 100


class Record:
    def __init__(self, lines):
        self.answers = sorted((event for event in lines if event["exit"] == 0), key=lambda event: event["end"])
        self.rows, self.first_read = defaultdict(dict), {}
        for event, rows in self.reads():
            for row in rows:
                self.rows[event["run"]].setdefault(row["_version"], row)
                self.first_read.setdefault((event["run"], row["_version"]), event)

    def answered(self, *ops):
        return [event for event in self.answers if event["op"] in ops]

    def reads(self):
        for event in self.answered("table", "queue"):
            yield event | {"value": None}, list(map(_parse, csv.DictReader(event["value"].splitlines())))

    def versions(self):
        """(the answer that first had it, a version, all rows of its run)"""
        return [(event, version, self.rows[run]) for (run, version), event in self.first_read.items()]


def _parse(row):
    ids, tallies = row.pop("ids").split(), (pair.split(":") for pair in row.pop("tallies").split())
    numbers = {name: int(value) for name, value in row.items()}
    return numbers | {"ids": list(map(int, ids)), "tallies": {int(key): int(count) for key, count in tallies}}


def a_version_never_changes(record):
    for event, rows in record.reads():
        for row in (row for row in rows if row != record.rows[event["run"]][row["_version"]]):
            yield f"{row} was {record.rows[event['run']][row['_version']]}", event


def a_reader_gets_what_is_retained_and_a_database_everything(record):
    for event, rows in record.reads():
        versions = [row["_version"] for row in rows]
        begins = next((fork["at"] + 1 for fork in record.answered("fork") if fork["run"] == event["run"]), 1)
        last = max([event["through"], *versions])
        due = begins if event["op"] == "queue" else max(begins, last - RETAINED + 1)
        if versions != list(range(min([due, *versions]), last + 1)):
            yield f"{len(versions)} versions from {versions[:1]} on, where {due} to {last} are due", event


def old_versions_go_and_no_run_fails(record):
    for run, event in {event["run"]: event for event in record.answered("status")}.items():
        status = json.loads(event["value"])
        if status["phase"] == "failed" or (status["saved_version"] > 4 * RETAINED and status["oldest_version"] == 1):
            yield f"{run} was left so", event


def what_is_computed_again_comes_out_the_same(record):
    """Cuts cannot be computed again. With one spare machine they are on three, which may all be down for a while."""
    last = {event["run"]: json.loads(event["value"])["saved_version"] for event in record.answered("status")}
    # These are cancelled within seconds, perhaps before the machines return.
    forks = {event["run"] for event in record.answered("fork")}
    for event in (event for event in record.answered("status") if "came out differently" in event["value"]):
        status = json.loads(event["value"])
        goes_on = event["run"] in forks or last[event["run"]] > status["saved_version"]
        if not (goes_on and re.search(r"no answer from (worker-\d+, ){3}", status["reason"])):
            yield status["reason"], event


def each_committed_record_is_read_once(record):
    committed = {number for event in record.answered("commit") for number in event["ids"]}
    for event in record.answered("submit", "fork"):
        rows = record.rows[event["run"]]
        read = Counter(number for row in rows.values() for number in row["ids"])
        if surplus := read - Counter(committed):
            yield f"{sorted(surplus)[:9]} were aborted, or read twice", event
        if event["op"] == "submit" and (not rows or rows[max(rows)]["total"] != sum(committed)):
            yield f"the last total is wrong; never seen: {sorted(committed - read.keys())[:9]}", event


def each_version_follows_from_those_before(record):
    for event, version, rows in record.versions():
        if before := rows.get(version - 1):
            old, added = before["tallies"], Counter(number % 50 for number in before["ids"])
            due = {key: count for key, count in old.items() if (key + version - 1) % 97}
            if rows[version]["tallies"] != due | {key: old.get(key, 0) + count for key, count in added.items()}:
                yield f"the carried table of version {version} is wrong", event
            if version - 2 in rows and rows[version]["total"] != before["total"] + sum(rows[version - 2]["ids"]):
                yield f"the state of version {version} is wrong", event


def an_input_changes_only_when_it_is_refreshed(record):
    for event, version, rows in record.versions():
        for name in ("verdicts", "limits", "rates") if version - 1 in rows else ():
            is_due = name in REFRESH and (version - 1) % REFRESH[name] == 0
            now, before = rows[version][name], rows[version - 1][name]
            if now < before or (now > before and not is_due):
                yield f"{name} went from {before} to {now} in version {version}", event


def a_refreshed_input_is_fresh(record):
    """It has all that was published while the run had yet to save the refresh before."""
    statuses = [(event, json.loads(event["value"])["saved_version"]) for event in record.answered("status")]
    submitted, editions = {event["run"] for event in record.answered("submit")}, record.answered("edition")
    for event, version, rows in (it for it in record.versions() if it[0]["run"] in submitted):
        for name, every in ((name, every) for name, every in REFRESH.items() if version % every == 1):
            earlier = (it["start"] for it, saved in statuses if it["run"] == event["run"] and saved < version - every)
            since = max(earlier, default=0)
            if rows[version][name] < max((it["edition"] for it in editions if it["end"] < since), default=0):
                yield f"{name} is stale in version {version}", event


def a_fork_has_its_parents_cuts_and_refreshes(record):
    for fork in record.answered("fork"):
        for version, row in record.rows[fork["run"]].items():
            read = record.first_read.get((fork["parent"], version))
            if read and read["end"] < fork["asked"] and row != record.rows[fork["parent"]][version]:
                yield f"{row}, where the parent has {record.rows[fork['parent']][version]}", fork


PROMISES = [
    a_version_never_changes,
    a_reader_gets_what_is_retained_and_a_database_everything,
    old_versions_go_and_no_run_fails,
    what_is_computed_again_comes_out_the_same,
    each_committed_record_is_read_once,
    each_version_follows_from_those_before,
    an_input_changes_only_when_it_is_refreshed,
    a_refreshed_input_is_fresh,
    a_fork_has_its_parents_cuts_and_refreshes,
]
