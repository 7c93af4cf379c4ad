"""A value keeps its meaning in the columns of other queries. PostgreSQL gives the answers."""

import lightgbm
import pandas as pd
import pytest

from harness.queries import rows, rows_of, write

from .test_captured import table
from .test_postgres_values import UUID, connected, database  # noqa: F401

# ruff: noqa: F811

# Each gives `id` and `v` from the table `made`, which has both.
PASSAGES = [
    "SELECT * FROM made",
    "SELECT id, v FROM made WHERE id < 9 ORDER BY v, id LIMIT 3",
    "SELECT DISTINCT id, v FROM made",
    "SELECT DISTINCT ON (id) id, v FROM made ORDER BY id",
    "SELECT t.id, v FROM t LEFT JOIN made ON t.id = made.id * 2 AND made.id > 1",
    "SELECT b.id, a.v FROM made a RIGHT JOIN made b ON a.id = b.id * 2 AND a.v <> b.v",
    "SELECT id, v FROM made a WHERE id = 1 OR EXISTS (SELECT 1 FROM made WHERE id = a.id * 2)",
    "SELECT id, (SELECT v FROM made WHERE made.id = t.id) AS v FROM t",
    "SELECT id, (SELECT made.v FROM t WHERE t.id = made.id) AS v FROM made",
    "SELECT id % 3 AS id, max(v) FILTER (WHERE id < 8) AS v FROM made GROUP BY 1",
    "SELECT id, lag(v) OVER (ORDER BY id) AS v FROM made",
    "SELECT id, min(v) OVER (ORDER BY id) AS v FROM made",
    "SELECT row_number() OVER (ORDER BY id) AS id, v FROM made",
    "SELECT id, CASE WHEN id > 1 THEN v END AS v FROM made",
    "SELECT id, greatest(nullif(v, NULL), {other}) AS v FROM made JOIN t USING (id)",
    "SELECT id, (ARRAY[v, NULL] || {other})[id % 3] AS v FROM made JOIN t USING (id)",
    "SELECT min(id) AS id, unnest(array_agg(v ORDER BY -id) FILTER (WHERE id <> 4)) AS v FROM made GROUP BY id % 2",
    "SELECT id, (vs[1:2])[id] AS v FROM t, (SELECT DISTINCT array_agg(v ORDER BY id) AS vs FROM made) u",
    "SELECT id, v FROM made UNION ALL SELECT -id, {other} FROM t",
    "SELECT id, v FROM made INTERSECT SELECT id, v FROM made WHERE id > 1",
]


@pytest.fixture(scope="module")
def legacy(connected, database):
    database.query(
        f"""CREATE DOMAIN code AS char(3);
        CREATE TABLE legacy AS SELECT id, policy::code, hold::char(1), note::text, note::varchar(3) AS exported,
            '2024-01-01'::timestamp AS opened, '2024-01-01'::timestamp + hours * INTERVAL '1 hour' AS closed,
            '{UUID}'::uuid AS ref, CASE id WHEN 8 THEN '{UUID.upper()}' ELSE 'none' END AS typed
        FROM (VALUES (1, 'P1', ' ', 'P1 ', 20), (2, 'P2', NULL, 'P1', 44), (4, 'P3', 'Y', NULL, 7),
            (8, 'P11', 'N', ' ', 23)) v (id, policy, hold, note, hours)"""
    )
    return lambda query, **sections: write(connected.folder, {}, query, **{"inputs": {"t": table("legacy")}} | sections)


@pytest.fixture
def agrees(connected, database, legacy):
    """Compares the rows of a query over these steps, which are also tried as a `WITH`."""

    def check(query, **steps):
        named = [f"{name} AS ({sql})" for name, sql in steps.items()]
        wanted = sorted(database.query(f"WITH {', '.join(['t AS (TABLE legacy)', *named])} {query}"), key=str)
        nested = [{"q": f"WITH {', '.join(named)} {query}"}] if steps else []
        for written in [steps | {"q": query}, *nested]:
            assert sorted(rows(connected.cluster, *legacy("", steps=written)), key=str) == wanted

    return check


