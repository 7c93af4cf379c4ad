# The keys are fixed, and the filters pass other rows in each iteration, so groups vanish and come back.
# The key of `shares` would divide by zero for rows that its filter always drops.
name: fixed_keys_behind_filters
inputs:
  visits: visits/
loop:
  iterations: 9
  in_flight: 2
state:
  bar:
    start: SELECT 0 AS least
    next: SELECT (least + 30) % 120 FROM bar
steps:
  large: SELECT v.*, b.least FROM visits v CROSS JOIN bar b WHERE v.cents >= b.least
  pairs: |
    SELECT clinic, code, count(*) AS visits, sum(cents - least) AS excess, min(fee) AS fee, avg(weight) AS weight
    FROM large GROUP BY clinic, code
  reach: SELECT clinic, count(DISTINCT patient) AS patients, count(DISTINCT code) AS codes FROM large GROUP BY clinic
  back: |
    SELECT v.patient, count(p.visits) AS known, sum(p.excess) AS excess
    FROM visits v LEFT JOIN pairs p ON p.clinic = v.clinic AND p.code = v.code GROUP BY v.patient
  shares: SELECT 100000 // cents AS share, count(*) AS visits FROM large WHERE cents > least GROUP BY 100000 // cents
sinks:
  pairs: {from: pairs}
  reach: {from: reach}
  back: {from: back}
  shares: {from: shares}
---
data:
  visits/: |
    SELECT nullif(i * 7 % 41, 3) AS clinic, nullif('c' || (i * i % 13), 'c4') AS code, i * 1000003 % 700 AS patient,
           i * 31 % 100 AS cents, nullif(i % 5, 0) AS fee, CASE WHEN i % 400 = 0 THEN 'nan'::DOUBLE ELSE i / 8.0 END AS weight
    FROM range(2000) t(i)
