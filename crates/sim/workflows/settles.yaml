# Ends by `until`, with a sum of floats, a ranking, and a sink that has rows only in the last version.
name: settles
inputs:
  events: events/
loop:
  iterations: 100
  until: SELECT tick >= 9 AND level > 0 FROM clock
state:
  clock:
    start: SELECT 0 AS tick, 1.5 AS level
    next: SELECT $iteration, c.level / 2 + m.mean FROM clock c CROSS JOIN mean m
steps:
  weighed: SELECT id, kind, amount / (level + id) AS weight, tick AS seen_weigh FROM events CROSS JOIN clock
  mean: SELECT avg(weight) AS mean FROM weighed
  ranked: SELECT *, row_number() OVER (PARTITION BY kind ORDER BY weight DESC) AS place FROM weighed
  leaders: SELECT r.*, c.tick AS seen_rank FROM ranked r CROSS JOIN clock c WHERE place <= 2
  final: SELECT id, weight, seen_weigh FROM weighed WHERE $last
sinks:
  leaders: {from: leaders, order_by: [kind, place]}
  final: {from: final, order_by: [id]}
