# Raking. The claims are reweighted until channels, types and age bands have the shares of next year's book. Weights are trimmed.
name: raking
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 40

state:
  channel_factors:
    start: >
      SELECT * FROM (VALUES ('web', 0.35, 1.0), ('app', 0.35, 1.0), ('agent', 0.2, 1.0), ('phone', 0.1, 1.0)) AS t(channel, target, factor)
    next: SELECT channel, target, factor * sqrt(target * total / weight) FROM channel_factors JOIN by_channel USING (channel), overall
  type_factors:
    start: SELECT DISTINCT claim_type, 1.0 AS factor FROM claims
    next: SELECT claim_type, factor * sqrt(0.125 * total / weight) FROM type_factors JOIN by_type USING (claim_type), overall
  age_factors:
    start: SELECT DISTINCT least(6, greatest(2, holder_age // 10)) AS band, 1.0 AS factor FROM policies
    next: SELECT band, factor * sqrt(0.2 * total / weight) FROM age_factors JOIN by_age USING (band), overall

steps:
  book: >
    SELECT c.channel, c.claim_type, least(6, greatest(2, p.holder_age // 10)) AS band, c.amount_cents,
           p.premium_cents / 100000.0 AS base
    FROM claims c JOIN policies p USING (policy_id)
  weighted: >
    SELECT b.*, least(4.0, greatest(0.2, b.base * c.factor * t.factor * a.factor)) AS w
    FROM book b JOIN channel_factors c USING (channel) JOIN type_factors t USING (claim_type) JOIN age_factors a USING (band)
  by_channel: SELECT channel, sum(w) AS weight FROM weighted GROUP BY channel
  by_type: SELECT claim_type, sum(w) AS weight, sum(w * amount_cents) / sum(w) AS mean_cents FROM weighted GROUP BY claim_type
  by_age: SELECT band, sum(w) AS weight FROM weighted GROUP BY band
  overall: SELECT sum(w) AS total, power(sum(w), 2) / sum(w * w) AS effective_size, max(w) AS heaviest FROM weighted

sinks:
  forecast: {from: by_type, order_by: [claim_type]}
  quality: {from: overall}
