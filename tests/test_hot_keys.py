"""A key that has half of all rows may cost time, but its run ends, however little memory a worker has."""

import duckdb
import pytest

from harness import Cluster
from harness.queries import rows_of, write

ROWS = 3_000_000
BY_PROVIDER = "PARTITION BY provider ORDER BY cents"


def over(*calls):
    columns = ", ".join(f"{call} AS v{at}" for at, call in enumerate(calls))
    sums = ", ".join(f"sum(CAST(v{at} AS BIGINT) % 1000 * (id % 7)) AS s{at}" for at in range(len(calls)))
    return f"SELECT {sums} FROM (SELECT id, {columns} FROM t)"


QUERIES = {
    "full join": "SELECT count(*) AS n, sum(a.cents % 9 + b.id) AS s, max(a.id + a.noise) AS m "
    "FROM t a FULL JOIN (SELECT id, noise, cents FROM t UNION ALL SELECT -1 - id, noise, cents FROM t) b "
    "ON a.provider = b.id AND a.noise <> b.noise AND a.cents <> b.cents",
    "exists": "SELECT count(*) AS n FROM t a "
    "WHERE EXISTS (SELECT 1 FROM t b WHERE b.provider = a.provider AND a.noise <> b.noise)",
    "quantiles": "SELECT sum(a) AS a, sum(b) AS b FROM "
    "(SELECT median(cents) AS a, median(DISTINCT cents) AS b FROM t GROUP BY provider)",
    "frames": over(
        f"count(*) OVER ({BY_PROVIDER} RANGE 100000 PRECEDING)",
        f"first_value(cents) OVER ({BY_PROVIDER})",
        f"sum(id) OVER ({BY_PROVIDER})",
    ),
    "order of texts": over("row_number() OVER (PARTITION BY provider ORDER BY 'c' || id)"),
    "limit": "SELECT sum(id % 1000) AS s FROM (SELECT * FROM t ORDER BY cents, id LIMIT 3000000 OFFSET 7)",
}
# DuckDB would try every pair.
WANTED = {"exists": "SELECT sum(n) FROM (SELECT count(*) n FROM t GROUP BY provider HAVING count(DISTINCT noise) > 1)"}


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    folder = tmp_path_factory.mktemp("hot")
    (folder / "data").mkdir()
    columns = "i AS id, (i % 2 * (hash(i) % 5000))::BIGINT AS provider, (hash(-i) % 10000000)::BIGINT AS cents"
    table = f"SELECT {columns}, (hash(i, 1) >> 4)::BIGINT AS noise FROM range({ROWS}) AS t(i)"
    duckdb.sql(f"COPY ({table}) TO '{folder}/data/t.parquet'")
    with Cluster(folder / "cluster", 2, "--memory", "192MiB", threads=1) as cluster:
        yield folder, cluster


@pytest.mark.parametrize("name", QUERIES)
def test_it_ends_in_its_first_epoch_with_the_right_rows(small, name):
    folder, cluster = small
    run = cluster.submit(*write(folder, {}, QUERIES[name], {"path": "t.parquet"}))
    query = WANTED.get(name, QUERIES[name])
    assert rows_of(cluster, run) == duckdb.sql(f"WITH t AS (FROM '{folder}/data/t.parquet') {query}").fetchall()
    assert cluster.status(run)["epoch"] == 1
