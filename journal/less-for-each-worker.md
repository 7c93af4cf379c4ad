# Passes in the same versions, and longer batches

## The problem

On 400 workers with 25 million claims each, a worker needs 17 ms for a version of warm `calibrate`, where the limit is 4. The busiest worker of a version needs 50, and the version waits for it.
For `logistic` the figures are 149 and 232 ms, against a limit of 98. The aims were half of `calibrate`'s time, and 170 ms for `logistic`. **Both are missed:** on one host the mean worker's time fell to about 0.85 in both, and on a fleet to 0.96 and 0.87.

## Why the busiest worker is the busiest

**In `calibrate` it is often making a pass.** A pass within the widest [box](settled-rows.md) takes about 55 ms, and each worker makes five or six. The fleet's record has each worker's time for versions 1 to 79.
All made one in versions 4 and 14. After that, one group or another made its own in 20, 21, 22, 24, 29, 31, 35, 37, 38, 39, 51, 60, 63 and 69. So the loop waited for 16 passes, or more.

All workers see the same states, so only their choice of a horizon can differ. We replayed a run's states in NumPy over 400,000 claims, with the same rules for boxes, and got the same versions 4, 14, 21 and 29.
Horizons of 8 and 16 cost 0.612 and 0.617 in version 14, and 0.586 and 0.587 in version 21. A sample of 2,048 rows is out by about 0.01. [An earlier entry](rows-in-doubt.md) had hoped that larger samples would make workers agree.

| in the replay, with 40 workers' samples | versions with an inner pass | rows run, as multiples of the table | rows in inner passes |
| --- | --- | --- | --- |
| the cheapest horizon, as before | 10 | 2.04 | 0.37 |
| the widest that costs at most 1.25 times the least (10 workers) | 4, and 6 at the third depth | 2.24 | 0.38 |
| **the first in a fixed order that does** | 5, the same for all | 2.13 | 0.38 |
| the same with 1.15 or 1.4 | 5 | 2.13 | 0.38 |

Eight real workers then all made their passes in versions 4, 22, 40, 55 and 80, as the replay had. With the old rule they had parted in version 20.
Workers can still part where a preferred horizon costs just 1.25 times the least, or where their rows really differ. To have one worker choose for all would end that, but takes a message on the loop's critical path, and was not built.

With 16 first at every depth, 10 of 16 wordings of `calibrate` read clearly more rows in passes on 4 million claims. So a pass over the whole table prefers 32.

In the replay the last of the widest boxes was made in version 85 for the 16 that were left, and one weight left it in version 92. That is one more pass over all rows, about 0.3 s on the fleet. Such a box now gets half as much room again.
That saved the pass, and added 6% to the rows that are run.

**In `logistic` it is the machine.** No worker had more than 1.04 times the median's rows. Dividing each time by its worker's rows takes the busiest from 257 ms to 256.
The machines' means for a row range from 0.83 to 1.17 of the median, and a worker's own time varies by 25 to 30 ms from one version to the next. Cache files were being written meanwhile.

## What a worker's time goes to

Two workers, held to AVX2, had a fleet worker's load: 25 million claims each, providers spread over 10 million ids, and 14 rows kept for a region. Their parts were in the fleet's proportions.

| warm `calibrate` | of the samples | | `logistic` | of the samples |
| --- | --- | --- | --- | --- |
| rules and other expressions | 27%, of which kernels 15 | | machine code | 43% |
| passes, and choosing boxes | 14% | | exact sums | 11% |
| the top-k, and sending its rows | 14% | | gathering the flagged rows' columns | 12% |
| the semi join | 10% | | finding each batch's matches | 5% |
| aggregates | 9% | | the rest | 29% |
| `unnest`, filters, coalescing | 10% | | | |

## What each change gains

Processor seconds of warm runs on 40 million claims. The builds ran side by side, on a core each, on a host with six times as many busy threads as cores. The crates that plan were not optimized. All digests were equal.

| | before | with the choice of boxes, the Bloom filter and the cuts below | and with long batches |
| --- | --- | --- | --- |
| `calibrate` | 4.30 4.80 3.92 4.42 | 3.81 4.01 4.23 4.36 | 3.51 3.91 3.47 3.99 |
| of that, the semi join | 0.26 0.29 0.23 0.28 | 0.22 0.23 0.26 0.27 | 0.20 0.22 0.21 0.22 |
| `logistic`, 20 iterations | 6.88 6.47 6.77 7.47 | 5.98 6.94 6.63 6.86 | 6.17 6.18 5.84 5.13 |

- **Long batches.** Copies of rows in doubt, and tables that are sorted by their categories, have 63,488 rows to a batch if those are narrow. A lane keeps them whole. Passes still take the usual length, which bounds a proof's memory.
- **An inner or semi join** drops the rows that its Bloom filter rules out, and finds ids only for the others.
- **A long run of a category** ends its batch, so that the audited claims are not picked out from among the others.

On 3 million claims, 40 workflows took 0.975 of their processor time in the geometric mean, with equal digests. Those are single runs, and range from 0.83 to 1.17.

## On a fleet

This is 3747defe against 0.2.0 on 192 workers with 4.8 billion claims, one run each, with equal digests. That commit has other changes too, and preferred 16 at every depth.

| | 0.2.0 | 3747defe |
| --- | --- | --- |
| warm `calibrate`: the loop; threads were busy | 5.79 s; 307 s | 5.25 s; 296 s |
| rows that were run | 10.6 billion | 11.6 billion |
| cold: passes; threads were busy in the loop | 246 s; 557 s | 200 s; 481 s |
| `logistic`: an iteration; threads were busy, in 30 | 287 ms; 774 s | 203 ms; 672 s |

In 80 recorded versions of a warm run, the median worker made a pass in 4, 22, 37 and 64. No other version had over 22 slow workers, which is fewer than three machines have. **But the busiest worker still took 63 ms against a mean of 14.**
Three machines that lost 32 to 53% to their hosts were last in 93% of the versions. So the agreement holds, and this fleet could not show what it gains. Its price is 9% more rows.

## What failed, and wrong guesses

- **Batches four times as long** were no quicker than those twice as long, with 1 MiB of second cache. The fleet has half of that.
- We had taken half of a version for the fixed costs of batches, as no kernel had it. If it were, long batches would have gained a quarter. They gain a tenth.
- **Unpacking a rule's bits into 16-bit lanes,** and not by way of bytes, gained nothing: 0.42 ns a row for twelve rules, against 0.44.
- **Boxes around the range that a number has had,** and not around its present value, left 1.7 tables' worth of rows in place of 2.0 in the replay. They needed a third more passes, and cost the same in all.

## What stands in the way

- `calibrate` is flat. No kernel has over 6%, and the largest is the first to read three columns from memory. 2.2% of the rows are run, and the 0.93% that are flagged must be.
  A box that knew that weights and cutoffs fall together would leave fewer. Nothing else that we saw gains more than 3%.
- The machine code of `logistic` has about 135 instructions for eight rows, 60 of which read memory. Half of the 15 bytes of a row are one `DOUBLE`. With exact sums that is over half of the time, and about what C takes for the whole loop.
- A version of `logistic` waits for whichever machine is slow just then. Only [work that moves within a version](sharing-within-a-version.md) could hide that.
