"""A scan skips the row groups whose statistics show that its filters and joins would drop all their rows."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import oracle
from harness import Cluster
from suites.query import Query, connect, difference, write_workflow

GROUP_ROWS = 100


@pytest.fixture
def data(tmp_path):
    """The sales are in the order of their days, ten days to a row group. Some have no day."""
    rows = range(20 * GROUP_ROWS)
    days = [None if row % 17 == 0 or row >= 19 * GROUP_ROWS else row // 10 for row in rows]
    tables = {
        "sales": pa.table({"day": days, "shop": pa.array([row % 7 for row in rows], pa.int32()), "id": list(rows)}),
        "days": pa.table({"day": [*range(200), None], "month": [day // 30 for day in range(200)] + [1]}),
    }
    for name, table in tables.items():
        (tmp_path / "data" / name).mkdir(parents=True)
        pq.write_table(table, tmp_path / f"data/{name}/rows.parquet", row_group_size=GROUP_ROWS)
    return tmp_path / "data"


def write(sql, data, folder):
    """The workflow of one query, and DuckDB's rows."""
    folder.mkdir(exist_ok=True)
    want = connect(data).sql(sql).to_arrow_table()
    return write_workflow([Query("q", sql, ["sales", "days"], want.num_columns)], folder / "q.yaml"), want


def test_every_way_to_skip_keeps_the_rows_that_count(data, run_every_way, tmp_path):
    """The queries share clusters and files, so a cache that kept part of a column would spoil a later answer."""
    joined = "SELECT id, month FROM sales s {} JOIN days d ON s.day {} d.day AND month = {}"
    queries = [
        "SELECT id FROM sales WHERE day > 59 AND day <= 70",
        "SELECT id FROM sales WHERE day < 10 OR day IN (99, 150) OR id = 1950",
        "SELECT id FROM sales WHERE day < 10 OR shop = 3",
        "SELECT id FROM sales WHERE day = 5 UNION ALL SELECT id FROM sales WHERE day IS NULL",
        joined.format("", "=", 1),
        joined.format("", "=", 99),
        joined.format("", "IS NOT DISTINCT FROM", 1),
        joined.format("LEFT", "=", 1),
        "SELECT id FROM sales s WHERE NOT EXISTS (SELECT 1 FROM days d WHERE d.day = s.day AND month = 2)",
        "SELECT id FROM (SELECT id, day FROM sales UNION ALL SELECT -id, day + 0 FROM sales WHERE shop = 2) "
        "JOIN days USING (day) WHERE month = 1",
        "SELECT id, day, shop FROM sales",
    ]
    for number, sql in enumerate(queries):
        workflow, want = write(sql, data, tmp_path / str(number))
        assert difference(want, oracle.read_output(run_every_way(workflow, data))["sinks/q"]) is None, sql


@pytest.mark.parametrize("condition", ["WHERE day < 60", "JOIN days USING (day) WHERE month = 1"])
def test_a_skipped_row_group_is_not_decoded(condition, data, tmp_path):
    workflow, want = write(f"SELECT id FROM sales {condition}", data, tmp_path)
    file = data / "sales/rows.parquet"
    chunk = pq.read_metadata(file).row_group(10).column(2)
    with file.open("r+b") as opened:
        opened.seek(chunk.dictionary_page_offset)
        opened.write(b"\xff" * 24)
    # Only a table that every worker has gives a filter, and one so small would be fetched.
    with Cluster(tmp_path / "cluster", 2, BATON_DISABLED_RULES="fetch-by-key") as cluster:
        cluster.run(workflow, data, tmp_path / "out")
    assert difference(want, oracle.read_output(tmp_path / "out")["sinks/q"]) is None


def test_a_row_with_an_error_for_a_key_is_not_skipped(data, cluster, tmp_path):
    """Sale 1500 is paired with a row of errors, whose `month` no condition can rule out."""
    sql = "SELECT s.id FROM sales s JOIN days d ON d.day = s.day + 0 / (s.id - 1500) WHERE month = 1"
    workflow = write_workflow([Query("q", sql, ["sales", "days"], 1)], tmp_path / "q.yaml")
    cluster.wait_for_phase(cluster.submit(workflow, data), "failed")
