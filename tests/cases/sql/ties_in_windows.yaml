# Where the order of a window leaves rows tied, the remaining columns decide, left to right.
name: ties_in_windows
inputs:
  players: players/
loop:
  iterations: 1
steps:
  numbered: |
    SELECT g, score, name, row_number() OVER (PARTITION BY g ORDER BY score + $iteration DESC) AS place, lag(name)
    OVER (PARTITION BY g ORDER BY score + $iteration DESC) AS before, sum(n) OVER (PARTITION BY g ORDER BY score +
    $iteration DESC ROWS UNBOUNDED PRECEDING) AS running FROM players
sinks:
  numbered: {from: numbered}
---
data:
  players/: |
    SELECT * FROM (VALUES (1, 5, 'c', 1), (1, 5, 'a', 2), (1, 9, 'z', 4), (1, 5, 'b', 8), (2, 1, 'y', 16), (2, 1,
    'x', 32)) t(g, score, name, n)
expect:
  sinks/numbered:
    - [1, 1, 5, "a", 2, "z", 6]
    - [1, 1, 5, "b", 3, "a", 14]
    - [1, 1, 5, "c", 4, "b", 15]
    - [1, 1, 9, "z", 1, null, 4]
    - [1, 2, 1, "x", 1, null, 32]
    - [1, 2, 1, "y", 2, "x", 48]
