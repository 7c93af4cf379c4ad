name: stddev_of_text
loop:
  iterations: 1
steps:
  out: SELECT stddev(name) AS s FROM (VALUES ('a'), ('b')) t(name)  # <- here
sinks:
  out: {from: out}
---
mentions: ["it takes: one number"]
