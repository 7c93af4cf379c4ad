"""What follows the order of a subquery, and how calls break ties together. See "One answer" in docs/sql.md."""

import itertools
import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from harness.queries import answer, by_duckdb, refusal, refusal_of, rows, write

CLAIMS = "id,policy,score,words\n1,10,0.1,b c a\n2,20,0.5,z y\n3,10,0.9,m\n4,20,0.3,q p r\n5,30,0.7,k j\n"
RANKED = "WITH r AS (FROM 'claims.csv' ORDER BY score DESC), n AS (FROM 'names.csv') "
# Each keeps the order of `r`.
SOURCES = [
    "r",
    "(SELECT id, policy FROM r WHERE score > 0.2)",
    "r JOIN n USING (policy)",
    "n JOIN r USING (policy)",
    "r LEFT JOIN n USING (policy)",
    "n RIGHT JOIN r USING (policy)",
    "r SEMI JOIN n USING (policy)",
    "r LEFT JOIN (FROM n ORDER BY holder) USING (policy)",
    "r, (SELECT holder FROM n ORDER BY holder LIMIT 1)",
    "r, LATERAL (SELECT holder FROM n WHERE n.policy = r.policy)",
    "(SELECT DISTINCT id, policy, score FROM r)",
    "(SELECT id, policy, unnest([0]) FROM r)",
]
# Each has `@` where an order could be written.
FOLLOWERS = [
    "SELECT list(id @), string_agg(policy, ' ' @) FROM {}",
    "SELECT id, row_number() OVER (@), lag(id) OVER (PARTITION BY policy @) FROM {} ORDER BY id",
    "SELECT id, sum(id) OVER (@ ROWS 1 PRECEDING), first_value(id) OVER (@), rank() OVER (), sum(id) OVER ()"
    " FROM {} ORDER BY id",
    "FROM (SELECT DISTINCT ON (policy) policy, id FROM {} @) ORDER BY 1",
    "SELECT id FROM {} @ LIMIT 2 OFFSET 1",
    "SELECT id FROM {} @",
]
LOST = [
    "(SELECT DISTINCT id, policy FROM r)",
    "r JOIN (FROM n ORDER BY holder) USING (policy)",
    "(FROM r UNION ALL FROM r)",
]


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("ties")
    (folder / "claims.csv").write_text(CLAIMS)
    (folder / "names.csv").write_text("policy,holder\n10,b\n20,a\n")
    return folder


@pytest.mark.parametrize("source", SOURCES)
def test_an_order_survives(source, cluster, data):
    for follower in FOLLOWERS:
        query = RANKED + follower.format(source)
        spelt_out = query.replace("@", "ORDER BY list_position([3, 5, 2, 4, 1], id)")
        assert answer(cluster, query.replace("@", ""), data) == by_duckdb(spelt_out, data), follower


@pytest.mark.parametrize("source", LOST)
def test_what_needs_a_lost_order_is_refused(source, cluster, data):
    for follower in FOLLOWERS[:-1]:
        query = RANKED + follower.format(source)
        assert "would follow an ORDER BY" in refusal_of(cluster, query.replace("@", ""), data), follower
        assert answer(cluster, query.replace("@", "ORDER BY policy, id"), data), follower
    assert answer(cluster, RANKED + f"SELECT sum(id) OVER () FROM {source}", data)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT unnest([3, 1, 2])",
        "SELECT list(n) FROM generate_series(3, 1, -1) s(n)",
        "SELECT id, unnest(string_split(words, ' ')) FROM 'claims.csv'",
        "SELECT list(x), list(y) FROM (SELECT unnest([3, 1]) AS x, unnest([9, 8, 7]) AS y)",
        "SELECT list(x) FROM (SELECT unnest(l) AS x FROM (SELECT unnest([[3, 1], [2, 0]]) AS l))",
        "SELECT x, row_number() OVER () FROM unnest([3, 1, 2]) u(x) ORDER BY x",
        "SELECT id, string_agg(upper(w), ' ') FROM (SELECT id, unnest(string_split(words, ' ')) AS w FROM 'claims.csv')"
        " GROUP BY id ORDER BY id",
        RANKED + "SELECT string_agg(w, ' ') FROM (SELECT unnest(string_split(words, ' ')) AS w FROM r)",
        RANKED + "SELECT w FROM (SELECT unnest(string_split(words, ' ')) AS w FROM r) LIMIT 4",
    ],
)
def test_items_keep_their_places(query, cluster, data):
    assert answer(cluster, query, data) == by_duckdb(query, data)


@pytest.mark.parametrize(
    "sides",
    [
        ["unnest([3, 1, 2])", "0"],
        ["9", "unnest([3, 1, 2])", "0", "unnest([8, 7])"],
        ["unnest(l) FROM (SELECT unnest([[3, 1], [2, 0]]) AS l)", "unnest([5.5, 4])"],
        ["x + 1 FROM (SELECT unnest([3, 1]) AS x UNION ALL SELECT unnest([2, 0]))", "-1"],
    ],
)
def test_items_keep_their_places_through_a_union(sides, cluster, data):
    union = " UNION ALL ".join(f"SELECT {side}" for side in sides)
    for query in union, f"SELECT list(y) FROM ({union}) u(y)", f"SELECT y, lag(y) OVER () FROM ({union}) u(y)":
        assert answer(cluster, query, data) == by_duckdb(query, data), query


