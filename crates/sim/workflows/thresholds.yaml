# Three iterations in flight, rules that change wholesale, and a diamond: `scored` feeds both sides of a join.
name: thresholds
inputs:
  events: events/
  accounts: accounts.csv
loop: {iterations: 24, in_flight: 3}
state:
  clock:
    start: SELECT 0 AS tick
    next: SELECT $iteration FROM clock
  cutoffs:
    start: SELECT DISTINCT region, 50 AS cutoff, 0 AS tick FROM events
    next: >
      SELECT c.region, (c.cutoff * 7 + coalesce(l.flagged, 0)) % 90, $iteration
      FROM cutoffs c LEFT JOIN load l ON l.region = c.region
  rules:
    start: SELECT * FROM (VALUES (1, 'amount % 2 = 0', 40), (2, 'age > 40', 30)) AS r(rule_id, predicate, weight)
    next: >
      SELECT rule_id, CASE WHEN rule_id = 1 THEN 'amount % ' || CAST(2 + $iteration % 5 AS VARCHAR) || ' = 0' ELSE predicate END,
             (weight * 3 + $iteration) % 60
      FROM rules
steps:
  scored: >
    SELECT e.id, e.account, e.region, rule_score(rules) + e.amount % 30 AS score, k.tick AS seen_score
    FROM events e JOIN accounts a ON a.account = e.account CROSS JOIN clock k
  peaks: SELECT account, max(score) AS peak, min(seen_score) AS seen_least, max(seen_score) AS seen_most FROM scored GROUP BY account
  flagged: >
    SELECT s.id, s.region, s.score, s.seen_score, p.seen_least, p.seen_most, c.tick AS seen_cutoff
    FROM scored s JOIN peaks p ON p.account = s.account JOIN cutoffs c ON c.region = s.region
    WHERE s.score = p.peak AND s.score > c.cutoff
  load: SELECT region, count(*) AS flagged FROM flagged GROUP BY region
sinks:
  queue: {from: flagged, order_by: [id]}
