# Claims that pass three mild tests are ranked within their channel, and the top thousandth of each goes to review.
name: standing
inputs: {claims: claims/, policies: policies/, providers: providers/}
loop: {iterations: 40, in_flight: 2}
state:
  bar:
    start: SELECT 5000 AS cents, 19 AS age, 3 AS delay_weight
    next: SELECT cents + 100, age, delay_weight + 1 FROM bar
steps:
  material: SELECT c.*, b.age, b.delay_weight FROM claims c CROSS JOIN bar b WHERE c.amount_cents > b.cents
  adults: SELECT m.* FROM material m JOIN policies p ON p.policy_id = m.policy_id WHERE p.holder_age >= m.age
  known: SELECT a.* FROM adults a JOIN providers v ON v.provider_id = a.provider_id WHERE v.years_licensed * 1000 + 5000 > a.delay_weight
  ranked: >
    SELECT claim_id, region, amount_cents,
           percent_rank() OVER (PARTITION BY region ORDER BY amount_cents + report_delay_days * delay_weight) AS standing FROM known
  top: SELECT claim_id, region, amount_cents FROM ranked WHERE standing > 0.9999
sinks:
  review_queue: {from: top, order_by: [claim_id]}
