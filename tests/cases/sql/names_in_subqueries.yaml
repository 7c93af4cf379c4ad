# A name means the column of the innermost query that has it, as seen from where it is written.
name: names_in_subqueries
inputs:
  claims: claims/
  audits: audits/
  verdicts: verdicts/
  payments: payments/
  whole: whole/
  exact: exact/
  homes: homes/
loop:
  iterations: 1
steps:
  shared: SELECT id FROM claims WHERE id IN (SELECT id FROM audits JOIN verdicts USING (id))
  natural_shared: SELECT id FROM claims WHERE id NOT IN (SELECT id FROM audits NATURAL JOIN verdicts)
  further_in: |
    SELECT id FROM claims WHERE EXISTS (SELECT 1 FROM audits JOIN verdicts USING (id) WHERE EXISTS (SELECT 1 FROM
    (SELECT 3 AS wanted) w WHERE wanted = id))
  latest: |
    SELECT id, (SELECT p.id FROM payments p JOIN claims b ON b.id = p.bank WHERE p.claim = c.id ORDER BY id DESC LIMIT
    1) AS latest FROM claims c
  one_of_each: |
    SELECT id FROM payments WHERE id IN (SELECT DISTINCT ON (id) p.id FROM payments p JOIN claims b ON b.id = p.bank
    WHERE p.claim = 2)
  defined_outside: |
    SELECT id, (WITH mine AS (SELECT * FROM payments p WHERE p.claim = claims.id) SELECT count(*) FROM claims JOIN
    mine ON claims.id = mine.bank) AS n FROM claims
  inner_with: |
    WITH w AS (SELECT 1 AS n) SELECT n, (WITH w AS (SELECT n + 1 AS n FROM w) SELECT n FROM w) AS m FROM w
  lateral_type: SELECT u.x FROM whole t CROSS JOIN (SELECT x FROM exact t CROSS JOIN unnest([t.k]) z(x)) u
  lateral_name: SELECT (SELECT (SELECT max(x) FROM audits, LATERAL (SELECT id AS x) z) FROM exact) AS x FROM whole
  coerced_outer: SELECT x, (SELECT t.x + count(*) FROM audits) AS y FROM (SELECT 1 AS x UNION ALL SELECT 2.5) t
  field_in_a_row: SELECT id FROM homes WHERE (address.zip, id) IN (SELECT id, id FROM audits)
  outer_field: |
    SELECT id, address.towns[1].name AS town FROM homes WHERE EXISTS (SELECT 1 FROM audits WHERE id = address.zip)
sinks:
  shared: {from: shared}
  natural_shared: {from: natural_shared}
  further_in: {from: further_in}
  latest: {from: latest}
  one_of_each: {from: one_of_each}
  defined_outside: {from: defined_outside}
  inner_with: {from: inner_with}
  lateral_type: {from: lateral_type}
  lateral_name: {from: lateral_name}
  coerced_outer: {from: coerced_outer}
  field_in_a_row: {from: field_in_a_row}
  outer_field: {from: outer_field}
---
data:
  claims/: SELECT i AS id, i % 3 AS provider, i * 1000 AS amount, i % 4 AS day FROM range(10) t(i)
  audits/: SELECT i AS id, 10 * i AS auditor FROM range(1, 4) t(i)
  verdicts/: SELECT i AS id, i % 2 = 0 AS fraud FROM range(2, 6) t(i)
  payments/: SELECT 10 + i AS id, i % 4 AS claim, i % 2 AS bank, 500::BIGINT AS paid FROM range(9) t(i)
  whole/: SELECT 2::INT AS k, 2::INT AS id, DATE '2024-01-01' AS day, 1.50::DECIMAL(9, 2) AS fee, '007' AS code
  exact/: |
    SELECT 2.5::DOUBLE AS k, 5000000000 AS id, TIMESTAMP '2024-01-01 10:30:00' AS day, 1.2345::DECIMAL(9, 4) AS fee,
    8::BIGINT AS code
  homes/: |
    SELECT i AS id, {'zip': i, 'towns': [{'name': 'Ely'}]} AS address FROM range(10) t(i)