@pytest.mark.parametrize("passage", PASSAGES)
@pytest.mark.parametrize(
    ("value", "other", "items"),
    [
        ("floor(id * 7)", "id", "v / 8 AS share"),
        ("(closed - opened) * 2", "closed - opened", "CAST(extract(hour FROM v) AS INT) AS hours, v::text AS written"),
        ("policy", "exported", "v = 'P1 ' AS is_first, v > 'P2 ' AS is_last, v::text || '.' AS written"),
    ],
    ids=["rounded", "duration", "char"],
)
def test_a_column_keeps_how_its_values_were_made(agrees, passage, value, other, items):
    made = f"SELECT id, {value} AS v FROM t"
    agrees(f"SELECT id, {items} FROM passed", made=made, passed=passage.format(other=other))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT avg(closed - opened)::text AS mean, avg(v * -3)::text AS less FROM t JOIN made USING (id) WHERE id < 4",
        "SELECT (avg(closed - opened) OVER (ORDER BY id))::text AS mean FROM t",
        "SELECT id FROM made WHERE extract(day FROM v) = 0 AND v > INTERVAL '1 day'",
        "SELECT count(*) AS n FROM made GROUP BY extract(day FROM v)",
        "SELECT a.id, b.id AS other FROM made a LEFT JOIN made b"
        " ON extract(day FROM a.v) = extract(day FROM b.v) AND extract(hour FROM a.v) < extract(hour FROM b.v)",
    ],
)
def test_a_computed_duration_has_its_own_days_in_any_clause(agrees, query):
    agrees(query, made="SELECT id, (closed - opened) * 2 AS v FROM t")


def test_so_it_has_in_a_rule_and_in_what_postgresql_lacks(connected, legacy):
    predicates = "(1, 'extract(hour FROM v) = 40', 1), (2, 'extract(hour FROM vs[1]) = 40', 2)"
    state = {"rules": {"start": f"SELECT * FROM (VALUES {predicates}) v(rule_id, predicate, weight)"}}
    query = """SELECT sum(rule_score(rules)) AS score, arg_min(v, id)::text AS a, arg_min(v, policy)::text AS b,
        min(array_to_string(vs, ',')) AS c
        FROM (SELECT *, [v] AS vs FROM (SELECT *, (closed - opened) * 2 AS v FROM t))"""
    assert rows(connected.cluster, *legacy(query, state=state)) == [(6, "40:00:00", "40:00:00", "14:00:00")]


