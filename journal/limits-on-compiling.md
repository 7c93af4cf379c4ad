# Limits on checking, compiling and planning

**Problem.** An independent check found submissions that killed every worker which the client tried, or that kept a core
busy for ever: a type nested 150,000 levels deep inside a string, forty nested calls of `position`, and a valid chain of 14
steps before a `LIMIT`. A Parquet file whose schema was 200,000 levels deep killed one worker after another as a stream's
batch. The SQL front end already had limits on length, nesting and the number of tables. Each of these inputs was something
that those limits had not thought of.

**Options.**

1. *More counting in the worker's process.* Not built as the main defence. The parser's backtracking and Arrow's parser of
   types are inside libraries, where nothing can be counted. An allocator could count, but cannot stop the thread that calls
   it, and nothing survives a stack overflow.
2. *Compile only in a child process, and send the plan back.* Not built. Plans hold DataFusion's functions and scalars, which
   have no serial form in the crates that we use.
3. *A dry run in a child process, and then the same work again in the workers.* Compiling is deterministic, so what a child
   did within its limits, a worker can do too. It contains causes that no one has thought of, but the worker group can no longer
   compile while the submission is being checked.

**Chosen: 3**, in `submission`'s `dry_run/`, on the `sandbox` crate. The child reads the YAML, compiles, and makes two plans: the
plain one that admission needs, and one for 1,000 workers with every column and with errors as values, which it also explains
and turns into operators. It tells its parent of each query as it begins it, so a refusal has a line. The limits are on
processor time and on allocated bytes, which a busy host hardly changes. A worker has at most three such children, two of them
for one analyst, and each runs in a compute thread's turn. The simulator has no child processes, and runs the same function
in place.

Counting is still used where the answer has to be the same every time, or where the work is ours:

- **Inlining.** `try_inline` lets an expression grow only by addition. So the chain of steps is not refused: it runs.
- **Depth of types and expressions.** A type of 70 levels compiles at once, but Arrow's readers stop at 64.
- **Footers.** Whether a stream's batch fails the run must not depend on timing, and every split reads a footer. So the
  schema is measured by a scan of its bytes before the library builds it. The library reads a field by the type that it
  expects, whatever the bytes declare, so the scan refuses a field that declares another (`schemas/disguised_depth`).
- **Predicates** that `next` generates have their own dry run, unless they are short and use only operators, as all of
  calibrate's do. One that passes a limit pauses the run and does not fail it, since time does not run out at a fixed point.

**What it costs.** The aim was that a small run starts no later than before, and that is **missed**. These are times of a whole
`baton run` of one iteration of calibrate, on 100,000 claims and two warm workers, in 50 turns. The host had 32 cores and a load
average of 130, and the crates without kernels were built at `opt-level = 1`.

    bench/submitting examples/calibrate.yaml /tmp/claims BEFORE AFTER --turns 50

| the workflow is | before (c8b0385): median, quartiles, least | after (c15a37f) |
| --- | --- | --- |
| edited before each submission | 124 ms, 111 to 156, 89 | 144 ms, 120 to 166, 96 |
| submitted again unchanged | 106 ms, 95 to 134, 66 | 125 ms, 98 to 148, 60 |

A first version made its plans one after the other and remembered nothing. It added 24 ms to 52, and 28 ms to 45, at a load of 40.
Now the child plans on three threads, a worker does not compile again in a child what it has lately checked, and one child is kept
for ten minutes. On this host the gain from that is within the noise. Since then the worker group begins to compile as soon
as the child has compiled: [the-cost-of-a-start](the-cost-of-a-start.md) has that, and later figures.

**Wrong guesses.**

- The first `try_inline` bounded only what was copied twice. A chain in which each step mixes two columns copies nothing
  twice, and doubles all the same. The dry run caught that by itself, in a pass that only the plan with errors as values
  reached: the workflow was refused for its memory, and no worker was harmed.
- We expected 500 trees to compile quickly. They took 4.8 s, because DataFusion writes out the text of a sum once for each
  of its terms. `sql`'s `long_sums.rs` gives the sum so far a short name every few terms. After that `baton check`, which
  compiles twice, took 3.5 s for `compiling/five_hundred_trees`, where it had taken 10 s.
- The deep batch no longer killed a worker, but its run began a new epoch every second for ever. A schema that is refused
  was reported as a bad path, which counts as one machine's trouble. That was already so for a later batch with an
  unsupported type or a repeated column. It now has an error of its own.
- Once a query could be in a file of its own, the client read the workflow too, in no sandbox. The 48 kB of `compiling/aliases_that_multiply`
  took it 15 s of processor time and 776 MiB, so on a busy host that case missed its minute. The parser now refuses aliases that stand for over a million values.
  A limit on mistakes would not have covered a long list that many sinks share.

**Left.** The dry run does not make every plan that a run may come to. A pass that blows up only for some number of workers,
or after a revision, would still reach a worker; we know of none. A worker compiles an accepted workflow outside its memory
budget, and cannot be interrupted while it does. The rest of a footer is bounded only by its 32 MiB.
