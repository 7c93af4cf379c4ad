# Ranks providers by whom policyholders leave for whom: a Bradley-Terry model, fitted by minorisation.
name: switches
inputs:
  claims: claims/
loop:
  iterations: 25
carry:
  strength:
    key: [provider_id]
    start: SELECT DISTINCT provider_id, 1.0 AS s FROM claims
    update: SELECT provider_id, s FROM refitted
steps:
  moves: |
    SELECT provider_id AS winner, claim_type,
           lag(provider_id) OVER (PARTITION BY policy_id ORDER BY day, claim_id) AS loser
    FROM claims
  games: |
    SELECT m.winner, m.loser, 1 / (w.s + l.s) AS share
    FROM moves m
    JOIN strength w ON w.provider_id = m.winner
    JOIN strength l ON l.provider_id = m.loser
    WHERE m.winner <> m.loser
  sides: |
    SELECT winner AS provider_id, 1 AS won, share FROM games
    UNION ALL
    SELECT loser, 0, share FROM games
  refitted: |
    SELECT provider_id, (sum(won) + 1.0) / (sum(share) + 1.0) AS s, count(*) AS games
    FROM sides GROUP BY provider_id
  best: SELECT provider_id, games, round(s, 6) AS s FROM refitted ORDER BY s DESC, provider_id LIMIT 20
sinks:
  report: {from: best, order_by: [provider_id]}
