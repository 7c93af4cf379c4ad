# What one pass costs

**Problem.** The 121 TPC queries at scale 1 took 1.31 times DuckDB's processor time as a geometric mean, and 5.8 at worst (`bench/tpc --cores 2`, one turn, on a Xeon with a load of 50 to 95). The aims are 1.0 and 2.5. **Neither is met.**

## Where the time goes

`perf record` over the 50 odd-numbered TPC-DS queries, each by `baton run` on fresh workers, less 50 runs that read nothing. In ms for a query, by the names of the functions:

| what | before | its floor |
| --- | --- | --- |
| decoding Parquet, with the footers | 59 | about 8: some 15 million values at 0.5 ns |
| compiling and planning, and allocating, which is mostly for those | 50 | a fifth, if it were done once |
| kernels and operators | 47 | not counted |
| reading the files and BLAKE3, each twice | 27 | the same, while inputs are [pinned](inputs-by-content.md) |
| `memmove`, `memset` and `memcmp` | 16 | |
| Snappy | 14 | the same; DuckDB pays it too |
| the kernel's other work | 15 | |
| the rest, such as encoding the submission | 28 | |
| all | 255 | |

So the operators are a fifth. The mean is geometric, and so the small queries count most. In query 15, planning and allocating take as long as reading, digesting and decoding.

## What was changed

The later binaries were incremental builds on a busier host, so their totals cannot be compared with the first. Snappy's time, which nothing changed, scales each figure.

| change | before | after |
| --- | --- | --- |
| Short repeated runs are read in one loop, and written 16 values at a time. A table of sales repeats each key about 12 times, and a run cost five calls. The check of [a footer's nesting](bugs/N-inputs-a-damaged-footer-is-believed.md) uses the same loop. With it, plain integers are narrowed in their own width. | 41 | 20 |
| Values move past NULLs by `pshufb`, backwards and in place. | 9.7 | 2.8 |
| Packed values are unpacked by AVX2, and looked up with one test of the range for 512. | 20 | 14.5 |
| A footer is decoded once, and not for each piece and five times at submission. | 4.7 | 1.2 |
| The dry run's footprint comes from the rewrite that it makes anyway; walking an expression allocates nothing; a schema is encoded as bytes. | not told from noise | |

All of decoding went from 59 to 22, which is a seventh of a query. Each figure is from one pass. One turn of `bench/tpc` with such a build then gave **1.14**, and 4.8 at worst, with all 121 answers right.

Rejected on paper: copying the stretch between two NULLs as a block, which mispredicts once or twice in each word; and AVX-512's `vpexpand`, which would need the shuffles all the same for other processors.

**A wrong guess.** The suspect had been that the check of the nesting decompresses a page twice. It no longer did. Its 10 ms were the headers of runs.

## What stands in the way

- **The worst queries skip row groups by a join.** In 21, 37 and 82, sixty days of `date_dim` select a thirtieth of `inventory`. DuckDB reads only those groups, in 47 ms for all of query 21. Baton reads and digests all 40 MB twice, which alone takes 40 ms, and Snappy 16 more.
  No decoder can bring that to 2.5. It needs pruning by a small table's rows at submission, as a plan [may not choose](pruning.md) which damage is noticed.
- **A workflow is compiled twice and planned three or four times.** The dry run takes 28 ms, most of it for the trial of the largest later plan, which tracks errors for 1,000 workers. That trial is what makes a replan safe in a worker, so it stays.
  Every node carries all columns of its inputs through the rules, so a 34-column table costs in each join above it. Narrowing the inputs before the first rule is the next step.

## The command's start

`baton --version` takes 8.2 ms of processor time and 1,648 page faults, where `true` takes 0.7 and 50. So 7.5 of a small query's 24 to 27 ms are the start. The file's size is not the cause:
the loader writes 303,070 addresses into 5.4 MB of tables, and each of those 1,320 pages is copied. A program at a fixed address would spare that, and is [easier to attack](fixed-costs.md).
