# A temporary table, a column that every table has already, and one table under two names.
name: sink_that_no_table_can_take
loop:
  iterations: 1
steps:
  one: SELECT 1 AS id
  bounds: SELECT 1 AS xmin
sinks:
  a: {from: one, postgres: {connection: claims, table: pg_temp.review_queue}}  # <- here
  b: {from: bounds, postgres: {connection: claims, table: bounds}}  # <- here
  c: {from: one, postgres: {connection: claims, table: queue}}
  d: {from: one, postgres: {connection: claims, table: public.queue}}  # <- here
---
data: {}
mentions: ["PostgreSQL's own", "xmin", "already"]
