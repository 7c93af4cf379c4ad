# The rules take 10 MB as state, and hundreds of megabytes for each query once they are compiled.
inputs: {claims: claims/}
loop: {iterations: 2}
state:
  rules:
    start: SELECT value AS rule_id, 'day + ' || value || ' > 9' AS predicate, 1 AS weight FROM range(300000)
steps:
  s: "@queries@ SELECT 0"
sinks:
  o: {from: s}
---
outcome: paused
mentions: [too little room]
most_mib: 900
quiet: true
repeat: {queries: ["SELECT sum(rule_score(rules)) AS n FROM (SELECT day FROM claims) c{n} UNION ALL ", 4]}
