"""A function's value depends on its own row alone, is true in any year and zone, and is never made up."""

import datetime
import math
import re
import zoneinfo

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from test_types import answer, copy_of, refusal

NEW_YORK = "America/New_York"


def select(cluster, folder, columns, query):
    pq.write_table(pa.table(columns), folder / "t.parquet")
    return answer(cluster, folder, **copy_of("t.parquet", query))


def assert_all_true(cluster, folder, columns, conditions):
    query = "SELECT " + ", ".join(f"{condition} AS c{place}" for place, condition in enumerate(conditions)) + " FROM t"
    rows = select(cluster, folder, columns, query).to_pylist()
    assert [it for place, it in enumerate(conditions) if not all(row[f"c{place}"] for row in rows)] == []


FILED, ENDS = datetime.datetime(2024, 3, 1), datetime.datetime(9999, 12, 31)
POLICY = {
    "filed": [FILED],
    "filed_in_zone": pa.array([FILED], pa.timestamp("us", NEW_YORK)),
    "filed_ns": pa.array([1709251200_000000001], pa.timestamp("ns")),
    "filed_text": ["2024-03-01T00:00:00.000000001"],
    "ends": [ENDS.date()],
    "time_ns": pa.array([1], pa.time64("ns")),
    "time_us": pa.array([1], pa.time64("us")),
    "ends_at": [ENDS],
    "ends_in_zone": pa.array([ENDS], pa.timestamp("us", NEW_YORK)),
    "ends_text": ["9999-12-31"],
}


def test_an_open_ended_date_is_a_date_like_any_other(cluster, tmp_path):
    conditions = [f"{filed} < {ends}" for filed in list(POLICY)[:3] for ends in ("ends", "ends_at", "'9999-12-31'")]
    conditions += [
        "filed_ns < ends_in_zone",
        "filed_ns BETWEEN filed AND ends",
        "filed_ns NOT IN (TIMESTAMP '9999-12-31', TIMESTAMP '2024-03-01')",
        "ends_at = ends_text AND ends_at = '9999-12-31' AND ends_at = ends",
        "ends_at IN (TIMESTAMP '2020-01-01', TIMESTAMP '9999-12-31')",
        "ends_at > TIMESTAMP '2020-01-01' + INTERVAL '30 days'",
        "TRY_CAST(ends AS TIMESTAMP) = CAST(ends_text AS TIMESTAMP)",
        "coalesce(ends, filed) = greatest(filed, ends)",
        "CASE WHEN filed > ends THEN filed ELSE ends END = ends_at",
        "date_part('day', ends_at - CAST(ends AS TIMESTAMP)) = 0",
        "date_trunc('month', ends) = DATE '9999-12-01' AND date_trunc('quarter', ends_at) = DATE '9999-10-01'",
        "date_part('hour', date_trunc('day', ends_in_zone)) = 0",
        "ends IN (SELECT ends_at FROM t) AND EXISTS (SELECT 1 FROM t u WHERE u.filed_ns < t.ends)",
        "(SELECT max(x) FROM (SELECT ends AS x FROM t UNION ALL SELECT filed FROM t)) = ends_at",
        "(SELECT max(x) FROM (VALUES (TIMESTAMP '9999-12-31'), (NULL)) v(x)) = ends_at",
        # Nanoseconds that are there, or are asked for, are kept.
        "CAST(filed_ns AS TIMESTAMP) > filed AND filed_ns = filed_text",
        "filed_ns = TIMESTAMP '2024-03-01 00:00:00.000000001' AND CAST(filed_text AS TIMESTAMP(9)) > filed",
    ]
    assert_all_true(cluster, tmp_path, POLICY, conditions)


def test_an_open_ended_date_works_in_subqueries_and_lists(cluster, tmp_path):
    outer = "(SELECT CAST(ends AS TIMESTAMP) AS x FROM t) o"
    conditions = [
        "filed_ns NOT IN (SELECT ends FROM t) AND ends NOT IN (SELECT filed_ns FROM t)",
        "filed_ns < ALL (SELECT ends FROM t) AND ends > ANY (SELECT filed_ns FROM t)",
        f"(SELECT max((SELECT o.x + INTERVAL '1 hour' FROM t)) FROM {outer}) > ends_at",
        f"(SELECT max(y) FROM {outer}, LATERAL (SELECT o.x AS y) l) = ends_at",
        "(SELECT max(x) FROM (VALUES (TIMESTAMP '9999-12-30' + INTERVAL '1 day'), (NULL)) v(x)) = ends_at",
        "TRY_CAST([ends] AS TIMESTAMP[])[1] = ends_at AND CAST({a: ends} AS STRUCT<a TIMESTAMP>) = {a: ends_at}",
        "ends = ANY([ends_at, NULL]) AND array_append([filed], ends)[2] = ends_at",
    ]
    assert_all_true(cluster, tmp_path, POLICY, conditions)


def test_an_outer_column_keeps_its_type_beside_a_subquery_with_the_same_names(cluster, tmp_path):
    def beside(value, other):
        own = f"(SELECT max((SELECT u.x)) FROM (SELECT {value} AS x FROM t) u) AS own"
        return f"(SELECT own FROM (SELECT {own}, (SELECT count(*) FROM (SELECT {other} AS x FROM t) u) AS n))"

    conditions = [
        f"{beside('filed_ns', 'ends')} = filed_ns",
        f"{beside('CAST(ends AS TIMESTAMP)', 'filed_ns')} = ends_at",
    ]
    assert_all_true(cluster, tmp_path, POLICY, conditions)


