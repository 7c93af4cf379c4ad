# Benford's test on a window of two weeks, which slides a day in each round. The digits that we expect are learnt
# from the providers that pass, and the critical value is steered toward failing one provider in fifty.
name: benford
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 47
  in_flight: 3
state:
  expected:
    start: >
      SELECT digit, log10(1 + 1.0 / digit) AS p
      FROM (VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9)) AS digits(digit)
    next: >
      SELECT e.digit, 0.5 * e.p + 0.5 * coalesce(c.p, e.p) FROM expected e LEFT JOIN clean_digits c ON c.digit = e.digit
  critical:
    start: SELECT 20.09 AS chi2
    next: >
      SELECT chi2 * CASE WHEN (SELECT avg(CAST(failed AS INT)) FROM verdicts) > 0.02 THEN 1.05 ELSE 0.97 END FROM critical
steps:
  dated: >
    SELECT claim_id, provider_id, amount_cents, DATE '2026-01-01' + CAST(day - 1 AS INT) AS filed_on,
           CAST(left(CAST(amount_cents AS VARCHAR), 1) AS INT) AS digit,
           amount_cents % 10000 < 100 AS is_round
    FROM claims
  fortnight: >
    SELECT * FROM dated
    WHERE filed_on BETWEEN DATE '2026-01-01' + CAST($iteration - 1 AS INT) AND DATE '2026-01-14' + CAST($iteration - 1 AS INT)
  observed: >
    SELECT provider_id, digit, count(*) AS n FROM fortnight GROUP BY provider_id, digit
  volumes: >
    SELECT provider_id, count(*) AS total, sum(CASE WHEN is_round THEN 1 ELSE 0 END) AS round_amounts,
           sum(CASE WHEN date_part('dow', filed_on) IN (0, 6) THEN 1 ELSE 0 END) AS on_weekends
    FROM fortnight GROUP BY provider_id HAVING count(*) >= 60
  cells: >
    SELECT v.provider_id, e.digit, coalesce(o.n, 0) AS n, v.total * e.p AS due
    FROM volumes v CROSS JOIN expected e
    LEFT JOIN observed o ON o.provider_id = v.provider_id AND o.digit = e.digit
  verdicts: >
    SELECT provider_id, sum((n - due) * (n - due) / due) AS chi2,
           sum((n - due) * (n - due) / due) > (SELECT chi2 FROM critical) AS failed
    FROM cells GROUP BY provider_id
  clean_digits: >
    SELECT o.digit, CAST(sum(o.n) AS DOUBLE) / sum(sum(o.n)) OVER () AS p
    FROM observed o
    WHERE NOT EXISTS (SELECT 1 FROM verdicts v WHERE v.provider_id = o.provider_id AND v.failed)
    GROUP BY o.digit
  excess: >
    SELECT c.provider_id, c.digit, v.chi2
    FROM cells c JOIN verdicts v ON v.provider_id = c.provider_id
    WHERE v.failed AND c.n > c.due + 2 * sqrt(c.due)
  sample: >
    SELECT f.claim_id, f.provider_id, p.specialty, f.filed_on, f.amount_cents, x.chi2, v.round_amounts, v.on_weekends
    FROM fortnight f
    JOIN excess x ON x.provider_id = f.provider_id AND x.digit = f.digit
    JOIN volumes v ON v.provider_id = f.provider_id
    JOIN providers p ON p.provider_id = f.provider_id
    WHERE f.amount_cents >= 300000 AND f.filed_on = DATE '2026-01-14' + CAST($iteration - 1 AS INT)
sinks:
  review_queue: {from: sample, order_by: [provider_id, claim_id]}
