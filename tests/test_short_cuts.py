"""Selected quantiles, and matches that are tried as constants: the same bits as with no rule or kernel of ours."""

import pytest

import oracle
from harness import Case, Cluster

# Some groups have one row, and some only NULLs. The floats have ties, both zeros, infinities and NaNs.
POINTS = """
---
data:
  points/: |
    SELECT i AS id, CASE WHEN i % 97 > 0 THEN ['a', 'b', 'c', 'd'][1 + i % 7 % 4] END AS kind,
           CAST(sqrt(i) * 3 AS BIGINT) AS wide, i * i % 1013 - 400 AS n,
           CASE WHEN i % 11 = 0 OR i % 9001 < 140 THEN NULL
                WHEN i % 13 < 4 THEN ['-0.0', '0.0', 'nan', '-inf'][1 + i % 13]::DOUBLE
                ELSE (i * 53 % 4001) * 0.125e0 - 200 END AS x
    FROM range(60000) t(i)
"""
QUANTILES = """
name: quantiles
inputs: {points: points/}
loop: {iterations: 3}
state:
  shift: {start: SELECT 1 AS by, next: SELECT -2 * by FROM shift}
steps:
  moved: SELECT id, kind, wide, x * by AS x, n * by AS n, n % (3 + by) AS few FROM points, shift
  alone: SELECT KEY AS k, median(-x) AS m FROM moved GROUP BY ALL
  several: |
    SELECT KEY AS k, quantile_cont(x, 0) AS a, quantile_disc(x, 0.3) AS b, quantile_cont(x, 0.31) AS c,
           quantile_disc(x, 1) AS d, quantile_cont(x, 0.9) AS e, count(*) AS n, min(x) AS least, sum(id) AS ids
    FROM moved GROUP BY ALL
  stacked: |
    SELECT KEY AS k, median(few) AS a, quantile_disc(DATE '2024-01-01' + n, 0.7) AS b, mad(n) AS c,
           median(x) FILTER (WHERE id % 50 = 0) AS d, median(CAST(n / 8.0 AS DECIMAL(30, 3))) AS e,
           median(DISTINCT n) AS f, quantile_disc('n' || n, 0.5) AS g
    FROM moved GROUP BY ALL
  by_hand: |
    SELECT k, min(CASE WHEN place > least(size, -1) THEN x END) AS a, max(size) AS n,
           min(CASE WHEN place > CASE WHEN size > 8 THEN least(size, 50) END THEN x END) AS b
    FROM (SELECT KEY AS k, x, count(x) OVER (PARTITION BY KEY ORDER BY x) AS place,
                 count(x) OVER (PARTITION BY KEY ORDER BY x
                                ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS size
          FROM moved)
    GROUP BY k
sinks: {alone: {from: alone}, several: {from: several}, stacked: {from: stacked}, by_hand: {from: by_hand}}
"""
# One kind has no band, one loses its bands one by one, and bands come to overlap and to leave gaps.
BANDS = """
name: bands
inputs: {points: points/}
loop: {iterations: 5}
state:
  bands:
    start: |
      SELECT kind, k, k * 200 - 400 AS low, k * 200 - 200 AS high
      FROM (VALUES ('a'), ('b'), ('d'), (NULL)) AS s(kind), (VALUES (0), (1), (2), (3), (4), (5)) AS t(k)
    next: SELECT kind, k, low + 30 - 20 * k, high FROM bands WHERE kind IS DISTINCT FROM 'b' OR k > $iteration
steps:
  by_band: |
    SELECT p.kind, k, count(*) AS c, sum(x) FILTER (WHERE isfinite(x)) AS x
    FROM points p JOIN bands b ON b.kind = p.kind AND n >= low AND n < high GROUP BY ALL
  layered: SELECT wide, sum(greatest(least(n, high) - low, 0)) AS s FROM points JOIN bands USING (kind) GROUP BY ALL
  all_kept: SELECT p.kind, k, sum(id + coalesce(low, 1)) AS s FROM points p LEFT JOIN bands USING (kind) GROUP BY ALL
  some_kept: |
    SELECT id, k FROM points p LEFT JOIN bands b ON b.kind IS NOT DISTINCT FROM p.kind AND n BETWEEN low AND high
  in_none: SELECT id FROM points p WHERE NOT EXISTS (FROM bands b WHERE b.kind = p.kind AND n BETWEEN low AND high)
sinks:
  by_band: {from: by_band}
  layered: {from: layered}
  all_kept: {from: all_kept}
  some_kept: {from: some_kept}
  in_none: {from: in_none}
"""
WORKFLOWS = {
    **{key: QUANTILES.replace("KEY", key) for key in ("kind", "wide")},
    "bands": BANDS,
}


@pytest.fixture(scope="module")
def clusters(tmp_path_factory):
    with (
        Cluster(tmp_path_factory.mktemp("plain"), 2, BATON_DISABLED_RULES="all", BATON_KERNELS="plain") as plain,
        Cluster(tmp_path_factory.mktemp("fast"), 2, threads=1) as fast,
    ):
        yield plain, fast


@pytest.mark.parametrize("name", WORKFLOWS)
def test_the_answer_is_the_same(name, clusters, tmp_path):
    workflow, data = Case.parse(name, WORKFLOWS[name] + POINTS).write(tmp_path)
    for cluster, out in zip(clusters, ("want", "got"), strict=True):
        cluster.run(workflow, data, tmp_path / out)
    oracle.compare(tmp_path / "want", tmp_path / "got", exact=True)