def test_an_instant_keeps_its_zone_where_it_meets_a_date(cluster, tmp_path):
    # New York's clocks show 01:30 at both instants.
    instants = [datetime.datetime(2024, 11, 3, hour, 30) for hour in (5, 6)]
    columns = {
        "x": pa.array(instants, pa.timestamp("us", NEW_YORK)),
        "x_ns": pa.array(instants, pa.timestamp("ns", NEW_YORK)),
        "utc": pa.array(instants, pa.timestamp("us", "UTC")),
        "day": [datetime.date(2024, 11, 3)] * 2,
    }
    conditions = [
        "coalesce(x, DATE '9999-12-31') = utc AND greatest(day, x_ns) = utc",
        "CASE WHEN x < day THEN day ELSE x END = utc AND least(x, day) = date_trunc('day', x)",
        "x IN (utc, day) AND x NOT BETWEEN day AND '2024-11-03T05:00:00Z'",
        "(SELECT count(*) FROM (SELECT x FROM t UNION SELECT day FROM t)) = 3",
        "(SELECT bool_and((SELECT u.y) = u.utc) FROM (SELECT coalesce(x_ns, day) AS y, utc FROM t) u)",
        "array_append([x], day)[1] = utc AND (x, 1) IN ((utc, 1), (day, 1))",
        f"(SELECT min(v) FROM (VALUES (TIMESTAMP '2024-11-03' AT TIME ZONE '{NEW_YORK}'), (DATE '2025-01-01')) u(v))"
        " = TIMESTAMPTZ '2024-11-03T04:00:00Z'",
        # A cast that is written still gives the time on the clock.
        "CAST(coalesce(CAST(x AS TIMESTAMP), day) AS VARCHAR) = '2024-11-03 01:30:00'",
        "CAST(coalesce(CAST([x] AS TIMESTAMP[]), [day])[1] AS VARCHAR) = '2024-11-03 01:30:00'",
    ]
    assert_all_true(cluster, tmp_path, columns, conditions)


def test_a_date_begins_at_the_first_of_two_midnights(cluster, tmp_path):
    first = datetime.datetime(2024, 10, 27, 0, 30)
    columns = {"x": pa.array([first], pa.timestamp("us", "Atlantic/Azores")), "day": [first.date()]}
    conditions = ["x >= day AND x BETWEEN day AND day + 1 AND x BETWEEN DATE '2024-10-27' AND DATE '2024-10-28'"]
    assert_all_true(cluster, tmp_path, columns, conditions)


@pytest.mark.parametrize(
    ("zone", "start"),
    [("America/Sao_Paulo", datetime.datetime(2018, 11, 4, 3)), ("America/Havana", datetime.datetime(2023, 11, 5, 4))],
    ids=["skipped", "repeated"],
)
def test_a_date_equals_its_first_instant_and_no_other(zone, start, cluster, tmp_path):
    instants = pa.array([start, start + datetime.timedelta(hours=1)], pa.timestamp("us", zone))
    columns = {"x": instants, "day": [start.date()] * 2, "is_first": [True, False]}
    tests = [
        "x IN (day)",
        "x = day",
        f"x <= DATE '{start.date()}'",
        "day IS NOT DISTINCT FROM x",
        "[x] = [day]",
        "(x, 1) IN ((day, 1), (day, 2))",
        "x = (SELECT max(day) FROM t)",
        "x IN (SELECT day FROM t)",
        "(x, 1) IN (SELECT day, 1 FROM t)",
        "day >= ALL (SELECT u.x FROM t u WHERE u.is_first = t.is_first)",
        "EXISTS (SELECT 1 FROM t u WHERE u.day = t.x)",
    ]
    assert_all_true(cluster, tmp_path, columns, [f"({test}) = is_first" for test in tests])


# It is 22:00 on 1 January in New York, and 2 January in UTC.
EVENING = {
    "x": pa.array([datetime.datetime(2024, 1, 2, 3)], pa.timestamp("us", NEW_YORK)),
    "utc": pa.array([datetime.datetime(2024, 1, 2, 3)], pa.timestamp("us", "UTC")),
    "day": [datetime.date(2024, 1, 2)],
}


def test_a_date_is_read_on_the_clock_of_what_it_is_compared_with(cluster, tmp_path):
    conditions = [
        "x NOT BETWEEN day AND utc",
        "(SELECT sum(g) FROM (SELECT x IN (day, utc), grouping(x IN (day, utc)) AS g FROM t"
        " GROUP BY ROLLUP(x IN (day, utc)))) = 1",
        "x - INTERVAL '22 hours' IN (day - 1, utc)",
        "CASE x - INTERVAL '22 hours' WHEN day - 1 THEN true WHEN utc THEN false END",
        "[x - INTERVAL '22 hours'] IN ([day - 1], [utc])",
        "cardinality(generate_series(TIMESTAMP '2024-01-01 20:00:00', x, INTERVAL '1 hour')) = 3",
    ]
    assert_all_true(cluster, tmp_path, EVENING, conditions)


def test_an_instant_keeps_its_zone_in_a_subquery_or_a_map(cluster, tmp_path):
    conditions = [
        "coalesce((SELECT max(x) FROM t), day) = utc",
        "coalesce(x, day) = '2024-01-02T03:00:00Z'",
        "(CASE WHEN x < day THEN map(['k'], [x]) ELSE map(['k'], [day]) END)['k'] = utc",
        "(SELECT min(v) FROM (VALUES ((SELECT max(coalesce(x, day)) FROM t)), (DATE '2025-01-01')) u(v)) = utc",
    ]
    assert_all_true(cluster, tmp_path, EVENING, conditions)


@pytest.mark.parametrize(
    "condition",
    [
        "x BETWEEN minus_day AND day AND utc NOT IN (day, minus_day)",
        "x < time AND utc < time AND x > minus_time AND utc BETWEEN minus_time AND time",
        "TIMESTAMP '9999-12-31' - x > INTERVAL '7000 years' AND TIMESTAMP '9999-12-31' - x < INTERVAL '9000 years'",
    ],
)
def test_an_instant_is_compared_with_an_open_end(cluster, tmp_path, condition):
    columns = {"x": EVENING["x"], "utc": EVENING["utc"]}
    # These are DuckDB's `infinity` and `-infinity`.
    for name, sign in ("", 1), ("minus_", -1):
        columns[f"{name}day"] = pa.array([sign * (2**31 - 1)], pa.date32())
        columns[f"{name}time"] = pa.array([sign * (2**63 - 1)], pa.timestamp("us"))
    assert_all_true(cluster, tmp_path, columns, [condition])


def test_times_of_day_are_compared_in_any_units(cluster, tmp_path):
    columns = {"ms": pa.array([1], pa.time32("ms")), "us": pa.array([1001], pa.time64("us"))}
    conditions = [
        "us < TIME '12:00:00' AND ms < us AND ms = TIME '00:00:00.001'",
        "us BETWEEN ms AND TIME '00:00:01' AND us NOT IN (ms, TIME '00:00:00.001001001')",
        "ms < '00:00:00.0015' AND ms IN ('00:00:00.001')",
        "ms IS DISTINCT FROM '00:00:00.0015'",
        "CASE ms WHEN '00:00:00.0015' THEN false WHEN '00:00:00.001' THEN true END",
    ]
    assert_all_true(cluster, tmp_path, columns, conditions)


