# A key of DISTINCT ON, GROUP BY or ORDER BY means the same however it is spelt, and whatever the items are called.
name: names_of_keys
inputs:
  claims: claims/
loop:
  iterations: 1
steps:
  position: SELECT DISTINCT ON (1) provider AS who, id AS provider FROM claims
  qualified: |
    SELECT c.id // 2 AS band, count(*) AS n FROM claims c GROUP BY ROLLUP (id // 2, CAST(id AS DOUBLE) / 2, id)
  other_cast: |
    SELECT id, count(*) AS n FROM claims GROUP BY ROLLUP (id::VARCHAR, id::DOUBLE, id) HAVING CAST((id) AS TEXT) = '1'
  constant: SELECT 2 AS two, count(*) AS n FROM claims GROUP BY two
  subquery: |
    SELECT (SELECT max(o.id) FROM claims o WHERE o.day = c.day) AS top, count(*) AS n FROM claims c GROUP BY (SELECT
    max(o.id) FROM claims o WHERE o.day = c.day)
  mixed: |
    SELECT provider, sum(amount) AS amount FROM claims GROUP BY provider ORDER BY -amount + min(amount) * 9 LIMIT 1
  spelt: SELECT DISTINCT abs(day - 3) AS far FROM claims c ORDER BY -ABS(c.day - 3) LIMIT 2
  any_of_alias: |
    SELECT id + 1 AS next FROM claims ORDER BY next = ANY (SELECT day FROM claims) DESC, next DESC LIMIT 2
  window_of_alias: |
    SELECT day + 1 AS next FROM claims WINDOW w AS (PARTITION BY next) QUALIFY row_number() OVER w = 1
  row_of_aliases: SELECT provider, count(*) AS n FROM claims GROUP BY provider HAVING (n, provider) > (3, 1)
sinks:
  position: {from: position}
  qualified: {from: qualified}
  other_cast: {from: other_cast}
  constant: {from: constant}
  subquery: {from: subquery}
  mixed: {from: mixed}
  spelt: {from: spelt}
  any_of_alias: {from: any_of_alias}
  window_of_alias: {from: window_of_alias}
  row_of_aliases: {from: row_of_aliases}
---
data:
  claims/: SELECT i AS id, i % 3 AS provider, i * 1000 AS amount, i % 4 AS day FROM range(10) t(i)
oracle_steps:
  other_cast: |
    SELECT id, count(*) AS n FROM claims GROUP BY ROLLUP (id::VARCHAR, id::DOUBLE, id) HAVING id::VARCHAR = '1'
  position: SELECT provider AS who, min(id) AS provider FROM claims GROUP BY 1
  subquery: SELECT max(id) AS top, count(*) AS n FROM claims GROUP BY day
  mixed: |
    SELECT provider, sum(amount) AS amount FROM claims GROUP BY provider ORDER BY -sum(claims.amount) +
    min(claims.amount) * 9 LIMIT 1
  spelt: SELECT DISTINCT abs(day - 3) AS far FROM claims ORDER BY far DESC LIMIT 2
