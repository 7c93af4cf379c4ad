# The nearest double to 0.95 is a little less, but ten times it is 9.5. The oracle's DuckDB gives 0.9, and older ones 1.0.
name: rounding_near_a_tie
inputs: {terms: terms/}
loop: {iterations: 1}
steps:
  out: SELECT x, round(x, 1) AS rounded FROM terms
sinks:
  out: {from: out, order_by: [x]}
---
data:
  terms/: SELECT unnest([-0.95e0, 0.25e0, 0.95e0, 1.45e0]) AS x
expect:
  sinks/out:
    - [1, -0.95, -1.0]
    - [1, 0.25, 0.3]
    - [1, 0.95, 1.0]
    - [1, 1.45, 1.5]
