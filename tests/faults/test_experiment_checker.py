"""The checks of experiments.py, inputs.py and backups.py pass a right record, and fail it once it is tampered with."""

import pytest

from . import backups, experiments, inputs

# The buckets add up to 900,000 times the chain. In version 2 the ledger holds that for the chain 1.
RECORD = [
    {"op": "amend", "run": "a", "id": "first", "chain": 5, "value": '{"version": 4}'},
    {"op": "amend", "run": "a", "id": "first", "chain": 5, "value": '{"version": 4}'},
    {"op": "fork", "run": "b", "parent": "a", "at": 1, "chain": 7, "value": "b"},
    {"op": "show", "run": "a", "value": '{"amendments": [{"version": 4}]}'},
    {"op": "table", "run": "a", "through": 2, "value": "_version,cents\n1,900000\n2,1800000\n"},
    {"op": "table", "run": "b", "through": 2, "value": "_version,cents\n2,7200000\n"},
    {"op": "preview", "run": "a", "at": 1, "value": '{"cents": 0}\n' * 10},
]
TAMPERINGS = {
    "amended twice": (1, '{"version": 5}'),
    "an amendment is lost": (3, '{"amendments": []}'),
    "a version is missing": (4, "_version,cents\n1,900000\n"),
    "the fork has its parent's state": (5, "_version,cents\n2,1800000\n"),
    "another version's preview": (6, '{"cents": 1}\n' * 10),
}


def in_order(lines):
    return [line | {"exit": 0, "start": at, "end": at + 0.5} for at, line in enumerate(lines)]


def breaches(lines):
    return [breach for promise in experiments.PROMISES for breach in promise(experiments.Record(in_order(lines)))]


def test_a_right_record_passes():
    assert not breaches(RECORD)


@pytest.mark.parametrize("name", TAMPERINGS)
def test_a_wrong_record_fails(name):
    at, value = TAMPERINGS[name]
    assert len(breaches([*RECORD[:at], RECORD[at] | {"value": value}, *RECORD[at + 1 :]])) == 1


def totals(days, first=1):
    rows = ["_version,source,newest,cents"]
    for version in range(first, inputs.ITERATIONS + 1):
        cents = sum(day * row % (version + 1) for day in days for row in range(1, 501))
        rows += [f"{version},earlier,0,0", *(f"{version},{source},{days[-1]},{cents}" for source in inputs.SOURCES)]
    return "\n".join(rows)


@pytest.mark.parametrize(
    ("parent", "fork", "is_right"),
    [([2], [1, 2], True), ([2, 3], [1, 2, 3], False), ([2], [1, 2, 3], False), ([2], [2], False)],
    ids=["right", "a later day", "a fork that lists anew", "a fork that prunes as its parent did"],
)
def test_a_run_and_its_fork_must_have_the_days_of_the_submission(parent, fork, is_right):
    lines = [
        *[{"op": "day"}] * 2,
        {"op": "submit", "run": "a", "since": 2, "earlier": None},
        {"op": "day"},
        {"op": "fork", "run": "b", "parent": "a", "at": 4, "since": 1},
        {"op": "table", "run": "a", "phase": "finished", "value": totals(parent)},
        {"op": "table", "run": "b", "phase": "finished", "value": totals(fork, first=5)},
    ]
    assert any(list(promise(in_order(lines))) for promise in inputs.PROMISES) != is_right


@pytest.mark.parametrize(
    "change",
    [
        {},
        {"run": "another"},
        {"through": 1},
        {"value": "_version,cents\n1,900000\n2,1\n"},
        {"amendments": "[]"},
    ],
    ids=["right", "no run", "an older version", "other rows", "no amendment"],
)
def test_a_restored_run_must_have_what_was_acknowledged(change):
    restored = RECORD[4] | {"backup": 1, "amendments": '[{"id": "first"}]'} | change
    lines = [
        RECORD[0],
        {"op": "status", "run": "a", "value": '{"saved_version": 2}'},
        {"op": "backup", "value": '{"backup": 1}'},
        {"op": "restore", "backup": 1},
        restored | {"op": "show", "value": f'{{"amendments": {restored["amendments"]}}}'},
        restored,
    ]
    lines = in_order(lines)
    assert any(list(promise(lines[2:], lines[:2])) for promise in backups.PROMISES) == bool(change)
