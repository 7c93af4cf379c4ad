"""Random workflows that score rows by rules which drift, and compare the score with a bar.

They have rows enough for a sieve. Some use the score in ways that allow one, and some in ways that do not.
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
    ("a > 990 OR 1000 / (b + 1) > ", 6, 1),
]
BONUSES = ["", " + c / 20", " - b / 30", " + x / 16", " + nullif(a, 500) % 9 + 1", " + $iteration"]
BARS = [
    "t.cutoff",
    "t.cutoff",
    "t.cutoff - 25",
    "t.cutoff * 0.875",
    "CASE WHEN t.k > 2 THEN t.cutoff ELSE 400 END",
    "250",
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
    "SELECT id, score FROM judged WHERE id % 400 = $iteration",
    "SELECT min(score) AS least FROM judged WHERE NOT is_flagged",
]
JOINS = ["JOIN thresholds t ON t.k = s.k", "LEFT JOIN thresholds t ON t.k = s.k", "JOIN thresholds t ON t.k = 1"]


def random_scoring(seed):
    """The text of a case file."""
    draw = random.Random(seed)
    rules = ", ".join(
        f"({n}, '{test}', {bound}, {draw.choice([0, step // 5, step])}, {draw.randint(-20, 160)})"
        for n, (test, bound, step) in enumerate(draw.sample(TESTS, draw.randint(4, len(TESTS))))
    )
    # Mostly a slow drift either way, and now and then a jump, or a rule that comes and goes.
    jump, joins_at, scale = draw.choice([7, 11, 99]), draw.choice([9, 15, 99]), draw.choice(["1", "1", "1.25e0"])
    sway = f"((rule_id * 7 + $iteration / {draw.choice([1, 4, 30])}) % 3 - 1)"
    flag = draw.choice(["s.score > {}", "s.score >= {}", "{} < s.score", "s.score > {} AND s.b > 100"])
    readers = draw.sample(READERS[:8], draw.randint(1, 3)) + draw.choice([[]] * 4 + [[READERS[8]], [READERS[9]]])
    steps = "".join(f"  out_{n}: {sql}\n" for n, sql in enumerate(readers))
    sinks = "".join(f"  out_{n}: {{from: out_{n}}}\n" for n in range(len(readers)))
    return f"""name: scoring
inputs: {{events: events/}}
loop: {{iterations: 24, in_flight: {draw.choice([1, 1, 3])}}}
state:
  thresholds:
    start: SELECT * FROM (VALUES (0, 260), (1, 300), (2, {draw.choice(["280", "NULL"])}), (3, 340)) v(k, cutoff)
    next: >
      SELECT k, cutoff + CASE WHEN $iteration = {jump + 6} THEN -120 ELSE {draw.randint(-5, 2)} END AS cutoff
      FROM thresholds
  rules:
    start: >
      SELECT rule_id, test, bound, step, test || CAST(bound AS VARCHAR) AS predicate, base * {scale} AS weight
      FROM (VALUES {rules}) v(rule_id, test, bound, step, base)
    next: >
      SELECT rule_id, test, bound, step, test || CAST(bound AS VARCHAR) AS predicate, weight FROM (
        SELECT rule_id, test, bound + step * {sway} * CASE WHEN $iteration = {jump} THEN 30 ELSE 1 END / 3 AS bound,
               step, weight + {draw.randint(0, 6)} * {sway} AS weight
        FROM rules WHERE rule_id < 50 OR $iteration < {joins_at + 4}
        UNION ALL SELECT 50, 'id % 11 < ', 2, 0, {draw.choice([20, 200])} WHERE $iteration = {joins_at}
      ) moved
steps:
  scored: SELECT *, rule_score(rules){draw.choice(BONUSES)} AS score FROM events
  judged: SELECT s.*, {flag.format(draw.choice(BARS))} AS is_flagged FROM scored s {draw.choice(JOINS)}
{steps}sinks:
{sinks}---
data:
  events/: |
    SELECT i AS id, i % 5 AS k, CAST(hash(i, {seed}) % 1000 AS BIGINT) AS a,
           nullif(CAST(hash(i, 1) % 1000 AS BIGINT), 7) AS b,
           CAST(hash(i, 2) % 1000 AS BIGINT) AS c, 't' || (i % 7) AS tag, hash(i, 3) % 4000 / 4e0 AS x,
           CASE WHEN hash(i, 4) % 60 = 0 THEN hash(i, 5) % 2 = 0 END AS audit
    FROM range(40000) t(i)
"""
