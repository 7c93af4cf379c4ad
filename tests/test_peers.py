"""An expression gives what PostgreSQL or DuckDB gives, or is refused with the spelling to use."""

import math
import re
from datetime import UTC, date, datetime, time
from decimal import Decimal

import pytest

from harness.postgres import Postgres
from peers import lines
from peers.engines import Baton, DuckPeer, Failure, PostgresPeer, Single, only_in, parts
from peers.table import IDS


@pytest.fixture(scope="module")
def peers():
    with Postgres() as server, server.connect() as session:
        yield {"PostgreSQL": PostgresPeer(session), "DuckDB": DuckPeer()}


@pytest.mark.parametrize("file", lines.FILES)
def test_an_expression_gives_what_a_peer_gives(cluster, peers, tmp_path, file):
    ours, expressions = Baton(cluster, tmp_path), lines.read(file)
    faults = [fault for part in parts(expressions) for fault in faults_of(part, ours, peers)]
    assert not faults, f"{len(faults)} of {len(expressions)} expressions:\n" + "\n".join(faults)


@pytest.mark.parametrize("function", ["sin", "exp"])
def test_a_function_of_floats_differs_from_the_peers_in_the_last_bit_at_most(cluster, peers, tmp_path, function):
    calls = [f"{function}(CAST(id + {start} AS FLOAT8) / 64)" for start in range(0, 100 * len(IDS), len(IDS))]
    for call, ours in zip(calls, Baton(cluster, tmp_path).outcomes(calls), strict=True):
        for peer in peers.values():
            assert all(abs(a - b) <= math.ulp(b) for a, b in zip(ours, peer.outcomes(call), strict=True)), call


def test_every_function_that_a_peer_has_too_is_compared(peers, tmp_path):
    names = sorted({name for peer in peers.values() for (name,) in peer.execute(peer.FUNCTIONS).fetchall()})
    calls = [f'"{name}"(id)' for name in names if name.isidentifier()]
    ours = Baton(None, tmp_path)
    refusals = {it: why for part in parts(calls) for it, why in ours.refusals(part).items()}
    lacks = "there is no function|the aggregate .* is not supported|another value in another run"
    shared = {it.split('"')[1] for it in calls if not re.search(lacks, refusals.get(it, ""))}
    compared = {name for file in lines.FILES for it in lines.read(file) for name in re.findall(r"(\w+)\(", it.sql)}
    assert "round" in shared and sorted(shared - compared) == []


def faults_of(expressions, ours, peers):
    theirs = {}
    for it in expressions:
        asked = [peers[it.note[3:]]] if it.note.startswith("as ") else peers.values()
        theirs[it] = list(zip(*(peer.outcomes(it.sql) for peer in asked), strict=True))
    for it, outcomes in our_outcomes(ours, theirs).items():
        wrong = [row for row, outcome in outcomes.items() if not is_right(outcome, theirs[it][row], it.note)]
        for row in wrong[:1]:
            yield f"{it.sql}   in row {row} gives {outcomes[row]!r}, and the peers {theirs[it][row]}"


def our_outcomes(ours, theirs):
    """For each expression, by row. A failure costs a run, so at most one row in which a peer fails is tried."""
    refusals = ours.refusals([it.sql for it in theirs])
    outcomes, together = {it: {} for it in theirs}, {}
    for it, rows in theirs.items():
        if it.sql in refusals:
            outcomes[it] = dict.fromkeys(IDS, Failure(refusals[it.sql], is_of_row=False))
            continue
        failures = {row: [outcome for outcome in rows[row] if isinstance(outcome, Failure)] for row in IDS}
        failing = [row for row in IDS if len(failures[row]) == len(rows[row])]
        together[it] = [row for row in IDS if row not in failing and not any(f.is_of_row for f in failures[row])]
        for row in failing[:1]:
            outcomes[it][row] = ours.outcomes([only_in([row], it.sql)])[0][row]
    columns = ours.outcomes([only_in(rows, it.sql) for it, rows in together.items()]) if together else []
    for (it, rows), column in zip(together.items(), columns, strict=True):
        outcomes[it] |= {row: column[row] for row in rows}
    return outcomes


def is_right(ours, theirs, note):
    values = [it for it in theirs if not isinstance(it, Failure)]
    is_agreed = len(values) == len(theirs) and is_same(values[0], values[-1])
    if isinstance(ours, Failure) and note.startswith("refused: "):
        return re.search(note.removeprefix("refused: "), ours.message)
    if isinstance(ours, Failure):
        return not values or not note.startswith("as ") and (not is_agreed or values[0] is None)
    return any(is_same(ours, it, is_exact=note == "exactly") for it in values)


def is_same(a, b, is_exact=False):
    """Whether they are one value. A number may have any type, and a date is the same as its midnight in UTC."""
    if isinstance(a, list) and isinstance(b, list):
        return len(a) == len(b) and all(map(is_same, a, b))
    if all(type(it) in (int, float, Single, Decimal) for it in (a, b)):
        if is_exact or isinstance(a, int) and isinstance(b, int):
            return a == b
        # A quotient of decimals has 18 places.
        tolerance = {"rel_tol": 1e-6 if isinstance(a, Single) else 1e-12, "abs_tol": 1e-18 * isinstance(a, Decimal)}
        return math.isclose(a, b, **tolerance) or math.isnan(a) and math.isnan(b)
    a, b = as_instant(a), as_instant(b)
    return isinstance(a, bool) == isinstance(b, bool) and a == b


def as_instant(value):
    if type(value) is date:
        value = datetime.combine(value, time())
    return value.replace(tzinfo=UTC) if isinstance(value, datetime) and not value.tzinfo else value
