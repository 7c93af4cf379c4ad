# A prepared table's own groups find its rows again, which are then grouped by other columns of theirs, behind a filter that moves.
name: fixed_rows_that_are_looked_up
inputs:
  links: links/
loop:
  iterations: 8
  in_flight: 2
carry:
  risk:
    key: [policy]
    start: SELECT DISTINCT policy, policy % 13 AS risk FROM links
    update: SELECT policy, (risk * 3 + $iteration) % 17 FROM risk
steps:
  spread: SELECT provider, visits, risk FROM risk JOIN links USING (policy)
  by_provider: SELECT provider, sum(risk * visits) AS risk, sum(visits) AS visits FROM spread GROUP BY provider
  risky: SELECT provider % 700 AS area, sum(visits) AS visits FROM spread WHERE risk > $iteration GROUP BY 1
sinks:
  by_provider: {from: by_provider}
  risky: {from: risky}
---
data:
  links/: SELECT i // 6 AS policy, nullif(i * 7919 % 1500, 3) AS provider, 1 + i % 4 AS visits FROM range(30000) t(i)
