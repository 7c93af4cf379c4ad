# Scores claims as they arrive, for months. Claims come from Kafka, the investigators' verdicts from PostgreSQL, and the
# review queue goes back there. The workers need BATON_KAFKA_BUS and BATON_POSTGRES_CLAIMS, and the database needs:
#
#   CREATE SCHEMA fraud;
#   CREATE TABLE fraud.verdicts (claim_id bigint PRIMARY KEY, region integer, is_fraud boolean);
name: live
inputs:
  live:
    kafka: {connection: bus, topic: claims, from: "2027-01-01T00:00:00Z", every: 250ms, grace: 100ms}
    columns: {claim_id: BIGINT, provider_id: BIGINT, region: INTEGER, amount_cents: BIGINT}
    rejects: unreadable
  verdicts: {postgres: {connection: claims, table: fraud.verdicts}, refresh: 240}     # every minute
loop: {iterations: endless, in_flight: 3}
retain: {versions: 345600}                                                            # a day

state:
  # A region's cutoff moves a step at a time, towards one that is lower the more of its verdicts have found fraud.
  thresholds:
    start: SELECT CAST(region AS INTEGER) AS region, 500 AS cutoff FROM range(64) AS r(region)
    next: >
      SELECT t.region, t.cutoff + greatest(-10, least(10, coalesce(a.cutoff, 500) - t.cutoff))
      FROM thresholds t LEFT JOIN aims a USING (region)

carry:
  # A provider who has sent nothing for 30 days is forgotten.
  history:
    key: [provider_id]
    start: SELECT 0 AS provider_id, 0 AS claims, 0 AS cents, 0 AS last_seen WHERE false
    update: >
      SELECT a.provider_id, a.claims + coalesce(h.claims, 0), a.cents + coalesce(h.cents, 0), $iteration
      FROM arrivals a LEFT JOIN history h USING (provider_id)
    delete: SELECT provider_id FROM history WHERE last_seen < $iteration - 30 * 345600

steps:
  aims: >
    SELECT region, 800 - 600 * count(*) FILTER (WHERE is_fraud) // count(*) AS cutoff FROM verdicts GROUP BY region
  arrivals: >
    SELECT provider_id, count(*) AS claims, coalesce(sum(amount_cents), 0) AS cents
    FROM live WHERE provider_id IS NOT NULL GROUP BY provider_id
  # A claim's amount, in percent of its provider's usual one.
  scored: >
    SELECT c.*, 100 * c.amount_cents // greatest(1, coalesce(h.cents // h.claims, 90000)) AS score
    FROM live c LEFT JOIN history h USING (provider_id)
  flagged: >
    SELECT s.*, t.cutoff FROM scored s JOIN thresholds t USING (region) WHERE s.score > t.cutoff

sinks:
  review_queue: {from: flagged, order_by: [claim_id], postgres: {connection: claims, table: fraud.review_queue}}
  unreadable: {from: unreadable, postgres: {connection: claims, table: fraud.unreadable_claims}}
