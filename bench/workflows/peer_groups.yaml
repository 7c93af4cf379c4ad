# Two columns, one of them a text, with a join back. A claim stands out if it is far above the trimmed mean of its peers.
name: peer_groups
inputs: {claims: claims/}
loop: {iterations: 30, in_flight: 2}
state:
  trim:
    start: SELECT 900000 AS cents
    next: SELECT cents - 15000 FROM trim
steps:
  usual: >
    SELECT diagnosis_code, region, count(*) AS claims, avg(amount_cents) AS mean_cents, count(DISTINCT provider_id) AS providers
    FROM claims CROSS JOIN trim WHERE amount_cents < cents GROUP BY diagnosis_code, region
  odd: >
    SELECT c.provider_id, c.amount_cents FROM claims c JOIN usual u USING (diagnosis_code, region)
    WHERE u.providers >= 5 AND c.amount_cents > 6 * u.mean_cents
  worst: SELECT provider_id, count(*) AS claims, sum(amount_cents) AS cents FROM odd GROUP BY provider_id ORDER BY 3 DESC, 1 LIMIT 100
sinks:
  review_queue: {from: worst, order_by: [provider_id]}
