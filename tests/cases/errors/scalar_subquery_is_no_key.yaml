# `focus` has two rows, so its value is an error. No claim meets it before iteration 3.
name: scalar_subquery_is_no_key
inputs: {claims: claims/, focus: focus/}
loop: {iterations: 3}
steps:
  large: SELECT * FROM claims WHERE amount > 1000
  plain: SELECT id FROM claims WHERE amount > 1000 AND region = (SELECT region FROM focus)
  nested: SELECT id FROM (SELECT *, (SELECT region FROM focus) AS wanted FROM large) t WHERE region = wanted
  padded: SELECT l.id FROM large l LEFT JOIN claims c ON l.region = (SELECT region FROM focus)
  met: SELECT id FROM claims WHERE $iteration = 3 AND region = (SELECT region FROM focus)
sinks: {plain: {from: plain}, nested: {from: nested}, padded: {from: padded}, met: {from: met}}
---
data:
  claims/: SELECT i AS id, i % 3 AS region, 100 * i AS amount FROM range(1, 6) t(i)
  focus/: SELECT i AS region FROM range(2) t(i)
fails_at: 3
mentions: [more than one row]
