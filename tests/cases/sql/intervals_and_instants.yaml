# Intervals are compared by their length, and a TIMESTAMPTZ is an instant whatever zone it is compared in.
name: intervals_and_instants
inputs: {t: t/}
loop: {iterations: 1}
steps:
  delays: SELECT id, filed - TIMESTAMP '2024-01-01 00:00:00' AS delay FROM t
  late: >
    SELECT id, delay > INTERVAL '30' DAY AS days, delay >= INTERVAL '1' MONTH AS months,
    delay IN (INTERVAL '1' DAY, INTERVAL '12' HOUR) AS listed,
    delay BETWEEN INTERVAL '13' HOUR AND INTERVAL '2' DAY AS inside,
    delay IN (SELECT INTERVAL '2' DAY) AS selected,
    delay < ALL (SELECT INTERVAL '50' HOUR UNION ALL SELECT INTERVAL '1' DAY) AS shortest,
    least(delay, INTERVAL '3' DAY) > INTERVAL '80' HOUR AS capped FROM delays
  zoned: SELECT id, filed AT TIME ZONE 'Asia/Tokyo' AS tokyo FROM t
  instants: >
    SELECT id, tokyo >= TIMESTAMPTZ '2024-01-05 18:00:00+09:00' AS later, tokyo = CAST(tokyo AS TIMESTAMPTZ) AS same
    FROM zoned
sinks:
  late: {from: late}
  instants: {from: instants}
---
data:
  t/: SELECT i AS id, TIMESTAMP '2024-01-01 00:00:00' + to_hours(i * 12) AS filed FROM range(80) r(i)
