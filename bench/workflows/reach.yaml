# Distinct counts. How many policies, regions and diagnoses do a provider's larger claims reach?
name: reach
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 20
state:
  floor:
    start: SELECT DISTINCT specialty, 20000 AS cents FROM providers
    next: SELECT f.specialty, f.cents + s.policies % 7 * 500 FROM floor f JOIN by_specialty s ON s.specialty = f.specialty
steps:
  large: >
    SELECT c.*, v.specialty FROM claims c JOIN providers v ON v.provider_id = c.provider_id
    JOIN floor f ON f.specialty = v.specialty WHERE c.amount_cents > f.cents
  by_provider: >
    SELECT provider_id, count(*) AS claims, count(DISTINCT policy_id) AS policies, count(DISTINCT region) AS regions,
           count(DISTINCT diagnosis_code) AS codes, avg(amount_cents) AS mean_cents
    FROM large GROUP BY provider_id
  by_specialty: SELECT specialty, count(DISTINCT policy_id) AS policies FROM large GROUP BY specialty
  narrow: >
    SELECT * FROM by_provider WHERE claims >= 20 AND mean_cents > (SELECT avg(mean_cents) FROM by_provider)
    ORDER BY policies * 1000 // claims, provider_id LIMIT 200
sinks:
  review_queue: {from: narrow, order_by: [provider_id]}
