# A stream of Parquet files and one of CSV files, with a fixed input of each kind to look things up in.
name: streaming
inputs:
  today: days/{iteration}/
  calls: {path: "calls/{iteration}/", columns: {minutes: BIGINT}}
  claims: claims.parquet
  regions: regions.csv
loop: {iterations: 8, in_flight: 2}
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + minutes FROM knob CROSS JOIN called
carry:
  totals:
    key: [provider]
    start: SELECT DISTINCT provider, 0 AS cents FROM claims WHERE provider < 5
    update: |
      SELECT d.provider, coalesce(t.cents, 0) + d.cents FROM by_provider d LEFT JOIN totals t ON t.provider = d.provider
steps:
  called: SELECT sum(minutes) AS minutes FROM calls
  payments: |
    SELECT t.claim_id, c.provider, r.name, t.cents + k AS cents
    FROM today t JOIN claims c ON c.claim_id = t.claim_id JOIN regions r ON r.region = c.region CROSS JOIN knob
  by_provider: SELECT provider, sum(cents) AS cents FROM payments GROUP BY provider
  so_far: SELECT * FROM totals
sinks:
  payments: {from: payments, order_by: [claim_id]}
  so_far: {from: so_far}
