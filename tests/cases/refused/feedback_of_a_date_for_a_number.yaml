# A bare NULL is a BIGINT, in which a date would become a count of days.
name: feedback_of_a_date_for_a_number
loop: {iterations: 2}
state:
  latest:
    start: SELECT NULL AS day
    next: SELECT DATE '2024-03-01'  # <- here
carry:
  seen:
    key: [id]
    start: SELECT 1 AS id, [0.0] AS moments
    update: SELECT 1, [TIMESTAMP '2024-03-01 10:00:00']  # <- here
steps:
  q: SELECT * FROM latest, seen
sinks: {q: {from: q}}
---
data: {}
mentions: ["a date or a time is no number"]