@pytest.mark.parametrize(
    ("item", "wanted"),
    [
        ("spring + (closed - opened)", "2024-03-11 08:00:00"),
        ("v * 2 + spring", "2024-03-13 04:00:00"),
        ("spring - v * -1", "2024-03-11 08:00:00"),
        ("spring + (winter - spring) / 2", "2024-07-21 00:00:00"),
        ("spring + (far - spring)", "2200-01-01 12:00:00"),
        # Here PostgreSQL is off by an hour. DuckDB gives all of these.
        ("spring + (summer - spring)", "2024-07-01 12:00:00"),
        ("sunday - (sunday - spring)", "2024-03-09 12:00:00"),
    ],
)
def test_the_days_of_a_duration_are_added_on_a_zones_clock(connected, legacy, item, wanted):
    days = {"spring": "03-09", "sunday": "03-10", "summer": "07-01", "winter": "12-01"}
    times = [f"TIMESTAMP '2024-{day} 12:00' AT TIME ZONE 'America/New_York' AS {name}" for name, day in days.items()]
    times.append("TIMESTAMP '2200-01-01 12:00' AT TIME ZONE 'America/New_York' AS far")
    written = f"({item})::timestamp::text"
    state = {"rules": {"start": f"SELECT 1 AS rule_id, '{written} = ''{wanted}''' AS predicate, 1 AS weight"}}
    query = f"""SELECT {written} AS moved, rule_score(rules) AS score
        FROM (SELECT *, closed - opened AS v, {", ".join(times)} FROM t WHERE id = 2)"""
    assert rows(connected.cluster, *legacy(query, state=state)) == [(wanted, 1)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT a.id, b.id AS other FROM t a JOIN t b ON a.policy = b.exported OR b.exported = a.hold",
        "SELECT id FROM t WHERE (exported, 1) IN (SELECT policy, 1 FROM t) AND (policy, id) <> ('P2 ', 2)",
        "SELECT id FROM t WHERE hold = ANY (SELECT exported FROM t) AND exported IN (policy, 'x')",
        "SELECT hold = ' ' AS is_free, sum(id) AS n FROM t GROUP BY ROLLUP (hold)",
        "SELECT id, hold = CAST(' ' AS CHAR(1)) AS a, hold = note::varchar AS b, hold::char = ' ' AS c FROM t",
        "SELECT hold::varchar AS k FROM t, (VALUES (' '::char), ('Y')) v (wanted) WHERE hold = wanted GROUP BY 1",
        "SELECT id, nullif(nullif(hold, 'N'), ' ') AS a, least(hold, policy) = ' ' AS b FROM t",
        "SELECT count(*) AS n FROM (SELECT hold FROM t UNION ALL SELECT NULL) u WHERE hold = ' '",
        "SELECT id FROM t, LATERAL (VALUES (policy), (exported), ('x ')) v (k) WHERE k IN ('P1', 'x')",
        "SELECT id, ' ' IN (hold, note) AS a, exported NOT IN (hold, ' ') AS b, exported IN (hold, note) AS c FROM t",
        "SELECT CASE exported WHEN hold THEN 1 WHEN ' ' THEN 2 END AS a, exported BETWEEN ' ' AND hold AS b FROM t",
        r"SELECT id, c ~ '^P\d+' AS a, c ~ '1.*' AS b, c SIMILAR TO '(P1|no)%|P3%' AS d"
        " FROM (SELECT id, coalesce(policy, 'none') AS c FROM t) u",
        "SELECT id, CASE 'P1 ' WHEN policy THEN 1 WHEN note THEN 2 END AS a FROM t",
        "SELECT id, CASE 'P1' WHEN policy THEN 1 END AS b FROM t",
        "SELECT id, (SELECT count(*) FROM t WHERE hold IN (a.note, 'x')) AS n FROM t a",
        "SELECT id, (SELECT count(*) FROM t WHERE exported IN (a.hold, a.policy, hold)) AS n FROM t a",
        "SELECT id, (SELECT ' ' IN (a.note, a.hold)) AS b, (SELECT 'P1  ' IN (a.hold, a.note, NULL)) AS c FROM t a",
        "SELECT id, policy IN ('P1 '::text, 'x') AS a, policy NOT IN ('P1 '::text, note) AS b FROM t",
        r"SELECT id, policy SIMILAR TO '\(|P1|x%' AS a, policy SIMILAR TO '[)]|P1|x%' AS b FROM t",
        "SELECT count(DISTINCT coalesce(hold, ' ')) AS n FROM t",
        "SELECT count(*) AS n FROM (SELECT ' ' AS k UNION SELECT hold FROM t UNION SELECT note FROM t) u",
        "SELECT count(*) AS n FROM (SELECT exported FROM t UNION SELECT policy FROM t) u",
        "SELECT count(*) AS n FROM (SELECT hold FROM t EXCEPT SELECT exported FROM t) u",
        "SELECT id FROM t WHERE CASE WHEN id > 1 THEN policy ELSE note END = 'P1'",
        "SELECT id FROM t WHERE CASE WHEN id = 1 THEN note ELSE policy END = 'P1'",
        "SELECT id, policy LIKE '%1' AS a, policy ILIKE 'p1 %' AS b, policy LIKE 'P1%' AS c FROM t",
        "SELECT id, policy ~ '1$' AS a, policy SIMILAR TO 'P[0-9]+' AS b, policy::text LIKE '%1' AS c FROM t",
        "SELECT id, coalesce(hold, 'no ') LIKE '%_ ' AS a, coalesce(hold, policy) LIKE '% ' AS b FROM t",
        "SELECT count(*) AS n FROM (SELECT policy FROM t UNION ALL SELECT hold FROM t) u WHERE policy LIKE '%1%'",
    ],
)
def test_a_text_becomes_a_char_where_it_does_in_postgresql(agrees, query):
    agrees(query)


@pytest.mark.parametrize(
    "item",
    [
        "'P1 ' = ANY(codes[1:2])",
        "'P1 ' = ANY(codes || codes)",
        "'x' = ANY(array_append(codes, 'x '))",
        "'x' = ANY(array_prepend('x ', codes))",
        "'x' = ANY(CASE WHEN id = 1 THEN ARRAY['x '] ELSE codes END)",
        "cardinality(array_remove(codes, 'P1 '))",
        "'P1 ' > ANY(codes)",
        "hold = ANY(exports) IS TRUE",
        "array_position(exports, policy)",
    ],
)
def test_so_does_an_item_of_a_list(agrees, item):
    lists = "SELECT array_agg(policy ORDER BY id) AS codes, array_agg(exported ORDER BY id) AS exports FROM t"
    agrees(f"SELECT id, {item} AS v FROM t, lists", lists=lists)


def test_a_pattern_that_needs_an_unknown_width_is_refused(connected, legacy):
    file, data = legacy("SELECT * FROM (SELECT policy FROM t UNION ALL SELECT hold FROM t) WHERE policy LIKE '%1'")
    assert "CAST(value AS TEXT)" in connected.cluster.command("submit", file, "--data", data, check=False).output


