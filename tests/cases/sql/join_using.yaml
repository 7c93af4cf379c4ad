# A USING column belongs to whichever side has a row, and * has it where the first table does.
name: join_using
inputs:
  a: a/
  b: b/
  c: c/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 1 AS v
    next: SELECT v + 2 FROM knob
steps:
  both_sides: SELECT k, id, bid, a.k AS ak, b.k AS bk FROM a FULL JOIN b USING (k)
  unmatched: SELECT k, id, bid FROM a RIGHT JOIN b USING (k) WHERE a.k IS NULL
  star: SELECT * FROM c JOIN b USING (k)
  star_of_three: SELECT * FROM c FULL JOIN b USING (k) FULL JOIN (SELECT k + 1 AS k, id FROM a) u USING (k)
  grouped: SELECT k, count(*) AS n, count(b.k) AS m FROM a FULL JOIN b USING (k) FULL JOIN c USING (k) GROUP BY k
  by_one_side: SELECT b.k, count(*) AS n FROM a LEFT JOIN b USING (k) GROUP BY b.k ORDER BY b.k LIMIT 30
  commas: SELECT id, bid, z FROM a, c, b WHERE a.k = b.k AND b.y = c.z
  own_star: SELECT a.id, b.* FROM a LEFT JOIN b USING (k)
  other_columns: SELECT a.*, b.* EXCLUDE (k) FROM a LEFT JOIN b USING (k)
  star_of_five: |
    SELECT * FROM c LEFT JOIN b USING (k) FULL JOIN (SELECT k + 1 AS k, id FROM a) u USING (k)
    LEFT JOIN (SELECT k, x FROM a) v USING (k) JOIN (SELECT k + 2 AS k, z AS z2 FROM c) w USING (k)
  sides_of_four: |
    SELECT k, b.k AS bk, u.k AS uk, id, bid FROM a LEFT JOIN b USING (k) LEFT JOIN c USING (k)
    LEFT JOIN (SELECT k + 1 AS k FROM c) u USING (k)
sinks:
  own_star: {from: own_star}
  other_columns: {from: other_columns}
  star_of_five: {from: star_of_five}
  sides_of_four: {from: sides_of_four}
  both_sides: {from: both_sides}
  unmatched: {from: unmatched}
  star: {from: star}
  star_of_three: {from: star_of_three}
  grouped: {from: grouped}
  by_one_side: {from: by_one_side}
  commas: {from: commas}
---
data:
  a/: >
    SELECT i AS id, nullif(i * 7 % 13, 5) AS k, nullif(i * 37 % 21 - 6, 11) AS x, CAST(i % 5 AS INTEGER) AS n,
    ['red', '', NULL][1 + i % 3] AS s, [true, false, NULL, true][1 + i % 4] AS p, CASE WHEN i % 7 <> 3 THEN range(i
    % 4) END AS l FROM range(60) t(i)
  b/: >
    SELECT i AS bid, nullif(i * 5 % 17, 3) AS k, nullif(i % 9 - 2, 4) AS y, ['red', 'green', NULL, 'x'][1 + i % 4]
    AS t FROM range(30) t(i)
  c/: SELECT i * 2 AS k, nullif(i - 3, 2) AS z FROM range(10) t(i)
