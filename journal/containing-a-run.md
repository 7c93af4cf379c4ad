# Containing a run

## The problem

One workflow could kill every worker, because its run moved to the next worker each time one died. An independent check
found three ways. A timestamp made a formatter panic, and a panic stopped the process. A regular expression that differed
in each row took gigabytes, since the library keeps each compiled pattern. And a `levenshtein` of two long texts went on
after `cancel`. The defence at the time was a list of functions whose results are sized before they are made. It knew
nothing of working memory, of time, or of functions that nobody had thought of.

## The options

Only the last two were built. The first three were rejected on the arguments given here, without a measurement.

1. **A longer list of dangerous functions.** Each new release of DataFusion could add one, and a mistake kills the fleet.
2. **An allocation budget inside the worker.** The allocator can count, but it cannot stop anything: Rust does not allow
   an allocator to unwind, and a failed allocation aborts the process. Nor can a thread be stopped in the middle of a call.
   Calling a function for a few rows at a time does not help, because one row is enough.
3. **A process for each run.** This contains everything, our own operators too. But runs share prepared tables, the memory
   budget and the threads, and all of those would have to cross processes.
4. **A child process (a sandbox) for each call whose cost is unknown, with every regular expression in there.** Commit
   `e6332a1`. It made `regexp_like` with an ordinary pattern take 2.7 times the processor time (2.27 s against 0.84 s),
   since copying 200 bytes of text through a socket costs more than searching them.
5. **The same, but small constant patterns stay in the worker.** The regex library promises a search in time proportional
   to the pattern's size times the text's. Both are known before the call, so such a search can be bounded, and cut into
   parts between which it can be cancelled. This is what Baton does.

## What was built

The rule is an allow-list. A mistake of omission costs speed and not a worker.

- **Functions.** Our own kernels, and library functions that make one pass over their arguments, run in the worker
  (`columns`' `plain/cheap.rs`). Any other call is sent to a sandbox, which runs the same code. A whole evaluation also has
  a budget of memory, which is checked after each step, as is `cancel`.
- **Parquet.** Flat columns with the usual encodings and codecs are decoded in the worker, and each page's header is looked
  at first. Lists, gzip, huge pages and anything unfamiliar are decoded in a sandbox, from the row that was reached, and in
  smaller batches if need be. So an odd file that is valid is still read, unless one row of it needs over 512 MiB.
- **Formatting**, as JSON or for PostgreSQL, always runs in a sandbox.
- **A panic** in any job on a run's rows pauses that run. Anywhere else it still stops the process.

A sandbox's memory is limited by counting in its allocator, and not by `setrlimit`. That limits address space, which
mimalloc reserves by the gigabyte. It also makes an allocation fail, and some functions report that as an error in their
input, which would make a run fail or not according to its budget.

**A limit pauses a run and never fails it.** What a call takes depends on the batch, and on whether the plan has made an
argument constant. The old list of sized functions is kept, because it defines errors that depend on the row alone.

**Time is a token bucket** for each run on each worker. A limit for each call would not stop the regular expression that
differs by row: once its batches have been halved to fit in memory, each call is short, and the run goes on for hours.
No limit can tell a mistake from a slow computation that is meant, so `baton resume` lifts it.

## What it costs

`bench/containment OTHER`, with a million claims, gives the workers' processor time with their children's, as medians of
runs in turns. The host was heavily loaded, and ratios within about 20% of 1 are noise. Both binaries had the crates
without kernels at `opt-level = 1`. `OTHER` was commit `7a5e944`.

| work | where it runs | before, s | after, s | runs of each |
| --- | --- | --- | --- | --- |
| `calibrate` | worker | 1.24 | 1.19 | 5 |
| `LIKE '%water%damage%'` | worker | 1.38 | 1.15 | 5 |
| `LIKE '%w_ter%'` | worker | 0.92 | 1.09 | 3 |
| `regexp_like`, a constant pattern | worker | 0.98 | 0.89 | 3 |
| `upper(trim(...))` | worker | 1.36 | 1.22 | 3 |
| `regexp_replace` | sandbox | 4.22 | 5.54 | 5 |
| `replace` | sandbox | 1.58 | 3.04 | 3 |
| reading Parquet with gzip | sandbox | 1.27 | 1.00 | 3 |

A call in a sandbox adds about half a microsecond for each row of these texts. Passing them through shared memory would
save some of that, and has not been tried.

Since then `replace` with short constants stays in the worker, and so does `regexp_replace` with a pattern that is found in one
pass, such as `[0-9]+` (`columns/src/plain/cheap.rs`). That covers both calls in this table. They now take 1.16 and 0.97 times the processor time of 05b55ff
(`bench/containment OLD --repeat 3 --only replace regexp_replace`, on a host that was again heavily loaded).

In those runs the old binary always went first, and the place in the turn proved to matter, for a reason that was not
found. Reading plain Parquet took 1.44 times as long with the new binary second (9 runs of each), and 1.52 times with the
*old* one second. For `calibrate` on 3 million claims (`--claims 3000000 --only calibrate`) the figures were 1.05 and 1.06
(7 and 11 runs). Taking both orders together, the new binary costs 0.97 and 1.00 times the old. The script now alternates
the order.

`calibrate` has no function that needs a sandbox. What it pays is a count in the allocator's slow path and a check after each step
of an expression.

## Wrong guesses

Twenty-seven more hostile queries were tried after the first cases passed, and four of them took a worker past 1.5 GiB.

- `array_has` looked like one pass over its arguments. But the library first repeats a constant list for each row. Now no
  function is cheap if its constants would be large when repeated.
- A NULL of the type `FixedSizeBinary(1000000)` takes a megabyte (two of the four). Such a cast is now refused.
- A window function gave one long list to every row, in our own code. Now every column that is about to be written out
  is sized first.

Three more put one long text into every row. That takes no memory, but one batch of it is hundreds of gigabytes to read,
with no point at which it could be cancelled. Such batches are now cut up.

When errors are tracked, the failing rows of a call are found by halving its batch. Through the socket that was two round
trips for each failing row, so the search now runs inside the sandbox.

## What is not contained

- A failed allocation or a stack overflow in our own operators still stops the worker. They are limited by their claims
  on memory, and by the limit on an expression's depth.
- A query that is merely enormous, such as the greatest of 100,000 texts of 20 MB, runs until it is cancelled.
- A sandbox's memory is beside the worker's budget, and the sandboxes of one worker have no limit in common.
