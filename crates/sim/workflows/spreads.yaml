# A carried table that is joined to itself through a fixed one, so that rows cross between workers twice an iteration.
name: spreads
inputs:
  events: events/
  accounts: accounts.csv
loop: {iterations: 20, in_flight: 5}
state:
  clock:
    start: SELECT 0 AS tick
    next: SELECT $iteration FROM clock
carry:
  risk:
    key: [account]
    start: SELECT account, age AS risk FROM accounts
    update: SELECT r.account, (r.risk * 3 + p.passed) % 1009 FROM risk r JOIN passed p ON p.account = r.account
steps:
  links: SELECT DISTINCT account AS source, amount % 40 AS target FROM events
  passed: >
    SELECT l.target AS account, sum(r.risk + k.tick) AS passed, max(k.tick) AS seen_pass
    FROM links l JOIN risk r ON r.account = l.source CROSS JOIN clock k GROUP BY l.target
  riskiest: SELECT account, passed, seen_pass FROM passed ORDER BY passed DESC LIMIT 7
sinks:
  riskiest: {from: riskiest, order_by: [account]}
