# The fixed parts of rules

A rule's predicate is text in a state table, so the planner does not know it. This entry is about predicates such as
`notes LIKE '%police%' AND report_delay_days > 14`, in which the bound may move while the search of the text never changes.

## The problem

The variant `like_notes` of calibrate has that rule. Its notes have about 220 bytes a claim, and all other prepared columns
together have 28. The notes were joined, copied into the prepared table and kept for the whole run. At 05b55ff it took four
times the processor time of calibrate on 10 million claims, and nearly half of that was the kernel clearing fresh memory.
The optimizer could already move a fixed `LIKE` out of the loop, but only if it was written in a query, and only to above
the last join.

## Options

| option | verdict |
| --- | --- |
| Remember the result of each part of a predicate at run time | It saves the search but keeps the text, and the text is the larger cost. |
| Compute version 1 of the rules first, and plan with the real predicates | One version does not show which parts stay. The plan would also depend on data that may take a pass over the claims. |
| Find the fixed parts in the workflow's constants, and plan again if that guess is wrong | **Chosen.** The planner already guesses in that way which columns the rules will name. |

Only the last was built.

## How it works

`optimizer/src/rewrite/rule_columns/` follows the `predicate` column back to the constants that it is made of, and notes
for each whether more text is attached before or after it. It parses a constant that names a text column, with a placeholder
column at each open end. A fixed part is the smallest expression that makes a boolean or an integer of the text column alone.
If every mention of the column is inside such a part, the rule call gets those parts as arguments in place of the column.

At run time a predicate is parsed as before, and each subexpression that equals a fixed part is replaced by its column. If
the predicate still reads the text, the run is planned again with all columns. So the guess decides only the speed.

`hoist-fixed-parts` then moves the new arguments out of the loop, and the new rule `search-text-early` moves them, and any
other fixed search of a text, below the joins. The text is dropped batch by batch as it is read.

Three limits keep this safe.

- A part that can fail is never moved, so no error is added or lost. That leaves out regular expressions and casts.
- The planner parses only constants that are known to be harmless (`PredicateParser::is_simple`), and at most 256 of them.
- A text with few values is replaced by at most four booleans, since its codes take only a byte.

## Results

One run of each on a fairly quiet host, with 10 million claims and 4 workers on 16 cores. The digests were equal. The loop
had not yet been changed, so this is the effect of this entry alone.

    time taskset -c 0-15 baton run like_notes.yaml --data D --out O --workers 4

| | elapsed | user | system |
| --- | --- | --- | --- |
| 05b55ff | 1.68 s | 12.5 s | 10.6 s |
| with fixed parts | 0.99 s | 6.9 s | 3.7 s |

With the later changes to reading and to the loop, three turns of `bench/against` on a very busy host gave 9.9 s of processor
time (8.4 to 11.6) against 30.9 s (22.8 to 31.0).

Calibrate itself has three such tests of short texts, so its prepared rows lose three bytes and gain three bits.

## What is left

Predicates that come from an input file cannot be seen by the planner. A constant that goes through a function such as
`replace`, or that ends inside a parenthesis, gives no fixed parts. In those cases the text is kept, as before.
