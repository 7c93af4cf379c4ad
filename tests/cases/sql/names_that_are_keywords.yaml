# The parser takes `user` for a function. It is a name like any other.
name: names_that_are_keywords
inputs:
  logins: logins/
loop:
  iterations: 1
state:
  rules: {start: "SELECT 1 AS rule_id, 'user = 1' AS predicate, 5 AS weight"}
steps:
  in_subquery: |
    WITH failed AS (SELECT * FROM logins WHERE id = 1) SELECT id FROM logins WHERE user IN (SELECT user FROM failed)
  grouped: SELECT user, count(*) AS n FROM logins GROUP BY ALL
  sorted: SELECT id AS user FROM logins ORDER BY user DESC LIMIT 1
  shared: SELECT user, b.id FROM logins a JOIN logins b USING (user)
  alias: SELECT user.id FROM logins AS user
  scored: SELECT id, rule_score(rules) AS score FROM logins
sinks:
  in_subquery: {from: in_subquery}
  grouped: {from: grouped}
  sorted: {from: sorted}
  shared: {from: shared}
  alias: {from: alias}
  scored: {from: scored}
---
data:
  logins/: SELECT i AS id, i % 3 AS "user" FROM range(6) t(i)
