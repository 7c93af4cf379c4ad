# A long sum's first terms get a short name. Two sums that differ only there must stay apart, and a key must be found again.
name: long_sums
inputs: {t: t/}
loop: {iterations: 1}
steps:
  totals: >
    SELECT sum(1 + CASE WHEN a_column_with_a_long_name > 0 THEN 0 ELSE b END + CASE WHEN a_column_with_a_long_name > 1
    THEN 1 ELSE b END + CASE WHEN a_column_with_a_long_name > 2 THEN 2 ELSE b END + CASE WHEN a_column_with_a_long_name
    > 3 THEN 3 ELSE b END + CASE WHEN a_column_with_a_long_name > 4 THEN 4 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 5 THEN 5 ELSE b END + CASE WHEN a_column_with_a_long_name > 6 THEN 6 ELSE b END + CASE
    WHEN a_column_with_a_long_name > 7 THEN 7 ELSE b END + CASE WHEN a_column_with_a_long_name > 8 THEN 8 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 9 THEN 9 ELSE b END + CASE WHEN a_column_with_a_long_name > 10 THEN 10 ELSE b
    END + CASE WHEN a_column_with_a_long_name > 11 THEN 11 ELSE b END + CASE WHEN a_column_with_a_long_name > 12 THEN 12
    ELSE b END + CASE WHEN a_column_with_a_long_name > 13 THEN 13 ELSE b END + CASE WHEN a_column_with_a_long_name > 14
    THEN 14 ELSE b END + CASE WHEN a_column_with_a_long_name > 15 THEN 15 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 16 THEN 16 ELSE b END + CASE WHEN a_column_with_a_long_name > 17 THEN 17 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 18 THEN 18 ELSE b END + CASE WHEN a_column_with_a_long_name > 19 THEN 19 ELSE
    b END + CASE WHEN a_column_with_a_long_name > 20 THEN 20 ELSE b END + CASE WHEN a_column_with_a_long_name > 21 THEN
    21 ELSE b END + CASE WHEN a_column_with_a_long_name > 22 THEN 22 ELSE b END + CASE WHEN a_column_with_a_long_name >
    23 THEN 23 ELSE b END + CASE WHEN a_column_with_a_long_name > 24 THEN 24 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 25 THEN 25 ELSE b END + CASE WHEN a_column_with_a_long_name > 26 THEN 26 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 27 THEN 27 ELSE b END + CASE WHEN a_column_with_a_long_name > 28 THEN 28 ELSE
    b END + CASE WHEN a_column_with_a_long_name > 29 THEN 29 ELSE b END + CASE WHEN a_column_with_a_long_name > 30 THEN
    30 ELSE b END + CASE WHEN a_column_with_a_long_name > 31 THEN 31 ELSE b END + CASE WHEN a_column_with_a_long_name >
    32 THEN 32 ELSE b END + CASE WHEN a_column_with_a_long_name > 33 THEN 33 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 34 THEN 34 ELSE b END + CASE WHEN a_column_with_a_long_name > 35 THEN 35 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 36 THEN 36 ELSE b END + CASE WHEN a_column_with_a_long_name > 37 THEN 37 ELSE
    b END + CASE WHEN a_column_with_a_long_name > 38 THEN 38 ELSE b END + CASE WHEN a_column_with_a_long_name > 39 THEN
    39 ELSE b END) AS one, sum(2 + CASE WHEN a_column_with_a_long_name > 0 THEN 0 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 1 THEN 1 ELSE b END + CASE WHEN a_column_with_a_long_name > 2 THEN 2 ELSE b END + CASE
    WHEN a_column_with_a_long_name > 3 THEN 3 ELSE b END + CASE WHEN a_column_with_a_long_name > 4 THEN 4 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 5 THEN 5 ELSE b END + CASE WHEN a_column_with_a_long_name > 6 THEN 6 ELSE b
    END + CASE WHEN a_column_with_a_long_name > 7 THEN 7 ELSE b END + CASE WHEN a_column_with_a_long_name > 8 THEN 8
    ELSE b END + CASE WHEN a_column_with_a_long_name > 9 THEN 9 ELSE b END + CASE WHEN a_column_with_a_long_name > 10
    THEN 10 ELSE b END + CASE WHEN a_column_with_a_long_name > 11 THEN 11 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 12 THEN 12 ELSE b END + CASE WHEN a_column_with_a_long_name > 13 THEN 13 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 14 THEN 14 ELSE b END + CASE WHEN a_column_with_a_long_name > 15 THEN 15 ELSE
    b END + CASE WHEN a_column_with_a_long_name > 16 THEN 16 ELSE b END + CASE WHEN a_column_with_a_long_name > 17 THEN
    17 ELSE b END + CASE WHEN a_column_with_a_long_name > 18 THEN 18 ELSE b END + CASE WHEN a_column_with_a_long_name >
    19 THEN 19 ELSE b END + CASE WHEN a_column_with_a_long_name > 20 THEN 20 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 21 THEN 21 ELSE b END + CASE WHEN a_column_with_a_long_name > 22 THEN 22 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 23 THEN 23 ELSE b END + CASE WHEN a_column_with_a_long_name > 24 THEN 24 ELSE
    b END + CASE WHEN a_column_with_a_long_name > 25 THEN 25 ELSE b END + CASE WHEN a_column_with_a_long_name > 26 THEN
    26 ELSE b END + CASE WHEN a_column_with_a_long_name > 27 THEN 27 ELSE b END + CASE WHEN a_column_with_a_long_name >
    28 THEN 28 ELSE b END + CASE WHEN a_column_with_a_long_name > 29 THEN 29 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 30 THEN 30 ELSE b END + CASE WHEN a_column_with_a_long_name > 31 THEN 31 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 32 THEN 32 ELSE b END + CASE WHEN a_column_with_a_long_name > 33 THEN 33 ELSE
    b END + CASE WHEN a_column_with_a_long_name > 34 THEN 34 ELSE b END + CASE WHEN a_column_with_a_long_name > 35 THEN
    35 ELSE b END + CASE WHEN a_column_with_a_long_name > 36 THEN 36 ELSE b END + CASE WHEN a_column_with_a_long_name >
    37 THEN 37 ELSE b END + CASE WHEN a_column_with_a_long_name > 38 THEN 38 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 39 THEN 39 ELSE b END) AS two FROM t
  keyed: >
    SELECT CASE WHEN a_column_with_a_long_name > 0 THEN 0 ELSE b END + CASE WHEN a_column_with_a_long_name > 1 THEN 1
    ELSE b END + CASE WHEN a_column_with_a_long_name > 2 THEN 2 ELSE b END + CASE WHEN a_column_with_a_long_name > 3
    THEN 3 ELSE b END + CASE WHEN a_column_with_a_long_name > 4 THEN 4 ELSE b END + CASE WHEN a_column_with_a_long_name
    > 5 THEN 5 ELSE b END + CASE WHEN a_column_with_a_long_name > 6 THEN 6 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 7 THEN 7 ELSE b END + CASE WHEN a_column_with_a_long_name > 8 THEN 8 ELSE b END + CASE
    WHEN a_column_with_a_long_name > 9 THEN 9 ELSE b END + CASE WHEN a_column_with_a_long_name > 10 THEN 10 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 11 THEN 11 ELSE b END + CASE WHEN a_column_with_a_long_name > 12 THEN 12 ELSE
    b END + CASE WHEN a_column_with_a_long_name > 13 THEN 13 ELSE b END + CASE WHEN a_column_with_a_long_name > 14 THEN
    14 ELSE b END + CASE WHEN a_column_with_a_long_name > 15 THEN 15 ELSE b END + CASE WHEN a_column_with_a_long_name >
    16 THEN 16 ELSE b END + CASE WHEN a_column_with_a_long_name > 17 THEN 17 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 18 THEN 18 ELSE b END + CASE WHEN a_column_with_a_long_name > 19 THEN 19 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 20 THEN 20 ELSE b END + CASE WHEN a_column_with_a_long_name > 21 THEN 21 ELSE
    b END + CASE WHEN a_column_with_a_long_name > 22 THEN 22 ELSE b END + CASE WHEN a_column_with_a_long_name > 23 THEN
    23 ELSE b END + CASE WHEN a_column_with_a_long_name > 24 THEN 24 ELSE b END + CASE WHEN a_column_with_a_long_name >
    25 THEN 25 ELSE b END + CASE WHEN a_column_with_a_long_name > 26 THEN 26 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 27 THEN 27 ELSE b END + CASE WHEN a_column_with_a_long_name > 28 THEN 28 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 29 THEN 29 ELSE b END + CASE WHEN a_column_with_a_long_name > 30 THEN 30 ELSE
    b END + CASE WHEN a_column_with_a_long_name > 31 THEN 31 ELSE b END + CASE WHEN a_column_with_a_long_name > 32 THEN
    32 ELSE b END + CASE WHEN a_column_with_a_long_name > 33 THEN 33 ELSE b END + CASE WHEN a_column_with_a_long_name >
    34 THEN 34 ELSE b END + CASE WHEN a_column_with_a_long_name > 35 THEN 35 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 36 THEN 36 ELSE b END + CASE WHEN a_column_with_a_long_name > 37 THEN 37 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 38 THEN 38 ELSE b END + CASE WHEN a_column_with_a_long_name > 39 THEN 39 ELSE
    b END AS k, count(*) AS n FROM t GROUP BY CASE WHEN a_column_with_a_long_name > 0 THEN 0 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 1 THEN 1 ELSE b END + CASE WHEN a_column_with_a_long_name > 2 THEN 2 ELSE b END + CASE
    WHEN a_column_with_a_long_name > 3 THEN 3 ELSE b END + CASE WHEN a_column_with_a_long_name > 4 THEN 4 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 5 THEN 5 ELSE b END + CASE WHEN a_column_with_a_long_name > 6 THEN 6 ELSE b
    END + CASE WHEN a_column_with_a_long_name > 7 THEN 7 ELSE b END + CASE WHEN a_column_with_a_long_name > 8 THEN 8
    ELSE b END + CASE WHEN a_column_with_a_long_name > 9 THEN 9 ELSE b END + CASE WHEN a_column_with_a_long_name > 10
    THEN 10 ELSE b END + CASE WHEN a_column_with_a_long_name > 11 THEN 11 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 12 THEN 12 ELSE b END + CASE WHEN a_column_with_a_long_name > 13 THEN 13 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 14 THEN 14 ELSE b END + CASE WHEN a_column_with_a_long_name > 15 THEN 15 ELSE
    b END + CASE WHEN a_column_with_a_long_name > 16 THEN 16 ELSE b END + CASE WHEN a_column_with_a_long_name > 17 THEN
    17 ELSE b END + CASE WHEN a_column_with_a_long_name > 18 THEN 18 ELSE b END + CASE WHEN a_column_with_a_long_name >
    19 THEN 19 ELSE b END + CASE WHEN a_column_with_a_long_name > 20 THEN 20 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 21 THEN 21 ELSE b END + CASE WHEN a_column_with_a_long_name > 22 THEN 22 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 23 THEN 23 ELSE b END + CASE WHEN a_column_with_a_long_name > 24 THEN 24 ELSE
    b END + CASE WHEN a_column_with_a_long_name > 25 THEN 25 ELSE b END + CASE WHEN a_column_with_a_long_name > 26 THEN
    26 ELSE b END + CASE WHEN a_column_with_a_long_name > 27 THEN 27 ELSE b END + CASE WHEN a_column_with_a_long_name >
    28 THEN 28 ELSE b END + CASE WHEN a_column_with_a_long_name > 29 THEN 29 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 30 THEN 30 ELSE b END + CASE WHEN a_column_with_a_long_name > 31 THEN 31 ELSE b END +
    CASE WHEN a_column_with_a_long_name > 32 THEN 32 ELSE b END + CASE WHEN a_column_with_a_long_name > 33 THEN 33 ELSE
    b END + CASE WHEN a_column_with_a_long_name > 34 THEN 34 ELSE b END + CASE WHEN a_column_with_a_long_name > 35 THEN
    35 ELSE b END + CASE WHEN a_column_with_a_long_name > 36 THEN 36 ELSE b END + CASE WHEN a_column_with_a_long_name >
    37 THEN 37 ELSE b END + CASE WHEN a_column_with_a_long_name > 38 THEN 38 ELSE b END + CASE WHEN
    a_column_with_a_long_name > 39 THEN 39 ELSE b END
sinks:
  totals: {from: totals}
  keyed: {from: keyed}
---
data:
  t/: SELECT range AS a_column_with_a_long_name, range % 3 AS b FROM range(60)
