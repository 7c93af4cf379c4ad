"""`-0.0` equals `0.0` and every NaN equals every other, but an expression can tell the zeros apart.

docs/sql-details.md says which zero comes out where such values are keys. It must not depend on the rows' order, on
the files or on the plan. The other tests compare with DuckDB, which gives whichever zero it met first.
"""

import math
import random
import struct

import pyarrow as pa
import pytest
import yaml

import oracle
from harness.data import write_table

NAN = math.nan
OTHER_NAN = struct.unpack("<d", struct.pack("<Q", 0xFFF8_0000_0000_0123))[0]
VALUES = [0.0, -0.0, -0.0, 0.0, NAN, OTHER_NAN, None, 2.0]
ROWS = list(enumerate(VALUES))
NEGATIVE = "(SELECT * FROM t WHERE id IN (1, 2))"

# Each of these gives back the outer row's own `x`, in a way that needs the subquery to be evaluated for each value.
OWN_VALUE = {
    "an_aggregate": "SELECT id, (SELECT max(t.x * (u.id + 1) / (u.id + 1)) FROM t u) FROM t",
    "a_limit": "SELECT id, (SELECT t.x FROM t u WHERE u.id >= 0 ORDER BY u.id LIMIT 1) FROM t",
    "groups": "SELECT t.id, v FROM t, LATERAL (SELECT max(t.x + u.id * -0.0) AS v FROM t u GROUP BY u.id < 99) l",
    "a_window": """SELECT t.id, v FROM t, LATERAL (
        SELECT u.id AS other, first_value(t.x) OVER (ORDER BY u.id) AS v FROM t u) l WHERE other = 3""",
    "a_union": """SELECT t.id, v FROM t, LATERAL (
        SELECT t.x AS v FROM t u WHERE u.id = 0 UNION ALL SELECT t.x FROM t u WHERE u.id < 0) l""",
    "a_full_join": """SELECT t.id, v FROM t, LATERAL (
        SELECT t.x AS v FROM (SELECT u.id, t.x AS y FROM t u WHERE u.id = 0) a
        FULL JOIN (SELECT u.id, t.x AS z FROM t u WHERE u.id = 0) b ON a.id = b.id) l""",
    "two_levels": """SELECT id, (
        SELECT max((SELECT min(m.y * (w.id + 1) / (w.id + 1)) FROM t w)) FROM (SELECT t.x AS y FROM t u) m) FROM t""",
    "a_float": "SELECT id, (SELECT max(CAST(t.narrow AS DOUBLE) * (u.id + 1) / (u.id + 1)) FROM t u) FROM t",
    "a_list": "SELECT id, (SELECT max(t.list[1] * (u.id + 1) / (u.id + 1)) FROM t u) FROM t",
}
# Each of these passes rows on, and they keep their own values.
KEPT = {
    "a_join": "SELECT DISTINCT t.id, CAST(t.x AS VARCHAR) FROM t LEFT JOIN t u ON u.x = t.x",
    "a_semi_join": "SELECT id, x FROM t WHERE x IN (SELECT x FROM t) OR x IS NULL",
    "a_partition": "SELECT id, x FROM (SELECT id, x, count(*) OVER (PARTITION BY x) AS n FROM t) WHERE n > 0",
    "a_ranking": "SELECT id, x FROM (SELECT id, x, rank() OVER (ORDER BY x) AS n FROM t) WHERE n > 0",
    "a_function_of_a_constant": "SELECT id, CASE WHEN id IN (0, 3) THEN 0.0 WHEN id < 3 THEN -0.0 ELSE x END FROM t",
}
KEYS = [(0.0, 4), (2.0, 1), (NAN, 2), (None, 1)]
EXPECTED = {
    **{f"own_value_in_{name}": (sql, ROWS) for name, sql in OWN_VALUE.items()},
    **{f"kept_by_{name}": (sql, ROWS) for name, sql in KEPT.items()},
    "exists": (
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM t u GROUP BY u.id HAVING max((u.id + 1) / t.x) < 0)",
        [(1,), (2,)],
    ),
    "group_by": ("SELECT x, count(*) FROM t GROUP BY x", KEYS),
    "group_by_two": ("SELECT x, count(*) FROM t GROUP BY id < 99, x", KEYS),
    "group_by_float": ("SELECT narrow, count(*) FROM t GROUP BY narrow", KEYS),
    "group_by_list": ("SELECT list[1], count(*) FROM t GROUP BY list", KEYS),
    "group_of_negative_zeros": (f"SELECT x, 1 / x FROM {NEGATIVE} GROUP BY x", [(0.0, math.inf)]),
    "group_by_a_constant": ("SELECT DISTINCT -0.0 AS zero, id < 99 FROM t", [(0.0, True)]),
    "having": ("SELECT x, count(*) FROM t GROUP BY x HAVING 1 / x > 1e300 AND x < 1", [(0.0, 4)]),
    "distinct": ("SELECT DISTINCT x FROM t", [key[:1] for key in KEYS]),
    "union": (f"SELECT x FROM {NEGATIVE} UNION SELECT x FROM {NEGATIVE}", [(0.0,)]),
    "intersect": (f"SELECT x FROM {NEGATIVE} INTERSECT SELECT x FROM t", [(0.0,)]),
    "intersect_all": ("SELECT x FROM t INTERSECT ALL SELECT 0.0", [(-0.0,)]),
    "except_all": ("SELECT x FROM t WHERE id < 4 EXCEPT ALL SELECT 0.0", [(-0.0,), (0.0,), (0.0,)]),
    "aggregates": (
        "SELECT min(x), max(x), sum(x), count(DISTINCT x), sum(DISTINCT x), min(DISTINCT x) FROM t WHERE id < 4",
        [(-0.0, 0.0, 0.0, 1, 0.0, -0.0)],
    ),
    "window_extremes": ("SELECT min(x) OVER (), max(x) OVER (PARTITION BY x) FROM t WHERE id < 2", [(-0.0, 0.0)] * 2),
    "limit": ("SELECT x FROM t ORDER BY x LIMIT 3", [(-0.0,), (-0.0,), (0.0,)]),
    "limit_by_the_next_column": ("SELECT x, id FROM t ORDER BY x LIMIT 1", [(0.0, 0)]),
    "distinct_on": ("SELECT DISTINCT ON (x) x FROM t WHERE id < 4 ORDER BY x", [(-0.0,)]),
    "row_number": (
        "SELECT x, row_number() OVER (ORDER BY x) FROM (SELECT x FROM t WHERE id < 2)",
        [(-0.0, 1), (0.0, 2)],
    ),
    "first_of_a_partition": (
        "SELECT x FROM (SELECT x FROM t WHERE id < 4) QUALIFY row_number() OVER (PARTITION BY x ORDER BY x) = 1",
        [(-0.0,)],
    ),
    "both_sides_of_a_join": ("SELECT t.x, u.x FROM t JOIN t u ON u.x = t.x WHERE t.id = 0 AND u.id = 1", [(0.0, -0.0)]),
    "filter_on_one_side": (
        "SELECT t.id, u.id FROM t JOIN t u ON u.x = t.x WHERE 1 / t.x < 0 AND u.id = 0",
        [(1, 0), (2, 0)],
    ),
    "using": ("SELECT x FROM (SELECT x FROM t WHERE id = 1) a JOIN (SELECT 0.0 AS x) b USING (x)", [(-0.0,)]),
    "equal_to_a_constant": ("SELECT x FROM t WHERE x = 0.0 AND id < 2", [(-0.0,), (0.0,)]),
    "compared": ("SELECT count(*) FROM t WHERE x IN (-0.0, CAST('NaN' AS DOUBLE), 7.0, 8.0)", [(6,)]),
}


