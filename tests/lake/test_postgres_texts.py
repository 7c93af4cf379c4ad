"""A `char(n)`, a `uuid` and an address become text when they are read. PostgreSQL gives the answers, over its texts."""

import lightgbm
import pandas as pd
import pytest

from harness.queries import rows, rows_of, write

from .test_captured import table
from .test_postgres_values import UUID, connected, database  # noqa: F401

# ruff: noqa: F811

AS_TEXT = """SELECT id, policy::text, hold::text, note, exported::text, codes::text[], ref::text, typed,
    abbrev(ip) AS ip, net::text, mac::text FROM legacy"""


@pytest.fixture(scope="module")
def legacy(connected, database):
    database.query(
        f"""CREATE DOMAIN code AS char(3);
        CREATE TABLE legacy AS SELECT id, policy::code, hold::char(1), note::text, note::varchar(3) AS exported,
            ARRAY[policy, 'x']::char(3)[] AS codes, '{UUID.upper()}'::uuid AS ref,
            CASE id WHEN 8 THEN '{UUID.upper()}' WHEN 4 THEN '{UUID}' ELSE 'none' END AS typed,
            (id + 7 || '.0.0.1')::inet AS ip, (id + 7 || '.0.0.1')::cidr AS net, '0800.2B01.0203'::macaddr AS mac
        FROM (VALUES (1, 'P1', ' ', 'P1 '), (2, 'P2', NULL, 'P1'), (4, 'P3', 'Y', NULL), (8, 'P11', 'N', ' '))
            v (id, policy, hold, note)"""
    )
    return lambda query, **sections: write(connected.folder, {}, query, **{"inputs": {"t": table("legacy")}} | sections)


def of_texts(database, query):
    return sorted(database.query(f"WITH t AS ({AS_TEXT}) {query}"), key=str)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM t",
        "SELECT id, concat(policy, 'x') AS a, octet_length(policy) AS b, policy || hold || '.' AS c FROM t",
        "SELECT id, hold = ' ' AS a, hold = '' AS b, policy = exported AS c, policy = rtrim(exported) AS d FROM t",
        "SELECT id, policy LIKE '%1' AS a, policy LIKE 'P__' AS b, policy ~ '1$' AS c FROM t",
        "SELECT id, 'P1' = ANY(codes) AS a, 'x  ' = ANY(codes) AS b, policy IN ('P1 ', 'P2') AS c FROM t",
        "SELECT a.id, b.id AS other FROM t a JOIN t b ON a.policy = b.exported",
        "SELECT coalesce(hold, ' ') AS k, count(*) AS n FROM t GROUP BY 1",
        "SELECT policy FROM t UNION SELECT note FROM t",
        "SELECT k FROM (SELECT policy AS k FROM t UNION ALL SELECT hold FROM t) u WHERE k LIKE '%1'",
        f"SELECT id, ref = '{UUID}' AS a, ref = '{UUID.upper()}' AS b, ref = typed AS c FROM t",
        "SELECT a.id, b.id AS other FROM t a JOIN t b ON a.ref = lower(b.typed)",
        "SELECT count(DISTINCT ref) AS n FROM (SELECT ref FROM t UNION ALL SELECT replace(ref, '-', '') FROM t) u",
        "SELECT id, ip = net AS a, ip || '/32' = net AS b, mac = '08:00:2b:01:02:03' AS c FROM t",
        "SELECT max(ip) AS last FROM t",
    ],
)
def test_a_query_gives_what_it_gives_over_their_texts(connected, database, legacy, query):
    assert sorted(rows(connected.cluster, *legacy(query)), key=str) == of_texts(database, query)


@pytest.mark.parametrize("where", ["state", "another run"])
def test_they_are_the_same_texts_in_state_in_a_rule_and_in_the_next_run(connected, legacy, where):
    predicates = "(1, 'hold = '''' AND policy LIKE ''%1''', 1), (2, 'hold = '' ''', 2), (3, 'ref <> upper(ref)', 4)"
    state = {"rules": {"start": f"SELECT * FROM (VALUES {predicates}) v(rule_id, predicate, weight)"}}
    query, kept = "SELECT rule_score(rules) AS score FROM kept", "SELECT * FROM t WHERE id = 1"
    if where == "state":
        flow = legacy(query, state=state | {"kept": {"start": kept}})
    else:
        rows_of(connected.cluster, run := connected.cluster.submit(*legacy(kept)))
        flow = legacy(query, state=state, inputs={"kept": {"run": run, "table": "sinks/out"}})
    assert rows(connected.cluster, *flow) == [(5,)]


def test_text_of_the_default_collation_is_ordered_by_bytes(connected, database, legacy):
    database.query("CREATE TABLE words AS SELECT unnest(ARRAY['a', 'B', 'é', 'z']) AS word")
    flow = legacy("SELECT string_agg(word, '' ORDER BY word) AS v FROM t", inputs={"t": table("words")})
    assert rows(connected.cluster, *flow) == [("Bazé",)]


@pytest.mark.parametrize(
    ("learnt", "given"),
    [("policy", "policy"), ("policy::text", "policy"), ("CAST(id / 10.0 AS REAL)", "CAST(id * 0.1 AS REAL)")],
)
def test_a_model_finds_a_char_or_a_real_among_its_categories(connected, database, legacy, learnt, given):
    frame = pd.DataFrame(database.query(f"SELECT {learnt} FROM legacy ORDER BY id"), columns=["x"], dtype="category")
    options = {"num_threads": 1, "verbose": -1}
    model = lightgbm.train(options, lightgbm.Dataset(pd.concat([frame] * 200), [1, 2, 4, 8] * 200), 5)
    model.save_model(connected.folder / "data/m.txt")
    scores = rows(connected.cluster, *legacy(f"SELECT id, predict(m, {given}) AS p FROM t", models={"m": "m.txt"}))
    assert len(set(wanted := model.predict(frame))) == 4
    assert [score for _, score in scores] == pytest.approx(list(wanted))
