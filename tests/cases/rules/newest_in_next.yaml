# `next` applies the rules of state[i + L - 1], and a step those of state[i].
loop: {iterations: 9, in_flight: 3}
inputs: {t: t/}
state:
  rules:
    start: SELECT * FROM (VALUES (1, 'x > 10', 3), (2, 'x % 3 = 0', 5)) AS r(rule_id, predicate, weight)
    next: |
      SELECT rule_id, 'x % ' || CAST(rule_id + $iteration AS VARCHAR) || ' = 0', weight + $iteration FROM rules
  totals:
    start: SELECT 0 AS g, 0 AS newest, 0 AS at_hand
    next: SELECT g, sum(rule_score(rules)), sum(score) FROM scored GROUP BY g
  hits:
    start: SELECT 0 AS rule_id, 0 AS n
    next: SELECT id, count(*) FROM (SELECT unnest(rules_hit(rules)) AS id FROM fixed) AS h GROUP BY id
  best:
    start: SELECT 0 AS x
    next: SELECT x FROM scored WHERE rule_score(rules) <> score ORDER BY rule_score(rules) DESC, x LIMIT 3
  firsts:
    start: SELECT 0 AS x
    next: SELECT x FROM scored QUALIFY row_number() OVER (PARTITION BY g ORDER BY rule_score(rules) DESC, x) <= 2
  joined:
    start: SELECT 0 AS n
    next: SELECT count(x) FROM totals o LEFT JOIN fixed f ON f.g = o.g AND rule_score(rules) > o.g
  of_state:
    start: SELECT 0 AS x, 0 AS score
    next: SELECT x + 1, rule_score(rules) FROM of_state
  of_constants:
    start: SELECT 0 AS score
    next: SELECT rule_score(rules) FROM (VALUES (12), (20), (35)) AS v(x)
steps:
  fixed: SELECT x, g FROM t WHERE x <> 7
  scored: SELECT x, g, rule_score(rules) AS score FROM t
  top: SELECT * FROM scored ORDER BY score DESC, x LIMIT 5
sinks:
  out: {from: top}
---
data:
  t/: SELECT range AS x, range % 5 AS g FROM range(3000)
