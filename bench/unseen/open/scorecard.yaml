# A scorecard in whole points that tells large claims from the rest, by a batch perceptron with a margin. All of it is in integers.
name: scorecard
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 50

state:
  card:
    start: SELECT 0 AS base, 0 AS per_item, 0 AS per_week, 0 AS per_prior
    next: >
      SELECT base + 200 * push // n, per_item + 20 * push_items // n, per_week + 20 * push_weeks // n, per_prior + 50 * push_prior // n
      FROM card, pushes
  type_points:
    start: SELECT DISTINCT claim_type, 0 AS points FROM claims
    next: SELECT t.claim_type, t.points + 200 * b.push // b.n FROM type_points t JOIN by_type b ON b.claim_type = t.claim_type

steps:
  cases: >
    SELECT claim_type, CASE WHEN amount_cents > 2 * premium_cents THEN 1 ELSE -1 END AS label,
           least(line_items, 12) - 3 AS items, least(report_delay_days // 7, 8) AS weeks, least(prior_claims, 5) AS prior
    FROM claims JOIN policies USING (policy_id)
  scored: >
    SELECT c.*, base + points + per_item * items + per_week * weeks + per_prior * prior AS score
    FROM cases c JOIN type_points USING (claim_type) CROSS JOIN card
  judged: SELECT *, CASE WHEN label * score < 500 THEN label ELSE 0 END AS push FROM scored
  pushes: >
    SELECT count(*) AS n, sum(push) AS push, sum(push * items) AS push_items, sum(push * weeks) AS push_weeks,
           sum(push * prior) AS push_prior, sum(greatest(0, 500 - label * score)) AS hinge
    FROM judged
  by_type: SELECT claim_type, count(*) AS n, sum(push) AS push FROM judged GROUP BY claim_type
  gains: >
    SELECT score // 100 AS band, count(*) AS claims, sum(CASE WHEN label = 1 THEN 1 ELSE 0 END) AS large FROM scored GROUP BY score // 100

sinks:
  progress: {from: pushes}
  bands: {from: gains, order_by: [band]}
