"""A duration is a length. Its parts and its text follow from that alone, as after PostgreSQL's `justify_hours`."""

import pytest

from harness.queries import refusal, rows, write

from .test_captured import table
from .test_postgres_values import connected, database  # noqa: F401

# ruff: noqa: F811

MADE = "SELECT id, (closed - opened) * 2 AS v FROM t"
PARTS = "CAST(extract(day FROM {0}) AS INT) AS d, CAST(extract(hour FROM {0}) AS INT) AS h, {0}::text AS written"
# Each gives `id` and `v` from the table `made`, which has both.
PASSAGES = [
    "SELECT * FROM made",
    "SELECT id, v FROM made WHERE id < 9 ORDER BY v, id LIMIT 3",
    "SELECT DISTINCT id, v FROM made",
    "SELECT DISTINCT ON (id) id, v FROM made ORDER BY id",
    "SELECT t.id, v FROM t LEFT JOIN made ON t.id = made.id * 2 AND made.id > 1",
    "SELECT id, (SELECT v FROM made WHERE made.id = t.id) AS v FROM t",
    "SELECT id % 3 AS id, max(v) FILTER (WHERE id < 8) AS v FROM made GROUP BY 1",
    "SELECT id % 3 AS id, sum(closed - opened) AS v FROM t GROUP BY 1",
    "SELECT id, avg(closed - opened) OVER (ORDER BY id ROWS 1 PRECEDING) AS v FROM t",
    "SELECT id, lag(v) OVER (ORDER BY id) AS v FROM made",
    "SELECT id, CASE WHEN id > 1 THEN v * -1 END AS v FROM made",
    "SELECT id, greatest(nullif(v, NULL), closed - opened) AS v FROM made JOIN t USING (id)",
    "SELECT id, (ARRAY[v, NULL] || (closed - opened))[id % 3] AS v FROM made JOIN t USING (id)",
    "SELECT id, (greatest(ARRAY[v], ARRAY[closed - opened]))[1] AS v FROM made JOIN t USING (id)",
    "SELECT id, (ARRAY[v] || ARRAY[INTERVAL '1 hour'])[1] AS v FROM made",
    "SELECT id, coalesce(v, INTERVAL '0') AS v FROM made",
    "SELECT min(id) AS id, unnest(array_agg(v ORDER BY -id) FILTER (WHERE id <> 4)) AS v FROM made GROUP BY id % 2",
    "SELECT id, v FROM made UNION ALL SELECT -id, closed - opened FROM t",
    "SELECT id, v FROM made INTERSECT SELECT id, v FROM made WHERE id > 1",
]


@pytest.fixture(scope="module")
def stays(connected, database):
    database.query(
        """CREATE TABLE stays AS SELECT id, opened, opened + hours * INTERVAL '1 hour' AS closed
        FROM (VALUES (1, 20), (2, 44), (4, 7), (8, 23)) v (id, hours), CAST('2024-01-01' AS timestamp) opened"""
    )
    return lambda query, **sections: write(connected.folder, {}, query, **{"inputs": {"t": table("stays")}} | sections)


@pytest.mark.parametrize("passage", PASSAGES)
def test_its_parts_do_not_depend_on_how_it_was_made(connected, database, stays, passage):
    justified = f"SELECT id, {PARTS.format('justify_hours(v)')} FROM passed"
    wanted = database.query(f"WITH t AS (TABLE stays), made AS ({MADE}), passed AS ({passage}) {justified}")
    # Baton spells it as DuckDB does.
    wanted = [(*parts, text and text.replace("-1 days", "-1 day")) for *parts, text in wanted]
    steps = {"made": MADE, "passed": passage, "q": f"SELECT id, {PARTS.format('v')} FROM passed"}
    assert sorted(rows(connected.cluster, *stays("", steps=steps)), key=str) == sorted(wanted, key=str)


