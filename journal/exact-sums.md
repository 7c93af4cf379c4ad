# Exact sums

Baton promises the same output, bit for bit, on any number of workers. Floating-point addition gives different results
in different orders, so an ordinary parallel `sum` would break that promise. This entry explains how sums are made
independent of order.

A float `sum` must not depend on the order of its rows, to the last bit. Otherwise one bit in a gradient changes a
threshold, and a run on 7 workers flags other claims than on 2. DataFusion's `sum` does depend on it.

| option | why not, or why |
| --- | --- |
| a fixed order | needs a sort, or a fixed cut into shards that outlives failures |
| a compensated sum | accurate, and still depends on the order |
| rounding each term to a fixed grid | independent of the order, and loses small terms: less accurate than promised |
| **the exact sum, rounded once** | one right answer, so any cut and any order give it |

Only the last was built. What makes it affordable (`crates/functions/src/exact`):

- A group's sum is two floats, whose sum is exact. The rare term that does not fit goes to a long accumulator, which
  most groups never allocate.
- Where a batch has 16 rows or more for each group, its terms are first cut along a grid that its largest term fixes.
  The parts then add up without rounding, in plain vectorised additions, and the exact sum gets two terms a batch (8e21410).
- Since nothing is rounded, a window's frame can slide by taking rows out again.

`logistic`, which averages a float over all 10 million claims in each of 80 iterations, takes 1.3 to 1.4 s on 16 cores.
What exactness costs against a plain sum was not measured.

DataFusion casts the argument of `avg` to a float, so averages of integers took this path too. In a moving average over
all claims that was the largest item of the profile, 13%. They are now summed as integers, which is as exact.
