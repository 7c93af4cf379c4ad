# The table has twice as many rows after each iteration.
name: carried_table_that_doubles
inputs: {claims: claims/}
loop: {iterations: 60}
carry:
  h:
    key: [k]
    start: SELECT 1 AS k
    update: SELECT 2 * k + value FROM h, range(2)
steps:
  s: |
    SELECT count(*) AS n FROM h
sinks:
  o: {from: s}
---
outcome: paused
mentions: ['too little room']
most_mib: 1024
