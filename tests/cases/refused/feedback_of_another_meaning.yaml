# A number where the state has a date, and a struct whose fields have other names than in `start`.
name: feedback_of_another_meaning
loop: {iterations: 2}
state:
  period:
    start: SELECT DATE '2024-01-01' AS day
    next: SELECT 2024-01-31  # <- here
  moments:
    start: SELECT [TIMESTAMP '2024-01-01'] AS seen
    next: SELECT [20240131]  # <- here
  limits:
    start: "SELECT {low: 1, high: 2} AS band"
    next: SELECT struct(band.low + 1, band.high + 1 AS high) FROM limits  # <- here
steps:
  q: SELECT * FROM period
sinks: {q: {from: q}}
---
data: {}
mentions: ["a number is no date", "the fields that it has in `start`"]
