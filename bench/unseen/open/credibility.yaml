# Crossed effects of provider and region on the log amount, by backfitting. A provider with few claims is shrunk toward zero.
name: credibility
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 30

state:
  provider_effects:
    start: SELECT provider_id, 0.0 AS effect FROM providers
    next: SELECT e.provider_id, coalesce(b.effect, 0.0) FROM provider_effects e LEFT JOIN by_provider b USING (provider_id)
  region_effects:
    start: SELECT DISTINCT region, 11.0 AS effect FROM claims
    next: SELECT region, effect + 0.6 * miss FROM region_effects JOIN by_region USING (region)
  spread:
    start: SELECT 1.0 AS within, 0.01 AS across
    next: SELECT (SELECT var_pop(residual) FROM residuals), (SELECT avg(effect * effect + doubt) FROM by_provider)

steps:
  residuals: >
    SELECT c.provider_id, c.region, p.effect AS own, ln(c.amount_cents) - p.effect - r.effect AS residual
    FROM claims c JOIN provider_effects p USING (provider_id) JOIN region_effects r USING (region)
  totals: SELECT provider_id, count(*) AS n, sum(residual + own) AS total FROM residuals GROUP BY provider_id
  by_provider: >
    SELECT provider_id, n, total / (n + within / across) AS effect, within / (n + within / across) AS doubt FROM totals, spread
  by_region: SELECT region, avg(residual) AS miss FROM residuals GROUP BY region
  dearest: >
    SELECT provider_id, specialty, n, effect FROM by_provider JOIN providers USING (provider_id)
    ORDER BY effect / sqrt(doubt) DESC, provider_id LIMIT 20

sinks:
  review_queue: {from: dearest, order_by: [provider_id]}
