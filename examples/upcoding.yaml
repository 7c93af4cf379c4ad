# Text keys. What should a diagnosis cost at a given kind of provider? The tariff is a trimmed mean: each iteration
# leaves out the claims far above it and averages the rest, and the providers who overbill most often are reviewed.
name: upcoding
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 50
  in_flight: 2

state:
  tolerance:
    start: SELECT DISTINCT specialty, 600 AS percent FROM providers
    next: >
      SELECT t.specialty, t.percent + coalesce(greatest(-10, least(10, s.outliers * 500 // s.claims - 10)), 0)
      FROM tolerance t LEFT JOIN by_specialty s ON s.specialty = t.specialty

carry:
  tariff:
    key: [diagnosis_code, specialty]
    start: >
      SELECT diagnosis_code, specialty, CAST(120000 AS BIGINT) AS fair_cents FROM billed GROUP BY diagnosis_code, specialty
    update: >
      SELECT diagnosis_code, specialty, (ordinary_cents + 5 * fair_cents) // (ordinary + 5) FROM by_code

steps:
  billed: >
    SELECT c.claim_id, c.diagnosis_code, v.specialty, c.amount_cents,
           v.specialty || '/' || CAST(c.provider_id AS VARCHAR) AS licence,
           upper(substr(c.diagnosis_code, 1, 1)) AS chapter,
           c.notes LIKE '%no witnesses%' AS unwitnessed
    FROM claims c JOIN providers v ON v.provider_id = c.provider_id
  priced: >
    SELECT b.*, t.fair_cents, b.amount_cents * 100 > t.fair_cents * l.percent AS is_outlier
    FROM billed b
    JOIN tariff t ON t.diagnosis_code = b.diagnosis_code AND t.specialty = b.specialty
    JOIN tolerance l ON l.specialty = b.specialty
  by_code: >
    SELECT diagnosis_code, specialty, max(fair_cents) AS fair_cents, count(*) AS claims,
           sum(CASE WHEN is_outlier THEN 0 ELSE 1 END) AS ordinary,
           sum(CASE WHEN is_outlier THEN 0 ELSE amount_cents END) AS ordinary_cents
    FROM priced GROUP BY diagnosis_code, specialty
  by_specialty: >
    SELECT specialty, sum(claims) AS claims, sum(claims - ordinary) AS outliers FROM by_code GROUP BY specialty
  licence_size: SELECT licence, count(*) AS claims FROM billed GROUP BY licence
  overbilling: >
    SELECT licence, count(*) AS outliers, count(DISTINCT chapter) AS chapters, min(diagnosis_code) AS first_code,
           sum(amount_cents - fair_cents) AS excess_cents, bool_or(unwitnessed) AS any_unwitnessed
    FROM priced WHERE is_outlier GROUP BY licence HAVING count(*) >= 3
  worst: >
    SELECT o.*, s.claims, o.outliers * 1000 // s.claims AS per_thousand
    FROM overbilling o JOIN licence_size s ON s.licence = o.licence
    ORDER BY per_thousand DESC, o.licence LIMIT 200
  dearest_codes: >
    SELECT diagnosis_code, specialty, fair_cents FROM tariff WHERE $last
    ORDER BY fair_cents DESC, diagnosis_code, specialty LIMIT 100

sinks:
  review_queue: {from: worst, order_by: [licence]}
  dearest_codes: {from: dearest_codes, order_by: [diagnosis_code, specialty]}
