# A shared column has one meaning in every clause, and a USING changes no name outside its own FROM.
name: names_of_using
inputs:
  claims: claims/
  audits: audits/
  verdicts: verdicts/
  payments: payments/
  whole: whole/
  exact: exact/
loop:
  iterations: 1
steps:
  in_where: SELECT id FROM audits FULL JOIN verdicts USING (id) WHERE id > 2
  in_on: |
    SELECT id, paid FROM audits JOIN verdicts USING (id) JOIN (SELECT claim, paid FROM payments) p ON claim = id
  in_having: |
    SELECT id // 2 AS id, count(*) AS n FROM claims JOIN verdicts USING (id) GROUP BY claims.id // 2 HAVING max(id) >= 3
  in_qualify: |
    SELECT 100 - claims.id AS id FROM claims JOIN audits USING (id) QUALIFY row_number() OVER (ORDER BY id) = 1
  grouped: |
    SELECT id, (SELECT count(*) FROM (SELECT claim FROM payments) p WHERE claim = id) AS n FROM audits FULL JOIN
    verdicts USING (id) GROUP BY id
  same_alias: |
    SELECT audits.id, n FROM audits NATURAL LEFT JOIN (SELECT p.id, count(*) AS n FROM verdicts p GROUP BY p.id) p
  twice: WITH a AS (SELECT id AS audited, id FROM audits) SELECT id, audited FROM a RIGHT JOIN claims USING (id)
  outer_star: |
    WITH audited AS (SELECT id FROM claims a JOIN audits b USING (id)) SELECT sum(paid) AS paid FROM (SELECT DISTINCT
    * FROM audited a JOIN payments b ON b.claim = a.id) once
  nothing_shared: SELECT id, notice FROM audits NATURAL FULL JOIN (SELECT 'hold' AS notice WHERE false) n
  third_full: |
    SELECT * FROM verdicts NATURAL FULL JOIN audits FULL JOIN claims USING (id) RIGHT JOIN (SELECT id + 5 AS id FROM
    claims) l USING (id)
  right_key: SELECT verdicts.id, count(*) AS n FROM audits RIGHT JOIN verdicts USING (id) GROUP BY id
  own_star: SELECT id AS shared, p.* FROM audits FULL JOIN (SELECT fraud, id FROM verdicts) p USING (id)
  floats: SELECT k FROM whole FULL JOIN exact USING (k)
  times: SELECT day FROM whole FULL JOIN exact USING (day)
  decimals: SELECT fee FROM whole FULL JOIN exact USING (fee)
  integers: SELECT id FROM whole FULL JOIN exact USING (id)
  own_text: SELECT whole.code FROM whole LEFT JOIN exact USING (code)
sinks:
  in_where: {from: in_where}
  in_on: {from: in_on}
  in_having: {from: in_having}
  in_qualify: {from: in_qualify}
  grouped: {from: grouped}
  same_alias: {from: same_alias}
  twice: {from: twice}
  outer_star: {from: outer_star}
  nothing_shared: {from: nothing_shared}
  third_full: {from: third_full}
  right_key: {from: right_key}
  own_star: {from: own_star}
  floats: {from: floats}
  times: {from: times}
  decimals: {from: decimals}
  integers: {from: integers}
  own_text: {from: own_text}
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
oracle_steps:
  nothing_shared: SELECT id, NULL::VARCHAR AS notice FROM audits
