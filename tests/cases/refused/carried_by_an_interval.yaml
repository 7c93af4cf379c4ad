# `1 month` and `30 days` are one key, and nothing says which of them the table would keep.
name: carried_by_an_interval
loop: {iterations: 2}
carry:
  terms:
    key: [term]  # <- here
    start: SELECT INTERVAL '1 month' AS term, 100 AS cutoff
    update: SELECT INTERVAL '30 days', 200
steps:
  q: SELECT cutoff FROM terms
sinks: {q: {from: q}}
---
data: {}
mentions: ["INTERVAL"]
