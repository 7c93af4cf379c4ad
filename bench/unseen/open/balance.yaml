# Do new providers bill more? The other claims are tilted until they match theirs on four features, and the two means are compared.
name: balance
inputs:
  claims: claims/
  policies: policies/
  providers: providers/
loop:
  iterations: 50

state:
  tilt:
    start: SELECT 0.0 AS l_age, 0.0 AS l_items, 0.0 AS l_delay, 0.0 AS l_theft
    next: SELECT l_age + 0.5 * age, l_items + 0.3 * items, l_delay + 0.3 * delay, l_theft + 2 * theft FROM tilt, gaps

steps:
  units: >
    SELECT years_licensed < 8 AS is_new, amount_cents, holder_age / 20.0 AS age, least(line_items, 15) / 3.0 AS items,
           ln(1 + report_delay_days) AS delay, CASE claim_type WHEN 'theft' THEN 1 ELSE 0 END AS theft
    FROM claims JOIN policies USING (policy_id) JOIN providers USING (provider_id)
  weighted: >
    SELECT u.*, CASE WHEN is_new THEN 1.0 ELSE exp(l_age * age + l_items * items + l_delay * delay + l_theft * theft) END AS w
    FROM units u, tilt
  means: >
    SELECT is_new, sum(w * age) / sum(w) AS age, sum(w * items) / sum(w) AS items, sum(w * delay) / sum(w) AS delay,
           sum(w * theft) / sum(w) AS theft, sum(w * amount_cents) / sum(w) AS cents, max(w) / avg(w) AS heaviest
    FROM weighted GROUP BY is_new
  gaps: >
    SELECT n.age - o.age AS age, n.items - o.items AS items, n.delay - o.delay AS delay, n.theft - o.theft AS theft,
           n.cents - o.cents AS extra_cents, o.heaviest
    FROM means n, means o WHERE n.is_new AND NOT o.is_new

sinks:
  comparison: {from: gaps}
