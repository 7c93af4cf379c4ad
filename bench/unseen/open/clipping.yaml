# A usual price for each diagnosis. Amounts are winsorized at the last fences, measured against their own diagnosis, and the fences move.
name: clipping
inputs:
  claims: claims/
loop:
  iterations: 25

state:
  fences:
    start: SELECT diagnosis_code, min(amount_cents) / 100.0 AS low, max(amount_cents) / 100.0 AS high FROM claims GROUP BY diagnosis_code
    next: SELECT diagnosis_code, greatest(0, usual - 2 * spread), usual + 2 * spread FROM norms

steps:
  clipped: >
    SELECT c.provider_id, c.channel, c.diagnosis_code, least(greatest(c.amount_cents / 100.0, f.low), f.high) AS price
    FROM claims c JOIN fences f ON f.diagnosis_code = c.diagnosis_code
  norms: SELECT diagnosis_code, avg(price) AS usual, 1.13 * stddev_pop(price) + 1 AS spread FROM clipped GROUP BY diagnosis_code
  compared: SELECT provider_id, channel, (price - usual) / spread AS z FROM clipped JOIN norms USING (diagnosis_code)
  by_channel: >
    SELECT channel, avg(z) AS lean, avg(z * z * z) AS skew, count(DISTINCT CASE WHEN z > 1.9 THEN provider_id END) AS dear_providers
    FROM compared GROUP BY channel
  dearest: >
    SELECT provider_id, count(*) AS claims, sum(z) / sqrt(count(*)) AS t FROM compared
    GROUP BY provider_id ORDER BY t DESC, provider_id LIMIT 40

sinks:
  channels: {from: by_channel, order_by: [channel]}
  review_queue: {from: dearest, order_by: [provider_id]}
