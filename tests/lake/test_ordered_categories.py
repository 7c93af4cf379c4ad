"""An ordered category is read as text, so it may be ordered only where that comes to the same."""

import pandas as pd
import polars as pl
import pytest

from harness.queries import refusal, rows, write

LEVELS = ["low", "medium", "high"]
FILE = {"path": "t.parquet"}


@pytest.mark.parametrize("writer", ["pyarrow", "fastparquet", "polars"])
def test_a_category_with_an_order_of_its_own_is_not_ordered_as_text(writer, readers, tmp_path):
    (data := tmp_path / "data").mkdir()
    values = sorted(LEVELS)
    if writer == "polars":
        types = {"risk": pl.Enum(LEVELS), "grade": pl.String, "kind": pl.Categorical}
        pl.DataFrame(dict.fromkeys(types, values), schema=types).write_parquet(data / "t.parquet")
    else:
        types = {"risk": (LEVELS, True), "grade": (values, True), "kind": (LEVELS, False)}
        frame = pd.DataFrame({name: pd.Categorical(values, *it) for name, it in types.items()})
        frame.to_parquet(data / "t.parquet", engine=writer)
    for sql in ("SELECT max(risk) AS m FROM t", "SELECT kind FROM t WHERE risk >= 'medium'"):
        assert "an ordered category" in refusal(*write(tmp_path, {}, sql, FILE))
    sql = "SELECT risk, max(grade) AS g, max(kind) AS k, max(risk || '') AS r FROM t WHERE risk = 'low' GROUP BY risk"
    assert rows(readers, *write(tmp_path, {}, sql, FILE)) == [("low",) * 4]
    declared = FILE | {"columns": {"risk": "VARCHAR"}}
    assert rows(readers, *write(tmp_path, {}, "SELECT max(risk) AS m FROM t", declared)) == [("medium",)]
