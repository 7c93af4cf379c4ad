# An error in a key to delete fails the run, as one in an update does.
name: delete_fails
loop:
  iterations: 5
carry:
  seen:
    key: [k]
    start: SELECT 1 AS k
    delete: SELECT 9223372036854775805 + $iteration
sinks:
  seen: {from: seen}
---
fails_at: 3
mentions: ["delete of `seen`"]