def test_items_keep_their_places_through_joins_and_steps(cluster, tmp_path):
    steps = {
        "ranked": "SELECT id, words FROM t ORDER BY score DESC",
        "best": "SELECT id AS best FROM t ORDER BY score DESC LIMIT 1",
        "items": "SELECT id, w FROM ranked, unnest(string_split(words, ' ')) u(w), best WHERE id <> best",
        "numbered": "SELECT w, row_number() OVER (PARTITION BY id) AS n FROM items",
        "q": """SELECT (SELECT string_agg(w, '') FROM items),
            (SELECT string_agg(w, '' ORDER BY w) FROM numbered WHERE n = 1),
            (SELECT string_agg(v, '') FROM unnest([2, 1]) u(k) JOIN (VALUES (1, 'a'), (2, 'b')) n(k, v) USING (k))""",
    }
    assert rows(cluster, *write(tmp_path, {"t.csv": CLAIMS}, None, steps=steps)) == [("kjzyqprbca", "bkqz", "ba")]
    steps |= {"items": "SELECT DISTINCT id, words AS w FROM ranked"}
    assert "would follow an ORDER BY" in refusal(*write(tmp_path, {"t.csv": CLAIMS}, None, steps=steps))


@pytest.mark.parametrize("width", [2, 4, 7])
def test_calls_with_one_order_take_their_values_from_one_row(width, cluster, other_ways, tmp_path):
    rng = random.Random(width)
    table = [
        (rng.randrange(40), rng.randrange(2), *(rng.choice([9, 10, 11]) for _ in range(width))) for _ in range(600)
    ]
    names = ["g", "k", *(f"v{n}" for n in range(width))]
    pq.write_table(pa.table(dict(zip(names, zip(*table, strict=True), strict=True))), tmp_path / "t.parquet")
    real = {(g, *values) for g, _, *values in table}
    greatest = ["arg_max(@, k)", "first(@ ORDER BY k DESC)", "last(@ ORDER BY k)", "list(@ ORDER BY k DESC)[1]"]
    texts = ["CAST(split_part(string_agg(@, ',' ORDER BY k), ',', 3) AS BIGINT)", "list(@ ORDER BY k)[3]"]
    over = ["arg_min(@, k) OVER (PARTITION BY g)"]
    for calls in greatest, texts, over, ["arg_min(@, k)"], ["any_value(@)"], ["max_by(@, CAST(k AS VARCHAR), 2)[2]"]:
        items = ", ".join(call.replace("@", name) for call, name in zip(itertools.cycle(calls), names[2:]))
        query = f"SELECT g, {items} FROM 't.parquet' {'' if calls is over else 'GROUP BY g'}"
        found = answer(cluster, query, tmp_path)
        assert set(found) <= real, query
        assert answer(other_ways["shuffling"], query, tmp_path, "--workers", 4) == found


@pytest.mark.parametrize("groups", [1, 7, 5000])
def test_groups_break_their_ties_as_a_window_does(groups, cluster, tmp_path):
    """A window packs every row, and a group only those with its best key so far."""
    pick = random.Random(groups).choice
    kinds = {"key": [None, 1, 2], "a": [None, "x", "y" * 20], "b": [None, -0.0, 0.0, 1.5], "c": [None, [], [None], [1]]}
    table = {name: [pick(values) for _ in range(20_000)] for name, values in kinds.items()}
    table |= {"g": [pick(range(groups)) for _ in range(20_000)], "id": range(20_000)}
    calls = ["arg_{0}(a, key)", "arg_{0}(b, key)", "arg_{0}(c, key) FILTER (id % 3 > 0)", "arg_{0}(id, key)"]
    calls = [it.format(end) for end in ("min", "max") for it in calls]

    def found(over, rest):
        items = ", ".join(f"CAST({call} {over} AS VARCHAR) AS v{at}" for at, call in enumerate(calls))
        return rows(
            cluster, *write(tmp_path, {"t.parquet": pa.table(table)}, f"SELECT DISTINCT g, {items} FROM t {rest}")
        )

    assert found("", "GROUP BY g") == found("OVER (PARTITION BY g)", "")


def test_a_filter_keeps_an_error_from_the_other_calls_too(cluster, data):
    guarded = "FILTER (WHERE id > 1)"
    calls = (
        f"arg_min(6 // (id - 1), policy) {guarded}, arg_min(id, policy), list(6 // (id - 1)) {guarded}, len(list(id))"
    )
    assert answer(cluster, f"SELECT {calls} FROM 'claims.csv'", data) == [(3, 3, [1, 2, 3, 6], 5)]


@pytest.mark.parametrize("table", ["p/", "c/", "d/"])
def test_pages_fit_together(table, cluster, tmp_path):
    numbers = random.Random(1).sample(range(60), 60)
    for folder in "p", "c":
        (tmp_path / folder).mkdir()
    for file in range(3):
        own = numbers[20 * file : 20 * file + 20]
        pq.write_table(pa.table({"n": own}), tmp_path / f"p/{file}.parquet", row_group_size=4)
        (tmp_path / f"c/{file}.csv").write_text("n\n" + "".join(f"{n}\n" for n in own))
        write_deltalake(tmp_path / "d", pa.table({"n": own}), mode="append")
    tails = [
        "LIMIT 7",
        "LIMIT 1 OFFSET 7",
        "LIMIT 2 * 7 OFFSET 2 * 4",
        "LIMIT 18 OFFSET 22",
        "LIMIT 5 OFFSET 40",
        "OFFSET 45",
        "LIMIT 5 OFFSET 60",
    ]
    pages = [answer(cluster, f"SELECT n FROM '{table}' {tail}", tmp_path) for tail in tails]
    assert [len(page) for page in pages] == [7, 1, 14, 18, 5, 15, 0]
    assert sorted(n for page in pages for (n,) in page) == list(range(60))
