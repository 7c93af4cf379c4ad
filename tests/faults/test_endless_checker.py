"""The checks of endless.py pass a right record, and each fails one that is tampered with."""

import json

import pytest

from . import endless

LAST = 500


def table(first=1, last=LAST, **changes):
    """Record 7 is in batch 1, and its tally is deleted in iteration 90. A change is (from which version, the value)."""
    lines = [",".join(endless.COLUMNS)]
    for at in range(first, last + 1):
        cells = at, "7" * (at == 1), 7 * (at > 2), "7:1" * (1 < at <= 90), 1 + (at > 20), 1 + (at > 33), 1
        row = dict(zip(endless.COLUMNS, cells, strict=True))
        row |= {name: value for name, (since, value) in changes.items() if at >= since}
        lines.append(",".join(map(str, row.values())))
    return {"value": "\n".join(lines), "through": last}


def status(saved, oldest, **more):
    return {"value": json.dumps({"phase": "running", "saved_version": saved, "oldest_version": oldest} | more)}


def lacking_cuts(saved, oldest, silent):
    names = "".join(f"worker-{number}, " for number in range(silent))
    return status(saved, oldest, reason=f"no answer from {names}which may have a copy; they came out differently")


RECORD = {
    "submit": {"op": "submit"},
    "commit": {"op": "commit", "ids": [7]},
    "edition": {"op": "edition", "edition": 2},
    "early": {"op": "status", **status(1, 1)},
    "queue": {"op": "queue", **table()},
    "retained": {"op": "table", **table(401)},
    "fork": {"op": "fork", "run": "b", "parent": "a", "at": 450, "asked": 6},
    "forked": {"op": "table", "run": "b", **table(451)},
    "late": {"op": "status", **status(LAST, 401)},
}
TAMPERINGS = [
    ("retained", table(401, rates=(1, 2)), endless.a_version_never_changes),
    ("retained", table(402), endless.a_reader_gets_what_is_retained_and_a_database_everything),
    ("queue", table(2), endless.a_reader_gets_what_is_retained_and_a_database_everything),
    ("late", status(LAST, 1), endless.old_versions_go_and_no_run_fails),
    ("early", status(1, 1, reason="they came out differently"), endless.what_is_computed_again_comes_out_the_same),
    ("early", lacking_cuts(1, 1, silent=2), endless.what_is_computed_again_comes_out_the_same),
    ("late", lacking_cuts(LAST, 401, silent=3), endless.what_is_computed_again_comes_out_the_same),
    ("commit", {"op": "abort"}, endless.each_committed_record_is_read_once),
    ("commit", {"ids": [7, 8]}, endless.each_committed_record_is_read_once),
    ("queue", table(tallies=(2, "7:1")), endless.each_version_follows_from_those_before),
    ("queue", table(total=(1, 7)), endless.each_version_follows_from_those_before),
    ("queue", table(verdicts=(20, 2)), endless.an_input_changes_only_when_it_is_refreshed),
    ("edition", {"edition": 3}, endless.a_refreshed_input_is_fresh),
    ("forked", table(451, limits=(1, 3)), endless.a_fork_has_its_parents_cuts_and_refreshes),
]


def broken(record):
    lines = [{"run": "a", "exit": 0, "start": at, "end": at + 0.5} | line for at, line in enumerate(record.values())]
    return [promise for promise in endless.PROMISES if list(promise(endless.Record(lines)))]


def test_a_right_record_passes():
    assert not broken(RECORD)
    assert not broken(RECORD | {"early": RECORD["early"] | lacking_cuts(1, 1, silent=3)})


@pytest.mark.parametrize(("line", "change", "promise"), TAMPERINGS)
def test_a_wrong_record_fails(line, change, promise):
    assert promise in broken(RECORD | {line: RECORD[line] | change})
