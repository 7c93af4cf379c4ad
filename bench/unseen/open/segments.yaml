# Six segments of claims by k-medians: city-block distance, with a penalty for another channel. Centres step toward their medians.
name: segments
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 25

state:
  centres:
    start: >
      SELECT * FROM (VALUES (1, 'web', 40000.0, 3.0, 30.0), (2, 'app', 60000.0, 12.0, 35.0), (3, 'agent', 90000.0, 5.0, 60.0),
                            (4, 'phone', 70000.0, 20.0, 65.0), (5, 'web', 300000.0, 8.0, 50.0), (6, 'agent', 500000.0, 30.0, 45.0))
        AS t(segment, channel, cents, delay, age)
    next: >
      SELECT c.segment, c.channel, c.cents + 30000 * coalesce(l.cents, 0), c.delay + 3 * coalesce(l.delay, 0), c.age + 6 * coalesce(l.age, 0)
      FROM centres c LEFT JOIN leans l USING (segment)

steps:
  distances: >
    SELECT c.claim_id, k.segment, c.amount_cents - k.cents AS d_cents, c.report_delay_days - k.delay AS d_delay, p.holder_age - k.age AS d_age,
           abs(c.amount_cents - k.cents) / 100000 + abs(c.report_delay_days - k.delay) / 10 + abs(p.holder_age - k.age) / 20
             + CASE WHEN c.channel = k.channel THEN 0 ELSE 0.5 END AS distance
    FROM claims c JOIN policies p USING (policy_id) CROSS JOIN centres k
  nearest: SELECT * FROM distances QUALIFY row_number() OVER (PARTITION BY claim_id ORDER BY distance, segment) = 1
  leans: >
    SELECT segment, count(*) AS claims, avg(distance) AS width, avg(signum(d_cents)) AS cents, avg(signum(d_delay)) AS delay,
           avg(signum(d_age)) AS age
    FROM nearest GROUP BY segment

sinks:
  profile: {from: leans, order_by: [segment]}
