# N: A proof does not count its bitmaps for each rule, or its boxes

**State:** fixed. **Against:** P7, P75, P77.

**How it showed.** It was found by reading the code. With 40,000 rules, a run that takes 359 MiB without skipping took 650
with it, on workers that had 512.

**Cause.** `RuleBounds::hits` makes two bitmaps for each rule and each batch, after the budget of the evaluation has ended.
And what a skipper said that it held, in the cache and among its retired boxes, left out the boxes themselves. Each has a
copy of the state's tables and a compiled rule set.

**Fix.** The bitmaps are sized before they are made, and they and the boxes are charged to the account of
[C4](C4-settled-groups-kill-the-workers.md). The same run now takes 335 MiB. A skipper's size includes its boxes
(`StateBox::bytes`), and the retired ones keep to its share of the memory.

**Test.** `tests/hostile/cases/optimizing/proof_of_many_rules.yaml`, and `a_box_counts_with_its_remainder` in
crates/operators/tests.

**Cost.** Fewer large boxes are kept for a later run. Not measured.
