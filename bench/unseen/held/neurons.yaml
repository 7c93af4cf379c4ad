# A network with two hidden units learns to foretell a bill's length from its amount, its delay and the provider's experience.
name: neurons
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 30

state:
  net:
    start: SELECT 0.5 AS a1, -0.2 AS a2, 0.1 AS a3, -0.3 AS b1, 0.4 AS b2, 0.2 AS b3, 0.3 AS u, -0.3 AS v, 1.0 AS bias
    next: >
      SELECT a1 - 0.3 * da1, a2 - 0.3 * da2, a3 - 0.3 * da3, b1 - 0.3 * db1, b2 - 0.3 * db2, b3 - 0.3 * db3,
             u - 0.3 * du, v - 0.3 * dv, bias - 0.3 * dbias
      FROM net CROSS JOIN gradient

steps:
  examples: >
    SELECT claim_id, log10(amount_cents * 1.0) - 5 AS x1, sqrt(report_delay_days * 1.0) / 3 - 1 AS x2, years_licensed / 17.0 - 1 AS x3,
           sqrt(line_items * 1.0) AS y
    FROM claims JOIN providers USING (provider_id)
  hidden: SELECT e.*, u, v, bias, tanh(a1 * x1 + a2 * x2 + a3 * x3) AS g, greatest(0, b1 * x1 + b2 * x2 + b3 * x3) AS h FROM examples e, net
  forward: SELECT *, bias + u * g + v * h - y AS miss FROM hidden
  backward: SELECT *, miss * u * (1 - g * g) AS dg, CASE WHEN h > 0 THEN miss * v ELSE 0 END AS dh FROM forward
  gradient: >
    SELECT avg(dg * x1) AS da1, avg(dg * x2) AS da2, avg(dg * x3) AS da3, avg(dh * x1) AS db1, avg(dh * x2) AS db2, avg(dh * x3) AS db3,
           avg(miss * g) AS du, avg(miss * h) AS dv, avg(miss) AS dbias, avg(miss * miss) AS loss
    FROM backward
  longest: SELECT claim_id, -miss AS excess FROM forward WHERE $last ORDER BY excess DESC, claim_id LIMIT 100

sinks:
  training: {from: gradient}
  review_queue: {from: longest, order_by: [claim_id]}
