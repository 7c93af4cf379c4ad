# Regrouping every claim in every iteration. A burst is a run of claims on one policy within a short window of days.
# The windows slide and change width with each iteration, so no grouping can be kept from the one before.
name: bursts
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 40
  in_flight: 2

state:
  search:
    start: SELECT 7 AS width, 0 AS shift
    next: SELECT 5 + (width + 2) % 9 AS width, (shift + 3) % 7 AS shift FROM search
  alarm:
    start: SELECT DISTINCT holder_age // 10 AS decade, 1500 AS percent FROM policies
    next: >
      SELECT a.decade, a.percent + coalesce(greatest(-40, least(40, l.bursts * 8000 // l.windows - 40)), 0)
      FROM alarm a LEFT JOIN decade_load l ON l.decade = a.decade

carry:
  record:
    key: [policy_id]
    start: SELECT policy_id, CAST(0 AS BIGINT) AS alarms FROM policies
    update: >
      SELECT r.policy_id, r.alarms + 1 FROM record r JOIN alarmed a ON a.policy_id = r.policy_id

steps:
  windows: >
    SELECT c.policy_id, (c.day + s.shift) // s.width AS slot, count(*) AS claims, sum(c.amount_cents) AS cents,
           max(c.report_delay_days) AS longest_delay, min(c.day) AS first_day
    FROM claims c CROSS JOIN search s GROUP BY c.policy_id, (c.day + s.shift) // s.width
  judged: >
    SELECT w.*, a.decade, w.claims >= 2 AND w.cents * 100 > p.premium_cents * a.percent AS is_burst
    FROM windows w
    JOIN policies p ON p.policy_id = w.policy_id
    JOIN alarm a ON a.decade = p.holder_age // 10
  decade_load: >
    SELECT decade, count(*) AS windows, sum(CASE WHEN is_burst THEN 1 ELSE 0 END) AS bursts FROM judged GROUP BY decade
  alarmed: >
    SELECT policy_id, count(*) AS bursts, max(cents) AS worst_cents, min(first_day) AS since_day,
           max(longest_delay) AS longest_delay
    FROM judged WHERE is_burst GROUP BY policy_id
  repeaters: >
    SELECT a.*, r.alarms FROM alarmed a JOIN record r ON r.policy_id = a.policy_id WHERE r.alarms * 2 >= $iteration - 1
    ORDER BY a.worst_cents DESC, a.policy_id LIMIT 300

sinks:
  review_queue: {from: repeaters, order_by: [policy_id]}