# The text `late` is half a millisecond after `ms`.
TIME_AND_TEXTS = {"ms": pa.array([1], pa.time32("ms")), "same": ["00:00:00.001"], "late": ["00:00:00.0015"]}
NUMBERS_FOR_TIMES = {"hhmm": ["1430"], "seconds": pa.array([1_700_000_000], pa.int32())}


def test_a_text_keeps_its_digits_wherever_it_is_compared_with_a_time(cluster, tmp_path):
    tests = [
        "nullif(ms, ?) IS NULL",
        "(ms, 1) = (?, 1)",
        "(ms, 1) >= (?, 1)",
        "(ms, day) IN ((?, x), (?, day))",
        "CASE [ms] WHEN [?] THEN true ELSE false END",
        "[ms] = (SELECT [max(?)] FROM t)",
        "ms IN (SELECT ? FROM t)",
        "? IN (SELECT DISTINCT ms FROM t)",
        "(1, ms) IN (SELECT 1, ? FROM t)",
        "ms >= ALL (SELECT ? FROM t)",
        "NOT empty(map_extract(map([[ms]], [7]), [?]))",
    ]
    pairs = [("same", "late"), ("'00:00:00.001'", "'00:00:00.0015'")]
    conditions = [
        f"({it.replace('?', same)}) AND NOT ({it.replace('?', late)})" for it in tests for same, late in pairs
    ]
    conditions += ["arrow_typeof(nullif(ms, '00:00:00.0015')) = arrow_typeof(ms)"]
    assert_all_true(cluster, tmp_path, TIME_AND_TEXTS | EVENING, conditions)


SHARED_RESULTS = [
    "greatest(ms, ?)",
    "CASE WHEN ms IS NULL THEN ms ELSE ? END",
    "nullif(?, nullif(ms, ms))",
    "lag(ms, 1, ?) OVER ()",
    "(CASE WHEN ms IS NULL THEN [{a: ms}] ELSE [{a: ?}] END)[1]['a']",
    "(SELECT max(ms) FROM (SELECT ms FROM t UNION SELECT ? FROM t))",
    "(SELECT max(ms) FROM (SELECT ms FROM t INTERSECT SELECT ? FROM t))",
]


@pytest.mark.parametrize("result", SHARED_RESULTS)
def test_a_text_is_not_cut_where_it_shares_a_result_with_a_time(cluster, tmp_path, result):
    for place, late in enumerate(["late", "'00:00:00.0015'"]):
        (folder := tmp_path / str(place)).mkdir()
        pq.write_table(pa.table(TIME_AND_TEXTS), folder / "t.parquet")
        query = f"SELECT {result.replace('?', late)} AS x FROM t"
        assert "'00:00:00.0015' has more digits" in refusal(cluster, folder, **copy_of("t.parquet", query))


def test_a_text_becomes_a_time_if_it_fits_or_a_cast_is_written(cluster, tmp_path):
    results = [it.replace("?", same) for it in SHARED_RESULTS for same in ("same", "'00:00:00.001000'")]
    conditions = [f"{it} = ms AND arrow_typeof({it}) = arrow_typeof(ms)" for it in results]
    conditions += [
        "CASE WHEN ms IS NULL THEN late ELSE ms END = ms",
        "CASE WHEN ms IS NULL THEN '00:00:00.0015' ELSE ms END = ms",
        "greatest(CAST(ms AS TIME), late) > ms AND greatest(CAST(ms AS TIME), '00:00:00.0015') > ms",
        "arrow_cast(late, 'Time32(ms)') = ms AND arrow_cast('00:00:00.0015', 'Time32(ms)') = ms",
    ]
    assert_all_true(cluster, tmp_path, TIME_AND_TEXTS, conditions)


@pytest.mark.parametrize(
    ("expression", "cause"),
    [
        ("greatest(ms, ' ' || late)", "has more digits"),
        ("greatest(ms, '00:00:00.0015 ')", "has more digits"),
        ("CAST(hhmm AS TIME)", "'1430' is no time of day"),
        ("CAST([hhmm] AS TIME[])", "'1430' is no time of day"),
        ("ms > '0900'", "'0900' is no time of day"),
        ("greatest(ms, '0900')", "'0900' is no time of day"),
        ("to_timestamp('2024-11-03 ' || hhmm, '%Y-%m-%d %M%S')", "only a part of a time"),
        ("to_timestamp_seconds('2024-11-03 09:30', '%Y-%m-%d %I:%M')", "only a part of a time"),
        ("to_unixtime('2024-11-03 13', '%Y-%m-%d', '%Y-%m-%d %H')", "only a part of a time"),
        ("CAST(seconds AS TIMESTAMP)", "cannot be cast to a TIMESTAMP"),
        ("CAST(seconds / 1.0 AS TIMESTAMPTZ)", "cannot be cast to a TIMESTAMP"),
        ("TRY_CAST(1700000000 AS TIMESTAMP)", "cannot be cast to a TIMESTAMP"),
        ("CAST(seconds AS TIMESTAMP(9))", "cannot be cast to a TIMESTAMP"),
        ("TRY_CAST(1700000000 AS TIMESTAMP(9))", "cannot be cast to a TIMESTAMP"),
        ("seconds AT TIME ZONE 'UTC'", "cannot be cast to a TIMESTAMP"),
        ("lag(CAST(day AS TIMESTAMP), 1, 1700000000) OVER ()", "cannot be cast to a TIMESTAMP"),
        ("to_timestamp('2024-03-01 +05:00', '%F %z')", "no single instant"),
        ("to_unixtime('2024-03-01 America/New_York', '%F %Z')", "no single instant"),
        ("to_timestamp('2024-11-03 01:30 America/New_York', '%F %R %Z')", "no single instant"),
        ("to_timestamp('2024-03-10 02:30 America/New_York', '%F %R %Z')", "no single instant"),
        ("nullif(day, 19000101)", "a number cannot be compared with a DATE"),
        ("lag(day, 1, 0) OVER ()", "a number cannot be compared with a DATE"),
    ],
)
def test_no_date_or_time_is_made_up(cluster, tmp_path, expression, cause):
    pq.write_table(pa.table(TIME_AND_TEXTS | EVENING | NUMBERS_FOR_TIMES), tmp_path / "t.parquet")
    assert cause in refusal(cluster, tmp_path, **copy_of("t.parquet", f"SELECT {expression} AS v FROM t"))


