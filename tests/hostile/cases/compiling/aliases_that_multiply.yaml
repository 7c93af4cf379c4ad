# Each of 1,999 aliases stands for a mapping with 1,999 mistakes.
loop: {iterations: 1}
state:
  first: &many {@KEYS@}
@ALIASES@
steps: {s: SELECT 1 AS x}
sinks: {o: {from: s}}
---
repeat: {KEYS: ["k{n}: 1, ", 1999], ALIASES: ["  t{n}: *many\n", 1999]}
outcome: refused
mentions: ["the aliases up to here stand for over 1000000 values"]
