# A bonus-malus scale. Each iteration is a year, in which a third of the claims happen, and a holder keeps quiet about one that costs less than the discount it would lose.
name: bonus
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 30
carry:
  ladder:
    key: [policy_id]
    start: SELECT policy_id, least(5 + prior_claims, 12) AS class FROM policies
    update: |
      SELECT policy_id, CASE WHEN filed = 0 THEN greatest(class - 1, 0) ELSE least(class + filed, 12) END FROM accounts
steps:
  reported: |
    SELECT c.policy_id, count(*) AS filed, sum(c.amount_cents) AS paid
    FROM claims c JOIN policies p USING (policy_id) JOIN ladder l USING (policy_id)
    WHERE (c.day + $iteration) % 3 = 0 AND c.amount_cents > p.premium_cents * (200 - 10 * l.class) // 100
    GROUP BY c.policy_id
  accounts: |
    SELECT l.policy_id, l.class, p.premium_cents * (50 + 15 * l.class) // 100 AS premium,
           coalesce(r.filed, 0) AS filed, coalesce(r.paid, 0) AS paid
    FROM ladder l JOIN policies p USING (policy_id) LEFT JOIN reported r USING (policy_id)
  by_class: |
    SELECT class, count(*) AS holders, sum(premium) AS premium, sum(paid) AS paid FROM accounts GROUP BY class
sinks:
  report: {from: by_class, order_by: [class]}
