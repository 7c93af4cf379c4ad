# An endless loop may still have an `until`. A key that is both deleted and updated stays.
name: endless_until
loop:
  iterations: endless
  until: SELECT n = 4 FROM counter
state:
  counter:
    start: SELECT 1 AS n
    next: SELECT n + 1 FROM counter
carry:
  recent:
    key: [k]
    start: SELECT 0 AS k, 0 AS day
    update: SELECT 0, $iteration UNION ALL SELECT $iteration, $iteration
    delete: SELECT k FROM recent
sinks:
  recent: {from: recent}
---
expect:
  sinks/recent: [[1, 0, 0], [2, 0, 1], [2, 1, 1], [3, 0, 2], [3, 2, 2], [4, 0, 3], [4, 3, 3]]
