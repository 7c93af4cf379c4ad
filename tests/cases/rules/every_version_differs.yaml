# Neighbouring versions flag disjoint rows, so one row scored by the wrong version shows.
name: every_version_differs
inputs:
  events: events/
loop:
  iterations: 45
  in_flight: 3
state:
  rules:
    start: SELECT * FROM (VALUES (1, 'id % 101 = 0', 1)) AS r(rule_id, predicate, weight)
    next: SELECT $iteration + 3, 'id % 101 = ' || CAST($iteration + 3 AS VARCHAR), $iteration + 3
steps:
  scored: SELECT id, account, rule_score(rules) AS score FROM events
  out: SELECT score, count(*) AS n, sum(id) AS ids, count(DISTINCT account) AS accounts FROM scored GROUP BY score
sinks:
  out: {from: out}
---
data:
  events/: |
    SELECT i AS id, CASE WHEN i % 3 = 0 THEN 0 ELSE i * 7919 % 20011 END AS account, i * 104729 % 1000 AS cents,
           'k' || (i * 31 % 5003) AS tag, (i * 613 % 997) / 7e0 AS weight
    FROM range(60000) t(i)
