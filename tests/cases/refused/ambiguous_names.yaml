# A name that two tables have is refused, even if a query further out has it once.
name: ambiguous_names
inputs:
  claims: claims/
  audits: audits/
  verdicts: verdicts/
loop:
  iterations: 1
steps:
  inner: SELECT id FROM claims WHERE id IN (SELECT id FROM audits a JOIN verdicts v ON a.id = v.id)  # <- here
  two_usings: SELECT id FROM audits JOIN verdicts USING (id), claims JOIN audits o USING (id)  # <- here
  one_side: SELECT fraud FROM claims CROSS JOIN audits JOIN verdicts USING (id)  # <- here
sinks:
  inner: {from: inner}
  two_usings: {from: two_usings}
  one_side: {from: one_side}
---
data:
  claims/: SELECT i AS id, i % 3 AS provider, i * 1000 AS amount, i % 4 AS day FROM range(10) t(i)
  audits/: SELECT i AS id, 10 * i AS auditor FROM range(1, 4) t(i)
  verdicts/: SELECT i AS id, i % 2 = 0 AS fraud FROM range(2, 6) t(i)
mentions: ["`id` could mean more than one column"]