def test_a_number_becomes_a_time_if_the_query_says_how(cluster, tmp_path):
    conditions = [
        "to_time(hhmm, '%H%M') = TIME '14:30:00' AND to_time('9.05', '%H%M', '%H.%M') = TIME '09:05:00'",
        "TRY_CAST(hhmm AS TIME) IS NULL AND TRY_CAST('-3' AS TIME) IS NULL",
        "to_timestamp(seconds) = TIMESTAMP '2023-11-14 22:13:20'",
        "CAST(CAST(seconds AS BIGINT) AS TIMESTAMP) = to_timestamp(seconds)",
        "to_timestamp('2024-11-03 ' || hhmm, '%F %H%M', '%F %M%S') = TIMESTAMP '2024-11-03 14:30:00'",
        "to_timestamp('2024-11-03 09:30 PM', '%F %I:%M %p') = TIMESTAMP '2024-11-03 21:30:00'",
        "to_timestamp('03/11/2024', '%d/%m/%Y') = TIMESTAMP '2024-11-03'",
        "CAST(1700000000 AS TIMESTAMP(9)) = to_timestamp(seconds)",
        "CAST(1700000000000 AS TIMESTAMP(3)) = to_timestamp(seconds)",
        "to_timestamp('2024-11-03 02:30 America/New_York', '%F %R %Z') = TIMESTAMP '2024-11-03 07:30:00'",
        "to_timestamp('2024-11-03 05:00 +05:00', '%F %R %z') = to_timestamp('2024-11-03 +00:00', '%F %z')",
        "to_timestamp('2024-11-03 UTC', '%F %Z') = TIMESTAMP '2024-11-03'",
    ]
    assert_all_true(cluster, tmp_path, NUMBERS_FOR_TIMES, conditions)


def test_a_null_inside_a_list_or_a_struct_is_last_in_every_order(cluster, tmp_path):
    tests = [
        "<n> <= (SELECT max(<n>) FROM t) AND <n> >= (SELECT min(<n>) FROM t)",
        "(<n> >= ALL (SELECT <n> FROM t)) = (n IS NULL)",
        "(<n> > ANY (SELECT <n> FROM t)) = (n IS DISTINCT FROM 1)",
        "(<n> < <2>) = (n IS NOT DISTINCT FROM 1)",
        "greatest(<n>, NULL, <1>) = <n> AND least(<n>, <1>) = <1>",
    ]
    shapes = [r"[\1]", r"{a: \1}", r"[{a: 0, b: \1}]"]
    conditions = [re.sub(r"<(\w)>", shape, test) for test in tests for shape in shapes]
    conditions += ["(CASE WHEN n = 1 THEN [n] END < [2]) IS NULL = (n IS DISTINCT FROM 1)"]
    assert_all_true(cluster, tmp_path, {"n": [1, 2, None]}, conditions)


def test_a_large_key_of_another_type_is_refused_at_submission(cluster, tmp_path):
    pq.write_table(pa.table({"m": pa.array([[(1, "a")]], pa.map_(pa.int32(), pa.string()))}), tmp_path / "t.parquet")
    said = refusal(cluster, tmp_path, **copy_of("t.parquet", "SELECT m[1000000] AS v FROM t"))
    assert "`get_field` cannot take these arguments" in said


PAIRS = {
    "n": [2],
    "pair": [{"a": 2, "b": "y"}],
    "swapped": [{"b": "y", "a": 2}],
    "other": [{"a": 2, "c": "y"}],
    "day": [{"a": datetime.date(2024, 3, 1), "b": 1}],
    "midnight": pa.array([datetime.datetime(2024, 3, 1, 5)], pa.timestamp("us", NEW_YORK)),
}


def test_a_struct_meets_a_row_by_place(cluster, tmp_path):
    conditions = [
        "pair = (2, 'y')",
        "(n, 'z') > pair",
        "pair BETWEEN (1.5, 'z') AND (2, 'y')",
        "pair IN ((1, 'x'), (n, 'y'))",
        "pair IN (SELECT (n, 'y') FROM t)",
        "[pair] = [(2, 'y')]",
        "MAP {'k': pair} = MAP {'k': (2, 'y')}",
        "((pair, NULL) = ((2, 'y'), 1)) IS NULL",
        "CASE WHEN n = 2 THEN (0, 'x') ELSE pair END = {a: 0, b: 'x'}",
        "greatest(pair, (3, 'x')) = {a: 3, b: 'x'}",
        "nullif(pair, (2, 'y')) IS NULL",
        "lag(pair, 1, (0, 'x')) OVER (ORDER BY n) = {a: 0, b: 'x'}",
        "(SELECT count(*) FROM t x JOIN t y ON x.pair = (y.n, 'y')) = 1",
        "(SELECT count(*) FROM (SELECT pair FROM t INTERSECT SELECT (n, 'y') FROM t)) = 1",
        "CAST((n, 'y') AS STRUCT<a INT, b TEXT>) = pair",
        "CASE WHEN n = 2 THEN (midnight, 1) ELSE day END = {a: midnight, b: 1}",
    ]
    assert_all_true(cluster, tmp_path, PAIRS, conditions)


def test_structs_that_share_only_some_names_lose_no_field_where_they_meet(cluster, tmp_path):
    conditions = [
        "pair = other",
        "pair = swapped",
        "CASE WHEN n = 2 THEN other ELSE pair END = pair",
        "lag(pair, 1, other) OVER (ORDER BY n) = pair",
        "(SELECT count(*) FROM (SELECT pair FROM t UNION SELECT other FROM t)) = 1",
        "CAST(other AS STRUCT<a INT, b TEXT>) = {a: 2, b: NULL}",
        "{c1: 1, c2: n} = (1, 2)",
    ]
    assert_all_true(cluster, tmp_path, PAIRS, conditions)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT {0} AS v FROM t UNION ALL SELECT {1} FROM t",
        "SELECT [{0}] AS v FROM t EXCEPT SELECT [{1}] FROM t",
        "SELECT CASE WHEN n = 2 THEN {0} ELSE {1} END AS v FROM t",
        "SELECT n FROM t WHERE {0} = {1}",
        "SELECT n FROM t WHERE {{'Id': n, 'Amount': 1}} = {{amount: 1, id: 2}}",
        "SELECT n FROM t WHERE {0} IN ({1}, {1})",
        "SELECT n FROM t WHERE {0} IN (SELECT {1} FROM t)",
        "SELECT lag({0}, 1, {1}) OVER (ORDER BY n) AS v FROM t",
        "SELECT 1 AS n FROM (SELECT {0} AS v FROM t) JOIN (SELECT {1} AS v FROM t) USING (v)",
    ],
)
def test_structs_whose_fields_pair_neither_by_name_nor_by_place_are_refused(cluster, tmp_path, query):
    pq.write_table(pa.table(PAIRS), tmp_path / "t.parquet")
    query = query.format("{id: n, amount: 100, note: 1}", "{amount: 2.5, id: 8, memo: 1}")
    said = refusal(cluster, tmp_path, **copy_of("t.parquet", query))
    assert "at different places" in said and "failed: step" not in said


