# start gives one key twice.
name: carry_start_repeated_key
inputs:
  shops: shops/
loop:
  iterations: 12
  in_flight: 3
carry:
  levels:
    key: [shop_id]
    start: SELECT shop_id, 0 AS level FROM shops WHERE shop_id IS NOT NULL
    update: SELECT shop_id, level + 1 FROM levels
steps:
  out: SELECT * FROM levels
sinks:
  out: {from: out}
---
data:
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
fails_at: 1
mentions: ["levels", "key"]
