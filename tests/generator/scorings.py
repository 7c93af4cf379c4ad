"""Random workflows that score rows by a state which drifts, and compare the score with a bar.

They have rows enough for settled ones to be skipped. The score is a rule set, a sum of CASEs, a model in floats, a
tree or a distance. The bar comes by a key, by two, by bands or by a subquery. Some readers let rows be settled, and
some do not. With `hazards` there are also NaNs, infinities, overflows and failing rows, on which the oracle differs.
"""

import random

TESTS = [
    ("a > ", 800, 30),
    ("b <= ", 150, 20),
    ("tag = ''t3'' AND a >= ", 500, 40),
    ("b > 900 OR c < ", 60, 10),
    ("a - 3 * c > ", 300, 50),
    ("NOT a < ", 900, 15),
    ("c + b IN (700, 1000) OR x / 0.5 > ", 1700, 25),
    ("c BETWEEN 400 AND ", 500, 12),
    ("a > 990 OR 1000 // (b + 1) > ", 6, 1),
    ("a // 100 = ", 7, 1),
    ("x > 0.5 * ", 1800, 35),
]
# `p`, `q` and `r` are integers and `f` and `g` floats, of one row that is derived from the state.
SCORES = [
    *["rule_score(rules)"] * 5,
    "60 * array_length(rules_hit(rules))",
    "CASE WHEN a > 6 * p THEN q ELSE 0 END + CASE WHEN b < p THEN 150 WHEN c > 900 THEN r + 90 ELSE -5 END",
    "CAST(a > 6 * p AS INT) * q + CAST(b <= q OR c = p AS INT) * 170",
    "(a * p + c * q - coalesce(b, 0) * r) // 640",
    "f * x / 4 + g * (a - 500) / 3",
    "450 / (1 + exp(3 - f * x / 300 - g * (c / 500e0)))",
    "1000 / (1 + exp((500 - rule_score(rules)) / 250e0))",
    "CASE WHEN a > 5 * p THEN CASE WHEN c < q THEN 400 ELSE 200 + r END WHEN b BETWEEN p AND 2 * p THEN 150 END",
    "420 - sqrt(power(a - 5 * p, 2) + (x - 600 * f) * (x - 600 * f))",
    "400 - least(abs(a - p) + abs(c - q), abs(a - 6 * p) + abs(c - 700 - r))",
    "a * q // (c + 3 * p) + greatest(r, 0)",
    # No quotient is a tie, which Baton and the oracle's DuckDB round differently: 0.95 to 1.0 and to 0.9.
    "45 * ln(1 + f * x) + round(g * a / 31.7, 1) - floor(c / (20 * f))",
    "f * a * x / nullif(2000 + r * c, 0) / 1.5",
]
# Each is about as the others for most rows. For a few it is not a number, or fails in some version.
HAZARDOUS_SCORES = [
    "f * odd / 4 + g * (a - 500) / 3",
    "rule_score(rules) + odd / 16",
    "a // 3 + g * odd - f * odd",
    "a // 3 + 1 / (g * (c - 500))",
    "a // 3 + exp(f * odd - 990) + ln(odd * f)",
    "a // 3 + 100 // (id - 40 * p)",
    "a // 3 + CASE WHEN c > q THEN 10 // (id - 40 * p) ELSE 0 END",
    "a // 3 + huge * (p - 100) // 9000000000000000000",
    "a // 3 + sqrt(x + 30 * g - 10)",
    "a // 3 + CAST(CASE WHEN id = 77 THEN 17e6 * p ELSE 0 END AS INT) % 2",
    "least(greatest(odd * f, 0), 380) * signum(g)",
]
CALM_SCORE = "a // 4 + c // 8 + r * b // 300"
BONUSES = ["", "", " + c // 20", " - b // 30", " + x / 16", " + nullif(a, 500) % 9 + 1", " + $iteration"]
BARS = [
    "t.cutoff",
    "t.cutoff",
    "t.cutoff - 25",
    "t.cutoff * 0.875",
    "CASE WHEN t.k > 2 THEN t.cutoff ELSE 400 END",
    "CASE WHEN t.is_strict THEN t.cutoff + 40 ELSE t.cutoff END",
    "coalesce(t.cutoff, 310)",
    "(SELECT max(cutoff) FROM thresholds)",
    "250",
]
FLAGS = [
    "s.score > {}",
    "s.score >= {}",
    "{} < s.score",
    "s.score > {} AND s.b > 100",
    "NOT s.score <= {} OR s.b = 11",
    "s.score BETWEEN {0} AND {0} + 60",
    "EXISTS (SELECT 1 FROM thresholds u WHERE u.k = s.k AND s.score > u.cutoff) AND s.score + 50 > {}",
]
JOINS = [
    "JOIN thresholds t ON t.k = s.k",
    "LEFT JOIN thresholds t ON t.k = s.k",
    "JOIN thresholds t ON t.k = 1",
    "JOIN fine t ON t.k = s.k AND t.tag = s.tag",
    "LEFT JOIN fine t ON t.k = s.k AND t.tag = s.tag AND s.a > t.cutoff",
    "JOIN thresholds t ON s.score >= t.cutoff - 30 AND s.score < t.cutoff + 20",
    "JOIN fine t ON t.k = s.k AND t.tag < 't2'",
]
READERS = [
    "SELECT id, score FROM judged WHERE is_flagged",
    "SELECT id, rules_hit(rules) AS reasons FROM judged WHERE is_flagged AND score > 300",
    "SELECT k, count(is_flagged) AS n, sum(CASE WHEN is_flagged THEN score END) AS s FROM judged GROUP BY k",
    "SELECT id, score FROM judged WHERE is_flagged <> audit",
    "SELECT id, score FROM judged WHERE audit IS NOT NULL",
    "SELECT id, score FROM judged WHERE is_flagged IS NULL AND id % 50 = 0",
    "SELECT id, rules_hit(rules) AS reasons FROM judged WHERE audit AND NOT is_flagged",
    "SELECT tag, count(*) AS n, max(a) AS top FROM judged WHERE score <= 180 GROUP BY tag",
    "SELECT is_flagged, count(*) AS n, avg(x) AS mean, min(tag) AS first FROM judged GROUP BY is_flagged",
    "SELECT CASE WHEN is_flagged THEN 'high' WHEN score > 150 THEN 'mid' END AS z, sum(x) AS s FROM judged GROUP BY 1",
    "SELECT count(DISTINCT CASE WHEN is_flagged THEN c END) AS n FROM judged",
    "SELECT sum(CASE WHEN is_flagged THEN x ELSE 0e0 END) AS s, count(a) FILTER (WHERE is_flagged) AS n FROM judged",
    "SELECT c % 40 AS slot, count(*) AS n FROM judged WHERE NOT is_flagged OR $last GROUP BY 1",
    "SELECT sum(a) AS n FROM judged j WHERE NOT EXISTS (SELECT 1 FROM fine u WHERE u.k = j.k AND score > cutoff)",
    "SELECT max(n) AS most FROM (SELECT count(*) FILTER (WHERE is_flagged) AS n FROM judged GROUP BY id // 2) pairs",
    "SELECT id, score FROM judged ORDER BY score DESC NULLS LAST, id LIMIT 20",
    "SELECT id, score FROM judged WHERE NOT is_flagged AND b > 500 ORDER BY score DESC NULLS FIRST, id LIMIT 150",
    "SELECT id FROM judged QUALIFY row_number() OVER (PARTITION BY tag, is_flagged ORDER BY score NULLS LAST, id) <= 3",
]
UNSETTLING_READERS = [
    "SELECT id, score FROM judged WHERE id % 400 = $iteration",
    "SELECT min(score) AS least FROM judged WHERE NOT is_flagged",
]