def shown(rows):
    """Tells the zeros apart, takes all NaNs for one, and reads a float that was cast to text."""
    return sorted(tuple(repr(float(it) if isinstance(it, str) else it) for it in row) for row in rows)


def write_workflow(file):
    steps = {}
    for name, (sql, rows) in EXPECTED.items():
        steps[f"q_{name}"] = f"SELECT * FROM ({sql}) AS q({', '.join(f'c{n}' for n in range(len(rows[0])))})"
    sinks = {name: {"from": f"q_{name}"} for name in EXPECTED}
    file.write_text(yaml.safe_dump({"inputs": {"t": "t/"}, "loop": {"iterations": 1}, "steps": steps, "sinks": sinks}))
    return file


@pytest.mark.parametrize(("seed", "files"), [(0, 1), (1, 1), (2, 3), (3, 8)])
def test_which_zero_comes_out(seed, files, run_every_way, tmp_path):
    ids, values = zip(*random.Random(seed).sample(ROWS, len(ROWS)), strict=True)
    columns = {"id": ids, "x": values, "narrow": pa.array(values, pa.float32()), "list": [[x] for x in values]}
    write_table(tmp_path / "data/t", pa.table(columns), files, use_dictionary=bool(seed % 2))
    output = oracle.read_output(run_every_way(write_workflow(tmp_path / "zeros.yaml"), tmp_path / "data"))
    got = {name: output[f"sinks/{name}"].drop_columns("_version").to_pylist() for name in EXPECTED}
    got = {name: shown(row.values() for row in rows) for name, rows in got.items()}
    wrong = {name: got[name] for name, (_, rows) in EXPECTED.items() if got[name] != shown(rows)}
    assert not wrong, "\n".join(map(str, wrong.items()))
