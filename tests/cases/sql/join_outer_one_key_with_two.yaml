# One column is compared with two. A kept row without a match is placed by only one of those, and the other may differ.
inputs:
  claims: claims/
  people: people/
loop: {iterations: 1}
steps:
  totals: SELECT person, count(*) AS claims FROM claims GROUP BY person
  right_payers: >
    SELECT p.payer, count(*) AS n FROM totals t RIGHT JOIN people p ON t.person = p.id AND t.person = p.payer GROUP BY p.payer
  left_payers: >
    SELECT p.payer, count(*) AS n FROM people p LEFT JOIN totals t ON t.person = p.id AND t.person = p.payer GROUP BY p.payer
  joined_again: >
    SELECT p.id, u.claims
    FROM totals t RIGHT JOIN people p ON t.person = p.id AND t.person = p.payer FULL JOIN totals u ON u.person = p.payer
sinks:
  right_payers: {from: right_payers}
  left_payers: {from: left_payers}
  joined_again: {from: joined_again}
---
data:
  claims/: SELECT i % 40 AS person FROM range(400) t(i)
  people/: SELECT i AS id, i % 7 AS payer FROM range(200) t(i)
