# A predicate's names mean what they would mean after the WHERE of the query that applies it.
name: names_as_after_where
inputs:
  claims: claims/
  audits: audits/
  verdicts: verdicts/
  homes: homes/
loop:
  iterations: 1
state:
  rules:
    start: SELECT 1 AS rule_id, 'amount > 6500' AS predicate, 10 AS weight
  codes:
    start: SELECT 1 AS rule_id, 'coalesce(code, ''007'') = ''7'' OR code = ''A1'' OR id = 2' AS predicate, 1 AS weight
  places:
    start: SELECT 1 AS rule_id, 'address.zip > 7 AND homes.address.towns[1].name = ''Ely''' AS predicate, 1 AS weight
  sides:
    start: SELECT 1 AS rule_id, 'id > 4 AND audits.id IS NULL' AS predicate, 1 AS weight
steps:
  queue: |
    SELECT DISTINCT id, amount // 100 AS amount, rule_score(rules) AS score FROM claims ORDER BY -rule_score(rules)
    LIMIT 3
  neighbour: |
    SELECT id FROM claims WHERE EXISTS (SELECT 1 FROM (SELECT 10 AS least, 50000 AS amount) l, (SELECT
    rule_score(rules) AS score) s WHERE s.score >= l.least)
  untyped: WITH old AS (SELECT id, NULL AS code FROM claims) SELECT id FROM old WHERE rule_score(codes) > 0
  fields: SELECT id FROM homes WHERE rule_score(places) > 0
  shared: SELECT id FROM audits FULL JOIN verdicts USING (id) WHERE rule_score(sides) > 0
sinks:
  queue: {from: queue}
  neighbour: {from: neighbour}
  untyped: {from: untyped}
  fields: {from: fields}
  shared: {from: shared}
---
data:
  claims/: SELECT i AS id, i % 3 AS provider, i * 1000 AS amount, i % 4 AS day FROM range(10) t(i)
  audits/: SELECT i AS id, 10 * i AS auditor FROM range(1, 4) t(i)
  verdicts/: SELECT i AS id, i % 2 = 0 AS fraud FROM range(2, 6) t(i)
  homes/: |
    SELECT i AS id, {'zip': i, 'towns': [{'name': 'Ely'}]} AS address FROM range(10) t(i)
oracle_steps:
  queue: SELECT id, amount / 100 AS amount, 10 AS score FROM claims WHERE id > 6
  neighbour: SELECT id FROM claims WHERE amount > 6500
  untyped: SELECT 2 AS id
