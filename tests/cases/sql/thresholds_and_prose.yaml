# A threshold that is written after look-ups, and whose table starts with one row, then has two, and then none. Prose
# that waits for an average of its own rows.
name: thresholds_and_prose
inputs:
  letters: letters/
loop:
  iterations: 4
state:
  bar:
    start: SELECT 700 AS cents
    next: SELECT cents + k FROM bar, (VALUES (0), (100)) t(k) WHERE $iteration + k // 100 < 3
carry:
  seen:
    key: [id]
    start: SELECT id, 0 AS round_no FROM letters WHERE id % 3 = 0
    update: SELECT DISTINCT id, $iteration FROM dear
steps:
  fresh: |
    SELECT l.* FROM letters l
    WHERE l.id NOT IN (SELECT id FROM seen) AND l.cents > (SELECT coalesce(min(cents), 500) FROM bar) // 2
  dear: SELECT f.id, f.words FROM fresh f WHERE f.cents > 1.4 * (SELECT avg(cents) FROM fresh o WHERE o.shop = f.shop)
  known: |
    SELECT s.round_no, b.cents, count(*) AS n, max(l.words) AS words
    FROM letters l LEFT JOIN seen s ON s.id = l.id JOIN bar b ON l.cents > b.cents GROUP BY s.round_no, b.cents
sinks:
  dear: {from: dear}
  known: {from: known}
---
data:
  letters/: |
    SELECT i * 5 AS id, i % 17 AS shop, nullif(i * 37 % 1009, 11) AS cents,
           CASE WHEN i % 97 <> 0 THEN 'a letter that is long, number ' || i END AS words
    FROM range(30000) t(i)
