# The columns that break a tie are those of the query, even if no later step reads them.
name: ties_ignore_later_steps
inputs:
  players: players/
loop:
  iterations: 1
steps:
  first: SELECT score, name, n FROM players ORDER BY score LIMIT 2
  numbered: SELECT score, name, n, row_number() OVER (ORDER BY score) AS place FROM players
  limited: SELECT n + $iteration AS n FROM first
  placed: SELECT n, place FROM numbered
sinks:
  limited: {from: limited}
  placed: {from: placed}
---
data:
  players/: SELECT * FROM (VALUES (5, 'c', 10), (5, 'a', 40), (5, NULL, 20), (5, 'b', 30)) t(score, name, n)
expect:
  sinks/limited:
    - [1, 31]
    - [1, 41]
  sinks/placed:
    - [1, 10, 3]
    - [1, 20, 4]
    - [1, 30, 2]
    - [1, 40, 1]
