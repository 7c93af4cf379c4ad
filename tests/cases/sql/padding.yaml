# A length that comes from a column may be negative, which gives an empty text.
name: padding
inputs:
  words: words/
loop:
  iterations: 1
steps:
  padded: SELECT lpad(word, width, ' ') AS l, rpad(word, width, 'xy') AS r, lpad(word, width) AS spaces FROM words
sinks:
  padded: {from: padded}
---
data:
  words/: SELECT * FROM (VALUES ('a', -1), ('b', 3), ('été', 2), ('c', 0), (NULL, -5), ('d', NULL)) t(word, width)
oracle_steps:
  padded: SELECT lpad(word, width, ' ') AS l, rpad(word, width, 'xy') AS r, lpad(word, width, ' ') AS spaces FROM words
