"""The oracle gives answers that were worked out by hand, and the comparison can fail."""

import math

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import oracle
from harness import load_case, load_cases

BY_HAND = [load_case("loop/in_flight_by_hand"), load_case("sql/casts")]
ROWS = {"_version": [1, 1, 2], "id": [1, 2, None], "x": [0.0, 0.1, math.nan], "hits": [[1], [], None]}


def output(folder, table="sinks/queue", **changes):
    (folder / table).mkdir(parents=True)
    pq.write_table(pa.table(ROWS | changes), folder / table / "0.parquet")
    return folder


@pytest.mark.parametrize("case", BY_HAND)
def test_oracle_agrees_with_hand(case, tmp_path):
    _, data = case.write(tmp_path)
    want = case.answer(data, tmp_path / "want")
    case.check(want, want)


@pytest.mark.parametrize("case", [case for case in load_cases("loop") if "state" in case.name or "carry" in case.name])
def test_views_change_no_answer(case, tmp_path):
    _, data = case.write(tmp_path)
    oracle.run(oracle.Workflow.parse(case.workflow), data, tmp_path / "views", views=True, threads=1)
    oracle.compare(case.answer(data, tmp_path / "tables"), tmp_path / "views")


@pytest.mark.parametrize(
    "changes",
    [
        {"id": [2, 1, None]},
        {"id": [1, 2, 0]},
        {"id": [1.0, 2.0, None]},
        {"_version": [1, 2, 2]},
        {"x": [0.0, 0.10001, math.nan]},
        {"x": [0.0, 0.1, None]},
        {"hits": [[1], None, None]},
        {"extra": [1, 2, 3]},
        {"table": "sinks/other"},
        {name: values[:2] for name, values in ROWS.items()},
        {name: values + values[2:] for name, values in ROWS.items()},
    ],
)
def test_a_difference_is_found(changes, tmp_path):
    with pytest.raises(oracle.Difference):
        oracle.compare(output(tmp_path / "want"), output(tmp_path / "got", **changes))


@pytest.mark.parametrize("x", [[-0.0, 0.1, math.nan], [0.0, math.nextafter(0.1, 1), math.nan]])
def test_only_the_exact_comparison_sees_the_last_bit(x, tmp_path):
    want, got = output(tmp_path / "want"), output(tmp_path / "got", x=x)
    oracle.compare(want, got)
    with pytest.raises(oracle.Difference):
        oracle.compare(want, got, exact=True)
