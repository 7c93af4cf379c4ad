# What the checks before a run cost

**Problem.** After 05b55ff a run gained several safeguards: a [dry run](limits-on-compiling.md) in a child process,
[digests of its inputs](inputs-by-content.md), and [a recovery](a-catalog-that-forgets.md) that even a new cluster goes
through. Each was put in series with the others. On a quiet host `baton run` of calibrate became 62 ms slower on 20,000
claims, and 94 ms slower on 10 million. The aim was to win that back without dropping a check, and to hold the cost of
containment to 3%. **About half of the first figure and a fifth of the second came back, and the 3% is not shown to be met.**
[A later measurement](#containment-measured-again) found 4.0%.

## Where the time went

The order of events is from `strace -f -ttt` of a run of one iteration, and the shares are from `perf record`. Both were
taken on a busy host, so they show proportions and no more.

1. The client waited until every worker was a witness. That takes two rounds of calls, and several fsyncs on each
   worker. Before, it had waited only until they were listed in the catalog.
2. Only then did the submitting worker start a sandbox, which had to build DataFusion's tables of functions.
3. For an input of over 64 MiB, the workers wait 20 ms and then read all of it. That reading, and the checks of blocks
   later, show as about 1.5% more processor time in copying and hashing.
4. The sandbox compiled the workflow (about 9 ms) and made its trial plans (about 18 ms). The plan for 1,000 workers takes
   three times as long as either of the others.
5. Only then did the workers compile and plan. At 05b55ff they had done so while the submission was being checked.
6. During the run, the evaluator read the precise clock after each step of an expression, to see whether its time slice
   was over. Reading the clock went from 0.4% of the processor time to 1.2%.

## What changed

- **`baton run` submits as soon as all workers are listed**, so steps 2 to 4 overlap with step 1. The worker already checked a
  submission while it waited for the catalog's recovery, and still saves nothing before that has ended. As a result, the
  time that `baton run` prints now includes the end of its cluster's start. Compare whole commands.
- **The worker that will take that submission starts its sandbox at once**, and has it compile a tiny workflow. Other
  workers do not, since a sandbox that is not used only takes memory.
- **Workers compile while the sandbox plans.** The sandbox reports when it has compiled, and that proves compiling safe.
  The workflow may still be refused, so workers do this only if the sandbox took under 0.1 s. They plan only when the
  dry run has ended.
- **Time slices go by the kernel's coarse clock.** A slice has 50 ms, so an error of one tick does not matter.

## Results

These are from a quiet machine with 32 cores, of which the runs had 16. The binaries took turns. "Before" is 26e5fda,
"after" is that with these changes, and "without containment" is "after" with `bench/without-containment.patch`.

    taskset -c 0-15 bench/cold-start examples/calibrate.yaml DATA BINARY... --turns 16    # 20 turns on 20,000 claims
    taskset -c 0-15 bench/submitting examples/calibrate.yaml DATA BINARY... --turns 30    # 100,000 claims

| median in ms (quartiles) | 05b55ff | before | after | without containment |
| --- | --- | --- | --- | --- |
| whole command, 10 million claims | 628 (601 to 636) | 722 (702 to 745) | 703 (664 to 718) | 681 (664 to 707) |
| its processor time, in seconds | 7.54 | 8.09 | 8.03 | 7.98 |
| whole command, 20,000 claims | 144 (142 to 148) | 206 (194 to 215) | 173 (167 to 179) | 156 (152 to 163) |
| running cluster, edited workflow | 48 (44 to 50) | 69 (66 to 71) | 66 (61 to 70) | 54 (52 to 58) |
| running cluster, unchanged workflow | 39 (37 to 42) | 50 (42 to 59) | 47 (42 to 58) | 47 (43 to 52) |

**Containment costs calibrate 22 ms, or 3.2%, on 10 million claims**, and 0.6% of its processor time. The quartiles
overlap, so the true figure may lie on either side of 3%. The smaller runs show that it is mostly a fixed 12 to 17 ms, which is
11% of the run on 20,000 claims. The patched binary still marks whose work a thread is doing, in case of a crash, and its
submitting worker compiles twice. The processor times leave out the sandbox's own.

The four changes were not timed one by one. On a running cluster only the last two apply, and there the gain of 3 ms is
within the noise. So most of the 33 ms on 20,000 claims must come from the first two. The gain on 10 million claims is
within the quartiles too.

One observation does not fit. Three further runs of each binary on 20,000 claims, one after another from a shell and with
`--json`, took 194 to 201 ms after the changes and 200 to 212 ms before them, and three on 10 million claims showed no
gain. The other binaries' times on 20,000 claims matched the table. We do not know why. Eight more turns of `bench/cold-start`,
with the cluster's folders in memory, showed the gain again: 155 ms against 185.

## What remains, and why

- **The trial plans** still come before the workers' own plans. That is what protects the workers, so only a faster planner
  can shorten it.
- **The wait of 20 ms and the first reading of a large input.** Reading at once would leave the first files out of the cache, to
  be read again by the next submission. That is a bad trade where inputs come over a network. Comparing a file's time with
  a clock gave wrong answers before. The dry run could overlap with the reading, if its summary did not depend on the
  inputs' fingerprints. None of these was built.
- **53 ms on 10 million claims are not containment.** By the table, 12 ms of that are there in a small run too. The wait and
  the reading probably explain most of the rest, but they were not timed apart, and neither was the high watermark.

**Wrong guesses.** We suspected the allocator's count of bytes, but it sits behind the per-thread stacks of free blocks, and
does not show in a profile. We thought that the client made a dry run too, but only `baton check` and the like do. And
`strace` showed 15 ms between asking for a sandbox and its `execve`, which is probably the tracer's own cost.

## A second round: the dry run while the cluster starts

`baton run` was still about 30 ms slower than 05b55ff on 20,000 claims. This is one run of one iteration under `strace`, the fastest of
eight on a busy host. Its planner was built with little optimization, so the dry run looks longer than it is.

| ms | what happened |
| --- | --- |
| 0 to 20 | the command and its five nodes start |
| 20 to 53 | the workers are listed in the catalog, and the client submits |
| 53 to 94 | the sandbox warms up and parses the workflow, and the inputs are pinned; the catalog's recovery runs beside that |
| 94 to 158 | the dry run |
| 158 to 186 | the submission and the record are saved, and witnessed |
| 186 to 220 | the run, its last commit, and the download |
| 220 to 305 | the nodes are killed, the output is written, and the cluster's folders are removed |

The dry run needs only what the inputs' footers say. Since [pins are by column](pins-by-column.md), that is all of a definition but its column
fingerprints. So `baton run` now hands the submission to its first worker as that starts. The worker previews the inputs from their footers,
makes the dry run, and tells the others to compile. The real submission finds both done or under way, **if its pins give the same
definition**. Otherwise it makes a dry run of its own, so the preview vouches for nothing. Workers add the column fingerprints when they plan.
There is no preview of a bucket, of an input with over 256 files, or of one with over 16 MiB that would have to be read whole. A workflow that
is refused has its dry run twice.

A stream's batches were pinned ahead only with up to three versions in flight, and otherwise one version after another. Now those of the next
three versions are pinned side by side. [An earlier try](inputs-by-content.md#many-streams) of that gained nothing, when the loop was slower.

The host had a load of 60 to 180, so **these figures are weak, and none is from a quiet machine**. They are medians in ms from `bench/cold-start`.

| | 05b55ff | before | after |
| --- | --- | --- | --- |
| one iteration of calibrate on 20,000 claims, load 70, before workers compiled from the preview | 196 | 229 | 189 |
| the same at load 180, with that | 368 | 527 | 466 |
| `daily` on 10 million claims, load 70 | 1,600 | 1,376 | 1,327 |
| `offices` on 10 million claims, load 70 | 1,001 | 1,075 | 1,132 |
| the same at load 180 | 6,573 | 6,110 | 6,559 |

So the tiny run gained, and **pinning ahead is again not shown to help**: `offices` took 5% more processor time in both sittings. The cost of
containment was not measured again.

**Wrong guesses.** Clearing huge pages is 31% of a tiny run's samples, but without them (`MIMALLOC_ALLOW_THP=0`) it took the same 129 ms. Removing the
folders took 70 ms in the trace above, but with them in memory the median was 127 ms against 129. It is slow only while others keep the disk busy.

## Containment, measured again

At cb4532a, on a quiet machine, we timed calibrate on 10 million claims and 16 cores, in 30 turns with a binary that was built with
`bench/without-containment.patch`. Both gave the same digest.

    baton gen /tmp/claims --claims 10000000 --seed 141 --streams
    taskset -c 0-15 bench/cold-start examples/calibrate.yaml /tmp/claims BINARY PATCHED_BINARY --turns 30

| | with containment | without | ratio |
| --- | --- | --- | --- |
| whole command, median in ms (quartiles) | 490 (475 to 505) | 471 (458 to 488) | 1.040 |
| processor time in seconds, the sandboxes' included | 4.48 | 4.37 | 1.025 |

**Containment costs 4.0% of the wall time, so the aim of 3% is missed.** The cost is 19 ms, about what it was before, but the run
has become shorter. The quartiles still overlap.
