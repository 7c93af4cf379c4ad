# Evaluating rules

A rule set is a table of SQL conditions with weights, which is part of the loop's state. A claim's score is the sum of
the weights of the rules that are true of it. This entry compares three ways to compute those scores.

A rule set is data, and may change in every version. Scoring is the largest step of the main job: 45% of the loop's busy
time even now (`baton run --explain`). Three designs were built in commit b326fd6, and two removed in 3af4fcd.

| design | how |
| --- | --- |
| **kernels** | All predicates are one graph, so what they share is computed once. Each node is a vectorised loop over narrow integers or dictionary codes, and gives a bitmap. |
| compiled | Cranelift makes one loop for the whole set. Bounds and weights are parameters, so it compiles again only when the shape changes. |
| remembered | As kernels, and each batch keeps the bitmap of each predicate, so that an unchanged rule is skipped. |

Nanoseconds a row, on one thread of a quiet AMD EPYC host, over 10 million rows; two runs. At b326fd6:
`BATON_RULES=DESIGN cargo bench -p baton-columns --features compiled-rules -- rules:`. These were taken after the choice
was made, as the first figures were not kept.

| rule set | kernels | compiled | remembered | Arrow's kernels |
| --- | --- | --- | --- | --- |
| calibrate's 12, of which 6 move | 2.71, 2.67 | 2.76, 2.75 | 2.19, 2.16 | 61.7 (one run) |
| 300, all move | 58.9, 57.9 | 48.1, 48.0 | 62.0, 60.1 | not measured |
| 300, of which 30 move | 58.3, 58.0 | 48.0, 47.9 | 26.5, 25.9 | not measured |

The kernels are not the fastest in any row, and were kept all the same.

- Nearly all of the gain, 23 times, comes from narrow columns and vectors, which all three share.
- Compiled code gains nothing on the main job and 18% on 300 rules. Cranelift's vectors have four lanes, where the
  kernels compare 32 bytes or more at once. It covered only integer arithmetic and equality of texts, so the kernels were
  needed beside it anyway, and it adds a compiler to the build. A new shape cost 1 ms, or 8 ms with 300 rules.
- Remembering halves the time when nine rules in ten stand still, but takes a bit for each rule and row: 37 bytes a claim
  with 300 rules, which is more than the claim itself.

Remembering came back where that trade is good (56a3030, `column/answers.rs`). A column of text keeps the answers to the
conditions that rules put to it alone, since a search costs far more than a bit and the bit is small beside the text.
Later it came back for any rule that stands still, bounded to 64 rules: [unseen-workflows.md](unseen-workflows.md).

With AVX2 alone (the benchmark's `--avx2`) the kernels took 2.64, 57.9 and 57.4 ns: no slower, on this processor.
