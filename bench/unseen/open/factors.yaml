# A factor model of the log amount: each diagnosis has a level and a loading, each provider a markup. Ridge steps fit them in turns.
name: factors
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 30

state:
  diagnoses:
    start: SELECT diagnosis_code, avg(ln(amount_cents)) AS level, 1.0 AS loading FROM claims GROUP BY diagnosis_code
    next: >
      SELECT d.diagnosis_code, d.level + 0.5 * s.miss, d.loading + 0.5 * (s.pull - 5 * (d.loading - 1)) / (s.mass + 5)
      FROM diagnoses d JOIN by_diagnosis s USING (diagnosis_code)
  markups:
    start: SELECT provider_id, 0.0 AS markup FROM providers
    next: >
      SELECT m.provider_id, m.markup + coalesce(0.5 * (s.pull - 20 * m.markup) / (s.mass + 20), 0)
      FROM markups m LEFT JOIN by_provider s USING (provider_id)

steps:
  errors: >
    SELECT provider_id, diagnosis_code, markup, loading, ln(amount_cents) - level - loading * markup AS e
    FROM claims JOIN diagnoses USING (diagnosis_code) JOIN markups USING (provider_id)
  by_diagnosis: >
    SELECT diagnosis_code, avg(e) AS miss, sum(e * markup) AS pull, sum(markup * markup) AS mass FROM errors GROUP BY diagnosis_code
  by_provider: SELECT provider_id, sum(e * loading) AS pull, sum(loading * loading) AS mass FROM errors GROUP BY provider_id
  fit: SELECT sqrt(avg(e * e)) AS rmse, avg(abs(e)) AS mae FROM errors
  highest: SELECT provider_id, markup FROM markups WHERE $last ORDER BY markup DESC, provider_id LIMIT 30

sinks:
  progress: {from: fit}
  review_queue: {from: highest, order_by: [provider_id]}
