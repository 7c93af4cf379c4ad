# A key that was unique before a join is not unique after it.
name: grouped_three_times
inputs:
  claims: claims/
loop:
  iterations: 1
steps:
  again: |
    WITH totals AS (SELECT provider, sum(amount) AS total FROM claims GROUP BY provider), daily AS (SELECT t.provider,
    c.day, count(*) AS n FROM totals t JOIN claims c ON c.provider = t.provider WHERE t.total > 0 GROUP BY t.provider,
    c.day) SELECT provider, sum(n) AS claims FROM daily GROUP BY provider
  peers: |
    WITH totals AS (SELECT provider, sum(amount) AS total FROM claims GROUP BY provider), daily AS (SELECT t.provider,
    c.day, count(*) AS n FROM totals t JOIN claims c ON c.provider = t.provider WHERE t.total > 0 GROUP BY t.provider,
    c.day) SELECT DISTINCT provider, sum(n) OVER (ORDER BY provider) AS so_far FROM daily
  unread: |
    WITH ratios AS (SELECT provider, 100 // (count(*) - 3) AS unread FROM claims GROUP BY provider) SELECT provider,
    count(*) AS n FROM ratios GROUP BY provider
sinks:
  again: {from: again}
  peers: {from: peers}
  unread: {from: unread}
---
data:
  claims/: SELECT i AS id, i % 3 AS provider, i * 1000 AS amount, i % 4 AS day FROM range(10) t(i)
