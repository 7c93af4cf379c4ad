# The key has two columns, not the first ones, and readers join on other columns too.
name: carry_key_of_two_columns
inputs:
  shops: shops/
  today: days/{iteration}/
loop:
  iterations: 10
  in_flight: 3
carry:
  tally:
    key: [band, tag]
    start: SELECT 0 AS n, 'k0' AS tag, 0 AS band
    update: |
      SELECT c.n + coalesce(t.n, 0), c.tag, c.band FROM counts c LEFT JOIN tally t ON t.tag = c.tag AND t.band =
      c.band
steps:
  counts: SELECT tag, account % 4 AS band, count(*) AS n FROM today GROUP BY 1, 2
  by_band: SELECT band, sum(n) AS n FROM tally GROUP BY band
  by_value: SELECT s.area, t.tag, t.band FROM tally t JOIN shops s ON s.quota = t.n
sinks:
  by_band: {from: by_band}
  by_value: {from: by_value}
---
data:
  days/{iteration}/: |
    SELECT 1 + i % 12 AS batch, i AS id, i * 7 % 17 AS account, i * 37 % 101 AS cents, 'k' || (i * 3 % 11) AS tag
    FROM range(600) t(i)
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
