# Does a provider bill more than its peers by chance? A sequential sign-flipping test (Besag and Clifford):
# a provider is tested until five draws have been as extreme as its own figure.
name: draws
inputs:
  claims: claims/
loop:
  iterations: 60
carry:
  tests:
    key: [provider_id]
    start: SELECT provider_id, sum(excess) AS observed, 0 AS draws, 0 AS hits FROM excesses GROUP BY provider_id
    update: |
      SELECT t.provider_id, t.observed, t.draws + 1, t.hits + CASE WHEN d.total >= t.observed THEN 1 ELSE 0 END
      FROM tests t JOIN drawn d USING (provider_id)
steps:
  excesses: |
    SELECT claim_id, provider_id,
           amount_cents - CAST(round(avg(amount_cents) OVER (PARTITION BY claim_type, region)) AS BIGINT) AS excess
    FROM claims
  drawn: |
    SELECT e.provider_id,
           sum(CASE WHEN (e.claim_id * (7919 + 104729 * $iteration)) % 1000003 % 2 = 0 THEN excess ELSE -excess END) AS total
    FROM excesses e JOIN tests t USING (provider_id)
    WHERE t.hits < 5
    GROUP BY e.provider_id
  undecided: SELECT provider_id, observed, (hits + 1.0) / (draws + 1.0) AS p FROM tests WHERE hits < 5 AND $last
sinks:
  report: {from: undecided, order_by: [provider_id]}
