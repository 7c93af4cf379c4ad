# A URL where a connection's name belongs, a table that is no name, and a column that a table has already.
name: sink_to_a_bad_table
loop:
  iterations: 1
steps:
  one: SELECT 1 AS id
  numbered: SELECT 1 AS _row
sinks:
  a: {from: one, postgres: {connection: "postgres://host/claims"}}  # <- here
  b: {from: one, postgres: {connection: claims, table: "queue; DROP TABLE queue"}}  # <- here
  c: {from: one, postgres: {connection: claims, table: baton_progress}}  # <- here
  d: {from: numbered, postgres: {connection: claims, table: queue}}  # <- here
  e: {from: one, postgres: {connection: claims, table: queue}}  # <- here
---
data: {}
mentions: ["never a URL", "_row", "already"]
