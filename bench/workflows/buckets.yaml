# Regrouping by a text key that changes with the state.
name: buckets
inputs: {claims: claims/, providers: providers/}
loop: {iterations: 20, in_flight: 2}
state:
  grain:
    start: SELECT 2 AS letters, 20000 AS band
    next: SELECT 1 + letters % 3, band + 500 FROM grain
steps:
  keyed: >
    SELECT c.claim_id, c.amount_cents, c.confirmed_fraud,
           substr(c.diagnosis_code, 1, g.letters) || '-' || c.channel || '-' || CAST(least(9, c.amount_cents // g.band) AS VARCHAR) AS cell
    FROM claims c CROSS JOIN grain g
  cells: >
    SELECT cell, count(*) AS n, count(confirmed_fraud) AS audited, sum(CASE WHEN confirmed_fraud THEN 1 ELSE 0 END) AS frauds
    FROM keyed GROUP BY cell
  hot: SELECT cell, frauds * 1000 // audited AS rate FROM cells WHERE audited >= 20 ORDER BY rate DESC, cell LIMIT 20
  picked: >
    SELECT k.claim_id, k.cell, h.rate, k.amount_cents FROM keyed k JOIN hot h ON h.cell = k.cell
    WHERE k.confirmed_fraud IS NULL ORDER BY k.amount_cents DESC, k.claim_id LIMIT 1000
sinks:
  review_queue: {from: picked, order_by: [claim_id]}
