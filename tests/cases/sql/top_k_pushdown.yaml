# Queues whose rows go through a join that has no say in their order. The bar rises, so at first no partition is short
# of contenders, then some are, and at last all.
name: contenders
inputs:
  events: events/
loop:
  iterations: 7
  in_flight: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k * 2 + 1 FROM knob
steps:
  e: SELECT e.id, e.account, e.shop, e.tag, nullif((e.cents + k.k * e.id) % 400, 17) AS score FROM events e CROSS JOIN knob k
  totals: SELECT account, count(*) AS n, sum(score) AS points FROM e GROUP BY account
  busy: SELECT e.*, t.n, t.points FROM e JOIN totals t ON t.account = e.account WHERE t.n > $iteration * 2
  by_shop: >
    SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY shop ORDER BY score DESC, id) AS place FROM busy) WHERE place <= 6
  with_ties: >
    SELECT * FROM (
      SELECT e.id, e.shop, t.top, rank() OVER (PARTITION BY e.shop % 3, e.tag = 'k1' ORDER BY e.score NULLS FIRST) AS place
      FROM (SELECT tag, account, max(score) AS top FROM e GROUP BY tag, account HAVING count(*) > 1) t
      JOIN e ON e.tag = t.tag AND e.account = t.account
    ) WHERE place <= 20
  several_matches: >
    SELECT e.id, e.score, t.shop, t.n FROM e
    LEFT JOIN (SELECT account, shop, count(*) AS n FROM e WHERE score > 300 GROUP BY account, shop) t ON t.account = e.account
    ORDER BY e.score DESC NULLS LAST, t.n DESC, e.id, t.shop LIMIT 40 OFFSET 3
  never_high: >
    SELECT id, score FROM e
    WHERE NOT EXISTS (SELECT 1 FROM (SELECT account, max(score) AS top FROM e GROUP BY account) m WHERE m.account = e.account AND m.top > 395)
      AND tag IN (SELECT tag FROM e GROUP BY tag HAVING min(score) < $iteration * 3)
    ORDER BY score DESC NULLS LAST, id LIMIT 15
  shares: >
    SELECT id, score, sum(score) OVER (PARTITION BY account) AS points FROM e ORDER BY score DESC NULLS LAST, id LIMIT 10
sinks:
  by_shop: {from: by_shop}
  with_ties: {from: with_ties}
  several_matches: {from: several_matches}
  never_high: {from: never_high}
  shares: {from: shares}
---
data:
  events/: |
    SELECT i AS id, CASE WHEN i % 41 = 0 THEN NULL WHEN i % 7 = 0 THEN i % 40 ELSE i * i % 1009 END AS account,
           CASE WHEN i % 997 = 0 THEN 99 ELSE nullif(i * 13 % 9, 4) END AS shop, i * 104729 % 1000 AS cents, 'k' || (i * 31 % 53) AS tag
    FROM range(4000) t(i)
