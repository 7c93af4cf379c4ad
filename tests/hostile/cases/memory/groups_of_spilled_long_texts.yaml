# The rows go to disk, and a shard of them is far too large to load again, until the run has many more shards.
name: groups_of_spilled_long_texts
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  a: SELECT claim_id * 3 + value AS k, channel FROM claims CROSS JOIN range(3)
  s: SELECT count(*) AS n FROM (SELECT DISTINCT repeat(channel, 200) || k FROM a)
sinks:
  o: {from: s}
---
root: synthetic:claims=1000000
outcome: finished
expect: {sinks/o: [[1, 3000000]]}
falls_back: true
most_mib: 900
