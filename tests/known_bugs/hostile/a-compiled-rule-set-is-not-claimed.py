"""C11: A rule set that fits the default `max_state_bytes` kills a worker when four steps apply it.

What happens: 300,000 rules such as `day + 17 > 9` take 10 MB as state. Compiled they take some hundreds of
megabytes, once for each query that applies them. The input has 1,000 claims. The run is not paused, and the worker
is killed.

The cause is in journal/bugs/C11-a-compiled-rule-set-is-not-claimed.md.
"""

from _guard import check_contained


def workflow(rules):
    query = " UNION ALL ".join(
        f"SELECT sum(rule_score(rules)) AS n FROM (SELECT day FROM claims) c{n}" for n in range(4)
    )
    return f"""
inputs: {{claims: claims/}}
loop: {{iterations: 2}}
state:
  rules:
    start: SELECT value AS rule_id, 'day + ' || value || ' > 9' AS predicate, 1 AS weight FROM range({rules})
steps:
  s: {query}
sinks:
  o: {{from: s}}
"""


check_contained("a set of 300,000 short rules", workflow(100), workflow(300_000), claims=1000)
