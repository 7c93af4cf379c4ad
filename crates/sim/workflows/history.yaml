# A stream into two carried tables: a day that is applied twice, or lost, changes every later row.
name: history
inputs:
  today: {path: "days/{iteration}/", columns: {account: BIGINT, region: VARCHAR, kind: VARCHAR, amount: BIGINT}}
  accounts: accounts.csv
loop: {iterations: 36, in_flight: 2}
state:
  clock:
    start: SELECT 0 AS tick
    next: SELECT $iteration FROM clock
carry:
  totals:
    key: [account]
    start: SELECT account, 0 AS total, 0 AS visits FROM accounts
    update: SELECT t.account, t.total + d.amount, t.visits + 1 FROM totals t JOIN by_account d ON d.account = t.account
  kinds:
    key: [kind, region]
    start: SELECT 'none' AS kind, 0 AS region, 0 AS events
    update: >
      SELECT d.kind, d.region, d.events + coalesce(k.events, 0)
      FROM (SELECT kind, region, count(*) AS events FROM today GROUP BY kind, region) d
      LEFT JOIN kinds k ON k.kind = d.kind AND k.region = d.region
steps:
  by_account: SELECT account, sum(amount + tick) AS amount, max(tick) AS seen_sum FROM today CROSS JOIN clock GROUP BY account
  unusual: >
    SELECT d.account, d.amount, t.total, t.visits, d.seen_sum, k.tick AS seen_join
    FROM by_account d JOIN totals t ON t.account = d.account CROSS JOIN clock k
  balance: SELECT count(*) AS kinds, sum(events) AS events FROM kinds
sinks:
  unusual: {from: unusual, order_by: [account]}
  balance: {from: balance, order_by: [kinds]}
