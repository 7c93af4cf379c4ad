# A filter on a rank, which an engine may push below the window. rank keeps every tied row.
name: window_top_per_group
inputs:
  events: events/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  e: SELECT e.id, e.account, e.cents + k.k AS cents, e.tag, e.weight FROM events e CROSS JOIN knob k
  placed: |
    SELECT id, account % 9 AS g, row_number() OVER (PARTITION BY account % 9 ORDER BY cents DESC, id) AS place
    FROM e
  ranked: SELECT id, rank() OVER (PARTITION BY account % 9 ORDER BY cents) AS place FROM e
  dense: SELECT id, dense_rank() OVER (PARTITION BY account % 9 ORDER BY cents) AS place FROM e
  with_total: |
    SELECT id, row_number() OVER (PARTITION BY account % 9 ORDER BY id) AS place, count(*) OVER (PARTITION BY account
    % 9) AS n FROM e
  first_three: SELECT * FROM placed WHERE place <= 3
  second: SELECT * FROM placed WHERE place = 2
  with_ties: SELECT * FROM ranked WHERE place < 3
  dense_ties: SELECT * FROM dense WHERE place <= 2
  counted_first: SELECT * FROM with_total WHERE place <= 2
sinks:
  first_three: {from: first_three}
  second: {from: second}
  with_ties: {from: with_ties}
  dense_ties: {from: dense_ties}
  counted_first: {from: counted_first}
---
data:
  events/: |
    SELECT i AS id, CASE WHEN i % 3 = 0 THEN 0 ELSE i * 7919 % 20011 END AS account, i * 104729 % 1000 AS cents,
           'k' || (i * 31 % 5003) AS tag, (i * 613 % 997) / 7e0 AS weight
    FROM range(60000) t(i)
