"""Sound workflows of 150da0f5 that are refused."""

import pandas as pd
import pytest

from harness import baton
from harness.queries import rows, write

LEVELS = ["low", "medium", "high"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/R2-N-lake-ordered-categories-were-ordered-as-text.md"
)
@pytest.mark.parametrize("item", ["arg_max(risk, id)", "string_agg(risk, ',' ORDER BY id)"])
def test_a_category_is_taken_where_its_order_changes_nothing(item, tmp_path):
    file, data = write(tmp_path, {}, f"SELECT {item} AS v FROM t", inputs={"t": "t.parquet"})
    pd.DataFrame({"id": [1, 2, 3], "risk": pd.Categorical(LEVELS, LEVELS, True)}).to_parquet(data / "t.parquet")
    done = baton("check", file, "--data", data, check=False)
    assert done.returncode == 0, done.output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="r23-3")
def test_the_greatest_of_two_lists_of_computed_durations(cluster, tmp_path):
    files = {"t.csv": "a,b\n2024-01-01 00:00:00,2024-01-01 02:00:00\n"}
    query = "SELECT extract(hour FROM greatest([d * 2], [d])[1])::int AS v FROM (SELECT b - a AS d FROM t)"
    assert rows(cluster, *write(tmp_path, files, query)) == [(4,)]
