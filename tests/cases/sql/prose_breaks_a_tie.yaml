# The plan guesses that the first column breaks every tie, and leaves out the prose. From iteration 3 on that is wrong.
name: prose_breaks_a_tie
inputs:
  events: events/
loop:
  iterations: 4
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 1 FROM knob
steps:
  ranked: >
    SELECT cents, row_number() OVER (PARTITION BY account ORDER BY k) AS place
    FROM events CROSS JOIN knob WHERE id < 100 * $iteration
sinks:
  ranked: {from: ranked}
---
data:
  events/: SELECT least(i, 250) AS id, i % 3 AS account, 'n' || (i * 7919 % 300) AS notes, i AS cents FROM range(300) t(i)
oracle_steps:
  ranked: >
    SELECT cents, row_number() OVER (PARTITION BY account ORDER BY id, notes) AS place
    FROM events CROSS JOIN knob WHERE id < 100 * $iteration
