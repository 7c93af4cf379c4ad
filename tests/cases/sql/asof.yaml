# Each row meets the nearest row with its key. Of several at one time, that is the least by the other columns.
name: asof
inputs: {claims: claims/, rates: rates/}
loop: {iterations: 2}
steps:
  single: SELECT k, t, min(rate) AS rate FROM rates GROUP BY k, t
  latest: SELECT c.id, r.* FROM claims c ASOF JOIN single r ON c.k = r.k AND c.t + $iteration >= r.t
  earlier: SELECT c.id, r.* FROM claims c ASOF LEFT JOIN single r ON r.t < c.t AND r.k = c.k
  next: SELECT c.id, r.* FROM claims c ASOF LEFT OUTER JOIN single r ON c.k IS NOT DISTINCT FROM r.k AND c.t <= r.t WHERE r.rate > 3
  later: SELECT c.id, r.* FROM claims c ASOF FULL JOIN single r ON c.k = r.k AND c.t < r.t
  shared: SELECT * FROM claims ASOF JOIN single USING (k, t)
  no_key: >
    SELECT c.id, r.day FROM claims c
    ASOF JOIN (SELECT DISTINCT DATE '2024-01-01' + CAST(t AS INTEGER) AS day FROM rates) r ON c.filed >= r.day
  tied: SELECT c.id, r.* FROM claims c ASOF LEFT JOIN rates r ON c.k = r.k AND c.t >= r.t
  picky: SELECT c.id, r.* FROM claims c ASOF LEFT JOIN rates r ON c.k = r.k AND c.t >= r.t AND r.rate > 4 AND c.id % 3 > 0
  names: SELECT asof.id FROM claims AS asof JOIN claims AS global ON asof.id = global.id JOIN claims o ON o.id = asof.t
sinks:
  latest: {from: latest}
  earlier: {from: earlier}
  next: {from: next}
  later: {from: later}
  shared: {from: shared}
  no_key: {from: no_key}
  tied: {from: tied}
  picky: {from: picky}
  names: {from: names}
---
data:
  claims/: >
    SELECT i AS id, nullif(i % 5, 4) AS k, nullif(i * 37 % 211, 50) AS t, TIMESTAMP '2024-01-01' + to_hours(i * 5) AS filed
    FROM range(900) t(i)
  rates/: SELECT nullif(i % 4, 3) AS k, nullif(i * 7 % 97 * 2, 8) + 5 AS t, i * 3 % 11 AS rate FROM range(600) t(i)
oracle_steps:
  tied: >
    SELECT c.id, r.* FROM claims c
    LEFT JOIN LATERAL (FROM rates r WHERE c.k = r.k AND c.t >= r.t ORDER BY r.t DESC, rate LIMIT 1) r ON true
  picky: >
    SELECT c.id, r.* FROM claims c LEFT JOIN LATERAL
    (FROM rates r WHERE c.k = r.k AND c.t >= r.t AND r.rate > 4 AND c.id % 3 > 0 ORDER BY r.t DESC, rate LIMIT 1) r ON true
  names: SELECT a.id FROM claims a JOIN claims o ON o.id = a.t
