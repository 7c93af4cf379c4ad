# A large carried table: every claim has a suspicion, which follows its score and its provider's.
name: ledger
inputs:
  claims: claims/
loop:
  iterations: 20
  in_flight: 2
state:
  bar:
    start: SELECT 300 AS cutoff
    next: SELECT b.cutoff + CASE WHEN n.flagged * 100 > n.claims THEN 10 ELSE -10 END FROM bar b CROSS JOIN tally n
carry:
  suspicion:
    key: [claim_id]
    start: SELECT claim_id, CAST(0 AS BIGINT) AS level FROM claims
    update: SELECT claim_id, level FROM moved WHERE level <> old
steps:
  current: >
    SELECT c.claim_id, c.provider_id, c.region, c.amount_cents, c.report_delay_days, s.level
    FROM claims c JOIN suspicion s ON s.claim_id = c.claim_id
  peers: SELECT provider_id, sum(level) // count(*) AS level FROM current GROUP BY provider_id
  moved: >
    SELECT c.claim_id, c.region, c.level AS old, (c.level + p.level + c.amount_cents // 2000 + 3 * c.report_delay_days) // 3 AS level
    FROM current c JOIN peers p ON p.provider_id = c.provider_id
  tally: SELECT count(*) AS claims, count(*) FILTER (WHERE m.level > b.cutoff) AS flagged FROM moved m CROSS JOIN bar b
  worst: SELECT claim_id, region, level FROM moved ORDER BY level DESC, claim_id LIMIT 1000
sinks:
  review_queue: {from: worst, order_by: [claim_id]}
