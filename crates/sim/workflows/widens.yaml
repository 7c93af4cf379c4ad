# From version 6 on, a rule names a column that none did before, so the run must plan again in mid-loop.
name: widens
inputs:
  events: events/
loop: {iterations: 10, in_flight: 2}
state:
  clock:
    start: SELECT 0 AS tick
    next: SELECT $iteration FROM clock
  rules:
    start: SELECT 1 AS rule_id, 'amount > 500' AS predicate, 1 AS weight
    next: SELECT rule_id, CASE WHEN $iteration >= 4 THEN reverse('2 = noiger') ELSE predicate END, weight + 1 FROM rules
steps:
  totals: SELECT kind, sum(rule_score(rules)) AS score, max(tick) AS seen_score FROM events CROSS JOIN clock GROUP BY kind
sinks:
  totals: {from: totals, order_by: [kind]}
