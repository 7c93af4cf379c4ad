# The cast fails for the date `infinity`. The step has two readers, so no filter comes before it.
name: try_cast_of_a_list_in_a_dropped_row
inputs: {t: t/}
loop: {iterations: 1}
steps:
  shown: SELECT id, TRY_CAST(days AS VARCHAR[]) AS texts FROM t
  q: SELECT texts FROM shown WHERE id = 1 AND EXISTS (SELECT 1 FROM shown WHERE id = 2)
sinks: {q: {from: q}}
---
data:
  t/: SELECT * FROM (VALUES (1, [DATE '2024-01-01']), (2, [DATE 'infinity'])) t(id, days)
