# Reads the stream that arrivals.py hands out. A batch that is read before it is whole, read twice or left out changes
# every later row.
name: arriving
inputs:
  today: live/{iteration}/
  providers: providers/
loop:
  iterations: 240
  in_flight: 3
state:
  clock:
    start: SELECT 0 AS made_for, 1 AS chain
    next: SELECT $iteration + 3, (c.chain * 31 + t.cents) % 1000003 FROM clock c CROSS JOIN total t
carry:
  ledger:
    key: [provider_id]
    start: SELECT provider_id, 0 AS claims, 0 AS cents FROM providers
    update: SELECT provider_id, l.claims + d.claims, l.cents + d.cents FROM ledger l JOIN day d USING (provider_id)
steps:
  day: >
    SELECT provider_id, count(*) AS claims, sum(amount_cents + chain) AS cents, max(made_for) AS made_for
    FROM today CROSS JOIN clock GROUP BY provider_id
  total: SELECT sum(cents) AS cents FROM day
  lanes: >
    SELECT provider_id % 5 AS lane, sum(l.claims + d.claims) AS claims, sum(l.cents + d.cents) AS cents,
           min(d.made_for) AS saw_day
    FROM ledger l JOIN day d USING (provider_id) WHERE $iteration > 3 GROUP BY 1
sinks:
  lanes: {from: lanes, order_by: [lane]}
