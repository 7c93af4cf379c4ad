"""`why --not` follows a key along the way that its row takes, and shows the state that the row has met there."""

import pyarrow as pa
import pytest

from test_given_values import client, finished, workflow  # noqa: F401
from test_python import command_on_the_path  # noqa: F401

CLAIMS = {"id": [1, 2], "member": [7, 7], "region": ["north", "south"], "home": ["south", "north"], "paid": [100, 150]}
CUTOFFS = {"start": "SELECT * FROM (VALUES ('north', 500), ('south', 900), ('west', 1)) v(area, cutoff)"}
PAIRS = "FROM t a JOIN t b ON a.member = b.member AND a.id <> b.id"
OWN = "SELECT t.*, cutoff FROM t JOIN cutoffs ON area = region"


@pytest.fixture
def run(client):  # noqa: F811
    def start(steps, **tables):
        data = {f"{name}/": rows for name, rows in (tables or {"t": CLAIMS}).items()}
        parts = workflow("", inputs={path[:-1]: path for path in data}, steps=steps, state={"cutoffs": CUTOFFS})
        return finished(client.submit(parts, data))

    return start


def test_a_pairs_key_is_made_by_the_join(run):
    pairs = run({"s": f"SELECT a.id, b.id AS other {PAIRS} WHERE a.paid = b.paid"})
    assert pairs.why_not("out", {"id": 1, "other": 2})["step"] == "s"


@pytest.mark.parametrize(
    ("query", "met"),
    [
        (f"SELECT a.id {PAIRS} JOIN cutoffs ON area = b.region WHERE a.paid > cutoff", [1, 500, 900]),
        (f"SELECT a.id {PAIRS} JOIN cutoffs ON area = a.region WHERE a.paid > cutoff", [500]),
        (f"SELECT b.id {PAIRS} JOIN cutoffs ON area = b.region WHERE a.paid > cutoff", [500]),
        ("SELECT id FROM own WHERE paid > cutoff", [500]),
        ("SELECT id FROM own JOIN cutoffs c ON area = home WHERE paid > c.cutoff", [1, 500, 900]),
        (f"SELECT a.id {PAIRS.replace(' t ', ' own ')} WHERE a.paid > b.cutoff", [1, 500, 900]),
        (f"SELECT id FROM ({OWN} UNION ALL {OWN.replace('region', 'home')}) WHERE paid > cutoff", [1, 500, 900]),
    ],
    ids=["other side", "left", "right", "earlier step", "joined twice", "pairs of a step", "two branches"],
)
def test_the_state_is_narrowed_only_to_all_that_the_row_has_met(run, query, met):
    (state,) = run({"own": OWN, "s": query}).why_not("out", 1)["in_force"]
    assert sorted(row["cutoff"] for row in state["table"]["rows"]) == met


@pytest.mark.parametrize("kind", [pa.int64(), pa.float64(), pa.decimal128(20, 0)], ids=str)
def test_a_key_is_followed_through_the_cast_of_a_union(run, kind):
    steps = {"old": "SELECT * FROM legacy WHERE id > 5", "s": "SELECT * FROM old UNION ALL SELECT * FROM recent"}
    both = run(steps, legacy={"id": pa.array([1], pa.int32())}, recent={"id": pa.array([2], kind)})
    answer = both.why_not("out", 1)
    assert (answer["step"], answer["from"]) == ("old", "legacy")
    assert both.why_not("out", 1 << 40)["from"] is None


def test_no_input_is_blamed_beside_a_branch_that_computes_its_key(run):
    both = run({"s": "SELECT id + 100 AS id FROM t WHERE paid > 500 UNION ALL SELECT id FROM t"})
    assert both.why_not("out", 101)["step"] == "s"