PERMUTED = "{qty: 1, price: 2.5}", "{price: 3, qty: 4.5}"


def test_fields_in_another_order_get_their_common_type(cluster, tmp_path):
    conditions = [
        "(SELECT (sum(v.qty), sum(v.price)) FROM (SELECT {0} AS v UNION ALL SELECT {1})) = (5.5, 5.5)",
        "(CASE WHEN n = n THEN {1} ELSE {0} END).qty = 4.5",
        "(CASE WHEN n = n THEN {0} ELSE {1} END).price = 2.5",
        "{0} NOT IN (SELECT {1} FROM t)",
        "{{qty: 4, price: 3.0}} NOT IN (SELECT {1} FROM t)",
        "{{qty: 4, price: 3.0}} IN (SELECT {{price: 3, qty: 4.0}} FROM t)",
    ]
    assert_all_true(cluster, tmp_path, PAIRS, [condition.format(*PERMUTED) for condition in conditions])


def test_a_half_and_a_width_are_read_as_they_are_written(cluster, tmp_path):
    conditions = [
        "CAST(-(1.005) AS DECIMAL(10, 2)) = -1.01",
        "date_bin('900', TIMESTAMP '2024-01-01 02:20:00') = TIMESTAMP '2024-01-01 02:15:00'",
    ]
    assert_all_true(cluster, tmp_path, PAIRS, conditions)


@pytest.mark.parametrize(
    "value", ["CAST({a: n, b: [1]} AS STRUCT<b INT, z INT[]>)", "lag(pair, 1, (0, 'x', 0)) OVER (ORDER BY n)"]
)
def test_a_cast_whose_fields_do_not_fit_is_refused_at_submission(cluster, tmp_path, value):
    pq.write_table(pa.table(PAIRS), tmp_path / "t.parquet")
    said = refusal(cluster, tmp_path, **copy_of("t.parquet", f"SELECT {value} AS v FROM t"))
    assert "cannot be cast to" in said and "failed: step" not in said


@pytest.mark.parametrize(
    "query",
    [
        "SELECT " + "(0 + 1 * " * 100 + "n" + ")" * 100 + " AS n FROM t",
        "SELECT n FROM t WHERE n <= (" * 100 + "1" + ")" * 100,
        "WITH a AS (" * 100 + "SELECT n FROM t" + ") SELECT n FROM a" * 100,
        "WITH a0 AS (SELECT n FROM t)"
        + "".join(f", a{at + 1} AS (SELECT n FROM a{at})" for at in range(100))
        + " SELECT n FROM a100",
    ],
    ids=["operators", "subqueries", "with", "chain"],
)
def test_a_query_within_the_limits_of_nesting_is_taken(cluster, tmp_path, query):
    assert select(cluster, tmp_path, {"n": [1]}, query).to_pylist() == [{"n": 1}]


def test_a_zone_that_a_text_names_has_summer_time_after_2099(cluster, tmp_path):
    readings = ["CAST(noon AS TIMESTAMPTZ)", "to_timestamp(noon)", "to_timestamp(noon, '%F %T %Z')"]
    conditions = [f"{reading} = TIMESTAMP '2150-07-01 16:00:00'" for reading in readings]
    conditions += [
        f"TIMESTAMPTZ '2150-07-01 12:00:00 {NEW_YORK}' = TIMESTAMP '2150-07-01 16:00:00'",
        "CAST(noon AS TIMESTAMPTZ) = TIMESTAMPTZ '2150-07-01 16:00:00Z'",
        "CAST([noon] AS TIMESTAMPTZ[])[1] = TIMESTAMP '2150-07-01 16:00:00'",
        "CAST(noon AS TIMESTAMP) = TIMESTAMP '2150-07-01 12:00:00'",
        "CAST([noon] AS TIMESTAMP[])[1] = TIMESTAMP '2150-07-01 12:00:00'",
        "to_date(replace(noon, '12:00', '19:30')) = DATE '2150-07-01'",
        "TRY_CAST(replace(noon, '07-01', '01-01') AS TIMESTAMPTZ) = TIMESTAMP '2150-01-01 17:00:00'",
        "TRY_CAST(replace(noon, '07-01 12', '03-08 02') AS TIMESTAMPTZ) = TIMESTAMP '2150-03-08 07:00:00'",
        "CAST(replace(noon, 'New_York', 'St_Johns') AS TIMESTAMPTZ) = TIMESTAMP '2150-07-01 14:30:00'",
    ]
    assert_all_true(cluster, tmp_path, {"noon": [f"2150-07-01 12:00:00 {NEW_YORK}"]}, conditions)


def test_a_csv_file_has_summer_time_after_2099(cluster, tmp_path):
    (tmp_path / "t.csv").write_text(f"filed\n2150-07-01 12:00:00 {NEW_YORK}\n")
    assert answer(cluster, tmp_path, **copy_of("t.csv"))["filed"][0].as_py().hour == 16


def test_a_function_that_is_given_a_text_has_summer_time_after_2099(cluster, tmp_path):
    evening = f"2150-07-01 19:30:00 {NEW_YORK}"
    conditions = [
        condition
        for given, hour in [(f"'{evening}'", 19), ("evening", 19), (f"TIMESTAMPTZ '{evening}'", 23)]
        for condition in [
            f"date_part('hour', {given}) = {hour}",
            f"extract(hour FROM {given}) = {hour}",
            f"date_trunc('hour', {given}) = TIMESTAMP '2150-07-01 {hour}:00:00'",
            f"date_bin(INTERVAL '1 hour', {given}) = TIMESTAMP '2150-07-01 {hour}:00:00'",
        ]
    ]
    assert_all_true(cluster, tmp_path, {"evening": [evening]}, conditions)


