# `delete` gives keys, and not whole rows.
name: delete_gives_more_than_the_key
loop:
  iterations: 2
carry:
  seen:
    key: [k]
    start: SELECT 1 AS k, 2 AS n
    delete: SELECT * FROM seen  # <- here
---
mentions: ["the `key` has 1", "select k"]
