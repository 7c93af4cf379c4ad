# Numbers with more digits than a DOUBLE holds keep them beside a decimal, and stay what they were beside a DOUBLE.
name: long_numbers
inputs:
  claims: claims/
loop: {iterations: 1}
state:
  rules: {start: "SELECT 1 AS rule_id, 'account = 89014103211118510721' AS predicate, 100 AS weight"}
steps:
  equal: SELECT id FROM claims WHERE account = 89014103211118510721
  listed: SELECT id FROM claims WHERE account IN (89014103211118510721, 7)
  joined: SELECT id FROM claims JOIN (VALUES (89014103211118510721)) w(account) USING (account)
  by_rule: SELECT id FROM claims WHERE rule_score(rules) > 0
  negative: SELECT id FROM claims WHERE 79014103211118510720 - account = -10000000000000000001
  cents: SELECT id FROM claims WHERE amount = 1234567890123456.78 AND -amount IN (-1234567890123456.78, 1.5)
  casts: >
    SELECT id FROM claims
    WHERE amount = CAST(1234567890123456.78 AS DECIMAL(20, 2)) AND amount = TRY_CAST(1234567890123456.78 AS DECIMAL(20, 2))
  in_a_list: SELECT id FROM claims WHERE [amount] = [1234567890123456.78] AND [amount] = TRY_CAST([1234567890123456.78] AS DECIMAL(20, 2)[])
  in_a_row: >
    SELECT id FROM claims
    WHERE (amount, id) = (1234567890123456.78, 2) AND {a: amount} = {a: 1234567890123456.78}
  lagged: SELECT max(before) = 1234567890123456.78 AS same FROM (SELECT lag(amount, 5, 1234567890123456.78) OVER (ORDER BY id) AS before FROM claims)
  no_limit: >
    SELECT id FROM claims
    WHERE share < 1000000000000000000000000 AND share * 1e30 > 100000000000000000000 AND id < 3
      AND coalesce(share / 1e20, 99999999999999999999) > 0 AND id / 18446744073709551616 > 0
  longer: >
    SELECT id FROM claims
    WHERE account * 100000 IN (8901410321111851072100000, 7)
      AND account BETWEEN 89014103211118510722 - 1 AND coalesce(89014103211118510721, 0)
  bands: SELECT id FROM claims, (VALUES (0.05), (1000000000000000000000000)) b(top) WHERE id = 2 AND id / 20.0 < top
  doubles: SELECT id FROM claims WHERE share = 0.10000000000000001 AND share * 3.14159265358979323846 < 1
  constants: >
    SELECT count(*) OVER (ORDER BY max(account) RANGE 99999999999999999999 PRECEDING) AS n,
           sum(id * 0.50000000000000000001) AS half
    FROM claims
sinks:
  equal: {from: equal}
  listed: {from: listed}
  joined: {from: joined}
  by_rule: {from: by_rule}
  negative: {from: negative}
  cents: {from: cents}
  casts: {from: casts}
  in_a_list: {from: in_a_list}
  in_a_row: {from: in_a_row}
  lagged: {from: lagged}
  no_limit: {from: no_limit}
  longer: {from: longer}
  bands: {from: bands}
  doubles: {from: doubles}
  constants: {from: constants}
---
data:
  claims/: |
    SELECT id, account::DECIMAL(38, 0) AS account, amount::DECIMAL(20, 2) AS amount, share::DOUBLE AS share FROM (VALUES
      (1, '89014103211118510720', '1234567890123456.80', 'nan'),
      (2, '89014103211118510721', '1234567890123456.78', '0.1'),
      (3, '89014103211118510000', '1234567890123456.75', '0.2')) t(id, account, amount, share)
expect:
  sinks/equal: [[1, 2]]
  sinks/listed: [[1, 2]]
  sinks/joined: [[1, 2]]
  sinks/by_rule: [[1, 2]]
  sinks/negative: [[1, 2]]
  sinks/cents: [[1, 2]]
  sinks/casts: [[1, 2]]
  sinks/in_a_list: [[1, 2]]
  sinks/in_a_row: [[1, 2]]
  sinks/lagged: [[1, true]]
  sinks/no_limit: [[1, 2]]
  sinks/longer: [[1, 2]]
  sinks/bands: [[1, 2]]
  sinks/doubles: [[1, 2]]
  sinks/constants: [[1, 1, 3.0]]
