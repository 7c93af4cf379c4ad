# Lists from a file and from an expression. Empty and NULL lists give no row.
name: unnest
inputs:
  lists: lists/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  l: SELECT id + k AS id, items, words FROM lists CROSS JOIN knob
  numbers: SELECT id, unnest(items) AS item FROM l
  counted: SELECT word, count(*) AS n FROM (SELECT unnest(words) AS word FROM l) u GROUP BY word
  built: SELECT id, unnest([id, id * 2, NULL]) AS x FROM l
  whole: SELECT id, items, words FROM l
sinks:
  numbers: {from: numbers}
  counted: {from: counted}
  built: {from: built}
  whole: {from: whole}
---
data:
  lists/: |
    SELECT * FROM (VALUES (1, [1, 2, 2], ['a', 'b']), (2, [], ['b', NULL]), (3, NULL, []), (4, [NULL, 7], NULL))
    t(id, items, words)
