# The rules test a text only in ways that never change, so the plan keeps the results and not the text.
name: fixed_tests_of_text
inputs:
  sales: sales/
  shops: shops/
loop:
  iterations: 4
state:
  rules:
    start: |
      SELECT rule_id, test, test || '0' AS predicate, weight FROM (VALUES
        (1, 'notes LIKE ''%police%'' AND qty > ', 1),
        (2, 'NOT (lower(notes) LIKE ''no%'') OR qty < ', 2),
        (3, 'length(notes) > ', 4),
        (4, 'notes IS NULL AND qty <> ', 8),
        (5, 'kind IN (''kiosk'', ''mall'') AND qty > ', 16),
        (6, 'kind IS NULL OR qty = ', 32)
      ) AS r(rule_id, test, weight)
    next: SELECT rule_id, test, test || CAST($iteration * 7 AS VARCHAR) AS predicate, weight FROM rules
steps:
  joined: SELECT s.id, s.qty, s.notes, p.kind FROM sales s LEFT JOIN shops p ON p.shop_id = s.shop_id
  scored: SELECT *, rule_score(rules) AS score FROM joined
  high: SELECT id, score, rules_hit(rules) AS hits FROM scored WHERE score > 2
sinks:
  high: {from: high}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           ['The police came', 'No police', '', 'nothing was seen', NULL, 'grün', 'POLICE'][1 + i * 3 % 7] || (i % 12) AS notes
    FROM range(300) t(i)
  shops/: SELECT i AS shop_id, ['kiosk', 'mall', NULL, 'web'][1 + i % 4] AS kind FROM range(10) t(i)
