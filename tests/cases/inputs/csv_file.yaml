# One CSV file, with quotes and empty fields.
name: csv_file
inputs:
  people: people.csv
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  out: SELECT id + k AS id, name, score * 2 AS score, ok FROM people CROSS JOIN knob
sinks:
  out: {from: out}
---
data:
  people.csv:
    text: |
      id,name,score,ok
      1,ann,1.5,true
      2,"bob, jr",,false
      3,,2.25,
      4,"say ""hi""",-3.0,true