def random_scoring(seed, *, rows=40000, hazards=False, reader=None):
    """The text of a case file. With a `reader`, that is the only one, and the rest is such that rows are settled."""
    draw = random.Random(seed)
    rules = ", ".join(
        f"({n}, '{test}', {bound}, {draw.choice([0, step // 5, step])}, {draw.randint(-20, 160)})"
        for n, (test, bound, step) in enumerate(draw.sample(TESTS, draw.randint(4, 9)))
    )
    # Mostly a slow drift either way, and now and then a jump, or a rule or a key that comes and goes.
    jump, joins_at, scale = draw.choice([7, 11, 99]), draw.choice([9, 15, 99]), draw.choice(["1", "1", "1.25e0"])
    sway = f"((rule_id * 7 + $iteration // {draw.choice([1, 4, 30])}) % 3 - 1)"
    odd_cutoff = draw.choice(["NULL", "'NaN'::DOUBLE", "'-inf'::DOUBLE"]) if hazards else "NULL"
    score = draw.choice(HAZARDOUS_SCORES if hazards and draw.random() < 0.5 else SCORES) + draw.choice(BONUSES)
    flag = draw.choice(FLAGS).format(draw.choice(BARS))
    readers = draw.sample(READERS, draw.randint(1, 3)) + draw.choice([[]] * 10 + [[it] for it in UNSETTLING_READERS])
    join = draw.choice(JOINS)
    if reader:
        score, flag, join, readers, jump, joins_at = CALM_SCORE, "s.score > t.cutoff", JOINS[1], [reader], 99, 99
    steps = "".join(f"  out_{n}: {sql}\n" for n, sql in enumerate(readers))
    sinks = "".join(f"  out_{n}: {{from: out_{n}}}\n" for n in range(len(readers)))
    return f"""name: scoring
inputs: {{events: events/}}
loop: {{iterations: {40 if hazards else 24}, in_flight: {draw.choice([1, 1, 3])}}}
state:
  thresholds:
    start: >
      SELECT *, k = 1 AS is_strict
      FROM (VALUES (0, 260), (1, 300), (2, {draw.choice(["280", odd_cutoff])}), (3, 340)) v(k, cutoff)
    next: >
      SELECT CASE WHEN k = 3 AND $iteration = {joins_at + 3} THEN 4 ELSE k END AS k,
             CASE WHEN k = 0 AND $iteration = {jump + 9} THEN {odd_cutoff} ELSE cutoff END
               + CASE WHEN $iteration = {jump + 6} THEN -120 ELSE {draw.randint(-5, 2)} END AS cutoff,
             k = 1 OR $iteration % {draw.choice([1, 4, 13])} = 3 AS is_strict
      FROM thresholds
  model:
    start: SELECT * FROM (VALUES ('p', 130), ('q', 150), ('r', 4), ('f', 100), ('g', 30)) v(name, value)
    next: >
      SELECT name, value + CASE name WHEN 'p' THEN {draw.randint(-2, 2)} WHEN 'q' THEN {draw.randint(-2, 2)}
                           WHEN 'r' THEN $iteration % 3 - 1 WHEN 'f' THEN {draw.randint(-1, 1)}
                           ELSE {draw.randint(-2, 1)} END * CASE WHEN $iteration = {jump + 3} THEN 9 ELSE 1 END AS value
      FROM model
  rules:
    start: >
      SELECT rule_id, test, bound, step, test || CAST(bound AS VARCHAR) AS predicate, base * {scale} AS weight
      FROM (VALUES {rules}) v(rule_id, test, bound, step, base)
    next: >
      SELECT rule_id, test, bound, step, test || CAST(bound AS VARCHAR) AS predicate, weight FROM (
        SELECT rule_id, test, bound + step * {sway} * CASE WHEN $iteration = {jump} THEN 30 ELSE 1 END // 3 AS bound,
               step, weight + {draw.randint(0, 6)} * {sway} AS weight
        FROM rules WHERE rule_id < 50 OR $iteration < {joins_at + 4}
        UNION ALL SELECT 50, 'id % 11 < ', 2, 0, {draw.choice([20, 200])} WHERE $iteration = {joins_at}
      ) moved
steps:
  w: >
    SELECT max(CASE WHEN name = 'p' THEN value END) AS p, max(CASE WHEN name = 'q' THEN value END) AS q,
           max(CASE WHEN name = 'r' THEN value END) AS r, max(CASE WHEN name = 'f' THEN value END) / 100e0 AS f,
           max(CASE WHEN name = 'g' THEN value END) / 100e0 AS g
    FROM model
  fine: >
    SELECT k, tag, is_strict, cutoff + 7 * n AS cutoff
    FROM thresholds CROSS JOIN (VALUES ('t0', 0), ('t1', 1), ('t2', -1), ('t3', 2), ('t4', 3), ('t5', 0)) v(tag, n)
  scored: SELECT e.*, {score} AS score FROM events e CROSS JOIN w
  judged: SELECT s.*, {flag} AS is_flagged FROM scored s {join}
{steps}sinks:
{sinks}---
data:
  events/: |
    SELECT i AS id, i % 5 AS k, CAST(hash(i, {seed}) % 1000 AS BIGINT) AS a,
           nullif(CAST(hash(i, 1) % 1000 AS BIGINT), 7) AS b,
           CAST(hash(i, 2) % 1000 AS BIGINT) AS c, 't' || (i % 7) AS tag, hash(i, 3) % 4000 / 4e0 AS x,
           CASE WHEN hash(i, 4) % 60 = 0 THEN hash(i, 5) % 2 = 0 END AS audit,
           CASE hash(i, 6) % 500 WHEN 0 THEN 'NaN'::DOUBLE WHEN 1 THEN 'inf'::DOUBLE WHEN 2 THEN '-inf'::DOUBLE
                WHEN 3 THEN -0e0 WHEN 4 THEN 1.7e308 WHEN 5 THEN NULL ELSE hash(i, 3) % 4000 / 4e0 END AS odd,
           CASE WHEN i = 31000 THEN 170000000000000000 ELSE i END AS huge
    FROM range({rows}) t(i)
"""
