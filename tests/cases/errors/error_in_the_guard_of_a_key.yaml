# The division fails for claim 1, whose key is sound, matches no day, and is a holiday.
name: error_in_the_guard_of_a_key
inputs: {claims: claims/, days: days/}
loop: {iterations: 1}
steps:
  matched: SELECT id FROM claims c JOIN days d ON c.total // c.n > 1 AND c.day + 1 = d.day
  padded: SELECT id, d.day FROM claims c LEFT JOIN days d ON c.total // c.n > 1 AND c.day + 1 = d.day
  either: SELECT id FROM claims c WHERE c.total // c.n > 1 OR c.day + 1 IN (SELECT holiday FROM days)
sinks: {matched: {from: matched}, padded: {from: padded}, either: {from: either}}
---
data:
  claims/: SELECT * FROM (VALUES (1::BIGINT, 10::BIGINT, 0::BIGINT, 50::BIGINT), (2, 10, 2, 1)) t(id, total, n, day)
  days/: SELECT 2::BIGINT AS day, 51::BIGINT AS holiday