def test_a_cast_does_not_read_the_fields_of_a_null_struct(cluster, tmp_path):
    query = "SELECT CAST([pair] AS ARRAY<STRUCT<a DATE>>) AS v FROM t"
    got = select(cluster, tmp_path, {"pair": [{"a": "2024-03-01"}, None]}, query)["v"].to_pylist()
    assert sorted(got, key=str) == [[None], [{"a": FILED.date()}]]


def test_no_number_becomes_a_date_where_a_struct_is_cast_to_a_list(cluster, tmp_path):
    pq.write_table(pa.table({"pair": [{"a": "x", "b": 5}]}), tmp_path / "t.parquet")
    query = "SELECT CAST(pair AS ARRAY<STRUCT<a TEXT, z DATE>>) AS v FROM t"
    assert "a number cannot be compared with a DATE" in refusal(cluster, tmp_path, **copy_of("t.parquet", query))


def test_a_cast_by_name_is_not_refused_for_a_number_that_it_drops(cluster, tmp_path):
    query = "SELECT CAST(pair AS STRUCT<a DATE, z DATE>) AS v FROM t"
    got = select(cluster, tmp_path, {"pair": [{"a": "2024-03-01", "b": 1}]}, query)
    assert got["v"].to_pylist() == [{"a": FILED.date(), "z": None}]


def test_an_offset_is_no_name_of_a_zone_so_the_next_format_reads_it(cluster, tmp_path):
    condition = "to_timestamp(said, '%F %Z', '%F +05:00') = TIMESTAMP '2024-03-01 00:00:00'"
    assert_all_true(cluster, tmp_path, {"said": ["2024-03-01 +05:00"]}, [condition])


def test_an_offset_that_contradicts_its_zone_is_an_error(cluster, tmp_path):
    pq.write_table(pa.table({"said": ["2024-07-01 01:30 +0200 GMT"]}), tmp_path / "t.parquet")
    query = "SELECT to_timestamp(said, '%F %R %z %Z') AS v FROM t"
    assert "no single instant" in refusal(cluster, tmp_path, **copy_of("t.parquet", query))


@pytest.mark.parametrize("value", ["CAST([n] AS TIMESTAMP(9)[])", "lag([filed], 1, [n]) OVER ()"])
def test_no_number_in_a_list_becomes_a_time(cluster, tmp_path, value):
    pq.write_table(pa.table({"n": [1_700_000_000], "filed": [FILED]}), tmp_path / "t.parquet")
    said = refusal(cluster, tmp_path, **copy_of("t.parquet", f"SELECT {value} AS v FROM t"))
    assert "cannot be cast to a TIMESTAMP" in said


def test_a_map_with_structs_finds_an_equal_key_of_another_type(cluster, tmp_path):
    columns = {
        "price": pa.array([1, 1, 1], pa.decimal128(5, 2)),
        "m": pa.array([[(1, {"a": 7})], None, [(2, {"a": 8})]], pa.map_(pa.int32(), pa.struct({"a": pa.int64()}))),
        "a": [7, None, None],
    }
    conditions = [
        "map_extract(map([{a: price}], [7]), {a: 1}) = [7] AND empty(map_extract(map([{a: price}], [7]), {a: 1.001}))",
        "map_extract(map([[{a: price, b: 'x'}]], [7]), [{b: 'x', a: 1}]) = [7]",
        "[{m: map([1], [{a: price}])}] = [{m: map([1.0], [{a: 1}])}]",
        "map_extract(map([['a'], ['1']], [6, 7]), [1]) = [7]",
        "map_extract(m, 1)[1]['a'] IS NOT DISTINCT FROM a AND map_extract(m, 1.5)[1] IS NULL",
    ]
    assert_all_true(cluster, tmp_path, columns, conditions)


def test_a_key_with_a_field_that_the_map_lacks_is_refused(cluster, tmp_path):
    pq.write_table(pa.table({"n": pa.array([None], pa.int64())}), tmp_path / "t.parquet")
    query = "SELECT map_extract(map([{a: 1, b: n}], [7]), {a: 1, c: 2}) AS found FROM t"
    assert "no function matches" in refusal(cluster, tmp_path, **copy_of("t.parquet", query))


def test_a_map_finds_only_an_equal_key(cluster, tmp_path):
    conditions = [
        "empty(map_extract(map([1], [7]), 1.5)) AND map_extract(map([1], [7]), 1.0) = [7]",
        "empty(map_extract(map([CAST(1.25 AS DECIMAL(3, 2))], [7]), 1.251))",
        "empty(element_at(map([day], [7]), utc)) AND element_at(map([day], [7]), date_trunc('day', utc)) = [7]",
        "map_extract(map([date_trunc('day', x)], [7]), day - 1) = [7]",
        "empty(map_extract(map([[1]], [7]), [1.5])) AND map_extract(map([[1]], [7]), [1.0]) = [7]",
        "empty(map_extract(map([CAST(1 AS FLOAT)], [7]), 1.00000001))",
        "empty(map_extract(map([arrow_cast('00:00:01', 'Time32(Second)')], [7]), TIME '00:00:01.5'))",
        "map_extract(map([arrow_cast('00:00:01', 'Time32(Second)')], [7]), '00:00:01') = [7]",
    ]
    assert_all_true(cluster, tmp_path, EVENING, conditions)


def test_nanoseconds_are_kept_wherever_they_are(cluster, tmp_path):
    conditions = [
        "DATE '2024-03-01' + TIME '00:00:00.000000001' = filed_ns AND ends + TIME '12:00:00' > ends_at",
        "CAST(filed AS DATE) + time_ns = filed_ns AND time_ns + DATE '2024-03-01' = filed_ns",
        "CAST(filed AS DATE) + CAST(filed_ns AS TIME) = filed_ns AND ends + time_us > ends_at",
        "[filed_text] = [filed_ns] AND CAST([filed_text] AS TIMESTAMP(9)[])[1] = filed_ns",
        "(SELECT max(x) FROM (VALUES (TIMESTAMP(9) '2024-03-01 00:00:00.000000001'), (NULL)) v(x)) = filed_ns",
    ]
    assert_all_true(cluster, tmp_path, POLICY, conditions)