@pytest.mark.parametrize(
    ("value", "source"),
    [
        ("((closed - opened) * 2)", "t WHERE id = 1"),
        ("v", "kept"),
        ("v", "carried WHERE id = 1"),
        ("(s.v)", "(SELECT {v: v} AS s FROM kept)"),
        ("(array_sort([v, v * 2])[1])", "kept"),
        ("(map(['a'], [v])['a'])", "kept"),
        ("(CAST([v] AS INTERVAL[])[1])", "kept"),
        ("(CAST({v: v} AS STRUCT<v INTERVAL>)['v'])", "kept"),
        ("arg_min(v, id)", "carried"),
    ],
)
def test_twice_20_hours_are_a_day_and_16_hours_everywhere(connected, stays, value, source):
    state = {"kept": {"start": f"{MADE} WHERE id = 1", "next": "SELECT id, v / 2 * 2 FROM kept"}}
    carry = {"carried": {"key": ["id"], "start": MADE, "update": MADE}}
    flow = stays(f"SELECT {PARTS.format(value)} FROM {source}", state=state, carry=carry, loop={"iterations": 2})
    assert rows(connected.cluster, *flow) == [(1, 16, "1 day 16:00:00")] * 2


def test_so_they_are_in_a_rule_and_in_the_text_of_a_list(connected, stays):
    predicates = "(1, 'extract(hour FROM v) = 16', 1), (2, 'extract(day FROM vs[1]) = 1', 2)"
    state = {"rules": {"start": f"SELECT * FROM (VALUES {predicates}) v(rule_id, predicate, weight)"}}
    query = f"""SELECT rule_score(rules) AS score, array_to_string(vs, ',') AS a, CAST(vs AS TEXT[])[1] AS b
        FROM (SELECT v, [v] AS vs FROM ({MADE} WHERE id = 1))"""
    assert rows(connected.cluster, *stays(query, state=state)) == [(3, "1 day 16:00:00", "1 day 16:00:00")]


@pytest.mark.parametrize(
    ("item", "wanted"),
    [
        ("spring + (closed - opened)", "2024-03-11 09:00:00"),
        ("v * 2 + spring", "2024-03-13 05:00:00"),
        ("spring - v * -1", "2024-03-11 09:00:00"),
        ("spring + (far - spring)", "2200-01-01 12:00:00"),
        ("spring + (summer - spring)", "2024-07-01 12:00:00"),
        ("sunday - (sunday - spring)", "2024-03-09 12:00:00"),
        # Only an interval has days of the calendar.
        ("spring + CAST(v AS INTERVAL)", "2024-03-11 08:00:00"),
    ],
)
def test_it_is_added_to_an_instant_by_its_length(connected, stays, item, wanted):
    days = {"spring": "03-09", "sunday": "03-10", "summer": "07-01"}
    times = [f"TIMESTAMP '2024-{day} 12:00' AT TIME ZONE 'America/New_York' AS {name}" for name, day in days.items()]
    times.append("TIMESTAMP '2200-01-01 12:00' AT TIME ZONE 'America/New_York' AS far")
    written = f"({item})::timestamp::text"
    state = {"rules": {"start": f"SELECT 1 AS rule_id, '{written} = ''{wanted}''' AS predicate, 1 AS weight"}}
    query = f"""SELECT {written} AS moved, rule_score(rules) AS score
        FROM (SELECT *, closed - opened AS v, {", ".join(times)} FROM t WHERE id = 2)"""
    assert rows(connected.cluster, *stays(query, state=state)) == [(wanted, 1)]


def test_an_interval_becomes_one_only_if_it_has_a_length(connected, stays):
    def flow(step):
        state = {"kept": {"start": f"{MADE} WHERE id = 1", "next": f"SELECT id, v + INTERVAL '{step}' FROM kept"}}
        return stays("SELECT v::text AS v FROM kept", state=state, loop={"iterations": 2})

    assert rows(connected.cluster, *flow("1 day 9 hours")) == [("1 day 16:00:00",), ("3 days 01:00:00",)]
    failed = connected.cluster.wait_for_phase(connected.cluster.submit(*flow("1 month")), "failed")
    assert "a month has no fixed length" in failed["reason"]


def test_a_format_is_refused_with_what_to_write(tmp_path):
    files = {"t.csv": "a,b\n2024-01-01 00:00:00,2024-01-02 16:00:00\n"}
    assert "CAST" in refusal(*write(tmp_path, files, "SELECT to_char(b - a, 'HH24:MI') AS v FROM t"))
