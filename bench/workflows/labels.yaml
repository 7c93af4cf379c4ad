# Connected components over large claims, in a carried table.
name: labels
inputs: {claims: claims/, policies: policies/, providers: providers/}
loop: {iterations: 15, in_flight: 1}
state:
  progress:
    start: SELECT CAST(0 AS BIGINT) AS changed
    next: SELECT count(*) FROM better
carry:
  label:
    key: [policy_id]
    start: SELECT policy_id, policy_id AS label FROM policies
    update: SELECT policy_id, label FROM better
steps:
  edges: SELECT DISTINCT policy_id, provider_id * 100 + day AS meeting FROM claims WHERE amount_cents > 100000
  meetings: SELECT e.meeting, min(l.label) AS label FROM edges e JOIN label l ON l.policy_id = e.policy_id GROUP BY e.meeting
  offers: SELECT e.policy_id, min(m.label) AS label FROM edges e JOIN meetings m ON m.meeting = e.meeting GROUP BY e.policy_id
  better: SELECT o.policy_id, o.label FROM offers o JOIN label l ON l.policy_id = o.policy_id WHERE o.label < l.label
  sizes: SELECT label, count(*) AS members FROM label GROUP BY label HAVING count(*) > 2 ORDER BY members DESC, label LIMIT 50
sinks:
  rings: {from: sizes, order_by: [label]}