@pytest.mark.parametrize("year", [2024, 2105])
def test_the_clock_is_also_read_in_lists_and_by_at_time_zone(year, cluster, tmp_path):
    midnight = datetime.datetime(year, 7, 1)
    instant = pa.array([midnight.replace(hour=4)], pa.timestamp("us", NEW_YORK))
    conditions = [
        "day = ANY([x]) AND array_has([x], day) AND {a: x} = {a: day}",
        "CAST([x] AS TIMESTAMP[]) = [midnight] AND CAST([x] AS DATE[]) = [day]",
        "array_has([x], x) AND array_has([midnight], x)",
        f"(midnight AT TIME ZONE '{NEW_YORK}') = x AND date_part('hour', x AT TIME ZONE 'Europe/London') = 5",
    ]
    assert_all_true(cluster, tmp_path, {"x": instant, "midnight": [midnight], "day": [midnight.date()]}, conditions)


@pytest.mark.parametrize("zone", [NEW_YORK, "Europe/London", "Australia/Sydney", "Africa/Cairo"])
def test_the_clocks_change_in_every_year(zone, cluster, tmp_path):
    noons = [datetime.datetime(year, 1, 1, 12) for year in (2098, 2099, 2100, 2104, 2400, 9998)]
    noons = [first + datetime.timedelta(days=day) for first in noons for day in range(366)]
    instants = [int(noon.replace(tzinfo=zoneinfo.ZoneInfo(zone)).timestamp()) * 10**6 for noon in noons]
    columns = {"x": pa.array(instants, pa.timestamp("us", zone)), "noon": noons, "text": [str(it) for it in noons]}
    conditions = [
        "date_part('hour', x) = 12 AND CAST(x AS TIMESTAMP) = noon AND CAST(x AS TIME) = TIME '12:00:00'",
        "to_char(x, '%H') = '12' AND CAST(x AS VARCHAR) LIKE '% 12:00:00%'",
        "x = text AND x = noon AND x = CAST(x AS VARCHAR)",
        "date_part('hour', x + INTERVAL '6 months') = 12",
        "CAST(date_trunc('month', x) AS TIMESTAMP) = date_trunc('month', noon)",
    ]
    assert_all_true(cluster, tmp_path, columns, conditions)


@pytest.mark.parametrize(
    ("zone", "midnight"), [("Atlantic/Azores", "2024-10-27T00:00Z"), ("America/Sao_Paulo", "2018-11-04T03:00Z")]
)
def test_a_day_has_one_beginning_where_midnight_repeats_or_is_skipped(zone, midnight, cluster, tmp_path):
    first = datetime.datetime.fromisoformat(midnight)
    filed = pa.array([first + datetime.timedelta(minutes=30 + 60 * n) for n in range(12)], pa.timestamp("us", zone))
    query = "SELECT date_trunc('day', x) AS day, count(DISTINCT date_trunc('hour', x)) AS hours FROM t GROUP BY 1"
    got = select(cluster, tmp_path, {"x": filed}, query)
    assert (got["day"].cast("int64").to_pylist(), got["hours"].to_pylist()) == ([first.timestamp() * 10**6], [12])


def test_each_list_is_sorted_in_its_own_order(cluster, tmp_path):
    columns = {"id": [1, 2, 3, 4], "way": ["ASC", "DESC", None, "ASC"], "nulls": ["NULLS LAST"] * 3 + ["NULLS FIRST"]}
    got = select(cluster, tmp_path, columns, "SELECT id, array_sort([2, NULL, 1], way, nulls) AS sorted FROM t")
    assert got["sorted"].to_pylist() == [[1, 2, None], [2, 1, None], None, [None, 1, 2]]


def test_an_empty_list_has_no_second_dimension(cluster, tmp_path):
    columns = {"id": [1, 2, 3, 4], "x": [[[4, 5]], [], [None], None]}
    got = select(cluster, tmp_path, columns, "SELECT id, array_length(x, 1) AS a, array_length(x, 2) AS b FROM t")
    assert (got["a"].to_pylist(), got["b"].to_pylist()) == ([1, 0, 1, None], [2, None, None, None])


def test_lists_are_searched_by_equality_and_not_by_bits(cluster, tmp_path):
    conditions = [
        "x = ANY([y, 5.0]) AND NOT (x <> ALL([y, 5.0])) AND array_has([x], y) AND [x] @> [y]",
        "array_has_any([x], [y]) AND array_has_all([x], [y]) AND array_has([[x]], [y])",
        "array_position([1.0, x], y) = 2 AND cardinality(array_positions([x, y], y)) = 2",
        "cardinality(array_remove([x, x], y)) = 1 AND cardinality(array_remove_all([x, y], y)) = 0",
        "array_replace([x], y, 7.0)[1] = 7.0 AND array_replace_n([x, x, x], y, 7.0, 2)[2] = 7.0",
        "map_extract(map([x], [1]), y)[1] = 1 AND cardinality(array_distinct([x, y])) = 1",
        "array_max([x, -1.0]) = y AND array_sort([x, -1.0])[1] = -1.0",
        # What stays keeps its sign.
        "CAST(array_remove([x, x], y)[1] AS VARCHAR) = CAST(x AS VARCHAR)",
    ]
    assert_all_true(cluster, tmp_path, {"x": [-0.0, 0.0, -math.nan], "y": [0.0, -0.0, math.nan]}, conditions)


def test_the_sign_of_a_zero_orders_no_lists_and_makes_no_key(cluster, tmp_path):
    conditions = ["greatest([x, 2.0], [0.0, 1.0])[2] = 2.0", "array_sort([[x, 2.0], [0.0, 1.0]])[1][2] = 1.0"]
    assert_all_true(cluster, tmp_path, {"x": [-0.0]}, [*conditions, "array_max([[x, 2.0], [0.0, 1.0]])[2] = 2.0"])
    (folder := tmp_path / "map").mkdir()
    assert "unique" in refusal(
        cluster, folder, steps={"s": "SELECT map([-0.0, 0.0], [1, 2]) AS m"}, sinks={"s": {"from": "s"}}
    )


NUMBERS = {"ms": [1700000000000.0], "nan": [math.nan], "three": [3], "x": [1234.5678], "far": [99999999999999]}


