# Intervals are compared by their length, and a TIMESTAMPTZ is an instant whatever zone it is compared in.
# A date that is compared with a zoned column begins at midnight in that zone.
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
  on_the_clock: >
    SELECT id, tokyo >= DATE '2024-01-05' AS later, tokyo BETWEEN DATE '2024-01-02' AND DATE '2024-01-04' AS inside,
    CAST(tokyo AS DATE) = tokyo AS midnight, CAST(tokyo AS TIMESTAMP) AS clock, TRY_CAST(tokyo AS TIMESTAMP) AS tried
    FROM zoned
sinks:
  on_the_clock: {from: on_the_clock}
  late: {from: late}
  instants: {from: instants}
---
data:
  t/: SELECT i AS id, TIMESTAMP '2024-01-01 00:00:00' + to_hours(i * 12) AS filed FROM range(80) r(i)
oracle_steps:
  on_the_clock: >
    SELECT id, filed >= DATE '2024-01-05' AS later, filed BETWEEN DATE '2024-01-02' AND DATE '2024-01-04' AS inside,
    CAST(filed AS DATE) = filed AS midnight, filed AS clock, filed AS tried FROM t
