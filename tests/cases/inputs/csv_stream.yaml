# A stream of CSV batches. The second has only _SUCCESS.
name: csv_stream
inputs:
  arrivals: {path: "in/{iteration}/", columns: {cents: BIGINT}}
loop:
  iterations: 3
steps:
  out: SELECT count(*) AS n, sum(cents) AS total FROM arrivals
sinks:
  out: {from: out}
---
data:
  in/1/a.csv:
    text: |
      id,cents
      1,10
      2,20
  in/1/_SUCCESS:
    text: ""
  in/2/_SUCCESS:
    text: ""
  in/3/a.csv:
    text: |
      id,cents
      3,5
  in/3/b.csv:
    text: |
      id,cents
      4,
      5,7
  in/3/_SUCCESS:
    text: ""
