# A carried table with a row for each claim, of which few change: each iteration audits the open claims in a band of amounts.
name: casework
inputs:
  claims: claims/
loop:
  iterations: 60
state:
  band:
    start: SELECT 3000000 AS floor_cents
    next: SELECT floor_cents * 97 // 100 FROM band
carry:
  cases:
    key: [claim_id]
    start: SELECT claim_id, 0 AS audited_in, CAST(0 AS BIGINT) AS recovered_cents FROM claims
    update: SELECT claim_id, $iteration, CASE WHEN confirmed_fraud THEN amount_cents ELSE 0 END FROM audits
steps:
  audits: >
    SELECT claim_id, region, amount_cents, confirmed_fraud
    FROM claims JOIN cases USING (claim_id), band WHERE audited_in = 0 AND amount_cents > floor_cents
  workload: SELECT region, count(*) AS audits FROM audits GROUP BY region
  recovered: SELECT sum(recovered_cents) AS cents FROM cases
sinks:
  workload: {from: workload, order_by: [region]}
  recovered: {from: recovered}
