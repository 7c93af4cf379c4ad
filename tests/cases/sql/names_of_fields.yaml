# In a subquery, `c.id` is the field of its own struct `c`, however that was made, before it is a column of the table `c`.
name: names_of_fields
inputs:
  claims: claims/
  visits: visits/
loop:
  iterations: 1
steps:
  element: SELECT id FROM claims c WHERE EXISTS (SELECT 1 FROM (SELECT items[1] AS c FROM visits) v WHERE c.id = 1)
  unnested: SELECT id FROM claims c WHERE EXISTS (SELECT 1 FROM visits, unnest(items) u(c) WHERE c.id = 1)
  made: |
    SELECT id FROM claims c WHERE EXISTS (SELECT 1 FROM (SELECT named_struct('id', n) AS c FROM visits) v WHERE c.id = 1)
  a_map: SELECT id FROM claims tags WHERE EXISTS (SELECT 1 FROM visits WHERE tags.id = 1)
  made_map: |
    SELECT id FROM claims c WHERE EXISTS (SELECT 1 FROM (SELECT map(['id'], [n]) AS c FROM visits) v WHERE c.id = 1)
  a_count: |
    SELECT id FROM claims c WHERE EXISTS (SELECT 1 FROM (SELECT count(*) AS c FROM visits) v WHERE c.id = v.c)
  a_list: SELECT id FROM claims items WHERE EXISTS (SELECT 1 FROM visits WHERE items.id = n)
  sorted: |
    SELECT n, (s).ids[1] AS field FROM (SELECT n, named_struct('ids', [n]) AS s, [-n] AS ids FROM visits) s
    ORDER BY s.ids[1] LIMIT 1
sinks:
  element: {from: element}
  unnested: {from: unnested}
  made: {from: made}
  a_map: {from: a_map}
  made_map: {from: made_map}
  a_count: {from: a_count}
  a_list: {from: a_list}
  sorted: {from: sorted}
---
data:
  claims/: SELECT i AS id FROM range(4) t(i)
  visits/: |
    SELECT i AS n, [{'id': i}] AS items, map(['id'], [i]) AS tags FROM range(2) t(i)
oracle_steps:
  element: SELECT id FROM claims
  unnested: SELECT id FROM claims
  made: SELECT id FROM claims
  a_map: SELECT id FROM claims
  made_map: SELECT id FROM claims
  a_count: SELECT id FROM claims WHERE id = 2
  a_list: SELECT id FROM claims WHERE id < 2
  sorted: SELECT n, n AS field FROM visits WHERE n = 1
