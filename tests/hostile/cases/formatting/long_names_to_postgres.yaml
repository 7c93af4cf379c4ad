# A small value is 4 GB of text, because each of its items repeats a long name.
name: long_names_to_postgres
loop: {iterations: 1}
steps:
  s: |
    SELECT 1 AS k, array_repeat(named_struct('@name@', true), 400000) AS x
sinks:
  o: {from: s, postgres: {connection: db}}
---
outcome: finished
repeat: {name: [n, 10000]}
delivery: formatting its rows needs over
