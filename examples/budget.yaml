# Parameters. The reviewers can take so many claims: which cutoff gives them that many?
# Try `--set target=1000`, or `--set suspect_channel=web --set late_days=10`.
name: budget
params:
  target: 400
  late_days: 30
  suspect_channel: phone
  gain: 0.25
inputs:
  claims: claims/
loop:
  iterations: 30

state:
  bar:
    start: SELECT 300.0 AS cutoff
    next: SELECT cutoff + $gain * greatest(-100, least(100, (n - $target) * 100 // $target)) FROM bar, load
  rules:
    start: >
      SELECT * FROM (VALUES
        (1, 'report_delay_days > $late_days', 120),
        (2, 'channel = $suspect_channel', 60),
        (3, 'line_items > 9', 80)
      ) AS r(rule_id, predicate, weight)

steps:
  scored: SELECT claim_id, rule_score(rules) + amount_cents // 5000 AS score FROM claims
  flagged: SELECT claim_id, score FROM scored, bar WHERE score > cutoff
  load: SELECT count(*) AS n FROM flagged
  queue: SELECT claim_id, score FROM flagged WHERE $last ORDER BY score DESC, claim_id LIMIT $target

sinks:
  review_queue: {from: queue, order_by: [claim_id]}
