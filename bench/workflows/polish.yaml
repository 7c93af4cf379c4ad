# Tukey's median polish: what each provider and each chapter of diagnoses adds to the logarithm of an amount, unmoved by outliers.
name: polish
inputs:
  claims: claims/
loop:
  iterations: 15
state:
  chapters:
    start: SELECT DISTINCT chapter, claim_type, 0.0 AS effect FROM cells
    next: |
      SELECT c.chapter, c.claim_type, median(c.y - p.effect)
      FROM cells c JOIN by_provider p USING (provider_id) GROUP BY c.chapter, c.claim_type
steps:
  cells: SELECT provider_id, left(diagnosis_code, 1) AS chapter, claim_type, ln(amount_cents) AS y FROM claims
  by_provider: |
    SELECT c.provider_id, median(c.y - h.effect) AS effect, count(*) AS claims
    FROM cells c JOIN chapters h USING (chapter, claim_type) GROUP BY c.provider_id
  dearest: SELECT provider_id, claims, round(effect, 6) AS effect FROM by_provider ORDER BY effect DESC, provider_id LIMIT 25
sinks:
  report: {from: dearest}
