# 512 rules, all of whose bounds move in every iteration.
name: manyrules
inputs: {claims: claims/}
loop: {iterations: 10, in_flight: 1}
state:
  rules:
    start: >
      SELECT rule_id, test, bound, test || CAST(bound AS VARCHAR) AS predicate, 1.5 AS weight FROM (
        SELECT row_number() OVER (ORDER BY region, claim_type) AS rule_id,
               'region = ' || CAST(region AS VARCHAR) || ' AND claim_type = ''' || claim_type || ''' AND amount_cents + 1000 * report_delay_days > ' AS test,
               400000 AS bound
        FROM claims GROUP BY region, claim_type) t
    next: >
      SELECT rule_id, test, bound, test || CAST(bound AS VARCHAR), weight FROM (
        SELECT r.rule_id, r.test, r.bound + CASE WHEN h.hits > 200 THEN 9000 ELSE -7000 END AS bound, r.weight
        FROM rules r LEFT JOIN hits h ON h.rule_id = r.rule_id) t
steps:
  flagged: SELECT claim_id, amount_cents, rule_score(rules) AS score, rules_hit(rules) AS why FROM claims WHERE rule_score(rules) > 0
  hits: SELECT rule_id, count(*) AS hits FROM (SELECT unnest(why) AS rule_id FROM flagged) t GROUP BY rule_id
  top: SELECT * FROM flagged ORDER BY amount_cents DESC, claim_id LIMIT 100
sinks:
  review_queue: {from: top, order_by: [claim_id]}
