# Prepared predicates

**Problem.** A rule's predicate is text, and takes some 70 µs to parse, type and lower. A rule whose bound moves was parsed in every version, on every worker, for each query
that applies it. The hostile case `rules_that_fill_a_worker` has 300,000 rules and tries four plans, and needed 30 to 40 s of its minute. `perf` showed 77% in parsing, with no one part to blame.

| option | verdict |
| --- | --- |
| Make DataFusion's typing cheaper | It finds the type of a sum by adding two empty arrays. That is a fifth of the time. |
| Try no plainer plan if the rules are what fills the worker | It would help only that case, and nobody knows what a run's memory went to. |
| Compare the trees of two texts, and put new numbers where they differ | Wrong where constants are folded: `x > 6 / 3 * 3` and `x > 9 / 3 * 3` suggest that 7 gives 7. |
| **Parse the text once with a column in place of each number that has varied** | It is a prepared statement, and is right for any value. |

The prepared form is used only if, with the numbers put back, it is the very expression that the text gives. That rules out numbers in quotes, lists and types. It is also refused beside a `FLOAT`, a decimal or an
unsigned number, and in a function's arguments, as a constant's value may choose a type there. All those are parsed as before. `crates/sql/tests/prepared.rs` compares both ways, for 37 forms and 11 types.

A rule whose numbers move is now parsed three times in a run. One that needs a dry run, as with `abs(x) > 5`, no longer needs one in each version.

**Result.** The hostile case's four plans took 2 s each, in one run on a busy host. Parsing had been 2% of a sweep's processor time, and 4% of [a small iteration's](fixed-costs.md).
