# Keys and conditions that spell a selected column in another way than by its own name.
name: names_of_items
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 1
steps:
  repeated: SELECT id, day % 3 - 2 * day AS day FROM claims ORDER BY day % 3 - 2 * day, id LIMIT 3
  repeated_key: |
    SELECT amount // 2000 AS amount, count(*) AS n FROM claims GROUP BY amount // 2000 ORDER BY amount // 2000 DESC LIMIT 2
  repeated_on: SELECT DISTINCT ON (day // 2) day // 2 AS day, id FROM claims ORDER BY day // 2, id DESC
  respelt: |
    SELECT abs(day - 2) AS day, count(*) AS n FROM claims GROUP BY 1 ORDER BY ABS((Day) - 2) LIMIT 1
  distinct_key: SELECT DISTINCT ON (day % 2) day + 1 AS day, id FROM claims ORDER BY day % 2, id DESC
  in_window: |
    SELECT c.provider, id FROM claims c JOIN providers p ON c.provider = p.provider
    QUALIFY row_number() OVER (PARTITION BY provider ORDER BY amount) = 1
  in_grouping: |
    SELECT c.provider, count(*) AS n FROM claims c JOIN providers p ON c.provider = p.provider
    GROUP BY ROLLUP (provider) ORDER BY grouping(provider) DESC, provider LIMIT 2
  right_side: SELECT p.provider, count(*) AS n FROM claims JOIN providers p USING (provider) GROUP BY provider
  rolled_up: |
    SELECT p.provider, count(*) AS n FROM claims JOIN providers p USING (provider) GROUP BY provider, ROLLUP (p.provider)
  both_sides: SELECT p.*, c.* FROM claims c JOIN providers p USING (provider) ORDER BY provider DESC, id LIMIT 2
  both_ids: SELECT id FROM both_sides
sinks:
  both_ids: {from: both_ids}
  repeated: {from: repeated}
  repeated_key: {from: repeated_key}
  repeated_on: {from: repeated_on}
  respelt: {from: respelt}
  distinct_key: {from: distinct_key}
  in_window: {from: in_window}
  in_grouping: {from: in_grouping}
  right_side: {from: right_side}
  rolled_up: {from: rolled_up}
---
data:
  claims/: SELECT i AS id, i % 3 AS provider, i * 1000 AS amount, i % 4 AS day FROM range(10) t(i)
  providers/: SELECT i AS provider FROM range(1, 4) t(i)
oracle_steps:
  in_window: SELECT provider, min(id) AS id FROM claims JOIN providers USING (provider) GROUP BY provider
  in_grouping: |
    SELECT provider, count(*) AS n FROM claims JOIN providers USING (provider)
    GROUP BY ROLLUP (provider) ORDER BY grouping(provider) DESC, provider LIMIT 2
  right_side: SELECT provider, count(*) AS n FROM claims JOIN providers USING (provider) GROUP BY provider
