# Naive Bayes, fitted by EM. Audited claims keep their label, and the others get a soft one in each round.
name: bayes
inputs: {claims: claims/, policies: policies/}
loop:
  iterations: 40
  until: select shift < 0.0000001 from mixture
state:
  mixture:
    start: >
      select 0.03 as prior, 12.2 as mu_fraud, 1.0 as var_fraud, 11.0 as mu_honest, 1.2 as var_honest,
             25.0 as delay_fraud, 9.0 as delay_honest, 1.0 as shift
    next: >
      select m.n1 / (m.n1 + m.n0), m.x1 / m.n1, m.xx1 / m.n1 - power(m.x1 / m.n1, 2),
             m.x0 / m.n0, m.xx0 / m.n0 - power(m.x0 / m.n0, 2), m.d1 / m.n1, m.d0 / m.n0,
             abs(m.n1 / (m.n1 + m.n0) - old.prior)
      from moments m cross join mixture old
  type_odds:
    start: select distinct claim_type, channel, 0.0 as log_odds from claims
    next: >
      select t.claim_type, t.channel, ln((t.n1 + 1) / (m.n1 + 32)) - ln((t.n0 + 1) / (m.n0 + 32))
      from by_type t cross join moments m
  tenure_odds:
    start: select distinct tenure_band, 0.0 as log_odds from observations
    next: >
      select t.tenure_band, ln((t.n1 + 1) / (m.n1 + 4)) - ln((t.n0 + 1) / (m.n0 + 4))
      from by_tenure t cross join moments m
steps:
  observations: >
    select c.claim_id, c.claim_type, c.channel, c.amount_cents, c.report_delay_days, c.confirmed_fraud,
           case when p.tenure_days < 120 then 'new' when p.tenure_days < 365 then 'first year'
                when p.tenure_days < 1825 then 'settled' else 'loyal' end as tenure_band
    from claims c left join policies p on c.policy_id = p.policy_id
  evidence: >
    select o.*, ln(o.amount_cents) as x,
           ln(m.prior / (1 - m.prior)) + ty.log_odds + te.log_odds
           - 0.5 * ln(m.var_fraud / m.var_honest)
           - power(ln(o.amount_cents) - m.mu_fraud, 2) / (2 * m.var_fraud)
           + power(ln(o.amount_cents) - m.mu_honest, 2) / (2 * m.var_honest)
           - ln(m.delay_fraud / m.delay_honest)
           + o.report_delay_days * (1 / m.delay_honest - 1 / m.delay_fraud) as logit
    from observations o
    join type_odds ty on ty.claim_type = o.claim_type and ty.channel = o.channel
    join tenure_odds te on te.tenure_band = o.tenure_band
    cross join mixture m
  posterior: >
    select *, case confirmed_fraud when true then 1.0 when false then 0.0 else 1 / (1 + exp(-logit)) end as r
    from evidence
  moments: >
    select sum(r) as n1, sum(1 - r) as n0, sum(r * x) as x1, sum((1 - r) * x) as x0,
           sum(r * x * x) as xx1, sum((1 - r) * x * x) as xx0,
           sum(r * report_delay_days) as d1, sum((1 - r) * report_delay_days) as d0
    from posterior
  by_type: select claim_type, channel, sum(r) as n1, sum(1 - r) as n0 from posterior group by claim_type, channel
  by_tenure: select tenure_band, sum(r) as n1, sum(1 - r) as n0 from posterior group by tenure_band
  likely: >
    select claim_id, claim_type, amount_cents, r as probability
    from posterior where $last and confirmed_fraud is null and r > 0.95
sinks:
  review_queue: {from: likely, order_by: [claim_id]}
