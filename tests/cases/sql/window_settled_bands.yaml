# A band whose places no reader can tell apart is not sorted, and one that none wants is dropped.
name: window_settled_bands
inputs: {t: t/}
loop: {iterations: 3}
state:
  bars:
    start: SELECT DISTINCT k, 0.6 + 0.05 * coalesce(k, 0) AS share, CASE WHEN k > 1 THEN 40 * k END AS places FROM t
    next: SELECT k, share + 0.03, places FROM bars
  one: {start: SELECT 0.25 AS tail, next: SELECT tail / 2 FROM one}
steps:
  tiles: SELECT id, ntile(7) OVER w AS seventh, ntile(3) OVER w AS third FROM t WINDOW w AS (PARTITION BY k ORDER BY x * $iteration DESC, id)
  top: SELECT * FROM (SELECT id, percent_rank() OVER (PARTITION BY k ORDER BY x) AS p FROM t) r WHERE p > 0.9
  low: SELECT * FROM (SELECT id, cume_dist() OVER w AS c, rank() OVER w AS r FROM t WINDOW w AS (ORDER BY f)) r WHERE NOT 1 - c <= 0.7 AND r >= 100
  ranked: SELECT id, k, percent_rank() OVER (ORDER BY f DESC) AS p FROM t
  judged: SELECT id, k, p * p AS risk, p * 100 >= 80 AS is_flagged, CASE WHEN p > 0.6 THEN 'b' WHEN 0.2 > p THEN 'c' END AS tier FROM ranked
  load: SELECT k, tier, count(*) AS n, count(*) FILTER (WHERE is_flagged) AS flagged FROM judged GROUP BY k, tier
  flagged: SELECT id, risk FROM judged WHERE is_flagged
  fifths: SELECT id, floor(cume_dist() OVER (PARTITION BY k ORDER BY f) * 5) AS fifth FROM t
  by_state: >
    SELECT r.id, r.p >= b.share AS is_high, r.n < b.places AS is_early
    FROM (SELECT id, k, percent_rank() OVER w AS p, row_number() OVER w AS n FROM t WINDOW w AS (PARTITION BY k ORDER BY x, id)) r
    LEFT JOIN bars b ON b.k = r.k
  above: >
    SELECT r.id, r.c FROM bars b JOIN (SELECT id, k, cume_dist() OVER (PARTITION BY k ORDER BY x DESC) AS c FROM t) r
    ON b.k = r.k AND r.c > b.share
  tail: >
    SELECT id, p FROM (SELECT id, tail, percent_rank() OVER (ORDER BY x + f) AS p FROM t, one) r
    WHERE p > 1 - tail AND p > (SELECT tail FROM one)
sinks:
  tiles: {from: tiles, order_by: [id]}
  top: {from: top, order_by: [id]}
  low: {from: low, order_by: [id]}
  load: {from: load, order_by: [k, tier]}
  flagged: {from: flagged, order_by: [id]}
  fifths: {from: fifths, order_by: [id]}
  by_state: {from: by_state, order_by: [id]}
  above: {from: above, order_by: [id]}
  tail: {from: tail, order_by: [id]}
---
data:
  t/: >
    SELECT i AS id, CASE WHEN i % 3 = 0 THEN 0 WHEN i % 17 > 0 THEN i % 5 END AS k,
           CASE WHEN i % 41 > 0 THEN (i * 7919 % 701) * (i % 7) - 300 END AS x, (i * 613 % 997 - 200) / 8.0::DOUBLE AS f
    FROM range(3000) r(i)
