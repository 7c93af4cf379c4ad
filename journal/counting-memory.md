# Counting the memory that is really allocated

## The problem

A worker knew of memory only where an operator had claimed it, and a claim is a guess. Eighteen workflows and requests were
found that took a worker to several times its budget, each through something that nobody had thought to claim: an index, an
exact sum, a list that waits for later steps. One more claim for each would have left the nineteenth.

## The choice

**Every allocation is charged to an account**: that of the epoch or the request whose work the thread is doing
(`sandbox/account.rs`). The difficulty is the refund. A block is often freed by another thread, in another run's work, or
long after its run has ended.

| way to know whose a block is | why not |
| --- | --- |
| Charge a free to whoever makes it | A run that evicts another's rows would get credit for them, and could hide behind that. |
| A header in each block | It moves every column of a power-of-two size into the next size class. |
| A heap for each run | A heap of mimalloc belongs to one thread, and blocks outlive their runs in the cache. |

We keep a table with an entry for each page of 4 KiB (`sandbox/pages.rs`). A block pays for the pages whose first byte it
holds, and the entry of the first of those names the payer. For large blocks that is exact. For small ones it is a sample,
and most of them cost one comparison. The table takes a thousandth of the heap.

**The size of the process decides when, and the accounts decide who** (`sandbox/guard.rs`). An account also counts capacity
that was never touched, so it would stop runs that fit. The limit is the budget plus 96 MiB, less [up to 12 for stopping a run](bugs/N-memory-a-small-budget-is-not-kept.md). So a tiny budget sends all rows
at rest to disk, and leaves operators about 40 MiB.
Past the limit, the worker

1. drops its caches, sends rows to disk, and returns free memory to the system;
2. stops the accounts of optimizations;
3. stops the account that holds the most. Its run is paused with `too little room` and the size that it had come to.

It stops no one while all accounts together hold less than a quarter of the limit, or 40 MiB, as they are then not the cause.

**Work stops at checks.** An allocator may not unwind, and a failed allocation ends a Rust process. So there are checks at the
places that all work passes: between batches, after each step of an expression, and before a column is written out or joined to
others. A check looks at the process once its thread has grown by 2 MiB. A step that knows its size says so beforehand, and
other work waits for a large step if there is no room for both, as it does for a stopped run to free its memory.
A thread of its own sheds, because a check may hold any lock.
It also looks every 10 to 100 ms, for memory that grows between checks.

Claims remain. They stop a run before it has filled the worker, and they are all that the simulator has: it starts no guard,
because the count depends on addresses.

## What it does

On workers with a budget of 512 MiB, the highest peak of a worker's own process in the cases of `tests/hostile/cases/memory/` was
634 MiB, with 2 threads or with 12. Before, most of them passed 1.5 GiB. About 45 further workflows were aimed at single large
steps of windows, joins, aggregates and sorts, and the highest peak among them was 621 MiB.

## What it costs

`calibrate` on 20 million claims and 4 workers took 657 ms (647 to 723) with commit 5f6bb90, against 653 ms (646 to 696) with its parent,
and 4% more processor time. Both differences are within the parent's range. These are medians of seven turns, each the mean of five whole
commands, on 32 cores. Later commits added more checks, which were not timed apart.

Each block that holds the start of a page costs an entry of the table when it is allocated and when it is freed, and
a thread that has grown by 2 MiB makes one system call.

## What is left

- One allocation between two checks cannot be refused. A table that doubles can take the worker past its limit by its own size,
  for a moment.
- The run that holds the most is stopped, even if a smaller one is what has grown.
- What a run leaves in the cache is nobody's once its epoch has ended. It is counted by its rows, and evicted.
