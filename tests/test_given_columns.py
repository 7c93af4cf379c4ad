"""A column's values arrive as they were given, wherever Python or pandas keeps them."""

import pandas
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import baton
from test_given_values import client, finished, over, rows, workflow  # noqa: F401
from test_python import command_on_the_path  # noqa: F401

# ruff: noqa: F811

FRAME = pandas.DataFrame({"k": [1, 2], "v": [900, 700]})


@pytest.mark.parametrize(
    "values",
    [
        FRAME.to_dict()["v"],
        "no",
        b"no",
        {900, 700},
        FRAME,
        FRAME.v[::-1],
        polars.Series([object(), object()], dtype=polars.Object),
    ],
    ids=["dict", "text", "bytes", "set", "frame", "other index", "objects"],
)
def test_what_is_no_list_of_values_is_no_column(values):
    with pytest.raises(baton.BatonError, match="column `v`"):
        baton.check(workflow("SELECT * FROM t", inputs={"t": "t/"}), {"t/": {"k": FRAME.k, "v": values}})


def test_any_sequence_is_a_column(client):
    kinds = [FRAME.k, FRAME.k.to_numpy(), pandas.Index([1, 2]), polars.Series([1, 2]), range(1, 3), iter([1, 2])]
    table = dict(zip("abcdefg", [*kinds, {1: 0, 2: 0}.keys()], strict=True))
    assert rows(over(client, table).results("out")) == [dict.fromkeys(table, n) for n in (1, 2)]


GAPS = pandas.DataFrame({"k": [1, 2], "paid": [900.5, None], "note": ["a", None], "at": pandas.to_datetime([0, None])})


@pytest.mark.parametrize("frame", [GAPS[["k", "paid"]], GAPS], ids=["floats", "all"])
def test_a_missing_value_is_null_however_it_leaves_pandas(client, frame):
    arrays = {name: values.to_numpy() for name, values in frame.items()}
    for table in frame, frame.to_dict("records"), frame.to_dict("list"), frame.to_dict("series"), arrays:
        assert rows(over(client, table).results("out"))[1] == dict.fromkeys(frame) | {"k": 2}


def test_arrow_and_polars_can_give_a_nan(client):
    table = {"a": pa.array([float("nan")]), "b": polars.Series([float("nan")])}
    assert str(rows(over(client, table).results("out"))) == "[{'a': nan, 'b': nan}]"


def save(file, ids, **options):
    file.parent.mkdir(parents=True, exist_ok=True)
    pandas.DataFrame({"same": list(ids)}, pandas.Index(ids, name="id")).to_parquet(file, **options)
    assert ("id" in pq.read_schema(file).names) != isinstance(ids, range)


def read(client, root, query, source="t/", **more):
    return rows(finished(client.submit(workflow(query, inputs={"t": source}, **more), root)).results("out"))


@pytest.mark.parametrize("other", [[3, 5, 6], range(9, 0, -3)], ids=["beside stored ids", "alone"])
def test_an_index_that_is_only_in_the_footer_is_a_column(client, tmp_path, other):
    save(tmp_path / "t/a.parquet", range(1000, 601_000, 2), row_group_size=70_000)
    save(tmp_path / "t/b.parquet", other)
    for condition, count in ("true", 300_003), ("same >= 501000", 50_000), ("id IN (6, 1002)", 2):
        assert read(client, tmp_path, f"SELECT count(*) AS n FROM t WHERE id = same AND {condition}") == [{"n": count}]
    declared = {"path": "t/", "columns": {"id": "VARCHAR"}}
    assert read(client, tmp_path, "SELECT id FROM t WHERE same = 1000", declared) == [{"id": "1000"}]


def test_a_later_batch_may_have_such_an_index(client, tmp_path):
    for version, ids in enumerate([[1, 2, 4], range(5, 7)], 1):
        save(tmp_path / f"{version}/a.parquet", ids)
        (tmp_path / f"{version}/_SUCCESS").touch()
    found = read(client, tmp_path, "SELECT id FROM t", "{iteration}/", loop={"iterations": 2})
    assert [row["id"] for row in found] == [1, 2, 4, 5, 6]


def test_row_numbers_and_the_index_of_a_longer_frame_are_no_columns(client):
    for table in pa.Table.from_pandas(FRAME[:1]), pa.Table.from_pandas(FRAME.rename_axis("id"))[:1]:
        assert rows(over(client, table).results("out")) == [{"k": 1, "v": 900}]
