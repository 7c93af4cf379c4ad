# A fee schedule: a limit on each line item, by specialty and type of claim, is moved until it saves 8%. Shows whom it touches.
name: fees
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 30
state:
  schedule:
    start: SELECT DISTINCT specialty, claim_type, 30000 AS fee FROM bills
    next: |
      SELECT specialty, claim_type, CAST(round(fee * power(0.92 * billed / paid, 2)) AS BIGINT)
      FROM schedule JOIN outcome USING (specialty, claim_type)
steps:
  bills: SELECT c.*, p.specialty, p.sanctioned FROM claims c JOIN providers p USING (provider_id)
  priced: |
    SELECT b.*, least(amount_cents, CASE WHEN sanctioned THEN fee * line_items * 3 // 4
                                         WHEN report_delay_days > 30 THEN fee * line_items * 9 // 10
                                         ELSE fee * line_items END) AS allowed
    FROM bills b JOIN schedule USING (specialty, claim_type)
  outcome: |
    SELECT specialty, claim_type, sum(amount_cents) AS billed, sum(allowed) AS paid,
           sum(CASE WHEN allowed < amount_cents THEN 1 ELSE 0 END) AS cut, max(amount_cents - allowed) AS worst,
           count(DISTINCT provider_id) FILTER (WHERE allowed * 2 < amount_cents) AS providers_halved
    FROM priced GROUP BY specialty, claim_type
sinks:
  report: {from: outcome, order_by: [specialty, claim_type]}
