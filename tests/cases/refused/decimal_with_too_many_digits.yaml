# Taken modulo 256, these would be types that exist.
name: decimal_with_too_many_digits
loop: {iterations: 1}
steps:
  q: SELECT TRY_CAST('12345678901234.56' AS DECIMAL(268, 2)) AS amount  # <- here
  r: SELECT CAST(['1234.56'] AS NUMERIC(20, 255)[]) AS amounts  # <- here
sinks: {q: {from: q}, r: {from: r}}
---
data: {}
mentions: ["at most 76 digits"]
