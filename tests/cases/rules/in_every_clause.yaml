# Rule functions in WHERE, in aggregates, as a group key, in a window and unnested.
name: in_every_clause
inputs:
  sales: sales/
loop:
  iterations: 4
state:
  rules:
    start: |
      SELECT * FROM (VALUES (1, 'qty > 20', 5), (2, 'paid', 3), (3, 'price > 50', 1)) AS r(rule_id, predicate,
      weight)
    next: SELECT r.rule_id, r.predicate, r.weight + h.n % 3 FROM rules r JOIN hits h ON h.rule_id = r.rule_id
steps:
  kept: SELECT id FROM sales WHERE rule_score(rules) > 7
  summed: SELECT shop_id, sum(rule_score(rules)) AS total FROM sales GROUP BY shop_id
  keyed: SELECT rule_score(rules) AS score, count(*) AS n FROM sales GROUP BY 1
  ranked: SELECT id, rank() OVER (ORDER BY rule_score(rules) DESC) AS place FROM sales
  hits: SELECT rule_id, count(*) AS n FROM (SELECT unnest(rules_hit(rules)) AS rule_id FROM sales) h GROUP BY rule_id
  patterns: SELECT hit, count(*) AS n FROM (SELECT rules_hit(rules) AS hit FROM sales) h GROUP BY hit
sinks:
  kept: {from: kept}
  summed: {from: summed}
  keyed: {from: keyed}
  ranked: {from: ranked}
  hits: {from: hits}
  patterns: {from: patterns}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