def test_an_item_of_an_array_of_enums_is_not_ordered_as_text(connected, database, legacy):
    database.query(
        "CREATE TYPE level AS ENUM ('low', 'high'); CREATE TABLE risks AS SELECT '{high}'::level[] AS levels"
    )
    inputs = {"t": table("risks")}
    assert rows(connected.cluster, *legacy("SELECT levels[1] = 'high' AS v FROM t", inputs=inputs)) == [(True,)]
    for item in "levels[1]", "array_reverse(levels[1:2])[1]":
        file, data = legacy(f"SELECT {item} > 'low' AS v FROM t", inputs=inputs)
        assert "cannot be ordered" in connected.cluster.command("submit", file, "--data", data, check=False).output


def test_state_and_rules_keep_subtypes(connected, legacy):
    predicates = "(1, 'weeks / 2 = 0.5', 1), (2, 'held = exported', 2), (3, 'held LIKE ''P1_''', 4)"
    state = {
        "kept": {
            "start": "SELECT policy AS held, floor(id) AS n FROM t WHERE id = 1",
            "next": "SELECT held || ' ', n / 2 FROM kept",
        },
        "rules": {"start": f"SELECT * FROM (VALUES {predicates}) v(rule_id, predicate, weight)"},
    }
    query = """SELECT held = 'P1  ' AS is_equal, weeks / 2 AS half, rule_score(rules) AS score
        FROM kept, (SELECT floor(id) AS weeks, exported FROM t WHERE id = 1)"""
    assert rows(connected.cluster, *legacy(query, state=state, loop={"iterations": 3})) == [(True, 0.5, 7)] * 3


@pytest.mark.parametrize("reader", ["itself", "another"])
def test_given_state_may_have_its_padding(reader, connected, legacy, tmp_path):
    state = {"watch": {"start": "SELECT policy FROM t WHERE id = 4"}}
    query = "SELECT count(*) AS n FROM t JOIN watch ON exported = watch.policy"
    flow = legacy(query, state=state, loop={"iterations": 2})
    assert rows_of(connected.cluster, run := connected.cluster.submit(*flow)) == [(0,), (0,)]
    (given := tmp_path / "watch.csv").write_text('policy\n"P1 "\n')
    fork = connected.cluster.command("fork", run, "--at", "1", "--state", f"watch={given}").stdout.strip()
    if reader == "another":
        inputs = {"t": table("legacy"), "watch": {"run": fork, "table": "state/watch"}}
        fork = connected.cluster.submit(*legacy(query, inputs=inputs))
    assert rows_of(connected.cluster, fork)[-1] == (2,)


def test_so_may_a_list_in_state(connected, legacy):
    start = "SELECT array_agg(policy ORDER BY id) AS codes FROM t"
    state = {"w": {"start": start, "next": "SELECT ARRAY['P1 '] FROM w"}}
    query = "SELECT count(*) AS n FROM t, w WHERE id = 1 AND exported = ANY(codes)"
    assert rows(connected.cluster, *legacy(query, state=state, loop={"iterations": 2})) == [(1,), (1,)]


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-N-sql-a-column-forgets-how-it-was-computed.md")
def test_a_rounded_integer_in_state_is_divided_as_a_fraction(connected, legacy):
    state = {"w": {"start": "SELECT floor(id) AS n FROM t WHERE id = 1"}}
    assert rows(connected.cluster, *legacy("SELECT n / 2 AS half FROM w", state=state)) == [(0.5,)]


def test_its_quotient_may_go_round_the_loop_through_a_step(connected, legacy):
    state = {"w": {"start": "SELECT floor(id * 7) AS n FROM t WHERE id = 1", "next": "SELECT half FROM q"}}
    flow = legacy("SELECT n / 2 AS half FROM w", state=state, loop={"iterations": 2})
    assert rows(connected.cluster, *flow) == [(3,), (1,)]


def test_a_digest_among_uuids_is_no_spelling_of_one(connected, legacy):
    query = "SELECT count(DISTINCT ref) AS n FROM (SELECT ref FROM t UNION ALL SELECT md5(policy) FROM t)"
    assert rows(connected.cluster, *legacy(query)) == [(5,)]


def test_a_union_may_list_both_spellings_of_a_uuid(connected, legacy):
    names = "SELECT ref FROM t WHERE id = 1 UNION ALL SELECT replace(ref, '-', '') FROM t WHERE id = 1"
    query = f"SELECT count(*) AS n FROM t JOIN ({names}) USING (ref)"
    assert rows(connected.cluster, *legacy(query)) == [(4,)]