def test_extreme_arguments_give_the_true_value(cluster, tmp_path):
    conditions = ["round(x, 400) = x", "round(x, -400) = 0", "trunc(x, 400) = x", "trunc(x, -400) = 0"]
    conditions += ["trunc(x, 4294967297) = x", "round(x - x, 400) = 0", "three << 61 = 6917529027641081856"]
    assert_all_true(cluster, tmp_path, NUMBERS, [*conditions, "(three - 4) << 63 < 0"])


def test_rounding_keeps_every_digit_of_an_integer(cluster, tmp_path):
    columns = {"id": [2**53 + 1], "least": [-(2**63)], "most": pa.array([2**64 - 1], pa.uint64()), "two": [2]}
    calls = ["floor({})", "ceil({})", "round({})", "trunc({})", "trunc({}, two)", "round({}, 2)"]
    values = [*columns, "9007199254740993"]
    conditions = [f"CAST({call.format(it)} AS VARCHAR) = CAST({it} AS VARCHAR)" for call in calls for it in values]
    conditions += ["trunc(id, -1) = id - 3 AND trunc(least, -two) = least + 8 AND trunc(most, least) = 0"]
    conditions += ["trunc(id, NULL) IS NULL AND floor(NULL) IS NULL AND floor(two / 0.8) / 4 = 0.5"]
    assert_all_true(cluster, tmp_path, columns, conditions)


def test_a_written_half_is_rounded_away_from_zero(cluster, tmp_path):
    casts = {
        "CAST(1.005 AS DECIMAL(10, 2))": "1.01",
        "TRY_CAST(-1.005 AS DECIMAL(50, 2))": "-1.01",
        "CAST([1.005, 2] AS DECIMAL(10, 2)[])[1]": "1.01",
        "CAST(1.0049 AS DECIMAL(10, 2))": "1.00",
        "CAST(2.5 AS DECIMAL(10, 0))": "3",
        "CAST(-0.5 AS DECIMAL(10, 0))": "-1",
        "CAST(x AS DECIMAL(10, 2))": "1.00",
    }
    conditions = [f"CAST({cast} AS VARCHAR) = '{text}'" for cast, text in casts.items()]
    assert_all_true(cluster, tmp_path, {"x": [1.005]}, [*conditions, "TRY_CAST(99.995 AS DECIMAL(4, 2)) IS NULL"])


def test_a_number_without_a_unit_is_seconds_in_any_interval(cluster, tmp_path):
    casts = ["'3'::INTERVAL", "INTERVAL '3'", "CAST(three AS INTERVAL)", "TRY_CAST(three AS INTERVAL)"]
    casts += ["CAST([three] AS INTERVAL[])[1]", "CAST('1 day ' || three AS INTERVAL) - '1 day'::INTERVAL"]
    conditions = [f"{cast} = INTERVAL '3 seconds'" for cast in casts]
    assert_all_true(cluster, tmp_path, {"three": ["3"]}, [*conditions, "TRY_CAST('x' || three AS INTERVAL) IS NULL"])


def test_trim_drops_no_part_of_its_call(cluster, tmp_path):
    conditions = ["trim(s, 'a') = 'x'", "trim(LEADING concat('a', 'b') FROM s) = 'xa'", "trim(BOTH s, 'a') = 'x'"]
    assert_all_true(cluster, tmp_path, {"s": ["axa"]}, conditions)
    (tmp_path / "out").rename(tmp_path / "taken")
    for call in ("trim(s, 'a', 'x')", "trim(LEADING s, 'a')", "trim(TRAILING (s), 'a')"):
        query = f"SELECT {call} AS v FROM t"
        assert "is not supported" in refusal(cluster, tmp_path, **copy_of("t.parquet", query))


def test_a_float_is_infinite_only_if_its_number_was(cluster, tmp_path):
    conditions = [
        "TRY_CAST(x * 1e300 AS FLOAT) IS NULL AND TRY_CAST(-1e300 AS FLOAT) IS NULL",
        "TRY_CAST('1e39' AS FLOAT) IS NULL AND TRY_CAST([x, x * 1e300] AS FLOAT[])[2] IS NULL",
        "CAST(x * 1e308 AS FLOAT) > 1e308 AND CAST('-Infinity' AS FLOAT) < -1e308 AND isnan(CAST(nan AS FLOAT))",
        "CAST(3.4028235e38 AS FLOAT) < 1e39 AND CASE WHEN x < 0 THEN CAST(1e300 AS FLOAT) END IS NULL",
        "(SELECT count(f) FROM (SELECT x, CAST(x * 1e300 AS FLOAT) AS f FROM t) WHERE x < 0) = 0",
    ]
    assert_all_true(cluster, tmp_path, NUMBERS, conditions)


@pytest.mark.parametrize(
    "expression",
    [
        "to_timestamp(ms)",
        "to_timestamp(nan)",
        "to_timestamp(CAST(ms AS DECIMAL(20, 2)))",
        "to_unixtime(ms * 1e10)",
        "three << 62",
        "round(x * 1.4e305, -308)",
        "date_part('year', to_timestamp_seconds(far))",
        "round(three << 61, -19)",
        "CAST(far AS TIME)",
        "CAST([far] AS TIME[])",
        "CAST(99999999999999 AS TIME[])",
        "CAST(1e300 AS FLOAT)",
        "CAST(x * 1e300 AS FLOAT)",
        "CAST({a: ['1e300']} AS STRUCT<a FLOAT[]>)",
        "to_char(arrow_cast(three << 61, 'Duration(s)'), 'pretty')",
    ],
)
def test_an_overflow_is_an_error(expression, cluster, tmp_path):
    pq.write_table(pa.table(NUMBERS), tmp_path / "t.parquet")
    assert "overflows" in refusal(cluster, tmp_path, **copy_of("t.parquet", f"SELECT {expression} AS v FROM t"))


def test_a_null_safe_equality_in_a_later_on_is_no_key(cluster, tmp_path):
    pairs = "t a CROSS JOIN t b JOIN t c ON (10 // a.x IS NOT DISTINCT FROM b.x)"
    conditions = [
        f"(SELECT count(*) FROM {pairs} AND c.x = b.x + 100) = 0",
        f"(SELECT count(*) FROM {pairs} AND c.x = b.x AND a.x > 0) = 2",
    ]
    assert_all_true(cluster, tmp_path, {"x": [0, 2, 5]}, conditions)
