# Enough rows for the faster paths: a sweep over cutoffs, a search behind a filter, functions of a small table,
# a guarded division, and rules that stand still.
name: sweep
inputs: {claims: claims/}
loop: {iterations: 20}
state:
  cutoffs:
    start: SELECT * FROM (VALUES (0, 100, 'low'), (1, 500, NULL), (2, 900, 'high')) AS c(kind, cutoff, label)
    next: SELECT kind, cutoff + 7, label FROM cutoffs
  rules:
    start: SELECT * FROM (VALUES (1, 'amount > 700', 5), (2, 'items = 0 OR note LIKE ''%7''', 9)) AS r(rule_id, predicate, weight)
    next: SELECT rule_id, CASE WHEN rule_id = 1 AND $iteration = 9 THEN 'amount > 300' ELSE predicate END, weight + 1 FROM rules
steps:
  swept: >
    SELECT label, count(*) FILTER (WHERE amount > cutoff) AS above, sum(CASE WHEN items > 0 THEN cutoff // items END) AS shares
    FROM claims CROSS JOIN cutoffs GROUP BY label
  found: >
    SELECT count(*) FILTER (WHERE note LIKE '%11%') AS n, sum(rule_score(rules)) AS score FROM claims WHERE amount > 40 * $iteration
  weighed: >
    SELECT sum(amount * coalesce(CAST(floor(100 * ln(c.cutoff)) AS BIGINT) // (1 + c.kind), 3)) AS n
    FROM claims LEFT JOIN cutoffs c ON c.kind = claims.items
  hits: SELECT rule_id, count(*) AS n, sum(amount) AS total FROM (SELECT unnest(rules_hit(rules)) AS rule_id, amount FROM claims) h GROUP BY rule_id
sinks:
  swept: {from: swept}
  found: {from: found}
  weighed: {from: weighed}
  hits: {from: hits}
---
data:
  claims/: SELECT i * 37 % 1000 AS amount, i % 5 AS items, 'note ' || i AS note FROM range(6000) t(i)