def test_a_constant_beside_uuids_is_one_without_its_hyphens_too(agrees):
    made = f"SELECT coalesce(CASE WHEN id = 1 THEN ref END, '{UUID.replace('-', '')}') AS ref FROM t"
    agrees("SELECT ref::text AS written, count(*) AS n FROM made GROUP BY ref", made=made)


@pytest.mark.parametrize("learnt", ["policy", "policy::text"])
def test_a_model_finds_a_char_among_its_categories(connected, database, legacy, learnt):
    frame = pd.DataFrame(
        database.query(f"SELECT {learnt} FROM legacy ORDER BY id"), columns=["policy"], dtype="category"
    )
    options = {"num_threads": 1, "verbose": -1}
    model = lightgbm.train(options, lightgbm.Dataset(pd.concat([frame] * 200), [1, 2, 4, 8] * 200), 5)
    model.save_model(connected.folder / "data/m.txt")
    scores = rows(connected.cluster, *legacy("SELECT id, predict(m, policy) AS p FROM t", models={"m": "m.txt"}))
    assert [score for _, score in scores] == pytest.approx(list(model.predict(frame)))


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-N-models-a-real-is-an-unseen-category.md")
def test_a_model_finds_a_real_among_its_categories(connected, database, legacy):
    share = "CAST(id / 10.0 AS REAL)"
    frame = pd.DataFrame(database.query(f"SELECT {share} FROM legacy ORDER BY id"), columns=["share"], dtype="category")
    options = {"min_data_in_leaf": 1, "min_data_in_bin": 1, "num_threads": 1, "verbose": -1}
    model = lightgbm.train(options, lightgbm.Dataset(frame, [1, 2, 4, 8], params=options), 5)
    model.save_model(connected.root / "m.txt")
    scores = rows(connected.cluster, *legacy(f"SELECT id, predict(m, {share}) AS p FROM t", models={"m": "m.txt"}))
    assert [score for _, score in scores] == pytest.approx(list(model.predict(frame)))


def test_the_next_run_reads_a_char_as_one(connected, legacy):
    run = connected.cluster.submit(*legacy("SELECT id, coalesce(hold, ' ') AS hold, policy FROM t"))
    connected.cluster.wait_for_phase(run, "finished")
    inputs = {"t": {"run": run, "table": "sinks/out"}}
    query = "SELECT id FROM t WHERE hold = ' ' AND policy LIKE 'P_ '"
    assert rows(connected.cluster, *legacy(query, inputs=inputs)) == [(1,), (2,)]


@pytest.mark.parametrize(
    "mixture",
    [
        "SELECT id, ref FROM t UNION ALL SELECT id, typed FROM t",
        "SELECT id, coalesce(nullif(typed, 'none'), ref) AS ref FROM t",
        f"SELECT id, CASE WHEN id = 8 THEN '{UUID.upper()}' ELSE ref END AS ref FROM t",
    ],
)
def test_another_spelling_among_uuids_fails_only_where_it_is_compared(connected, legacy, mixture):
    assert (UUID.upper(),) in rows(connected.cluster, *legacy(f"SELECT ref FROM ({mixture}) WHERE ref <> 'none'"))
    for item in "count(DISTINCT ref)", f"bool_and(ref = '{UUID}')", "bool_and(ref IN (SELECT ref FROM t))":
        query = f"SELECT {item} AS v FROM ({mixture})"
        assert rows(connected.cluster, *legacy(f"{query} WHERE id < 8"))
        failed = connected.cluster.wait_for_phase(connected.cluster.submit(*legacy(query)), "failed")
        assert UUID.upper() in failed["reason"]


@pytest.mark.parametrize(("kind", "spelling"), [("macaddr", "0800.2b01.0203"), ("inet", "FE80::1")])
def test_so_does_an_address_with_few_separators(kind, spelling, connected, database, legacy):
    database.query(f"CREATE TABLE one_{kind} AS SELECT '{spelling}'::{kind} AS x, '{spelling}'::text AS typed")
    query = "SELECT count(DISTINCT x) AS n FROM (SELECT x FROM t UNION ALL SELECT typed FROM t)"
    run = connected.cluster.submit(*legacy(query, inputs={"t": table(f"one_{kind}")}))
    assert spelling in connected.cluster.wait_for_phase(run, "failed")["reason"]


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-N-postgres-other-spellings-matched-nothing.md")
def test_a_uuid_without_hyphens_is_not_counted_twice(connected, legacy):
    query = "SELECT count(DISTINCT ref) AS n FROM (SELECT ref FROM t UNION ALL SELECT replace(ref, '-', '') FROM t)"
    assert rows(connected.cluster, *legacy(query)) == [(1,)]
