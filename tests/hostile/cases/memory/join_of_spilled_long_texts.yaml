# Both sides go to disk, and a shard of either is far too large to load again, so it is joined in blocks.
name: join_of_spilled_long_texts
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  a: SELECT claim_id * 2 + value AS k, channel FROM claims CROSS JOIN range(2)
  b: SELECT claim_id * 3 + value AS k, channel FROM claims CROSS JOIN range(3)
  s: SELECT count(*) AS n FROM a JOIN b ON repeat(a.channel, 100) || a.k = repeat(b.channel, 100) || b.k
sinks:
  o: {from: s}
---
root: synthetic:claims=1000000
outcome: finished
expect: {sinks/o: [[1, 498947]]}
falls_back: false
most_mib: 900
