# INTERSECT and EXCEPT compare and give their rows in the type that UNION would have.
name: set_operations_of_two_types
inputs:
  claims: claims/
loop:
  iterations: 1
steps:
  halves: SELECT x / 2 AS half FROM (SELECT id AS x FROM claims INTERSECT SELECT 1.0) t
  codes: SELECT code FROM (VALUES (7), (70), (8)) t(code) INTERSECT SELECT '007'
  other_codes: SELECT code FROM (VALUES (7), (70), (8)) t(code) EXCEPT ALL SELECT '007'
  merged: SELECT DISTINCT 9007199254740992 + id % 2 AS x FROM claims EXCEPT ALL SELECT 9007199254740992.0
  by_name: SELECT id, day FROM claims UNION ALL BY NAME SELECT provider, 0.5 AS id FROM claims
  sorted: SELECT claims.id FROM claims EXCEPT SELECT day FROM claims ORDER BY claims.id DESC LIMIT 2
sinks:
  halves: {from: halves}
  codes: {from: codes}
  other_codes: {from: other_codes}
  merged: {from: merged}
  by_name: {from: by_name}
  sorted: {from: sorted}
---
data:
  claims/: SELECT i AS id, i % 3 AS provider, i * 1000 AS amount, i % 4 AS day FROM range(10) t(i)
# As in PostgreSQL. DuckDB would make texts of the numbers.
oracle_steps:
  codes: SELECT 7 AS code
  other_codes: SELECT * FROM (VALUES (8), (70)) t(code)
